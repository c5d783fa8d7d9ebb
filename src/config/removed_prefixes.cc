#include "config/removed_prefixes.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/codec.h"
#include "config/address_plan_config.h"

namespace chainkeeper {
namespace {

struct RemovedPrefix {
  Prefix prefix;
  std::vector<SubscriberRange> ranges;  // Those that overlapped it.
};

bool contains_prefix(const Prefix& outer, const Prefix& inner) {
  return outer.length <= inner.length && outer.contains(inner.address);
}

template <typename Entry>
std::vector<Entry> read_entries(const ConfigBundle& bundle, const char* path) {
  const auto file = bundle.files.find(path);
  if (file == bundle.files.end()) return {};
  return decode_from_bytes<std::vector<Entry>>(
      SharedBytes::copy_from(get_text_bytes(file->second)));
}

template <typename Entry>
void write_entries(const std::vector<Entry>& entries, const char* path, LoadedChain& chain) {
  if (!entries.empty()) {
    chain.bundle.files[path] = get_text(encode_to_bytes(entries).get_view());
  } else if (chain.bundle.files.erase(path) == 0) {
    return;
  }
  chain.version = compute_config_version(chain.bundle);
}

void append_ipv6_prefixes(const AddressPlan& plan, std::vector<RemovedPrefix>& entries) {
  for (const Prefix& prefix : plan.subscriber_prefixes) {
    if (prefix.address.is_ipv4()) continue;
    RemovedPrefix& entry = entries.emplace_back(RemovedPrefix{prefix});
    for (const SubscriberRange& range : plan.subscriber_ranges) {
      if (contains_prefix(prefix, range.prefix) || contains_prefix(range.prefix, prefix)) {
        entry.ranges.push_back(range);
      }
    }
  }
}

bool keeps_subscriber_size(const RemovedPrefix& entry, const AddressPlan& next) {
  AddressPlan earlier;
  earlier.subscriber_prefixes = {entry.prefix};
  earlier.subscriber_ranges = entry.ranges;
  return !find_resized_range(earlier, next);
}

void inherit_public_ranges(const ConfigBundle& current_bundle, const AddressPlan& current,
                           LoadedChain& next) {
  const AddressPlan& plan = next.config.plan;
  std::vector<PublicRange> ranges =
      read_entries<PublicRange>(current_bundle, kRemovedPublicRangesPath);
  std::ranges::copy(list_public_ranges(current), std::back_inserter(ranges));
  const bool is_repartitioned = plan.partition_count != current.partition_count;
  if (!is_repartitioned) check_public_owners(ranges, plan);
  std::erase_if(ranges, [&](const PublicRange& range) {
    return std::ranges::any_of(plan.public_prefixes, [&](const Prefix& prefix) {
      return contains_prefix(prefix, range.prefix) ||
             (is_repartitioned && contains_prefix(range.prefix, prefix));
    });
  });
  if (is_repartitioned) {
    // As in LeaseTable::repartition_leases.
    for (PublicRange& range : ranges)
      range.first_partition = range.prefix.address.to_ipv4() % plan.partition_count;
  }
  write_entries(ranges, kRemovedPublicRangesPath, next);
}

}  // namespace

void inherit_removed_prefixes(const ConfigBundle& current_bundle, const AddressPlan& current,
                              LoadedChain& next, bool accepts_resize) {
  const AddressPlan& plan = next.config.plan;
  inherit_public_ranges(current_bundle, current, next);
  std::vector<RemovedPrefix> entries =
      read_entries<RemovedPrefix>(current_bundle, kRemovedPrefixesPath);
  append_ipv6_prefixes(current, entries);
  std::erase_if(entries, [&](const RemovedPrefix& entry) {
    if (keeps_subscriber_size(entry, plan)) {
      return std::ranges::any_of(plan.subscriber_prefixes, [&](const Prefix& prefix) {
        return contains_prefix(prefix, entry.prefix);
      });
    }
    if (accepts_resize) return true;
    throw InputError(fmt::format(
        "network.range: the subscribers in {} had another size, and their plans, owners and blocks "
        "would be lost. Add it with that size, release and unblock them, and remove it; "
        "`reload --force` then accepts the new size",
        to_string(entry.prefix)));
  });
  write_entries(entries, kRemovedPrefixesPath, next);
}

}  // namespace chainkeeper

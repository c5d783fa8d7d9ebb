#include "config/address_plan_config.h"

#include <algorithm>
#include <optional>

#include <fmt/format.h>

namespace chainkeeper {
namespace {

constexpr std::uint64_t kMaxPublicAddressCount = 1U << 24U;

bool overlaps(const Prefix& first, const Prefix& second) {
  return first.contains(second.address) || second.contains(first.address);
}

std::optional<Prefix> find_overlap(const Prefix& prefix, const std::vector<Prefix>& others) {
  const auto found =
      std::ranges::find_if(others, [&](const Prefix& other) { return overlaps(prefix, other); });
  return found != others.end() ? std::optional(*found) : std::nullopt;
}

std::vector<Prefix> read_required_prefixes(ConfigReader& reader, std::string_view key) {
  std::vector<Prefix> prefixes = reader.get_prefixes(key);
  if (prefixes.empty()) reader.reject(key, "is required, with at least one prefix");
  return prefixes;
}

void read_subscriber_range(ConfigReader& reader, AddressPlan& plan) {
  constexpr std::string_view kLengthKey = "subscriber_prefix_length";
  if (!reader.has_key(kLengthKey)) reader.reject(kLengthKey, "is required, from 48 to 64");
  const auto length =
      static_cast<std::uint8_t>(reader.get_integer(kLengthKey, 64, kMinSubscriberPrefixLength, 64));
  for (const Prefix& prefix : read_required_prefixes(reader, "prefixes")) {
    const auto reject = [&](std::string_view cause) {
      reader.reject("prefixes", fmt::format("{} {}", to_string(prefix), cause));
    };
    if (prefix.address.is_ipv4()) reject("is not an IPv6 prefix");
    if (prefix.length > length) reject(fmt::format("is smaller than one subscriber's /{}", length));
    if (std::ranges::none_of(plan.subscriber_prefixes, [&](const Prefix& other) {
          return other.length <= prefix.length && other.contains(prefix.address);
        })) {
      reject("is not within one prefix of network.subscriber_prefixes");
    }
    for (const SubscriberRange& other : plan.subscriber_ranges) {
      if (overlaps(prefix, other.prefix)) reject("overlaps " + to_string(other.prefix));
    }
    plan.subscriber_ranges.push_back({prefix, length});
  }
}

// `steering` maps a prefix to the partition of its first address. Any other prefix continues the
// round of its predecessor in the list.
void read_public_prefixes(ConfigReader& reader, ConfigReader& steering, AddressPlan& plan) {
  constexpr std::string_view kKey = "public_prefixes";
  std::uint64_t address_count = 0;
  std::int64_t next_index = 0;
  for (const Prefix& prefix : read_required_prefixes(reader, kKey)) {
    if (!prefix.address.is_ipv4()) {
      reader.reject(kKey, fmt::format("{} is not an IPv4 prefix", to_string(prefix)));
    }
    const auto check_disjoint = [&](const std::vector<Prefix>& others, std::string_view kind) {
      if (const auto other = find_overlap(prefix, others)) {
        reader.reject(kKey, fmt::format("{} overlaps the {} prefix {}", to_string(prefix), kind,
                                        to_string(*other)));
      }
    };
    check_disjoint(plan.subscriber_prefixes, "subscriber");
    check_disjoint(plan.public_prefixes, "public");
    plan.public_prefixes.push_back(prefix);
    const std::string name = to_string(prefix);
    if (steering.has_key(name))
      next_index = steering.get_integer(name, 0, 0, kMaxPublicAddressCount);
    plan.first_partitions.push_back(next_index);
    next_index += static_cast<std::int64_t>(count_ipv4_addresses(prefix));
    address_count += count_ipv4_addresses(prefix);
  }
  if (address_count < plan.partition_count) {
    reader.reject(kKey, fmt::format("has {} addresses, expected at least one for each of the {} "
                                    "partitions (cluster.partitions)",
                                    address_count, plan.partition_count));
  }
  if (address_count > kMaxPublicAddressCount) {
    reader.reject(kKey, fmt::format("has {} addresses, expected at most {}", address_count,
                                    kMaxPublicAddressCount));
  }
}

void read_nat64_settings(ConfigReader& reader, AddressPlan& plan) {
  constexpr std::string_view kKey = "nat64_prefixes";
  constexpr std::size_t kMaxPrefixCount = 8;
  constexpr std::size_t kReservedByteIndex = 8;
  for (const Prefix& prefix : reader.get_prefixes(kKey)) {
    const auto reject = [&](std::string_view cause) {
      reader.reject(kKey, fmt::format("{} {}", to_string(prefix), cause));
    };
    if (!is_valid_nat64_prefix(prefix)) {
      reject("is not an IPv6 prefix of length 32, 40, 48, 56, 64 or 96");
    }
    if (prefix.address.bytes[kReservedByteIndex] != 0) {
      reject("must have zeros in bits 64 to 71 (RFC 6052 section 2.2)");
    }
    for (const Prefix& other : plan.nat64_prefixes) {
      if (overlaps(prefix, other)) reject("overlaps " + to_string(other));
    }
    for (const Prefix& other : plan.subscriber_prefixes) {
      if (prefix.length <= other.length && prefix.contains(other.address))
        reject("contains the subscriber prefix " + to_string(other));
    }
    plan.nat64_prefixes.push_back(prefix);
  }
  if (plan.nat64_prefixes.size() > kMaxPrefixCount) {
    reader.reject(kKey, fmt::format("has {} prefixes, expected at most {}",
                                    plan.nat64_prefixes.size(), kMaxPrefixCount));
  }
  plan.min_ipv6_mtu = reader.get_integer("min_ipv6_mtu", plan.min_ipv6_mtu, 1280, 65535);
}

std::optional<Prefix> find_dropped_range(const AddressPlan& plan, const AddressPlan& other) {
  for (const SubscriberRange& range : plan.subscriber_ranges) {
    const bool is_kept =
        range.subscriber_prefix_length == 64 ||
        std::ranges::any_of(other.subscriber_ranges, [&](const SubscriberRange& candidate) {
          return candidate.subscriber_prefix_length == range.subscriber_prefix_length &&
                 candidate.prefix.length <= range.prefix.length &&
                 candidate.prefix.contains(range.prefix.address);
        });
    if (!is_kept && find_overlap(range.prefix, other.subscriber_prefixes)) return range.prefix;
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t count_ipv4_addresses(const Prefix& prefix) {
  return std::uint64_t{1} << (128U - prefix.length);
}

void read_network(ConfigReader& network, AddressPlan& plan) {
  plan.subscriber_prefixes = read_required_prefixes(network, "subscriber_prefixes");
  for (ConfigReader* range : network.get_tables("range")) read_subscriber_range(*range, plan);
}

void read_translator_keys(ConfigReader& function, AddressPlan& plan) {
  ConfigReader& steering = function.get_table("first_partitions");
  read_public_prefixes(function, steering, plan);
  for (ConfigReader* pool : function.get_tables("pool"))
    read_public_prefixes(*pool, steering, plan);
  read_nat64_settings(function, plan);
}

std::optional<Prefix> find_resized_range(const AddressPlan& earlier, const AddressPlan& next) {
  const std::optional<Prefix> dropped = find_dropped_range(earlier, next);
  return dropped ? dropped : find_dropped_range(next, earlier);
}

void check_plan_change(const AddressPlan& current, const PrefixSet& drained_addresses,
                       const AddressPlan& next) {
  if (const std::optional<Prefix> range = find_resized_range(current, next)) {
    throw InputError(fmt::format(
        "network.range: the size of the subscribers in {} cannot change in a running chain; add or "
        "remove a range together with its prefix in network.subscriber_prefixes",
        to_string(*range)));
  }
  const PrefixSet next_addresses = next.public_prefixes;
  for (const Prefix& prefix : current.public_prefixes) {
    for (std::uint64_t offset = 0; offset < count_ipv4_addresses(prefix); ++offset) {
      const auto address = static_cast<std::uint32_t>(prefix.address.to_ipv4() + offset);
      if (next_addresses.contains(address) || drained_addresses.contains(address)) continue;
      throw InputError(fmt::format(
          "public_prefixes: {} of {} is in use; list it in drained_prefixes and reload, before you "
          "remove it",
          to_string(IpAddress::from_ipv4(address)), to_string(prefix)));
    }
  }
  check_public_owners(list_public_ranges(current), next);
}

std::vector<PublicRange> list_public_ranges(const AddressPlan& plan) {
  std::vector<PublicRange> ranges;
  ranges.reserve(plan.public_prefixes.size());
  for (const Prefix& prefix : plan.public_prefixes) {
    ranges.push_back({prefix, plan.get_partition(prefix.address)});
  }
  return ranges;
}

// Both ranges go round the partitions, so they agree everywhere if they do at one address.
void check_public_owners(std::span<const PublicRange> earlier_ranges, const AddressPlan& next) {
  const std::int64_t count = next.partition_count;
  for (const PublicRange& range : list_public_ranges(next)) {
    for (const PublicRange& earlier : earlier_ranges) {
      const std::int64_t distance =
          std::int64_t{range.prefix.address.to_ipv4()} - earlier.prefix.address.to_ipv4();
      const std::int64_t expected = ((earlier.first_partition + distance) % count + count) % count;
      if (!overlaps(range.prefix, earlier.prefix) || range.first_partition == expected) continue;
      throw InputError(
          fmt::format("public_prefixes: the addresses of {0} must keep their partitions; add "
                      "`first_partitions.\"{0}\" = {1}` to the NAT",
                      to_string(range.prefix), expected));
    }
  }
}

}  // namespace chainkeeper

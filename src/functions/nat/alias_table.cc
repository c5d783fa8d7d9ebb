#include "alias_table.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::nat {
namespace {

constexpr std::uint32_t kSubscriberAliasCount = kAliasCount / (kAliasHostMask + 1);
// A random probe then finds a free alias within ten steps on average.
constexpr std::uint32_t kMaxAliasedSubscriberCount = kSubscriberAliasCount / 10 * 9;

}  // namespace

AliasTable::AliasTable(TableSetup& setup, const NatConfig& config, ReleaseHandler try_release)
    : config_(config),
      try_release_(std::move(try_release)),
      owners_(setup, "aliases", {.expiry = Expiry::kDeferred}),
      host_aliases_(setup, "host_aliases", {.max_row_count = config.max_flows_per_partition}),
      subscriber_aliases_(setup, "subscriber_aliases") {
  owners_.set_expiry_handler(std::bind_front(&AliasTable::expire_alias, this));
}

Translation AliasTable::insert_host(const Host& host, Context& context) {
  const HostId subscriber = chainkeeper::get_subscriber_id(config_.plan, host.address);
  const std::optional<std::uint32_t> known_alias = find_subscriber_address(subscriber);
  if (host_aliases_.is_full() ||
      (!known_alias &&
       subscriber_aliases_.get_row_count() >=
           std::min(config_.max_subscribers_per_partition, kMaxAliasedSubscriberCount))) {
    return {.address = known_alias.value_or(kFirstAlias), .drop_reason = DropReason::kTableFull};
  }
  const std::uint32_t subscriber_alias = find_or_insert_subscriber(subscriber, context);
  if (owners_.peek(subscriber_alias)->reference_count == kAliasHostMask) {
    return {.address = subscriber_alias, .drop_reason = DropReason::kAddressQuota};
  }
  std::uint32_t alias = subscriber_alias + 1;
  while (owners_.peek(alias) != nullptr) ++alias;
  owners_.insert(alias, context.get_time() + config_.fragment_timeout)->host = host;
  *host_aliases_.insert(host) = alias;
  change_reference_count(subscriber_alias, +1, context.get_time());
  return {alias};
}

HostId AliasTable::get_subscriber_id(std::uint32_t address) const {
  const Host* network = is_alias(address) ? find_host(get_subscriber_address(address)) : nullptr;
  return get_host_id(network != nullptr ? network->address : IpAddress::from_ipv4(address));
}

std::string AliasTable::format_host(std::uint32_t address, bool has_brackets) const {
  const Host* host = is_alias(address) ? find_host(address) : nullptr;
  if (host == nullptr) return format_ipv4(address);
  return has_brackets ? "[" + to_string(host->address) + "]" : to_string(host->address);
}

std::optional<std::uint32_t> AliasTable::find_subscriber_address(HostId subscriber) const {
  if (const IpAddress address = get_host_key(subscriber); address.is_ipv4()) {
    return is_alias(address.to_ipv4()) ? std::nullopt : std::optional(address.to_ipv4());
  }
  const std::uint32_t* alias = subscriber_aliases_.peek(subscriber);
  return alias != nullptr ? std::optional(*alias) : std::nullopt;
}

std::uint32_t AliasTable::find_or_insert_subscriber(HostId subscriber, Context& context) {
  if (const auto address = find_subscriber_address(subscriber)) return *address;
  // kFirstAlias is for the refusals of subscribers that get no alias.
  std::uint32_t alias = kFirstAlias;
  while (alias == kFirstAlias || owners_.peek(alias) != nullptr) {
    alias = get_subscriber_address(kFirstAlias + context.generate_random() % kAliasCount);
  }
  owners_.insert(alias, context.get_time() + config_.fragment_timeout)->host.address =
      get_host_key(subscriber);
  return *subscriber_aliases_.insert(subscriber) = alias;
}

void AliasTable::change_reference_count(std::uint32_t alias, int change, Time now) {
  const OwnerRow row = owners_.find(alias);
  row->reference_count += change;
  row.set_deadline(row->reference_count == 0 ? now + config_.fragment_timeout : kNever);
}

void AliasTable::expire_alias(const OwnerRow& row, Context& context) {
  const std::uint32_t alias = row.get_key();
  if (alias != get_subscriber_address(alias)) {
    host_aliases_.find(row->host).erase();
    change_reference_count(get_subscriber_address(alias), -1, context.get_time());
  } else if (try_release_(alias, context)) {
    subscriber_aliases_.find(get_host_id(row->host.address)).erase();
  } else {
    row.set_deadline(context.get_time() +
                     std::max(config_.block_reuse_delay, config_.fragment_timeout));
  }
}

}  // namespace chainkeeper::nat

#include "quota_table.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

// A host's fragments may take this share of what the pool has left, so that the incomplete
// datagrams of a few hosts cannot fill it. Two datagrams of the largest size always fit. Partial
// files have the same share of their pool.
constexpr std::uint32_t kFragmentShareDivisor = 16;
constexpr std::uint32_t kMinFragmentShareBytes = 160 << 10;

// A remote host cannot make subscribers open flows, so those are not charged to it.
bool charges_remote_host(Direction pool, Resource resource) {
  return pool == Direction::kInbound || resource != Resource::kFlows;
}

}  // namespace

QuotaTable::QuotaTable(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      tables_{{{setup, "pool_quotas"}, {setup, "subscriber_quotas"}, {setup, "remote_quotas"}}} {}

[[gnu::always_inline]] inline std::uint32_t QuotaTable::get_usage(const AccountKey& account,
                                                                  Resource resource) const {
  const Usage* usage =
      tables_[static_cast<std::size_t>(account.scope)].peek({account.host, account.pool});
  return usage != nullptr ? (*usage)[static_cast<std::size_t>(resource)] : 0;
}

[[gnu::always_inline]] inline QuotaTable::Accounts::Row QuotaTable::open_account(
    const AccountKey& account) {
  return tables_[static_cast<std::size_t>(account.scope)].find_or_insert(
      {account.host, account.pool});
}

[[gnu::always_inline]] inline std::uint32_t QuotaTable::get_limit(const AccountKey& account,
                                                                  Resource resource) const {
  const Limit& limit = resource == Resource::kFlows ? settings_.flow_limit : settings_.buffer_limit;
  const std::uint32_t quarter = (limit.per_partition + 3) / 4;
  const bool is_inbound = static_cast<Direction>(account.pool) == Direction::kInbound;
  if (account.scope == Scope::kPartition) return is_inbound ? quarter : limit.per_partition;
  // A popular server sends to many subscribers at once.
  if (account.scope == Scope::kRemote && !is_inbound) return quarter;
  if (resource != Resource::kFragmentBytes && resource != Resource::kFileBytes)
    return limit.per_host;
  return std::min(limit.per_host, get_pool_share(account.pool, resource));
}

[[gnu::noinline]] std::uint32_t QuotaTable::get_pool_share(std::uint16_t pool,
                                                           Resource resource) const {
  const AccountKey account{.pool = pool};
  const std::uint32_t limit = get_limit(account, resource);
  const std::uint32_t free_byte_count = limit - std::min(limit, get_usage(account, resource));
  return std::max(free_byte_count / kFragmentShareDivisor, kMinFragmentShareBytes);
}

bool QuotaTable::charge(const FlowKey& key, Direction pool, Resource resource,
                        std::int64_t amount) {
  if (amount == 0) return true;
  const std::array<AccountKey, 3> keys = make_keys(key, pool, resource);
  const auto index = static_cast<std::size_t>(resource);
  const auto has_room_in = [&](const Accounts::Row& row, const AccountKey& account)
      __attribute__((always_inline)) {
    return !row || (*row)[index] + amount <= get_limit(account, resource);
  };
  const std::array rows{
      open_account(keys[0]), open_account(keys[1]),
      charges_remote_host(pool, resource) ? open_account(keys[2]) : Accounts::Row()};
  const bool has_room =
      amount < 0 || (has_room_in(rows[0], keys[0]) && has_room_in(rows[1], keys[1]) &&
                     has_room_in(rows[2], keys[2]));
  for (const Accounts::Row& row : rows) {
    if (!row) break;
    (*row)[index] += has_room ? amount : 0;
    if ((*row)[index] == 0 && *row == Usage{}) row.erase();
  }
  return has_room;
}

void QuotaTable::add_saved_usage(const AccountKey& account, Resource resource,
                                 std::uint32_t amount) {
  if (amount != 0) (*open_account(account))[static_cast<std::size_t>(resource)] += amount;
}

void QuotaTable::prefetch_accounts(const FlowKey& key, Direction pool, Resource resource) {
  const std::array<AccountKey, 3> keys = make_keys(key, pool, resource);
  tables_[1].prefetch({keys[1].host, keys[1].pool});
  if (charges_remote_host(pool, resource)) tables_[2].prefetch({keys[2].host, keys[2].pool});
}

std::array<QuotaTable::AccountKey, 3> QuotaTable::make_keys(const FlowKey& key, Direction pool,
                                                            Resource resource) {
  const auto pool_index = static_cast<std::uint16_t>(pool);
  const auto resource_index =
      static_cast<std::uint16_t>(std::max(static_cast<int>(resource) - 1, 0));
  return {{{{}, Scope::kPartition, pool_index, resource_index},
           {get_host_id(key.local_address), Scope::kSubscriber, pool_index, resource_index},
           {get_host_id(key.remote_address), Scope::kRemote, pool_index, resource_index}}};
}

bool QuotaTable::exceeds_eighths(const AccountKey& account, Resource resource,
                                 std::uint32_t count) const {
  return get_usage(account, resource) > get_limit(account, resource) / 8 * count;
}

bool QuotaTable::has_account_above(const FlowKey& key, Direction pool, Resource resource,
                                   std::uint32_t eighth_count) const {
  const std::array<AccountKey, 3> keys = make_keys(key, pool, resource);
  // No host has more than its pool, whose row is in the CPU cache.
  const std::uint32_t pool_usage = get_usage(keys[0], resource);
  const auto is_above = [&](const AccountKey& account) __attribute__((always_inline)) {
    return pool_usage > get_limit(account, resource) / 8 * eighth_count &&
           exceeds_eighths(account, resource, eighth_count);
  };
  return is_above(keys[0]) || is_above(keys[1]) || is_above(keys[2]);
}

std::uint32_t QuotaTable::get_max_file_bytes(const Settings& settings) {
  // The file's own bytes reduce the free ones, of which its host gets a share.
  const Limit& limit = settings.buffer_limit;
  return std::min(
      {limit.per_host, limit.per_partition / 4,
       std::max(limit.per_partition / (kFragmentShareDivisor + 1), kMinFragmentShareBytes)});
}

}  // namespace chainkeeper::ids

#include "quota_table.h"

#include <algorithm>
#include <span>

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

bool QuotaTable::charge(const FlowKey& key, Direction pool, Resource resource,
                        std::int64_t amount) {
  if (amount == 0) return true;
  const std::array<AccountKey, 3> keys = make_keys(key, pool, resource);
  const std::size_t account_count = charges_remote_host(pool, resource) ? 3 : 2;
  const auto index = static_cast<std::size_t>(resource);
  std::array<Accounts::Row, 3> rows;
  bool has_room = true;
  std::size_t row_count = 0;
  for (; row_count < account_count && has_room; ++row_count) {
    const AccountKey& account = keys[row_count];
    rows[row_count] = open_account(account);
    has_room = amount < 0 || (*rows[row_count])[index] + amount <= get_limit(account, resource);
  }
  for (const Accounts::Row& row : std::span(rows).first(row_count)) {
    if (has_room) (*row)[index] += amount;
    if ((*row)[index] == 0 && *row == Usage{}) row.erase();
  }
  return has_room;
}

void QuotaTable::add_saved_usage(const AccountKey& account, Resource resource,
                                 std::uint32_t amount) {
  if (amount != 0) (*open_account(account))[static_cast<std::size_t>(resource)] += amount;
}

void QuotaTable::prefetch_accounts(const FlowKey& key, Direction pool) {
  const std::array<AccountKey, 3> keys = make_keys(key, pool, Resource::kFlows);
  tables_[1].prefetch({keys[1].host, keys[1].pool});
  if (charges_remote_host(pool, Resource::kFlows))
    tables_[2].prefetch({keys[2].host, keys[2].pool});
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
  const std::uint32_t threshold = get_limit(account, resource) / 8 * count;
  // No host has more than its pool, whose row is in the CPU cache.
  return get_usage({.pool = account.pool}, resource) > threshold &&
         get_usage(account, resource) > threshold;
}

std::uint32_t QuotaTable::get_max_file_bytes(const Settings& settings) {
  // The file's own bytes reduce the free ones, of which its host gets a share.
  const Limit& limit = settings.buffer_limit;
  return std::min(
      {limit.per_host, limit.per_partition / 4,
       std::max(limit.per_partition / (kFragmentShareDivisor + 1), kMinFragmentShareBytes)});
}

std::uint32_t QuotaTable::get_limit(const AccountKey& account, Resource resource) const {
  const Limit& limit = resource == Resource::kFlows ? settings_.flow_limit : settings_.buffer_limit;
  const std::uint32_t quarter = (limit.per_partition + 3) / 4;
  const bool is_inbound = static_cast<Direction>(account.pool) == Direction::kInbound;
  if (account.scope == Scope::kPartition) return is_inbound ? quarter : limit.per_partition;
  // A popular server sends to many subscribers at once.
  if (account.scope == Scope::kRemote && !is_inbound) return quarter;
  if (resource != Resource::kFragmentBytes && resource != Resource::kFileBytes) {
    return limit.per_host;
  }
  const AccountKey pool{{}, Scope::kPartition, account.pool, account.resource_index};
  const std::uint32_t pool_limit = get_limit(pool, resource);
  const std::uint32_t free_byte_count =
      pool_limit - std::min(pool_limit, get_usage(pool, resource));
  return std::min(limit.per_host,
                  std::max(free_byte_count / kFragmentShareDivisor, kMinFragmentShareBytes));
}

}  // namespace chainkeeper::ids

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
    : settings_(settings), accounts_(setup, "quotas") {}

bool QuotaTable::charge(const FlowKey& key, Direction pool, Resource resource,
                        std::int64_t amount) {
  if (amount == 0) return true;
  const std::array<AccountKey, 3> keys = make_keys(key, pool, resource);
  const std::span accounts(keys.data(), charges_remote_host(pool, resource) ? 3 : 2);
  const std::size_t index = resource == Resource::kFlows ? 0 : 1;
  if (amount > 0) {
    for (const AccountKey& account : accounts) {
      const Usage* usage = accounts_.peek(account);
      if ((usage != nullptr ? (*usage)[index] : 0) + amount > get_limit(account, resource))
        return false;
    }
  }
  for (const AccountKey& account : accounts) {
    const auto usage = accounts_.find_or_insert(account);
    (*usage)[index] += amount;
    if (*usage == Usage{}) usage.erase();
  }
  return true;
}

void QuotaTable::erase_accounts(Resource resource) {
  const std::uint16_t index = make_keys({}, Direction::kOutbound, resource)[0].resource_index;
  accounts_.visit_rows_if([](const Usage& /*usage*/) { return true; },
                          [&](const auto& row) {
                            if (row.get_key().resource_index == index) row.erase();
                          });
}

void QuotaTable::prefetch_accounts(const FlowKey& key, Direction pool, Resource resource) {
  const std::array<AccountKey, 3> keys = make_keys(key, pool, resource);
  accounts_.prefetch(keys[1]);
  if (charges_remote_host(pool, resource)) accounts_.prefetch(keys[2]);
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
  const Usage* usage = accounts_.peek(account);
  return usage != nullptr && (*usage)[1] > get_limit(account, resource) / 8 * count;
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
  const Usage* usage = accounts_.peek(pool);
  const std::uint32_t pool_limit = get_limit(pool, resource);
  const std::uint32_t free_byte_count =
      pool_limit - std::min(pool_limit, usage != nullptr ? (*usage)[1] : 0);
  return std::min(limit.per_host,
                  std::max(free_byte_count / kFragmentShareDivisor, kMinFragmentShareBytes));
}

}  // namespace chainkeeper::ids

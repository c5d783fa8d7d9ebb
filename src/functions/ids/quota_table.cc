#include "quota_table.h"

#include <span>

namespace chainkeeper::ids {

QuotaTable::QuotaTable(TableSetup& setup, const Settings& settings)
    : settings_(settings), accounts_(setup, "quotas") {}

bool QuotaTable::charge(const FlowKey& key, Direction pool, Resource resource,
                        std::int64_t amount) {
  if (amount == 0) return true;
  const std::array<AccountKey, 3> keys = make_keys(key, pool);
  // A remote host cannot make subscribers open flows, so those are not charged to it.
  const bool charges_remote = pool == Direction::kInbound || resource == Resource::kBufferBytes;
  const std::span accounts(keys.data(), charges_remote ? 3 : 2);
  const auto index = static_cast<std::size_t>(resource);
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

void QuotaTable::prefetch_accounts(const FlowKey& key, Direction pool) {
  const std::array<AccountKey, 3> keys = make_keys(key, pool);
  accounts_.prefetch(keys[1]);
  if (pool == Direction::kInbound) accounts_.prefetch(keys[2]);
}

std::array<QuotaTable::AccountKey, 3> QuotaTable::make_keys(const FlowKey& key, Direction pool) {
  const auto pool_index = static_cast<std::uint32_t>(pool);
  return {{{{}, Scope::kPartition, pool_index},
           {get_host_id(key.local_address), Scope::kSubscriber, pool_index},
           {get_host_id(key.remote_address), Scope::kRemote, pool_index}}};
}

std::uint32_t QuotaTable::get_limit(const AccountKey& account, Resource resource) const {
  const Limit& limit = resource == Resource::kFlows ? settings_.flow_limit : settings_.buffer_limit;
  const std::uint32_t quarter = (limit.per_partition + 3) / 4;
  const bool is_inbound = static_cast<Direction>(account.pool) == Direction::kInbound;
  if (account.scope == Scope::kPartition) return is_inbound ? quarter : limit.per_partition;
  // A popular server sends to many subscribers at once.
  return account.scope == Scope::kRemote && !is_inbound ? quarter : limit.per_host;
}

}  // namespace chainkeeper::ids

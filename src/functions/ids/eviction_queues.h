// The order in which the partial files are evicted from the accounts that subscribers share.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "buffer_store.h"

namespace chainkeeper::ids {

// Bounds the evictions from one account for one allocation. Later allocations continue them.
inline constexpr int kMaxEvictedOwnerCount = 256;

// Each account of a partition or a remote host has two FIFO queues, which are circular doubly
// linked lists in one table. An `id` is the Allocation::id of an owner. Each method is O(1).
template <PlainData OwnerKey>
class EvictionQueues {
 public:
  using AccountKey = QuotaTable::AccountKey;
  using Accounts = std::array<AccountKey, 3>;  // The result of QuotaTable::make_keys.

  EvictionQueues(TableSetup& setup, std::string_view name) : nodes_(setup, name) {}

  // Requires that `id` is in no queue of `accounts`.
  void append_owner(const Accounts& accounts, std::uint64_t id, const OwnerKey& owner,
                    bool is_evicted_first) {
    const std::uint64_t sentinel_id = is_evicted_first ? kFirstSentinelId : kSecondSentinelId;
    for (const AccountKey& account : accounts) {
      if (account.scope == QuotaTable::Scope::kSubscriber) continue;
      const auto sentinel = nodes_.find_or_insert({account, sentinel_id});
      const std::uint64_t last_id =
          sentinel->previous_id != 0 ? sentinel->previous_id : sentinel_id;
      *nodes_.insert({account, id}) = {last_id, sentinel_id, owner};
      nodes_.find({account, last_id})->next_id = sentinel->previous_id = id;
    }
  }

  // Does nothing if `id` is in no queue of `accounts`.
  void remove_owner(const Accounts& accounts, std::uint64_t id) {
    for (const AccountKey& account : accounts) {
      if (account.scope == QuotaTable::Scope::kSubscriber) continue;
      const auto node = nodes_.find({account, id});
      if (!node) return;
      const auto previous = nodes_.find({account, node->previous_id});
      if (node->previous_id == node->next_id) {
        previous.erase();  // The sentinel of a queue that becomes empty.
      } else {
        previous->next_id = node->next_id;
        nodes_.find({account, node->next_id})->previous_id = node->previous_id;
      }
      node.erase();
    }
  }

  std::optional<OwnerKey> find_first_owner(const AccountKey& account) const {
    for (const std::uint64_t sentinel_id : {kFirstSentinelId, kSecondSentinelId}) {
      if (const Node* sentinel = nodes_.peek({account, sentinel_id}))
        return nodes_.peek({account, sentinel->next_id})->owner;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint64_t kFirstSentinelId = std::uint64_t{1} << Allocation::kIdBitCount;
  static constexpr std::uint64_t kSecondSentinelId = kFirstSentinelId + 1;

  struct NodeKey {
    AccountKey account;
    std::uint64_t id = 0;
  };

  struct Node {
    std::uint64_t previous_id = 0;
    std::uint64_t next_id = 0;
    OwnerKey owner;
  };

  Table<NodeKey, Node> nodes_;
};

}  // namespace chainkeeper::ids

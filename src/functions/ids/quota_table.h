// Bounds the flows and the buffer memory of a partition, and of each host in it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::ids {

enum class Resource : std::uint8_t {
  kFlows,
  kBufferBytes,
  kFragmentBytes,
  kUnacknowledgedBytes,
  kFileBytes = 5,  // The values are part of the saved state.
};

// State that an inbound packet creates comes from a separate pool, a quarter of the size of the
// outbound one. Forged packets therefore cannot displace the flows that subscribers take part in.
class QuotaTable {
 public:
  QuotaTable(TableSetup& setup, const Settings& settings);

  // Returns the quota of a subscriber's only partial file, in an otherwise empty partition.
  static std::uint32_t get_max_file_bytes(const Settings& settings);

  // Charges `amount` to the pool and to the hosts of `key`, or returns a negative one. Returns
  // false, and changes nothing, if that would exceed a limit.
  bool charge(const FlowKey& key, Direction pool, Resource resource, std::int64_t amount);

  void prefetch_accounts(const FlowKey& key, Direction pool, Resource resource = Resource::kFlows);

  enum class Scope : std::uint32_t { kPartition, kSubscriber, kRemote };

  struct AccountKey {
    HostId host{};
    Scope scope = Scope::kPartition;
    std::uint16_t pool = 0;            // A Direction.
    std::uint16_t resource_index = 0;  // Flows and buffer bytes share the index 0.

    friend bool operator==(const AccountKey&, const AccountKey&) = default;
  };

  // Returns the accounts that `charge` uses, in the order of Scope.
  static std::array<AccountKey, 3> make_keys(const FlowKey& key, Direction pool, Resource resource);

  // Returns whether the bytes of `account` exceed that many eighths of their limit.
  bool exceeds_eighths(const AccountKey& account, Resource resource, std::uint32_t count) const;

  // Returns whether that holds for any account of make_keys.
  bool has_account_above(const FlowKey& key, Direction pool, Resource resource,
                         std::uint32_t eighth_count) const;

  // For a migration. No limit applies.
  void add_saved_usage(const AccountKey& account, Resource resource, std::uint32_t amount);

 private:
  // One row has all resources of a host, so the row of a subscriber lasts as long as its flows.
  struct RowKey {
    HostId host{};
    std::uint64_t pool = 0;
  };

  // By Resource. A row with no usage is erased.
  using Usage = std::array<std::uint32_t, static_cast<std::size_t>(Resource::kFileBytes) + 1>;
  using Accounts = Table<RowKey, Usage>;

  Accounts::Row open_account(const AccountKey& account);
  std::uint32_t get_usage(const AccountKey& account, Resource resource) const;
  std::uint32_t get_limit(const AccountKey& account, Resource resource) const;

  std::uint32_t get_pool_share(std::uint16_t pool, Resource resource) const;

  const Settings& settings_;
  std::array<Accounts, 3> tables_;  // By Scope, so that each remembers its most recent rows.
};

// Calls `erase` for the first half of the remaining `rows` until `allocate` returns true. Returns
// false if it never does.
template <typename Row, typename Erase, typename Allocate>
bool evict_halves(std::span<Row> rows, Erase erase, Allocate allocate) {
  for (; !rows.empty(); rows = rows.last(rows.size() / 2)) {
    for (const Row& row : rows.first(rows.size() - rows.size() / 2)) erase(row);
    if (allocate()) return true;
  }
  return false;
}

}  // namespace chainkeeper::ids

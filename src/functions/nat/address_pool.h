// The public addresses of one partition, and the port blocks that are taken on each.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "chainkeeper/context.h"
#include "index_allocator.h"
#include "nat_config.h"
#include "pool_alarm.h"

namespace chainkeeper::nat {

struct PortBlock {
  std::uint32_t address = 0;
  std::uint16_t first_port = 0;
  std::uint16_t port_count = 0;  // 0 means no block.

  explicit operator bool() const { return port_count != 0; }
  std::uint16_t get_last_port() const { return first_port + port_count - 1; }

  friend bool operator==(const PortBlock&, const PortBlock&) = default;
};

class AddressPool {
 public:
  AddressPool(TableSetup& setup, const NatConfig& config, std::uint32_t partition);

  std::uint32_t get_first_address() const { return usable_addresses_.front().front(); }

  // Returns a lightly loaded address with a free block for a new subscriber, or nothing if all are
  // full. Spreading subscribers leaves room for their further blocks (RFC 7857 section 4).
  std::optional<std::uint32_t> choose_address(const PoolConfig& pool);

  // Returns no block if `address` is full. Requires that `address` is not drained.
  PortBlock allocate_block(std::uint32_t address, Context& context);

  // Requires that an allocated block contains `port`.
  PortBlock get_block(std::uint32_t address, std::uint16_t port) const;

  // Allocates exactly `block`, which is free, after a power cut has emptied these tables.
  void restore_block(const PortBlock& block, Context& context);

  void release_block(const PortBlock& block, Context& context);

  bool has_blocks(std::uint32_t address) const { return addresses_.peek(address) != nullptr; }

  // Calls `void(std::uint32_t address)` for each address that has a block.
  template <typename Visitor>
  void visit_used_addresses(Visitor visit) {
    addresses_.visit_rows_if([](const AddressUsage&) { return true; },
                             [&](const auto& row) { visit(row.get_key()); });
  }

  void emit_pool_events(std::span<const OperationResult> results, Context& context) const {
    alarm_.emit_pool_events(results, context);
  }

  // Both count only usable addresses, of all pools.
  std::uint64_t get_used_block_count() const;
  std::uint64_t get_total_block_count() const;

  // Recomputes the totals after the usable addresses or the limits have changed.
  void recount_usage(Context& context);

 private:
  // Exists while the address has a block.
  struct AddressUsage {
    std::uint16_t block_count = 0;
    // Fixed while the row exists, so blocks cannot overlap after a reload changes the size.
    std::uint16_t block_size = 0;

    std::uint32_t get_capacity() const { return kPublicPortCount / block_size; }
  };

  // Counts only usable addresses.
  struct Totals {
    std::uint64_t block_count = 0;
    std::uint32_t full_address_count = 0;
    std::uint32_t next_address_index = 0;
  };

  static bool is_full(const PoolConfig& pool, const AddressUsage& usage);
  std::uint64_t get_total_block_count(const PoolConfig& pool) const;
  void recount_usage(const PoolConfig& pool, Context& context);
  void change_block_count(std::uint32_t address, AddressUsage& usage, int change, Context& context);
  void update_alarm(const PoolConfig& pool, const Totals& totals, Context& context);

  const NatConfig& config_;
  std::vector<std::vector<std::uint32_t>> usable_addresses_;  // By pool index.
  Table<std::uint32_t, AddressUsage> addresses_;
  Table<std::uint8_t, Totals> totals_;  // By pool index.
  IndexAllocator block_indexes_;
  PoolAlarm alarm_;
  // The blocks of the usable addresses, each at its own block size. By pool index, from the
  // first reload on.
  Table<std::uint8_t, std::uint64_t> capacity_;
};

}  // namespace chainkeeper::nat

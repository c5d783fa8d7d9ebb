// The public addresses of one partition, and the port blocks that are taken on each.
#pragma once

#include <cstdint>
#include <optional>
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

  std::uint32_t get_first_address() const { return usable_addresses_.front(); }

  // Returns a lightly loaded address with a free block for a new subscriber, or nothing if all are
  // full. Spreading subscribers leaves room for their further blocks (RFC 7857 section 4).
  std::optional<std::uint32_t> choose_address();

  // Returns no block if `address` is full. Requires that `address` is not drained.
  PortBlock allocate_block(std::uint32_t address, Context& context);

  // Requires that an allocated block contains `port`.
  PortBlock get_block(std::uint32_t address, std::uint16_t port) const;

  // Allocates exactly `block`, which is free, after a power cut has emptied these tables.
  void restore_block(const PortBlock& block, Context& context);

  void release_block(const PortBlock& block, Context& context);

  // Both count only usable addresses.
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

  bool is_full(const AddressUsage& usage) const;
  void change_block_count(std::uint32_t address, AddressUsage& usage, int change, Context& context);
  void update_alarm(const Totals& totals, Context& context);

  const NatConfig& config_;
  std::vector<std::uint32_t> usable_addresses_;
  Table<std::uint32_t, AddressUsage> addresses_;
  Table<std::uint8_t, Totals> totals_;  // One row, with key 0.
  IndexAllocator block_indexes_;
  PoolAlarm alarm_;
  // The blocks of the usable addresses, each at its own block size. One row, with key 0, from the
  // first reload on.
  Table<std::uint8_t, std::uint64_t> capacity_;
};

}  // namespace chainkeeper::nat

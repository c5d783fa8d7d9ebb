// Each subscriber's public address, port blocks and quotas.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "address_pool.h"
#include "alias_table.h"
#include "chainkeeper/context.h"
#include "chainkeeper/subscriber_scan.h"
#include "chainkeeper/table_sweep.h"
#include "index_allocator.h"
#include "lease_table.h"
#include "mapping_rate_limiter.h"
#include "nat_config.h"
#include "pool_selector.h"
#include "restore_quarantine.h"
#include "session_table.h"
#include "translation.h"

namespace chainkeeper::nat {

// A block is active while it has a mapping. After its release it stays in its subscriber's list for
// `block_reuse_delay`, in which only that subscriber can take it again (RFC 6888 REQ-8). A
// subscriber has a row while its list is not empty.
//
// An `inside_address` can be that of any host of a subscriber; see get_subscriber_address.
class SubscriberTable {
 public:
  static constexpr std::string_view kBlockTableName = "blocks";

  SubscriberTable(TableSetup& setup, const NatConfig& config, std::uint32_t partition,
                  AddressPool& pool, const PoolSelector& selector, AliasTable& aliases,
                  const SessionTable& sessions, const RestoreQuarantine& quarantine);

  // Returns a public address and port for `inside`, or the limit that refuses it.
  Translation allocate_port(const TransportAddress& inside, Time arrival_time, Context& context);

  // Returns false if `public_address` is drained, or is not in the subscriber's pool.
  bool may_use_address(std::uint32_t inside_address, std::uint32_t public_address) const {
    return !config_.drained_addresses.contains(public_address) &&
           (config_.pools.size() == 1 ||
            selector_.select_pool(inside_address).addresses.contains(public_address));
  }

  // Starts or cancels the drains of the active blocks after a possible change of the pool, for one
  // subscriber or for all. A drain keeps its start, and takes the current `drain_timeout`.
  void update_block_drains(std::uint32_t subscriber_address, Time now);
  void update_block_drains(Context& context);
  // `end_flows` must end all flows of the block, whose `drain_timeout` has passed.
  void set_drain_handler(std::function<void(PortBlock, Context&)> end_flows);

  void release_port(const TransportAddress& public_end, Context& context);

  // Returns the ports with a mapping in the range of the local port of the inbound `flow`.
  PortBitmap get_mapped_ports(const FlowKey& flow) const {
    return ports_.get_bitmap({flow.local_address.to_ipv4(), flow.protocol}, flow.local_port);
  }

  std::vector<PortBlock> list_blocks(std::uint32_t subscriber_address) const;
  std::vector<PortBlock> list_active_blocks(std::uint32_t public_address);

  // As in Function. They count only the active blocks.
  void inspect_subscriber(std::uint32_t subscriber_address, Json& fields) const;
  std::uint32_t scan_blocks(const SubscriberScan& scan, std::vector<SubscriberCount>& counts) const;

  // Emits a restored_nat_block event if `block` is active.
  void emit_restored_block(const PortBlock& block, Context& context) const;

  // Leaves the subscriber's blocks in no list for the rest of their delay, so that the next holder
  // of its address cannot take them. Requires that it has no flow.
  void release_subscriber(std::uint32_t subscriber_address);

  // After a power cut: ends every lease, and lets its block rest for its subscriber.
  void recover_blocks(Context& context) { leases_.schedule_recovery(context); }
  // For state that was saved before there were leases.
  static void add_leases(SavedTables& partition, Time save_time);

  std::size_t get_subscriber_count() const { return subscribers_.get_row_count(); }
  bool has_blocks(std::uint32_t subscriber_address) const {
    return subscribers_.peek(subscriber_address) != nullptr;
  }
  std::uint32_t get_unused_flow_quota(std::uint32_t inside_address) const;

  // Requires that the subscriber has a port.
  void change_flow_count(std::uint32_t inside_address, int change);

  // The two stages of prefetching for allocate_port.
  void prefetch_subscriber(std::uint32_t inside_address);
  void prefetch_first_block(const TransportAddress& inside);

  // Prefetches for release_port.
  void prefetch_port(const TransportAddress& public_end);

 private:
  struct Subscriber {
    PortBlock first_block;  // The newest.
    // Differs from the address of a block in the list only after a drain or a change of the pool.
    std::uint32_t public_address = 0;
    std::uint32_t flow_count = 0;
    Time mapping_rate_time;  // The theoretical arrival time of the generic cell rate algorithm.
  };

  struct BlockOwner {
    PortBlock next_block;
    std::uint32_t subscriber_address = 0;
    std::uint32_t mapping_count = 0;  // 0 after the release.
  };

  using BlockRow = Table<PortBlock, BlockOwner>::Row;
  using ConfirmationTable = Table<PortBlock, std::uint8_t>;

  Translation allocate_from_blocks(Subscriber& subscriber, const PoolConfig& pool,
                                   const TransportAddress& inside, Context& context);
  Translation allocate_from_block(const BlockRow& row, std::uint8_t protocol, Context& context);
  void activate_block(const BlockRow& row, Context& context);
  void confirm_block(const ConfirmationTable::Row& row, Context& context) const;
  void update_block_drain(const PortBlock& block, const BlockOwner& owner, Time now);
  void rest_block(const BlockRow& row, Context& context);
  void recover_block(const PortBlock& block, HostId holder, LeaseState state, Context& context);
  void return_block_to_pool(const BlockRow& row, Context& context);
  Json format_lease(const PortBlock& block, std::uint32_t subscriber_address) const;
  void emit_block_event(std::string_view action, const PortBlock& block,
                        std::uint32_t subscriber_address, Context& context) const;

  const NatConfig& config_;
  std::uint32_t partition_;
  AddressPool& pool_;
  const PoolSelector& selector_;
  AliasTable& aliases_;
  const SessionTable& sessions_;
  const RestoreQuarantine& quarantine_;
  Table<std::uint32_t, Subscriber> subscribers_;
  Table<PortBlock, BlockOwner> blocks_;
  IndexAllocator ports_;
  LeaseTable leases_;                // Has the keys of blocks_.
  ConfirmationTable confirmations_;  // A timer for each active block, with a live clock.
  // For each active block outside its subscriber's pool: the time of that change of the pool.
  Table<PortBlock, Time> block_drains_;
  TableSweep<PortBlock, BlockOwner> drain_sweep_;  // Updates them after a reload.
  MappingRateLimiter mapping_rates_;
};

}  // namespace chainkeeper::nat

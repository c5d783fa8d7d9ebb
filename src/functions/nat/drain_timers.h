// Ends the flows that remain on a drained address at `drain_timeout`, and on a removed one at once.
#pragma once

#include <cstdint>

#include "address_pool.h"
#include "flow_table.h"
#include "nat_config.h"

namespace chainkeeper::nat {

// Many addresses share one deadline, so no callback ends the flows of more than one port block.
// An address's deferred timer starts one for each of its blocks.
//
// Invariant: no packet that arrives at or after the deadline uses a flow of the address, however
// late those timers run. Such a packet first ends the flows of its own block.
class DrainTimers {
 public:
  DrainTimers(TableSetup& setup, const NatConfig& config, AddressPool& pool,
              SubscriberTable& subscribers, FlowTable& flows);

  // A drain keeps its start through later reloads, and takes their timeout.
  void process_reload(Time now);

  // Requires an IPv4 packet that has ports.
  void end_overdue_flows(const Packet& packet, Context& context) {
    if (start_times_.get_row_count() + ending_blocks_.get_row_count() != 0) [[unlikely]]
      end_overdue_block(packet, context);
  }

 private:
  void end_overdue_block(const Packet& packet, Context& context);

  const NatConfig& config_;
  AddressPool& pool_;
  FlowTable& flows_;
  Table<std::uint32_t, Time> start_times_;  // By address. A reload erases those without blocks.
  Table<PortBlock, bool> ending_blocks_;    // Each has the deadline of its address.
};

}  // namespace chainkeeper::nat

// Creates and expires flows.
#pragma once

#include <functional>
#include <optional>

#include "chainkeeper/flow_key_table.h"
#include "connectionless_flow.h"
#include "flow.h"
#include "settings.h"
#include "unacknowledged_bytes.h"

namespace chainkeeper::ids {

class FlowTable {
 public:
  using ExpiryHandler = std::function<void(const FlowKey&, Flow&, Context&)>;
  using BufferedFlowVisitor = std::function<void(const FlowKey&, const Flow&, Duration idle_time)>;

  // `handle_expiry` runs before the buffers of an expired or released flow are freed.
  FlowTable(TableSetup& setup, const Settings& settings, QuotaTable& quotas, BufferStore& buffers,
            ExpiryHandler handle_expiry);

  bool prefetch_rows(const Packet& packet, int round);
  std::optional<Flow> read_flow(const FlowKey& key) const;

  void release_subscriber(const IpAddress& subscriber, Context& context);

  // Calls `visit` for each flow that may match at its expiry. Reads the whole table.
  void visit_undecided_flows(const std::function<void(const FlowKey&, Flow&)>& visit);

  // The next two call `visit` for the TCP flows that have reclaimable buffers.
  void visit_buffered_flows(const IpAddress& subscriber, Time now,
                            const BufferedFlowVisitor& visit);

  // Returns the result of Table::scan_slots.
  std::uint32_t scan_buffered_flows(std::uint32_t first_slot, std::uint32_t slot_count, Time now,
                                    const BufferedFlowVisitor& visit) const;

  // Frees what a TCP flow has of `resource`, except its flowbits. Requires that it has any.
  void free_buffers(const FlowKey& key, Resource resource);

  // Forgets all that is known about the connection, as if `packet` were its first.
  void restart_flow(Flow& flow, const Packet& packet);

  // Ends the inspected flow's connection, and restarts the flow for another one.
  void replace_connection(Inspection& inspection);

  // Forgets one direction of the connection.
  void restart_stream(Flow& flow, const FlowKey& key, Direction direction,
                      std::uint32_t origin_sequence);

  // Calls `bool inspect(Flow&)` for the flow of `packet`, which is created if necessary. If the
  // result is true, the packet restarts the flow's timeout. Returns false, without a call, if the
  // flow is new and a quota has no room for it.
  template <typename Inspect>
  bool update_flow(const Packet& packet, Counters& counters, Inspect inspect) {
    if (packet.flow.protocol == kTcp) {
      const TcpRow row = find_or_create_tcp_row(packet, counters);
      if (!row) return false;
      if (inspect(*row)) finish_packet(row, *row, packet);
      return true;
    }
    const ConnectionlessRow row = find_or_create_connectionless_row(packet, counters);
    if (!row) return false;
    Flow flow = row->to_flow();
    inspect(flow);
    finish_packet(row, flow, packet);
    *row = ConnectionlessFlow::from_flow(flow);
    return true;
  }

  // Records that the sender of `packet` computes checksums. Whatever its earlier segments did to
  // the flow is undone, since their receiver has discarded them.
  void accept_valid_checksum(Flow& flow, const Packet& packet);

  // For a packet of a passed flow, which needs only the position that validates a RST.
  void skip_payload(Flow& flow, const Packet& packet);

 private:
  using TcpRow = FlowKeyTable<Flow>::Row;
  using ConnectionlessRow = FlowKeyTable<ConnectionlessFlow>::Row;

  void prefetch_dependent_rows(const Packet& packet);
  TcpRow find_or_create_tcp_row(const Packet& packet, Counters& counters);
  ConnectionlessRow find_or_create_connectionless_row(const Packet& packet, Counters& counters);
  void finish_packet(const RowHandle& row, Flow& flow, const Packet& packet);
  void release_flow(const FlowKey& key, Flow flow, Context& context);
  void erase_buffers(const FlowKey& key, Flow& flow);
  Duration get_idle_time(const Flow& flow, const FlowKey& key, Time deadline, Time now) const;
  Duration get_timeout(const Flow& flow, const FlowKey& key) const;

  const Settings& settings_;
  QuotaTable& quotas_;
  BufferStore& buffers_;
  UnacknowledgedBytes unacknowledged_{buffers_};
  ExpiryHandler handle_expiry_;
  FlowKeyTable<Flow> tcp_flows_;
  FlowKeyTable<ConnectionlessFlow> connectionless_flows_;
};

// Returns the state of a flow whose first packet is `packet`, before that packet is applied.
Flow make_flow(const Packet& packet);

}  // namespace chainkeeper::ids

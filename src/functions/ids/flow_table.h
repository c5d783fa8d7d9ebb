// Creates and expires flows.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>

#include "chainkeeper/flow_key_table.h"
#include "chainkeeper/host_id.h"
#include "connectionless_flow.h"
#include "flow.h"
#include "settings.h"
#include "unacknowledged_bytes.h"

namespace chainkeeper::ids {

class FlowTable {
 public:
  using TcpRow = FlowKeyTable<Flow>::Row;
  using ConnectionlessRow = FlowKeyTable<ConnectionlessFlow>::Row;
  using ExpiryHandler = std::function<void(const FlowKey&, Flow&, Context&)>;
  using BufferedFlowVisitor = std::function<void(const FlowKey&, const Flow&, Duration idle_time)>;

  // `handle_expiry` runs before the buffers of an expired or released flow are freed.
  FlowTable(TableSetup& setup, const Settings& settings, QuotaTable& quotas, BufferStore& buffers,
            ExpiryHandler handle_expiry);

  bool prefetch_rows(const Packet& packet, int round);
  std::optional<Flow> read_flow(const FlowKey& key) const;

  // Returns the result of `bool test(const Flow&)`, or false if there is no flow.
  template <typename Test>
  bool test_flow(const FlowKey& key, Test test) const {
    if (key.protocol == kTcp) {
      const Flow* flow = tcp_flows_.peek(key);
      return flow != nullptr && test(*flow);
    }
    const ConnectionlessFlow* flow = connectionless_flows_.peek(key);
    return flow != nullptr && test(flow->to_flow());
  }

  [[gnu::always_inline]] TcpRow find_tcp_row(const FlowKey& key) { return tcp_flows_.find(key); }
  [[gnu::always_inline]] ConnectionlessRow find_connectionless_row(const FlowKey& key) {
    return connectionless_flows_.find(key);
  }

  // The deadline moves in steps, so that most packets do not change it.
  [[gnu::always_inline]] void restart_timeout(const RowHandle& row, const Flow& flow,
                                              const Packet& packet) const {
    const Duration timeout = get_timeout(flow, packet.flow);
    const Time latest_deadline = packet.time + timeout + timeout / 8;
    const Duration slack = latest_deadline - row.get_deadline();
    if (slack < Duration{} || slack > timeout / 8 ||
        (slack > kBufferedDeadlineStep && packet.protocol == kTcp &&
         flow.has_reclaimable_buffers())) {
      row.set_deadline(latest_deadline);
    }
  }

  void release_subscriber(const HostRange& hosts, Context& context);

  // Calls `visit` for each flow that may match at its expiry. Reads the whole table.
  void visit_undecided_flows(const std::function<void(const FlowKey&, Flow&)>& visit);

  // Calls `visit` for each TCP flow of `subscriber`.
  void visit_tcp_flows(const IpAddress& subscriber,
                       const std::function<void(const FlowKey&, const Flow&)>& visit);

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

  // For a packet of a passed flow, which needs only the position that validates a RST, and if
  // `keeps_copies` its UnacknowledgedBytes.
  void skip_payload(Flow& flow, const Packet& packet, bool keeps_copies);

 private:
  // The deadline of a flow with buffers tells its idle time to within this step.
  static constexpr Duration kBufferedDeadlineStep = std::chrono::milliseconds(250);

  void prefetch_dependent_rows(const Packet& packet);
  TcpRow find_or_create_tcp_row(const Packet& packet, Counters& counters);
  ConnectionlessRow find_or_create_connectionless_row(const Packet& packet, Counters& counters);
  void finish_packet(const RowHandle& row, Flow& flow, const Packet& packet);
  void release_flow(const FlowKey& key, Flow flow, Context& context);
  void erase_buffers(const FlowKey& key, Flow& flow, bool keeps_copies = false);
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

[[gnu::always_inline]] inline Duration FlowTable::get_timeout(const Flow& flow,
                                                              const FlowKey& key) const {
  const bool is_stopped = flow.is_blocked || flow.may_be_blocked;
  if (!is_stopped && (key.protocol == kTcp ? flow.is_closed() : is_dns_flow(key))) {
    // Without its row, the late retransmission of a FIN would meet the rules that it was spared,
    // that of data would match again, and a SYN-ACK would not find its SYN. A client that has not
    // received the RST still awaits an answer.
    const bool needs_row =
        key.protocol == kTcp && (flow.has_passed_packet || flow.has_payload_match ||
                                 flow.has_handshake_row || (flow.is_opening && flow.is_normalized));
    return std::max(settings_.closed_timeout,
                    needs_row ? settings_.unanswered_timeout : Duration{});
  }
  if (!flow.is_answered() || !flow.is_established) return settings_.unanswered_timeout;
  return key.protocol == kTcp ? settings_.tcp_timeout : settings_.udp_timeout;
}

// Returns the state of a flow whose first packet is `packet`, before that packet is applied.
Flow make_flow(const Packet& packet);

}  // namespace chainkeeper::ids

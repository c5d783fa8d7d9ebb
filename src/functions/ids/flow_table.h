// Creates and expires flows, and follows the TCP handshake and close.
#pragma once

#include <functional>
#include <optional>

#include "chainkeeper/flow_key_table.h"
#include "connectionless_flow.h"
#include "flow.h"
#include "idle_flow_index.h"
#include "settings.h"
#include "unacknowledged_bytes.h"

namespace chainkeeper::ids {

class FlowTable {
 public:
  using ExpiryHandler = std::function<void(const FlowKey&, Flow&, Context&)>;

  // `handle_expiry` runs before the buffers of an expired or released flow are freed.
  FlowTable(TableSetup& setup, const Settings& settings, QuotaTable& quotas, BufferStore& buffers,
            ExpiryHandler handle_expiry);

  // These complete the construction. The order of the tables is part of the saved state.
  void declare_displaced_table(TableSetup& setup);
  void declare_idle_index(TableSetup& setup) { idle_index_.emplace(setup, tcp_flows_); }

  IdleFlowIndex& get_idle_index() { return *idle_index_; }

  bool prefetch_rows(const Packet& packet, int round);
  std::optional<Flow> read_flow(const FlowKey& key) const;
  Flow* find_tcp_flow(const FlowKey& key);

  // Returns whether `packet` fits the connection that `flow` has displaced better than `flow`.
  bool belongs_to_displaced_connection(const Flow& flow, const Packet& packet) const;

  // Returns whether `packet` has the server's data for a SYN that is proposed on the ports of
  // `flow`.
  bool has_overtaken_syn_ack(const Flow& flow, const Packet& packet) const;

  // Returns the origin of the latest SYN proposed on the ports of `flow`, if the client's `packet`
  // continues that SYN and cannot belong to `flow`.
  std::optional<std::uint32_t> find_continued_syn(const Flow& flow, const Packet& packet) const;

  // Returns whether `packet` may precede the SYN-ACK of any connection on the ports of `flow`.
  bool may_precede_syn_ack(const Flow& flow, const Packet& packet) const;

  // Returns whether `flow` has replaced a connection that may be open, and whose state is lost.
  bool has_lost_connection(const Flow& flow, const FlowKey& key) const;

  // For a flow that is evidently no stray handshake. Forgets its
  // displaced connection, unless that began later.
  void discard_older_connection(Flow& flow, const FlowKey& key, Context& context);

  void release_subscriber(const IpAddress& subscriber, Context& context);

  // Calls `visit` for each flow that may match at its expiry. Reads the whole table.
  void visit_undecided_flows(const std::function<void(const FlowKey&, Flow&)>& visit);

  void visit_tcp_flows(const IpAddress& subscriber,
                       const std::function<void(const FlowKey&, Flow&)>& visit);

  // Calls `visit(key, flow, idle_time)` for each TCP flow with buffers: those of `subscriber`, or
  // all if that is null.
  void visit_buffered_flows(const IpAddress* subscriber, Time now,
                            const std::function<void(const FlowKey&, Flow&, Duration)>& visit);

  // Frees what a TCP flow has of `resource`, except its flowbits. Returns whether it had any.
  bool free_buffers(const FlowKey& key, Resource resource, Context& context);

  // Forgets all that is known about the connection, as if `packet` were its first.
  void restart_flow(Flow& flow, const Packet& packet);

  // Calls `inspect(Flow&)` for the flow of `packet`, which is created if necessary. Then applies a
  // FIN or a RST, and sets the flow's timeout. Returns false, without a call, if the flow is new
  // and a quota has no room for it.
  template <typename Inspect>
  bool update_flow(const Packet& packet, Counters& counters, Inspect inspect) {
    if (packet.flow.protocol == kTcp) {
      const TcpRow row = find_or_create_tcp_row(packet, counters);
      if (!row) return false;
      const bool had_buffers = row->has_reclaimable_buffers();
      const Time old_deadline = row.get_deadline();
      if (row->has_displaced_connection && belongs_to_displaced_connection(*row, packet))
          [[unlikely]] {
        swap_connections(*row, packet);
      }
      inspect(*row);
      finish_packet(row, *row, packet);
      // The deadline of a flow with buffers moves several times within kMinReclaimedIdleTime.
      if (had_buffers ? row.get_deadline() != old_deadline : row->has_reclaimable_buffers()) {
        idle_index_->record_activity(packet.flow, packet.time);
      }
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

  // Applies the packet to the state of its connection, before its payload is inspected.
  void update_state(Inspection& inspection);

  // Starts the connection of the client's SYN that the inspected packet answers or continues.
  // Returns false if that is the current connection, and it has the `byte_count` bytes of that SYN.
  bool accept_syn(Inspection& inspection, Direction client_direction, std::uint32_t origin_sequence,
                  Position byte_count);

  // For a server's segment that acknowledges the client's SYN before any SYN-ACK. If its data is
  // far from the server's stream, that was joined at a late segment, and is joined again.
  void discard_stale_origin(Inspection& inspection);

  // For a packet of a passed flow, which needs only the position that validates a RST.
  void skip_payload(Flow& flow, const Packet& packet);

 private:
  using TcpRow = FlowKeyTable<Flow>::Row;
  using ConnectionlessRow = FlowKeyTable<ConnectionlessFlow>::Row;

  void prefetch_dependent_rows(const Packet& packet);
  TcpRow find_or_create_tcp_row(const Packet& packet, Counters& counters);
  ConnectionlessRow find_or_create_connectionless_row(const Packet& packet, Counters& counters);
  void finish_packet(const RowHandle& row, Flow& flow, const Packet& packet);
  void expire_tcp_row(const TcpRow& row, Context& context);
  void release_flow(const FlowKey& key, Flow flow, Context& context);
  void update_connection(Inspection& inspection);
  bool follows_keepalive(const Inspection& inspection) const;
  void replace_connection(Inspection& inspection);
  bool displace_connection(Flow& flow, const Packet& packet, Context& context);
  bool answers_proposed_syn(const Flow& flow, const Packet& packet) const;
  bool acknowledges_unsent_data(const Flow& flow, const Packet& packet) const;
  bool continues_own_syn(const Flow& flow, const Flow& other, const Packet& packet) const;
  void swap_connections(Flow& flow, const Packet& packet);
  void erase_displaced_row(const TcpRow& row, Context& context);
  void handle_syn(Inspection& inspection);
  void handle_server_syn(Inspection& inspection);
  void resolve_disputed_origin(Flow& flow, const Packet& packet);
  void restart_stream(Flow& flow, const FlowKey& key, Direction direction,
                      std::uint32_t origin_sequence);
  void reset_stream(Flow& flow, const FlowKey& key, Direction direction);
  void erase_buffers(const FlowKey& key, Flow& flow);
  Duration get_timeout(const Flow& flow, const FlowKey& key) const;

  const Settings& settings_;
  QuotaTable& quotas_;
  BufferStore& buffers_;
  UnacknowledgedBytes unacknowledged_{buffers_};
  ExpiryHandler handle_expiry_;
  FlowKeyTable<Flow> tcp_flows_;
  FlowKeyTable<ConnectionlessFlow> connectionless_flows_;
  // A handshake may consist of late or forged segments, so the connection that it replaces is kept.
  // Each segment goes to the connection that it fits, which then has the row in tcp_flows_.
  std::optional<FlowKeyTable<Flow>> displaced_flows_;
  std::optional<IdleFlowIndex> idle_index_;
};

// Returns the state of a flow whose first packet is `packet`, before that packet is applied.
Flow make_flow(const Packet& packet);

}  // namespace chainkeeper::ids

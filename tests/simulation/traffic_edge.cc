#include "simulation/traffic_edge.h"

#include "packet/parser.h"
#include "protocol/control_messages.h"
#include "simulation/require.h"

namespace chainkeeper::simulation {

TrafficEdge::TrafficEdge(Process& process, const ClusterAccess& access, const AddressPlan& plan,
                         const Settings& settings, Oracle& oracle, CaptureClock read_capture_clock)
    : process_(process),
      cluster_id_(access.layout.cluster_id),
      plan_(plan),
      settings_(settings),
      oracle_(oracle),
      read_capture_clock_(std::move(read_capture_clock)),
      client_(process, access,
              {.max_datagram_byte_count = settings.max_datagram_byte_count,
               .sends_commands = settings.sends_commands,
               .role = settings.edge_role}),
      random_(process.get_id().incarnation),
      source_(random_.draw(), settings.max_payload_byte_count, settings.max_flow_packet_count),
      pending_records_(plan.partition_count) {
  get_client().set_outcome_handler([this](std::uint32_t partition, const Outcome& outcome) {
    handle_outcome(partition, outcome);
  });
  if (access.layout.protocol_version >= 8 && !settings.sends_commands)
    get_client().hold_unflushed_packets(std::bind_front(&TrafficEdge::handle_release, this));
}

void TrafficEdge::submit_record(std::uint32_t partition, RecordKind kind, ByteView body) {
  const Time time = read_capture_clock_();
  get_client().advance_time(process_.get_time());
  if (!get_client().submit_record(partition, {kind, time, body})) return;
  pending_records_[partition].push_back({kind, time, SharedBytes::copy_from(body)});
}

void TrafficEdge::submit_hairpin_packet(std::uint32_t partition, ByteView packet,
                                        Duration first_pass_wait) {
  const Record record{RecordKind::kHairpinPacket, read_capture_clock_(), packet};
  if (!get_client().submit_record(partition, record, {process_.get_time() - first_pass_wait}))
    return;
  pending_records_[partition].push_back({record.kind, record.time, SharedBytes::copy_from(packet)});
}

TrafficEdge::~TrafficEdge() {
  for (std::uint32_t partition = 0; partition < pending_records_.size(); ++partition) {
    for (; !pending_records_[partition].empty(); pending_records_[partition].pop_front()) {
      oracle_.add_unanswered_record(partition);
    }
  }
}

Duration TrafficEdge::get_longest_wait() const {
  Duration wait{};
  for (const std::deque<PendingRecord>& records : pending_records_) {
    if (!records.empty()) wait = std::max(wait, read_capture_clock_() - records.front().time);
  }
  for (const auto& [key, record] : held_records_)
    wait = std::max(wait, read_capture_clock_() - record.time);
  return wait;
}

MonotonicTime TrafficEdge::poll(MonotonicTime now) {
  if (is_sending_ && now >= next_burst_time_) {
    next_burst_time_ = now + random_.draw_between(1us, 2 * settings_.mean_burst_interval);
    send_burst();
  }
  for (std::uint32_t partition = 0; partition < pending_records_.size(); ++partition)
    get_client().request_flush(partition);
  if (reports_.try_start_report(now)) {
    process_.send_message(
        reports_.get_controller(),
        NodeReport{.role = NodeRole::kGateway,
                   .name = to_string(process_.get_id().address),
                   .cluster_id = cluster_id_,
                   .stalled_groups = client_.get_locator().list_stalled_groups(now),
                   .version = {.protocols = get_program_protocols()}});
  }
  return std::min(client_.poll(now), is_sending_ ? next_burst_time_ : MonotonicTime::max());
}

void TrafficEdge::send_burst() {
  for (int count = random_.draw_between(1, settings_.max_burst_packet_count); count > 0; --count) {
    const SourcePacket packet = source_.generate_packet();
    submit_record(steer_packet(plan_, packet.bytes, packet.direction),
                  get_record_kind(packet.direction), packet.bytes);
  }
  const auto partition = static_cast<std::uint32_t>(random_.draw_below(plan_.partition_count));
  const std::size_t function_index = random_.draw_below(settings_.function_types.size());
  const int choice = random_.draw_between(0, 19);
  if (choice == 0) submit_record(partition, RecordKind::kTick);
  if (choice == 1 && settings_.sends_commands &&
      settings_.function_types[function_index] == "digest") {
    submit_record(partition, RecordKind::kCommand, make_command_body(function_index, "{}"));
  }
}

void TrafficEdge::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  std::deque<PendingRecord>& pending_records = pending_records_[partition];
  require(!pending_records.empty(), "partition {}: an outcome has no record", partition);
  const PendingRecord pending = std::move(pending_records.front());
  pending_records.pop_front();
  if (outcome.verdict == Verdict::kLost) {
    require(settings_.allows_lost_outcomes, "partition {}: an outcome is lost", partition);
    return oracle_.add_unanswered_record(partition);
  }
  if (observe_outcome_) observe_outcome_(partition, outcome);
  oracle_.add_outcome(partition, {pending.kind, pending.time, pending.body.get_view()}, outcome);
  if (!outcome.is_held) return send_packet(partition, pending, outcome);
  held_records_[{partition, outcome.sequence}] = pending;
}

void TrafficEdge::handle_release(std::uint32_t partition, const Outcome& outcome) {
  const auto held = held_records_.extract({partition, outcome.sequence});
  require(!held.empty(), "partition {}: packet {} is released, and not held", partition,
          outcome.sequence);
  require(outcome.verdict != Verdict::kLost || settings_.allows_lost_outcomes,
          "partition {}: a held packet is lost", partition);
  send_packet(partition, held.mapped(), outcome);
}

void TrafficEdge::send_packet(std::uint32_t partition, const PendingRecord& record,
                              const Outcome& outcome) {
  if (!is_packet(outcome.kind) || outcome.verdict != Verdict::kForward) return;
  if (observe_departure_) observe_departure_(partition, record.body.get_view(), outcome);
  if (outcome.kind == RecordKind::kOutboundPacket) source_.handle_forwarded_packet(outcome.packet);
}

}  // namespace chainkeeper::simulation

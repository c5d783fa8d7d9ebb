#include "store/partition/edge_server.h"

#include <algorithm>
#include <tuple>

#include "protocol/probe_queue.h"
#include "runtime/payload_waiver.h"

namespace chainkeeper {
namespace {

// Feedback and acknowledgements wait this long for a frame or an entry that can carry them.
// These two are minimums. Each grows with the chain's latency, which sets the interval of
// batches.
constexpr Duration kFeedbackDelay = 3ms;
constexpr Duration kAcknowledgeDelay = 5ms;
// A new leader announces itself to the edges that were active within this time.
constexpr Duration kRecentSessionAge = 10s;
constexpr std::size_t kMaxEdgeCount = 4096;
// An edge whose records wait probes the leader more often than this, unless a fault prevents it.
constexpr Duration kMinFaultSilence = 150ms;
// At 80% of the capacity, a backlog takes this many times as long to drain as it took to form.
constexpr int kCatchUpFactor = 4;
constexpr Duration kMinCatchUpDuration = 1s;
constexpr Duration kLossReportLifetime = 100ms;  // For the records of the other edges.
constexpr Duration kContactTimeResolution = 1s;  // Of GatewayRegistration.
// The delay of an edge's last packets counts as a loss from the first of these on, and is reported
// as a delay from the second on. The scan detector waits for at least that long after a timeout.
constexpr Duration kMinLateDeliveryDelay = 2s;
constexpr Duration kMinUnreportedDelay = 250ms;
// A timeout of over this many times a delay has a grace period that covers it.
constexpr int kUnreportedDelayLifetimeFactor = 4;

// One frame must hold the actions of the parser and of all functions for one record.
static_assert(kEgressFrameHeaderBytes + (kMaxFunctionCount + 1) * kMaxRecordActionBytes <=
              kMaxFrameBytes);

}  // namespace

EdgeServer::EdgeServer(LeaderContext& context)
    : context_(context), stamper_(context), output_{context.store.transport} {
  for (const auto& [id, session] : context_.state.get_sessions()) {
    if (session.acknowledged < session.stamped ||
        context_.state.get_time() - session.last_time < kRecentSessionAge) {
      send_report(get_or_add_edge(id, session.address), /*is_probe=*/true);
    }
  }
  for (const auto& [id, registration] : context_.state.get_gateways().registrations) {
    Edge& edge = get_or_add_edge(id, registration.address);
    edge.role = registration.role;
    edge.registration = registration;
    if (registration.has_failed) {
      const Time time = context_.clock.get_time(context_.store.host_now);
      edge.silence_start -= std::max<Duration>(time - registration.contact_time, 0s);
    }
    edge.liveness.resume_watch(registration.has_failed, edge.silence_start);
    if (registration.has_successor) edge.liveness.record_successor();
  }
  report_delay();
}

void EdgeServer::handle_datagram(const SocketAddress& from, const IngressHeader& header,
                                 ByteReader& reader, std::size_t datagram_byte_count) {
  const auto stream_header = decode<StreamHeader>(reader);
  if (header.edge_incarnation == 0 ||
      (edges_.size() >= kMaxEdgeCount && !edges_.contains(header.edge_incarnation) &&
       !evict_idle_edge())) {
    return;
  }
  const MonotonicTime now = context_.store.now;
  Edge& edge = get_or_add_edge(header.edge_incarnation, from);
  edge.address = from;
  edge.sends_commands = header.sends_commands;
  edge.reported_role = header.role;
  edge.contact_time = edge.silence_start = now;
  // A gateway that receives nothing still sends probes while it holds its packets.
  if (!stream_header.segment.is_probe || header.wait_milliseconds == 0)
    edge.liveness.record_contact(now);
  if (!edge.liveness.has_lost_routes(header.role, now)) record_role(edge, header.role);
  record_condition(
      edge, header,
      edge.max_datagram_byte_count == 0 ? Duration::max() : now - edge.last_frame_time);
  const bool is_idle = edge.is_gateway() && reader.is_at_end() && edge.wait == 0s &&
                       edge.acknowledged == edge.accepted;
  if (!is_idle) edge.last_frame_time = now;
  if (is_idle && !stream_header.segment.is_probe) edge.idle_reply_time = now;
  if (header.generation != context_.generation || header.term != context_.term) {
    edge.feedback_deadline = now;
    return;
  }
  edge.max_datagram_byte_count = std::max<std::size_t>(header.max_datagram_byte_count, 1);
  // The edge is ahead only if the partition has lost records in a disaster or forgotten the
  // session.
  edge.accepted = std::max(edge.accepted, header.stamped);
  if (const EdgeSequence received = std::min(header.received, edge.accepted);
      received > edge.acknowledged) {
    edge.acknowledged = received;
    edge.delivery_time = now;
    if (received == edge.accepted && reader.is_at_end()) report_late_delivery(edge);
  }
  edge.stream.handle_datagram(stream_header, reader.get_remaining(), datagram_byte_count,
                              [&](ByteView frame) { return accept_frame(edge, frame); });
}

void EdgeServer::handle_continuation(const IngressContinuation& header, ByteReader& reader,
                                     std::size_t datagram_byte_count) {
  const auto segment_header = decode<SegmentHeader>(reader);
  const auto found = edges_.find(header.edge_incarnation);
  // Only the base in a full header excludes the segments that were meant for an earlier leader.
  if (found == edges_.end() || found->second.max_datagram_byte_count == 0) return;
  Edge& edge = found->second;
  edge.stream.handle_segment(segment_header, reader.get_remaining(), datagram_byte_count,
                             [&](ByteView frame) { return accept_frame(edge, frame); });
}

MonotonicTime EdgeServer::poll() {
  report_delay();
  MonotonicTime deadline = stamper_.poll();
  for (auto entry = edges_.begin(); entry != edges_.end();) {
    Edge& edge = entry->second;
    if (has_expired(edge)) {
      close_edge(edge);
      entry = edges_.erase(entry);
    } else {
      deadline = std::min(deadline, poll_edge(edge));
      ++entry;
    }
  }
  return deadline;
}

const EdgeSession& EdgeServer::get_session(EdgeId id) const {
  static const EdgeSession empty_session;
  const auto found = context_.state.get_sessions().find(id);
  return found == context_.state.get_sessions().end() ? empty_session : found->second;
}

EdgeServer::Edge& EdgeServer::get_or_add_edge(EdgeId id, const SocketAddress& address) {
  const auto [found, is_new] = edges_.try_emplace(id);
  Edge& edge = found->second;
  if (is_new) {
    // A ready leader has applied every stamp of earlier terms, so the session is complete.
    const EdgeSession& session = get_session(id);
    edge.id = id;
    edge.address = address;
    edge.last_frame_time = edge.delivery_time = context_.store.now;
    edge.liveness.record_contact(context_.store.now);
    edge.contact_time = edge.silence_start = context_.store.now;
    edge.accepted = session.stamped;
    edge.acknowledged = edge.proposed_acknowledged = session.acknowledged;
    edge.stream = DatagramStream(first_stream_offset_);
  }
  return edge;
}

void EdgeServer::record_role(Edge& edge, EdgeRole role) {
  if (std::exchange(edge.role, role) == role) return;
  if (!edge.is_gateway()) {
    has_stopped_gateway_ = true;
    return;
  }
  for (auto& [id, other] : edges_) {
    if (id != edge.id && other.address.ip == edge.address.ip) other.liveness.record_successor();
  }
  // In a restart, routers may have sent packets while neither process ran.
  if (std::exchange(has_stopped_gateway_, false)) stamper_.record_loss();
}

void EdgeServer::record_condition(Edge& edge, const IngressHeader& header, Duration silence) {
  const MonotonicTime now = context_.store.now;
  edge.wait = std::chrono::milliseconds{header.wait_milliseconds};
  edge.min_arrival_time =
      std::max(edge.min_arrival_time,
               context_.store.host_now - edge.wait - context_.store.input_delays.get_max_delay());
  const Duration egress_delay = std::chrono::milliseconds{header.egress_delay_milliseconds};
  edge.late_stamp_time =
      egress_delay > 0s ? context_.clock.get_time(context_.store.host_now) - egress_delay : kNever;
  const EdgeLoss loss = std::min(header.recent_loss, EdgeLoss::kAnyPackets);
  recent_loss_.record_loss(loss, now + kLossReportLifetime);
  stamper_.record_loss(loss);  // The partition may be idle for longer than the edge reports it.
  hairpin_wait_.record_wait(header.hairpin_wait, now);
  if (const Duration fault_duration = std::min(edge.wait, silence);
      fault_duration >= kMinFaultSilence && !header.sends_commands) {
    catch_up_end_ =
        std::max(catch_up_end_, now + kMinCatchUpDuration + kCatchUpFactor * fault_duration);
  }
}

// A stamp reports only the delay of packets that are still in the cluster. Once all packets of
// `edge` have left, the next stamp reports the delay of the last ones. It reports a long one as a
// loss instead, which neither prolongs the NAT's mappings nor lifts rate limits.
void EdgeServer::report_late_delivery(const Edge& edge) {
  if (edge.sends_commands || context_.store.layout.clock_mode != ClockMode::kLive) return;
  const EdgeSession& session = get_session(edge.id);
  if (!session.has_packets) return;
  const Time time = context_.clock.get_time(context_.store.host_now);
  // Excludes the time up to another edge's packet, whose subscribers must not borrow for it.
  const Duration delay = time - std::max(session.last_time, stamper_.get_packet_time());
  if (time - session.last_time >= kMinLateDeliveryDelay) {
    stamper_.record_loss();
  } else if (delay >= kMinUnreportedDelay) {
    stamper_.set_unreported_delay({delay, time + kUnreportedDelayLifetimeFactor * delay});
  } else {
    return;
  }
  propose_gateway_entry(edge);
}

// Returns false if the edge must send `frame` again later.
bool EdgeServer::accept_frame(Edge& edge, ByteView frame) {
  ByteReader reader(frame);
  const auto header = decode<IngressFrameHeader>(reader);
  const ByteView records = reader.get_remaining();
  // P2: an earlier leader has stamped it.
  if (header.first != edge.accepted || records.empty()) return true;
  // A function would refuse its packets, whose second stamps would follow later ones of their flow.
  if (header.min_waiver_sequence < stamper_.get_reload_end_sequence()) [[unlikely]] {
    edge.feedback_deadline = context_.store.now;
    return true;
  }
  if (!stamper_.can_accept(edge.id, records)) {
    edge.is_window_full = true;
    edge.feedback_deadline = context_.store.now;
    context_.store.counters.refused_record_count += count_records(records);
    return false;
  }
  const Duration first_pass_wait = std::chrono::milliseconds{header.first_pass_wait_milliseconds};
  if (first_pass_wait > 0s) {
    catch_up_end_ = std::max(catch_up_end_, context_.store.now + kMinCatchUpDuration);
  }
  // An edge measures its wait when it sends the datagram, which may then wait in the socket.
  const Duration wait = edge.wait + context_.store.input_delays.get_max_delay();
  delay_reporter_.record_edge_wait(wait + first_pass_wait, get_session(edge.id), records);
  if (!edge.sends_commands) {
    for (const auto& [id, other] : edges_) {
      if (other.is_losing_packets()) stamper_.record_loss();
    }
  }
  // The edge's wait already includes a pause of this node if it sent the datagram after that.
  const MonotonicTime host_time = context_.store.host_now;
  const Duration max_age = host_time - std::max(host_time - wait, edge.min_arrival_time);
  stamper_.set_edge_condition(std::max(edge.wait, max_age), first_pass_wait,
                              recent_loss_.get_loss(context_.store.now));
  edge.accepted += stamper_.add_records({edge.id, edge.address, edge.accepted, edge.acknowledged},
                                        records, header.has_more, edge.sends_commands);
  edge.last_stamp_byte_count = stamper_.get_accepted_byte_count();
  edge.proposed_acknowledged = edge.acknowledged;
  edge.acknowledge_deadline.reset();
  return true;
}

MonotonicTime EdgeServer::poll_edge(Edge& edge) {
  const MonotonicTime now = context_.store.now;
  const EdgeSession& session = get_session(edge.id);
  release_frames(edge, session);
  MonotonicTime deadline = poll_liveness(edge);

  if (edge.reported_stamped < session.stamped && !edge.feedback_deadline) {
    edge.feedback_deadline = now + std::max(kFeedbackDelay, 2 * stamper_.get_latency());
  }
  if (edge.is_window_full && stamper_.has_capacity(edge.id)) {
    edge.is_window_full = false;
    edge.feedback_deadline = now;
  }
  if (edge.stream.is_report_due() || (edge.feedback_deadline && now >= *edge.feedback_deadline)) {
    // The edge's budget pays for its probe, and so for the repair of a lost outcome.
    send_report(edge,
                /*is_probe=*/edge.stream.is_report_due() && edge.stream.has_frames_in_flight());
  }
  if (edge.feedback_deadline) deadline = std::min(deadline, *edge.feedback_deadline);

  if (!session.frames.empty() && session.frames.back().end > edge.acknowledged) {
    const Duration interval =
        std::max({get_edge_probe_interval(context_.store.layout.partition_count),
                  4 * stamper_.get_latency(), (now - edge.last_frame_time) / 8});
    if (now - edge.last_send_time >= interval) send_report(edge, /*is_probe=*/true);
    deadline = std::min(deadline, edge.last_send_time + interval);
  } else {
    edge.delivery_time = now;
  }

  if (edge.proposed_acknowledged < edge.acknowledged) {
    if (!edge.acknowledge_deadline) {
      // With a full window, no stamp entry can come before this one has freed a part of it.
      const Duration batch_delay = stamper_.has_capacity(edge.id) ? 2 * stamper_.get_latency() : 0s;
      edge.acknowledge_deadline = now + std::max(kAcknowledgeDelay, batch_delay);
    }
    if (now < *edge.acknowledge_deadline) return std::min(deadline, *edge.acknowledge_deadline);
    context_.propose(AcknowledgeEntry{edge.id, edge.acknowledged});
    edge.proposed_acknowledged = edge.acknowledged;
    edge.acknowledge_deadline.reset();
  }
  return deadline;
}

MonotonicTime EdgeServer::poll_liveness(Edge& edge) {
  if (!edge.is_gateway() && edge.registration.role == edge.role) return MonotonicTime::max();
  if (edge.liveness.poll(context_.store.now)) send_report(edge, /*is_probe=*/true);
  if (edge.is_losing_packets()) stamper_.record_loss();
  if (edge.liveness.has_lost_routes(edge.role, context_.store.now)) edge.role = EdgeRole::kClient;
  if (edge.is_losing_packets() && context_.store.now - edge.silence_start >=
                                      context_.store.options.node.timeouts.edge_timeout) {
    record_role(edge, EdgeRole::kClient);
  }
  update_registration(edge);
  return edge.liveness.get_next_probe_time();
}

void EdgeServer::update_registration(Edge& edge) {
  GatewayRegistration current{edge.address, edge.role, edge.is_losing_packets(),
                              edge.is_gateway() && edge.liveness.has_successor()};
  if (current.has_failed) {
    current.contact_time = context_.clock.get_time(context_.store.host_now) -
                           (context_.store.now - edge.silence_start);
  }
  const GatewayRegistration& logged = edge.registration;
  if (logged.role == current.role && logged.has_failed == current.has_failed &&
      logged.has_successor == current.has_successor &&
      current.contact_time - logged.contact_time < kContactTimeResolution) {
    return;
  }
  edge.registration = current;
  propose_gateway_entry(edge);
}

void EdgeServer::propose_gateway_entry(const Edge& edge) {
  context_.propose(GatewayEntry{edge.id, edge.registration, stamper_.get_unreported_loss(),
                                has_stopped_gateway_, stamper_.get_unreported_delay()});
}

// P1: a session holds only outcomes whose commit entry is on a majority.
void EdgeServer::release_frames(Edge& edge, const EdgeSession& session) {
  if (edge.max_datagram_byte_count == 0) return;
  if (edge.stream.has_lost_segments()) edge.stream.resend_lost_segments(prepare_output(edge));
  edge.released = std::max({edge.released, edge.acknowledged, session.acknowledged});
  if (session.frames.empty() || session.frames.back().end <= edge.released) return;
  for (auto frame = std::ranges::upper_bound(session.frames, edge.released, {}, &OutcomeFrame::end);
       frame != session.frames.end() && edge.stream.can_send_frame() &&
       context_.gate.admits_batch(frame->stamps.batch);
       ++frame) {
    release_frame(edge, *frame);
  }
}

void EdgeServer::release_frame(Edge& edge, const OutcomeFrame& outcomes) {
  EgressFrameHeader header{
      outcomes.first, static_cast<std::uint16_t>(outcomes.end - outcomes.first), outcomes.stamps,
      get_payload_stage_mask(context_.state.get_chain().functions)};
  if (context_.store.layout.clock_mode == ClockMode::kLive) {
    header.stamps.min_time = header.stamps.max_time;
  }
  ByteWriter frame(kEgressFrameHeaderBytes + outcomes.actions.size());
  frame.write(FrameSize{});
  encode(frame, header);
  CHECK_INVARIANT(frame.size() == kEgressFrameHeaderBytes, "header has {} bytes", frame.size());
  frame.write_bytes(outcomes.actions.get_view());
  edge.stream.send_frame(frame.release(), context_.store.now, prepare_output(edge));
  edge.released = outcomes.end;
}

// The caller sends at least one datagram.
StreamOutput& EdgeServer::prepare_output(Edge& edge) {
  const EdgeSession& session = get_session(edge.id);
  const auto& registrations = context_.state.get_gateways().registrations;
  const auto registration = registrations.find(edge.id);
  output_.peer = edge.address;
  output_.is_authenticated_whole = edge.sends_commands;
  set_datagram_header(
      output_.header,
      EgressHeader{
          edge.id, context_.partition, context_.generation, context_.term, session.acknowledged,
          session.stamped, edge.accepted, edge.is_window_full, context_.store.now < catch_up_end_,
          stamper_.get_reload_end_sequence(),
          registration == registrations.end() ? EdgeRole::kClient : registration->second.role,
          hairpin_wait_.get_wait(context_.store.now)});
  edge.stream.set_max_payload_bytes(std::min(
      edge.max_datagram_byte_count, output_.transport.get_max_payload_bytes(edge.address)));
  edge.reported_stamped = session.stamped;
  edge.feedback_deadline.reset();
  edge.last_send_time = context_.store.now;
  return output_;
}

void EdgeServer::send_report(Edge& edge, bool is_probe) {
  edge.stream.send_report(is_probe, prepare_output(edge));
}

// Only an edge's acknowledgement shows that a packet has left.
void EdgeServer::report_delay() {
  if (!delay_reporter_.is_needed()) return;
  const PartitionState& state = context_.state;
  Time oldest_time = kNever;
  for (BatchIndex batch = state.get_checkpoint().batch + 1;
       batch <= state.get_stamped().batch && oldest_time == kNever; ++batch) {
    for (const RecordRun& run : state.get_pending_batch(batch).stamp.runs) {
      if (run.edge != 0) oldest_time = std::min(oldest_time, run.end_time);
    }
  }
  bool has_second_pass = false;
  for (const auto& [id, edge] : edges_) {
    const EdgeSession& session = get_session(id);
    has_second_pass |= edge.acknowledged < session.second_pass_end;
    if (edge.late_stamp_time != kNever &&
        context_.store.now - edge.contact_time < kLossReportLifetime) {
      oldest_time = std::min(oldest_time, edge.late_stamp_time);
      has_second_pass = true;  // The gateway does not say.
    }
    // Only the session shows a new leader that an edge which has exited sent commands.
    if (edge.sends_commands || !session.has_packets) continue;
    const std::deque<OutcomeFrame>& frames = session.frames;
    const auto frame = std::ranges::upper_bound(frames, edge.acknowledged, {}, &OutcomeFrame::end);
    if (frame != frames.end()) oldest_time = std::min(oldest_time, frame->stamps.max_time);
  }
  delay_reporter_.record_oldest_stamp(oldest_time, has_second_pass);
}

// An edge that can send but not receive takes as few outcomes as a silent one.
Duration EdgeServer::get_stall_duration(const Edge& edge) const {
  return context_.store.now - std::min(edge.last_frame_time, edge.delivery_time);
}

Duration EdgeServer::compute_edge_silence() const {
  Duration silence = context_.store.options.node.timeouts.edge_timeout;
  for (const auto& [id, edge] : edges_) {
    if (!edge.sends_commands)
      silence = std::min(silence, std::max(get_stall_duration(edge), edge.wait));
    if (edge.idle_reply_time)
      silence = std::min(silence, context_.store.now - *edge.idle_reply_time);
  }
  return silence;
}

bool EdgeServer::has_edge_contact() const {
  return std::ranges::any_of(edges_, [&](const auto& entry) {
    return entry.second.reported_role != EdgeRole::kClient &&
           context_.store.now - entry.second.last_frame_time < 1s;
  });
}

// The caller erases `edge`. It forfeits the outcomes that it lacks.
void EdgeServer::close_edge(Edge& edge) {
  record_role(edge, EdgeRole::kClient);
  update_registration(edge);
  const EdgeSession& session = get_session(edge.id);
  if (session.acknowledged < session.stamped) {
    context_.propose(AcknowledgeEntry{edge.id, session.stamped});
  }
  first_stream_offset_ = std::max(first_stream_offset_, edge.stream.get_end_offset());
}

// Returns false if every edge has records without an acknowledged outcome.
bool EdgeServer::evict_idle_edge() {
  const auto is_busy = [](const Edge& edge) { return edge.acknowledged < edge.accepted; };
  const auto oldest = std::ranges::min_element(edges_, {}, [&](const auto& entry) {
    return std::tuple(is_busy(entry.second), entry.second.is_gateway(),
                      entry.second.last_frame_time);
  });
  Edge& edge = oldest->second;
  if (is_busy(edge) || context_.state.get_stamped_byte_count() < edge.last_stamp_byte_count)
    return false;
  close_edge(edge);
  edges_.erase(oldest);
  return true;
}

bool EdgeServer::has_expired(const Edge& edge) const {
  const Duration silence = context_.store.now - edge.contact_time;
  if (silence < context_.store.options.node.timeouts.edge_timeout) return false;
  // Its stamps must be applied before it is forgotten, or a resend could be stamped twice.
  if (context_.state.get_stamped_byte_count() < edge.last_stamp_byte_count) return false;
  // After a pause of the leader, a gateway has not had its probes yet.
  return !edge.is_gateway() || edge.liveness.has_failed();
}

}  // namespace chainkeeper

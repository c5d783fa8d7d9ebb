#include "store/partition/edge_server.h"

#include <algorithm>

#include "protocol/probe_queue.h"
#include "runtime/expired_command.h"
#include "runtime/expired_packet.h"
#include "runtime/payload_waiver.h"

namespace chainkeeper {
namespace {

// Feedback and acknowledgements wait this long for a frame or an entry that can carry them.
// These two are minimums. Each grows with the chain's latency and with the frame spacing, which set
// the interval of batches.
constexpr Duration kFeedbackDelay = 3ms;
constexpr Duration kAcknowledgeDelay = 5ms;
// A new leader announces itself to the edges that were active within this time.
constexpr Duration kRecentSessionAge = 10s;
constexpr std::size_t kMaxEdgeCount = 4096;
// Progress can pass the packets of a starting gateway, which it has yet to register.
constexpr Duration kMaxRegistrationDelay = 3s;
// Progress and an edge's stream measure its clock separately.
constexpr Duration kClockMargin = 100ms;
// The outcomes behind a held packet are freed in steps of this fraction of the window.
constexpr std::uint64_t kFreedStepsPerWindow = 8;

// One frame must hold the actions of the parser and of all functions for one record.
static_assert(kEgressFrameHeaderBytes + FlushAnnouncer::kMaxNoticeBytes +
                  (kMaxFunctionCount + 1) * kMaxRecordActionBytes <=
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
  report_delay();
}

void EdgeServer::handle_datagram(const SocketAddress& from, const IngressHeader& header,
                                 bool holds_packets, ByteReader& reader,
                                 std::size_t datagram_byte_count) {
  const auto stream_header = decode<StreamHeader>(reader);
  if (header.edge_incarnation == 0 ||
      (edges_.size() >= kMaxEdgeCount && !edges_.contains(header.edge_incarnation) &&
       !evict_idle_edge())) {
    return;
  }
  const MonotonicTime now = context_.store.now;
  Edge& edge = get_or_add_edge(header.edge_incarnation, from);
  edge.deadline = MonotonicTime::min();
  edge.address = from;
  edge.sends_commands = header.sends_commands;
  if (holds_packets && !edge.flushes) edge.flushes.emplace(context_.state.get_checkpoint().batch);
  edge.has_interfaces = header.interface_hash != 0;
  edge.contact_time = now;
  // The first datagram may have waited, and would make arrival times late until the next one.
  if (edge.send_time == MonotonicTime{}) {
    edge.clock = context_.store.edges.get_clock(edge.id, from.ip, header.interface_hash, now);
  }
  edge.send_time = std::clamp(header.send_time, edge.send_time, MonotonicTime{Duration::max() / 2});
  edge.clock.record_datagram(header.send_time, context_.store.host_now, now);
  if (header.generation != context_.generation || header.term != context_.term) {
    if (get_session(edge.id).frames.empty()) edge.reception_time = now;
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
    if (!edge.sends_commands && get_session(edge.id).has_packets) delivery_time_ = now;
  }
  const std::uint64_t base_offset = edge.stream.get_base_offset();
  edge.stream.handle_datagram(stream_header, reader.get_remaining(), datagram_byte_count,
                              [&](ByteView frame) { return accept_frame(edge, frame); });
  if (!edge.stream.has_frames_in_flight() || edge.stream.get_base_offset() != base_offset)
    edge.reception_time = now;
}

void EdgeServer::handle_continuation(const IngressContinuation& header, ByteReader& reader,
                                     std::size_t datagram_byte_count) {
  const auto segment_header = decode<SegmentHeader>(reader);
  const auto found = edges_.find(header.edge_incarnation);
  // Only the base in a full header excludes the segments that were meant for an earlier leader.
  if (found == edges_.end() || found->second.max_datagram_byte_count == 0) return;
  Edge& edge = found->second;
  edge.deadline = MonotonicTime::min();
  edge.stream.handle_segment(segment_header, reader.get_remaining(), datagram_byte_count,
                             [&](ByteView frame) { return accept_frame(edge, frame); });
}

MonotonicTime EdgeServer::poll() {
  const std::tuple position(context_.raft.get_applied_index(), context_.gate.get_flushed_index(),
                            context_.gate.find_limit() == nullptr);
  if (std::exchange(log_position_, position) != position) {
    for (auto& [id, edge] : edges_) edge.deadline = MonotonicTime::min();
  }
  report_delay();
  MonotonicTime deadline = stamper_.poll();
  for (auto entry = edges_.begin(); entry != edges_.end();) {
    Edge& edge = entry->second;
    if (has_expired(edge)) {
      close_edge(edge);
      entry = edges_.erase(entry);
    } else {
      if (context_.store.now >= edge.deadline || edge.is_window_full || !context_.proposals.empty())
        edge.deadline = poll_edge(edge);
      deadline = std::min(deadline, edge.deadline);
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
    edge.contact_time = edge.reception_time = context_.store.now;
    edge.accepted = session.stamped;
    edge.acknowledged = edge.proposed_acknowledged = session.acknowledged;
    edge.stream = DatagramStream(first_stream_offset_);
  }
  return edge;
}

// Returns false if the edge must send `frame` again later.
bool EdgeServer::accept_frame(Edge& edge, ByteView frame) {
  ByteReader reader(frame);
  const auto header = decode<IngressFrameHeader>(reader);
  ByteView records = reader.get_remaining();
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
  RecordRun run{edge.id, edge.address, edge.accepted, edge.acknowledged};
  std::vector<std::uint8_t> marked_records;
  if (context_.store.layout.clock_mode == ClockMode::kLive) {
    const MonotonicTime host_time = context_.store.host_now;
    run.arrivals.clock_offset = context_.clock.get_time(host_time).time_since_epoch() -
                                host_time.time_since_epoch() + edge.clock.get_offset();
    context_.steady_lead.continue_mapping(edge.id, run.arrivals.clock_offset, host_time);
    // An upper bound needs no clock offset, but the datagram may have waited in the socket.
    const Duration wait =
        edge.send_time - std::clamp(header.earliest_arrival_time, MonotonicTime{}, edge.send_time);
    delay_reporter_.record_edge_wait(wait + context_.store.input_delays.get_max_delay(), records);
    const Time expiry_time =
        edge.has_interfaces ? get_expiry_time(edge, run.arrivals.clock_offset) : Time{};
    if (Time{(edge.send_time - wait).time_since_epoch()} < expiry_time) [[unlikely]] {
      marked_records = mark_expired_packets(records, expiry_time);
      records = marked_records;
    } else if (edge.sends_commands &&
               host_time - edge.clock.to_host_time(header.earliest_arrival_time) >=
                   kMinExpiringFrameWait) [[unlikely]] {
      marked_records = mark_expired_commands(
          records, Time{(host_time - edge.clock.get_offset()).time_since_epoch()});
      if (!marked_records.empty()) records = marked_records;
    }
  }
  edge.accepted += stamper_.add_records(run, records, header.has_more, edge.sends_commands);
  edge.last_stamp_byte_count = stamper_.get_accepted_byte_count();
  edge.proposed_acknowledged = edge.acknowledged;
  edge.acknowledge_deadline.reset();
  return true;
}

// Returns the time on the edge's clock before which its packets expire. A packet may be stamped
// only if the functions can tell that it preceded a release: `complete_until` has not passed it,
// its wait fits a WaitCode, and no recovery has lost the releases' times.
Time EdgeServer::get_expiry_time(const Edge& edge, Duration clock_offset) const {
  const Time send_time{edge.send_time.time_since_epoch()};
  const ProgressState& progress = context_.state.get_progress();
  const Time overdue_time = send_time - get_max_packet_wait(context_.store.options.node.timeouts);
  if (progress.has_recovery_loss || context_.state.is_recovering()) return overdue_time;
  const Time counted_time =
      std::max(stamper_.get_expiry_time(), progress.recovery_time) - clock_offset;
  return std::max(std::clamp(counted_time, send_time - kMaxOutageWait, overdue_time),
                  std::min(progress.stamped.complete_until - kClockMargin - clock_offset,
                           send_time - kMaxRegistrationDelay));
}

MonotonicTime EdgeServer::poll_edge(Edge& edge) {
  const MonotonicTime now = context_.store.now;
  const EdgeSession& session = get_session(edge.id);
  release_frames(edge, session);
  free_received_outcomes(edge, session);
  MonotonicTime deadline = report_flush(edge);
  const Duration spacing = stamper_.get_frame_spacing();
  const Duration round_duration = stamper_.get_latency() + spacing;

  if (edge.reported_stamped < session.stamped && !edge.feedback_deadline)
    edge.feedback_deadline = now + std::max(kFeedbackDelay, 2 * round_duration);
  if (!edge.sends_commands && !edge.flushes &&
      get_withheld_end(session) > edge.reported_withheld_end)
    edge.feedback_deadline = now;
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
                  4 * round_duration, (now - edge.contact_time) / 8});
    if (now - edge.last_send_time >= interval) send_report(edge, /*is_probe=*/true);
    deadline = std::min(deadline, edge.last_send_time + interval);
  }

  if (edge.proposed_acknowledged < edge.acknowledged) {
    if (!edge.acknowledge_deadline) {
      // With a full window, no stamp entry can come before this one has freed a part of it.
      const Duration batch_delay = stamper_.has_capacity(edge.id) ? 2 * round_duration : 0s;
      edge.acknowledge_deadline = now + std::max(kAcknowledgeDelay, batch_delay);
    }
    // The entries of many edges share the messages of another proposal.
    const bool joins_proposal =
        !context_.proposals.empty() && now >= *edge.acknowledge_deadline - spacing;
    if (now < *edge.acknowledge_deadline && !joins_proposal)
      return std::min(deadline, *edge.acknowledge_deadline);
    context_.propose(AcknowledgeEntry{edge.id, edge.acknowledged});
    edge.proposed_acknowledged = edge.acknowledged;
    edge.acknowledge_deadline.reset();
  }
  return deadline;
}

// An edge acknowledges nothing after a packet that it holds for a flush. The later packets, which
// have left, must not fill the window.
void EdgeServer::free_received_outcomes(Edge& edge, const EdgeSession& session) {
  if (!edge.flushes || context_.protocol_version < 8) return;
  const std::uint64_t step = context_.store.layout.window_byte_count / kFreedStepsPerWindow;
  if (session.outcome_byte_count < step) return edge.reception_mark.reset();
  if (!edge.reception_mark && edge.released > std::max(edge.acknowledged, edge.proposed_received))
    edge.reception_mark = {edge.stream.get_end_offset(), edge.released};
  if (!edge.reception_mark || edge.stream.get_base_offset() < edge.reception_mark->first) return;
  const EdgeSequence received = std::exchange(edge.reception_mark, std::nullopt)->second;
  if (received <= edge.acknowledged) return;
  AcknowledgeEntry entry{edge.id, edge.acknowledged};
  entry.received.value = edge.proposed_received = received;
  context_.propose(entry);
}

// P1: a session holds only outcomes whose commit entry is on a majority.
void EdgeServer::release_frames(Edge& edge, const EdgeSession& session) {
  if (edge.max_datagram_byte_count == 0) return;
  if (edge.stream.has_lost_segments()) edge.stream.resend_lost_segments(prepare_output(edge));
  edge.released =
      std::max({edge.released, edge.acknowledged, session.acknowledged, session.received.value});
  if (session.frames.empty() || session.frames.back().end <= edge.released) return;
  // R1: the answer to a command always waits here.
  const auto is_admitted = [&](BatchIndex batch) {
    return context_.gate.admits_batch(batch) ||
           (edge.flushes && !edge.sends_commands && context_.gate.admits_packets(batch));
  };
  auto frame = std::ranges::upper_bound(session.frames, edge.released, {}, &OutcomeFrame::end);
  while (frame != session.frames.end() && edge.stream.can_send_frame() &&
         is_admitted(frame->stamps.batch)) {
    if (edge.flushes && !edge.flushes->fits_notice(context_.gate, frame->stamps.batch))
        [[unlikely]] {
      send_frame(edge, {.stamps = {.batch = frame->stamps.batch}}, {});
    } else {
      release_frame(edge, *frame++);
    }
  }
}

void EdgeServer::release_frame(Edge& edge, const OutcomeFrame& outcomes) {
  context_.timer.end_step(outcomes.stamps.batch, BatchStep::kRelease);
  EgressFrameHeader header{
      outcomes.first, static_cast<std::uint16_t>(outcomes.end - outcomes.first), outcomes.stamps,
      get_payload_stage_mask(context_.state.get_chain().functions),
      context_.timer.get_delays(outcomes.stamps.batch)};
  if (context_.store.layout.clock_mode == ClockMode::kLive) {
    header.stamps.min_time = header.stamps.max_time;
  }
  send_frame(edge, header, outcomes.actions.get_view());
  edge.released = outcomes.end;
}

// The next outcomes carry the end of a flush, unless they are late. Returns the next deadline.
MonotonicTime EdgeServer::report_flush(Edge& edge) {
  // An edge acknowledges no packet that it holds.
  if (!edge.flushes || edge.acknowledged >= edge.released ||
      !edge.flushes->has_unreported_flush(context_.gate, context_.state.get_checkpoint().batch)) {
    edge.flush_notice_deadline.reset();
    return MonotonicTime::max();
  }
  const MonotonicTime now = context_.store.now;
  if (!edge.flush_notice_deadline) {
    edge.flush_notice_deadline =
        now + stamper_.get_frame_spacing() +
        (edge.released < edge.accepted ? std::max(kFeedbackDelay, 2 * stamper_.get_latency()) : 0s);
  }
  if (now < *edge.flush_notice_deadline) return *edge.flush_notice_deadline;
  if (edge.max_datagram_byte_count != 0 && edge.stream.can_send_frame()) send_frame(edge, {}, {});
  return MonotonicTime::max();
}

void EdgeServer::send_frame(Edge& edge, EgressFrameHeader header, ByteView actions) {
  std::optional<FlushNotice> notice;
  if (edge.flushes) {
    notice = edge.flushes->take_notice(context_.gate, context_.state.get_checkpoint().batch,
                                       header.stamps.batch);
    edge.flush_notice_deadline.reset();
  }
  if (notice) header.record_count |= kFlushNoticeFlag;
  ByteWriter frame(kEgressFrameHeaderBytes + actions.size() +
                   (notice ? sizeof(UnflushedChange) * (notice->changes.size() + 1) : 0));
  frame.write(FrameSize{});
  encode(frame, header);
  CHECK_INVARIANT(frame.size() == kEgressFrameHeaderBytes, "header has {} bytes", frame.size());
  if (notice) encode(frame, *notice);
  frame.write_bytes(actions);
  edge.stream.send_frame(frame.release(), context_.store.now, prepare_output(edge));
}

EdgeSequence EdgeServer::get_withheld_end(const EdgeSession& session) const {
  if (session.frames.empty() || context_.gate.admits_batch(session.frames.back().stamps.batch))
    return 0;
  return session.frames.back().end;
}

// The caller sends at least one datagram.
StreamOutput& EdgeServer::prepare_output(Edge& edge) {
  const EdgeSession& session = get_session(edge.id);
  output_.peer = edge.address;
  edge.reported_withheld_end = get_withheld_end(session);
  const Duration spacing = stamper_.get_frame_spacing();
  output_.header.clear();
  if (spacing > 0s && context_.store.layout.protocol_version >= 8) {
    set_datagram_header(output_.header, SpacedEgress{static_cast<std::uint32_t>(spacing / 1us)});
  } else {
    output_.header.write(EgressHeader::kType);
  }
  encode(output_.header,
         EgressHeader{edge.id, context_.partition, context_.generation, context_.term,
                      session.acknowledged, session.stamped, edge.accepted, edge.is_window_full,
                      stamper_.get_reload_end_sequence(),
                      edge.send_time + context_.store.options.node.timeouts.edge_timeout,
                      edge.reported_withheld_end});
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
  const Time lost_time = state.get_progress().find_lost_stamp_time();
  oldest_time = std::min(oldest_time, lost_time);
  bool has_second_pass = lost_time != kNever;
  for (auto& [id, edge] : edges_) {
    if (edge.deadline == MonotonicTime::min()) find_unacknowledged_packets(edge);
    oldest_time = std::min(oldest_time, edge.oldest_stamp_time);
    has_second_pass |= edge.has_second_pass;
  }
  delay_reporter_.record_oldest_stamp(oldest_time, has_second_pass);
}

void EdgeServer::find_unacknowledged_packets(Edge& edge) const {
  const EdgeSession& session = get_session(edge.id);
  edge.has_second_pass = edge.acknowledged < session.second_pass_end;
  const std::deque<OutcomeFrame>& frames = session.frames;
  const auto frame = std::ranges::upper_bound(frames, edge.acknowledged, {}, &OutcomeFrame::end);
  // Only the session shows a new leader that an edge which has exited sent commands.
  const bool has_packets = !edge.sends_commands && session.has_packets && frame != frames.end();
  edge.oldest_stamp_time = has_packets ? frame->stamps.max_time : kNever;
}

// The caller erases `edge`. It forfeits the outcomes that it lacks.
void EdgeServer::close_edge(Edge& edge) {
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
    return std::pair(is_busy(entry.second), entry.second.contact_time);
  });
  Edge& edge = oldest->second;
  if (is_busy(edge) || context_.state.get_stamped_byte_count() < edge.last_stamp_byte_count)
    return false;
  close_edge(edge);
  edges_.erase(oldest);
  return true;
}

bool EdgeServer::has_expired(const Edge& edge) const {
  const MonotonicTime now = context_.store.now;
  const Duration timeout = context_.store.options.node.timeouts.edge_timeout;
  // After a one-way cut, a gateway would else send packets of any age.
  const bool is_unreachable = now - edge.reception_time >= 2 * timeout &&
                              context_.state.get_progress().gateways.contains(edge.id);
  if (now - edge.contact_time < timeout && !is_unreachable) return false;
  // Its stamps must be applied before it is forgotten, or a resend could be stamped twice.
  return context_.state.get_stamped_byte_count() >= edge.last_stamp_byte_count;
}

}  // namespace chainkeeper

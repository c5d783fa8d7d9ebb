#include "store/partition/edge_server.h"

#include <algorithm>
#include <array>

#include "protocol/data_messages.h"
#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

// Feedback and acknowledgements wait this long for a frame or an entry that can carry them.
constexpr Duration kFeedbackDelay = 3ms;
constexpr Duration kAcknowledgeDelay = 5ms;
constexpr Duration kEdgeProbeInterval = 8ms;
// An edge that fills half of the window and stays silent must not stop the other edges for long.
constexpr Duration kBlockingEdgeTimeout = 2s;
// A new leader announces itself to the edges that were active within this time.
constexpr Duration kRecentSessionAge = 10s;
constexpr std::size_t kMaxEdgeCount = 4096;

}  // namespace

EdgeServer::EdgeServer(LeaderContext& context) : context_(context), stamper_(context) {
  for (const auto& [id, session] : context_.state.get_sessions()) {
    if (session.acknowledged < session.stamped ||
        context_.state.get_time() - session.last_time < kRecentSessionAge) {
      send_empty_frame(get_or_add_edge(id, session.address), /*is_probe=*/true);
    }
  }
}

void EdgeServer::handle_frame(const SocketAddress& from, const IngressHeader& header,
                              ByteView records) {
  if (header.edge_incarnation == 0 ||
      (edges_.size() >= kMaxEdgeCount && !edges_.contains(header.edge_incarnation))) {
    return;
  }
  const MonotonicTime now = context_.store.now;
  Edge& edge = get_or_add_edge(header.edge_incarnation, from);
  edge.address = from;
  edge.last_frame_time = now;
  if (header.position.is_probe || header.generation != context_.generation)
    edge.feedback_deadline = now;
  if (header.generation != context_.generation) return;

  edge.max_datagram_byte_count = std::max<std::size_t>(header.max_datagram_byte_count, 1);
  // The base is ahead only if the partition has lost records in a disaster or forgotten the
  // session.
  edge.accepted = std::max(edge.accepted, header.position.base);
  edge.acknowledged =
      std::max(edge.acknowledged, std::min(header.feedback.received, edge.accepted));
  edge.window.handle_feedback({edge.acknowledged, header.feedback.gap_epoch});
  accept_records(edge, header, records);
}

MonotonicTime EdgeServer::poll() {
  MonotonicTime deadline = stamper_.poll();
  for (auto entry = edges_.begin(); entry != edges_.end();) {
    Edge& edge = entry->second;
    if (has_expired(edge)) {
      const EdgeSession& session = get_session(edge.id);
      if (session.acknowledged < session.stamped) {
        context_.propose(AcknowledgeEntry{edge.id, session.stamped});
      }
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
    edge.last_frame_time = context_.store.now;
    edge.accepted = session.stamped;
    edge.acknowledged = edge.proposed_acknowledged = session.acknowledged;
    edge.window.restart(session.acknowledged);
  }
  return edge;
}

void EdgeServer::accept_records(Edge& edge, const IngressHeader& header, ByteView records) {
  const bool is_next = header.position.first == edge.accepted && !records.empty();
  const bool is_refused = is_next && !stamper_.has_capacity();
  if (header.position.first > edge.accepted || is_refused) {
    edge.gap_epoch = header.position.epoch;
    edge.is_window_full = !stamper_.has_capacity();
    edge.feedback_deadline = context_.store.now;
    if (is_refused) context_.store.counters.refused_record_count += count_records(records);
  } else if (is_next) {
    edge.accepted += stamper_.add_records({edge.id, edge.address, edge.accepted, edge.acknowledged},
                                          records, header.has_more);
    edge.last_stamp_byte_count = stamper_.get_accepted_byte_count();
    edge.proposed_acknowledged = edge.acknowledged;
    edge.acknowledge_deadline.reset();
  }
}

MonotonicTime EdgeServer::poll_edge(Edge& edge) {
  const MonotonicTime now = context_.store.now;
  const EdgeSession& session = get_session(edge.id);
  release_batches(edge, session);
  MonotonicTime deadline = MonotonicTime::max();

  if (edge.reported_stamped < session.stamped && !edge.feedback_deadline) {
    edge.feedback_deadline = now + kFeedbackDelay;
  }
  if (edge.feedback_deadline && now >= *edge.feedback_deadline)
    send_empty_frame(edge, /*is_probe=*/false);
  if (edge.feedback_deadline) deadline = *edge.feedback_deadline;

  if (!session.batches.empty() && session.batches.back().get_edge_end() > edge.acknowledged) {
    const Duration interval = std::max(kEdgeProbeInterval, (now - edge.last_frame_time) / 8);
    if (now - edge.last_send_time >= interval) send_empty_frame(edge, /*is_probe=*/true);
    deadline = std::min(deadline, edge.last_send_time + interval);
  }

  if (edge.proposed_acknowledged < edge.acknowledged) {
    if (!edge.acknowledge_deadline) edge.acknowledge_deadline = now + kAcknowledgeDelay;
    if (now < *edge.acknowledge_deadline) return std::min(deadline, *edge.acknowledge_deadline);
    context_.propose(AcknowledgeEntry{edge.id, edge.acknowledged});
    edge.proposed_acknowledged = edge.acknowledged;
    edge.acknowledge_deadline.reset();
  }
  return deadline;
}

// P1: a session holds only batches whose commit entry is on a majority.
void EdgeServer::release_batches(Edge& edge, const EdgeSession& session) {
  if (edge.window.get_next() < session.acknowledged) edge.window.restart(session.acknowledged);
  if (edge.max_datagram_byte_count == 0 || session.batches.empty() ||
      session.batches.back().get_edge_end() <= edge.window.get_next()) {
    return;
  }
  for (auto batch = std::ranges::upper_bound(session.batches, edge.window.get_next(), {},
                                             &StampedBatch::get_edge_end);
       batch != session.batches.end() && edge.window.is_open(); ++batch) {
    release_batch(edge, *batch);
  }
}

void EdgeServer::release_batch(Edge& edge, const StampedBatch& batch) {
  std::array<ActionList, kMaxFunctionCount + 1> stages{
      {{batch.commit.parser_actions.get_view(), {}}}};
  std::size_t stage_count = 1;
  for (const SharedBytes& result : batch.commit.results) {
    stages[stage_count++] = decode_from_bytes<FunctionResult>(result).get_action_list();
  }
  const StampEntry& stamp = batch.stamp;
  const bool is_live = context_.store.layout.clock_mode == ClockMode::kLive;
  const BatchStamps stamps{batch.get_index(), batch.start.next_sequence,
                           is_live ? stamp.end_time : batch.start.time, stamp.end_time};
  const std::size_t max_byte_count =
      std::min(edge.max_datagram_byte_count, kMaxDatagramBytes - kDatagramTrailerBytes);
  ByteWriter& frame = context_.store.scratch_bytes;
  std::size_t index =
      edge.window.get_next() - std::min(edge.window.get_next(), stamp.first_edge_sequence);
  while (index < stamp.record_count && edge.window.is_open()) {
    frame.clear();
    frame.extend(kEgressHeaderBytes);
    const std::size_t end_index = merge_actions(std::span(stages).first(stage_count), index,
                                                stamp.record_count, frame, max_byte_count);
    edge.window.add_frame(stamp.first_edge_sequence + end_index, frame.size());
    send_frame(edge, stamp.first_edge_sequence + index, end_index - index, stamps,
               /*is_probe=*/!edge.window.is_open());
    index = end_index;
  }
}

// Sends the frame in the scratch buffer, after writing its header.
void EdgeServer::send_frame(Edge& edge, EdgeSequence first, std::uint16_t record_count,
                            const BatchStamps& stamps, bool is_probe) {
  const EdgeSession& session = get_session(edge.id);
  header_.clear();
  header_.write(EgressHeader::kType);
  encode(header_, EgressHeader{edge.id,
                               context_.partition,
                               context_.generation,
                               context_.term,
                               {session.acknowledged, first, edge.window.get_epoch(), is_probe},
                               {edge.accepted, std::exchange(edge.gap_epoch, 0)},
                               session.stamped,
                               edge.is_window_full,
                               record_count,
                               stamps});
  CHECK_INVARIANT(header_.size() == kEgressHeaderBytes, "header has {} bytes", header_.size());
  ByteWriter& frame = context_.store.scratch_bytes;
  std::memcpy(frame.data(), header_.data(), header_.size());
  context_.store.transport.send_encoded_datagram(edge.address, frame.get_view());
  edge.reported_stamped = session.stamped;
  edge.feedback_deadline.reset();
  edge.last_send_time = context_.store.now;
}

void EdgeServer::send_empty_frame(Edge& edge, bool is_probe) {
  context_.store.scratch_bytes.clear();
  context_.store.scratch_bytes.extend(kEgressHeaderBytes);
  send_frame(edge, edge.window.get_next(), 0, {}, is_probe);
}

bool EdgeServer::has_expired(const Edge& edge) const {
  const Duration silence = context_.store.now - edge.last_frame_time;
  const Duration timeout = context_.store.options.node.timeouts.edge_timeout;
  if (silence < std::min(timeout, kBlockingEdgeTimeout)) return false;
  // Its stamps must be applied before it is forgotten, or a resend could be stamped twice.
  if (context_.state.get_stamped_byte_count() < edge.last_stamp_byte_count) return false;
  if (silence >= timeout) return true;
  const bool has_active_edge = std::ranges::any_of(edges_, [&](const auto& other) {
    return context_.store.now - other.second.last_frame_time < kBlockingEdgeTimeout / 4;
  });
  return has_active_edge && stamper_.is_window_half_full() && !get_session(edge.id).batches.empty();
}

}  // namespace chainkeeper

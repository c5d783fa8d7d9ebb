#include "protocol/snapshot.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// Small enough that loading one reply delays the packets of other partitions only briefly.
constexpr std::size_t kMaxReplyBytes = std::size_t{256} << 10U;
constexpr std::size_t kMaxOverdueReplyBytes = std::size_t{4} << 20U;
// A transfer should end when the changes reach this share of their limit.
constexpr double kTargetLimitShare = 0.5;
constexpr Duration kUrgentRequestTimeout = 100ms;
constexpr Duration kBackgroundRequestTimeout = 1s;
constexpr Duration kAbandonTimeout = 2s;
constexpr Duration kConnectionCheckInterval = kAbandonTimeout / 4;
// A reply that takes longer than this shows a slow or a busy link. A background fetch then pauses
// for a multiple of the excess.
constexpr Duration kFastTransferTime = 4ms;
constexpr int kPauseFactor = 3;
constexpr Duration kMaxPause = kAbandonTimeout / 4;
// On a fast link, a background fetch would else take all the time of both nodes.
constexpr Duration kMinRequestInterval = 2ms;

}  // namespace

void append_pages(Snapshot& snapshot, std::size_t function_id, std::size_t table_index,
                  const std::vector<SharedBytes>& pages) {
  for (const SharedBytes& page : pages) {
    snapshot.push_back({PieceKind::kPage, static_cast<std::uint8_t>(function_id),
                        static_cast<std::uint8_t>(table_index), page});
  }
}

void load_pages(const Snapshot& snapshot, std::size_t function_id, TableSet& tables) {
  for (const SnapshotPiece& piece : snapshot) {
    if (piece.kind == PieceKind::kPage && piece.function_id == function_id) {
      tables.append_page(piece.table_index, piece.bytes);
    }
  }
}

SnapshotHandle SnapshotServer::offer(Snapshot snapshot, MonotonicTime now) {
  const SnapshotHandle handle{++last_id_, static_cast<std::uint32_t>(snapshot.size())};
  if (!snapshot.empty()) offers_[handle.id] = {std::move(snapshot), now};
  return handle;
}

void SnapshotServer::report_changes(const SnapshotHandle& handle, double limit_share) {
  const auto found = offers_.find(handle.id);
  if (found != offers_.end()) found->second.due_share = limit_share / kTargetLimitShare;
}

void SnapshotServer::handle_fetch(const NodeId& from, const FetchPieces& fetch, MonotonicTime now) {
  Pieces reply{fetch.snapshot_id, fetch.first_piece};
  if (const auto found = offers_.find(fetch.snapshot_id); found != offers_.end()) {
    const Snapshot& snapshot = found->second.snapshot;
    if (fetch.first_piece >= snapshot.size()) {
      offers_.erase(found);
      return;
    }
    found->second.last_use = now;
    reply.probed_attempt = fetch.probed_attempt;
    if (reply.probed_attempt != 0) return transport_.send_message(from, reply);
    const double due_count = found->second.due_share * snapshot.size();
    reply.is_overdue = fetch.first_piece < due_count;
    std::size_t byte_count = 0;
    for (std::size_t index = fetch.first_piece;
         index < snapshot.size() &&
         byte_count < (index < due_count ? kMaxOverdueReplyBytes : kMaxReplyBytes);
         ++index) {
      reply.pieces.push_back(snapshot[index]);
      byte_count += snapshot[index].bytes.size();
    }
  }
  transport_.send_message(from, reply);
}

void SnapshotServer::expire_offers(MonotonicTime now) {
  std::erase_if(offers_,
                [&](const auto& offer) { return now - offer.second.last_use > kAbandonTimeout; });
}

SnapshotFetcher::SnapshotFetcher(Transport& transport, const NodeId& source,
                                 const SnapshotHandle& handle, FetchPriority priority,
                                 MonotonicTime now)
    : transport_(&transport),
      source_(source),
      handle_(handle),
      priority_(priority),
      progress_time_(now) {
  if (!is_complete()) send_request(now);
}

void SnapshotFetcher::handle_pieces(const NodeId& from, Pieces& pieces, MonotonicTime now,
                                    const std::function<void(SnapshotPiece&&)>& consume) {
  if (from != source_ || pieces.snapshot_id != handle_.id || pieces.first_piece != next_piece_ ||
      is_withdrawn_ || is_complete()) {
    return;
  }
  if (pieces.probed_attempt != 0) {
    if (pieces.probed_attempt == attempt_) send_request(now);
    return;
  }
  // The flag also stays set if `consume` throws, which leaves the snapshot incomplete.
  is_withdrawn_ = true;
  if (pieces.pieces.empty() || pieces.pieces.size() > handle_.piece_count - next_piece_) return;
  for (SnapshotPiece& piece : pieces.pieces) consume(std::move(piece));
  is_withdrawn_ = false;
  next_piece_ += pieces.pieces.size();
  progress_time_ = now;
  const Duration elapsed = now - std::exchange(first_request_time_, std::nullopt).value_or(now);
  const Duration pause =
      std::max(kMinRequestInterval - elapsed, kPauseFactor * (elapsed - kFastTransferTime));
  if (priority_ == FetchPriority::kUrgent || pieces.is_overdue || pause <= Duration::zero() ||
      is_complete()) {
    return send_request(now);
  }
  next_request_time_ = now + std::min(pause, kMaxPause);
}

MonotonicTime SnapshotFetcher::poll(MonotonicTime now) {
  if (is_complete()) return MonotonicTime::max();
  if (now >= next_request_time_) first_request_time_ ? send_probe(now) : send_request(now);
  if (now - std::max(progress_time_, check_time_) >= kConnectionCheckInterval)
    check_connection(now);
  return std::min(next_request_time_,
                  std::max(progress_time_, check_time_) + kConnectionCheckInterval);
}

bool SnapshotFetcher::has_failed(MonotonicTime now) const {
  return is_withdrawn_ || now - progress_time_ > kAbandonTimeout;
}

void SnapshotFetcher::send_request(MonotonicTime now) {
  first_request_time_ = now;
  ++attempt_;
  schedule_probe(now);
  transport_->send_message(source_, FetchPieces{handle_.id, next_piece_});
}

void SnapshotFetcher::send_probe(MonotonicTime now) {
  schedule_probe(now);
  transport_->send_message(source_, FetchPieces{handle_.id, next_piece_, attempt_});
}

// The timeout doubles with each probe.
void SnapshotFetcher::schedule_probe(MonotonicTime now) {
  const Duration timeout =
      priority_ == FetchPriority::kUrgent ? kUrgentRequestTimeout : kBackgroundRequestTimeout;
  next_request_time_ = now + (now - *first_request_time_) + timeout;
}

// While bytes arrive, the reply is on its way, and neither end may abandon the transfer.
void SnapshotFetcher::check_connection(MonotonicTime now) {
  check_time_ = now;
  const StreamStatus status = transport_->get_stream_status(source_);
  const bool has_progress =
      std::exchange(received_byte_count_, status.received_byte_count) != status.received_byte_count;
  if (!first_request_time_ || (!has_progress && !status.has_unread_input)) return;
  progress_time_ = now;
  send_probe(now);
}

}  // namespace chainkeeper

#include "edge/snapshot_reader.h"

namespace chainkeeper {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kOfferTimeout = 200ms;
// Bounds the bytes in flight to this reader, so that replies do not time out in its own queue.
constexpr std::size_t kMaxConcurrentReadCount = 16;

}  // namespace

void SnapshotReader::read_snapshot(const GroupId& group, Handler handler,
                                   PauseRevision pause_revision, FetchPriority priority) {
  reads_[++last_request_id_] = {.group = group,
                                .handler = std::move(handler),
                                .pause_revision = pause_revision,
                                .priority = priority};
}

void SnapshotReader::handle_offer(const NodeId& from, const SnapshotOffer& offer,
                                  MonotonicTime now) {
  const auto found = reads_.find(offer.request_id);
  if (found == reads_.end() || found->second.fetcher || offer.snapshot.piece_count == 0) return;
  found->second.snapshot.clear();
  found->second.fetcher.emplace(transport_, from, offer.snapshot, found->second.priority, now);
}

void SnapshotReader::handle_pieces(const NodeId& from, Pieces& pieces, MonotonicTime now) {
  for (auto entry = reads_.begin(); entry != reads_.end(); ++entry) {
    Read& read = entry->second;
    if (!read.fetcher) continue;
    read.fetcher->handle_pieces(from, pieces, now, [&](SnapshotPiece&& piece) {
      read.snapshot.push_back(std::move(piece));
    });
    if (read.fetcher->is_complete()) {
      Read finished = std::move(reads_.extract(entry).mapped());
      finished.handler(std::move(finished.snapshot));
      return;
    }
  }
}

MonotonicTime SnapshotReader::poll(MonotonicTime now) {
  std::size_t read_count = 0;
  for (auto& [request_id, read] : reads_) {
    if (++read_count > kMaxConcurrentReadCount) break;
    if (read.fetcher && read.fetcher->has_failed(now)) read.fetcher.reset();
    if (read.fetcher) {
      read.fetcher->poll(now);
      continue;
    }
    locator_.refresh(read.group, now);
    const NodeId& leader = locator_.get_location(read.group).leader;
    if (!leader.is_empty() && now >= read.next_request_time) {
      read.next_request_time = now + kOfferTimeout;
      transport_.send_message(leader, RequestSnapshot{read.group, request_id, read.pause_revision});
    }
  }
  return reads_.empty() ? MonotonicTime::max() : now + kPollInterval;
}

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "protocol/group_locator.h"
#include "protocol/snapshot.h"

namespace chainkeeper {

// Reads the committed tables of groups from their leaders. Use it through ClusterClient.
//
// A leader that has just been replaced may answer, so a caller that needs a certain checkpoint
// checks the summary, and reads again if it is too old.
class SnapshotReader {
 public:
  using Handler = std::function<void(Snapshot&& snapshot)>;

  SnapshotReader(Transport& transport, GroupLocator& locator)
      : transport_(transport), locator_(locator) {}

  // Retries until it can call `handler`, once. The handler may start another read.
  void read_snapshot(const GroupId& group, Handler handler, PauseRevision pause_revision = 0,
                     FetchPriority priority = FetchPriority::kUrgent);
  std::size_t get_pending_count() const { return reads_.size(); }

  void handle_offer(const NodeId& from, const SnapshotOffer& offer, MonotonicTime now);
  void handle_pieces(const NodeId& from, Pieces& pieces, MonotonicTime now);
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Read {
    GroupId group;
    Handler handler;
    PauseRevision pause_revision = 0;
    FetchPriority priority = FetchPriority::kUrgent;
    MonotonicTime next_request_time;
    std::optional<SnapshotFetcher> fetcher;
    Snapshot snapshot;
  };

  Transport& transport_;
  GroupLocator& locator_;
  std::map<std::uint64_t, Read> reads_;  // By request ID.
  std::uint64_t last_request_id_ = 0;
};

}  // namespace chainkeeper

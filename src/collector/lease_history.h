// Derives the holders of one public address and port from events.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/types.h"

namespace chainkeeper {

struct TimeInterval {
  Time start;
  std::optional<Time> end;  // Exclusive. Absent if no event ends the interval.

  bool contains(Time time) const { return start <= time && (!end || time < *end); }
};

// A time during which a subscriber had a block of public ports.
struct PortLease : TimeInterval {
  std::string subscriber;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  // The block was lost in a restart or a recovery, so `end` is only an upper bound.
  bool is_end_inferred = false;
  // A missing event file follows, so `end` is only a lower bound.
  bool is_end_missing = false;
};

// A time for which the events do not determine the holder.
struct UnknownInterval : TimeInterval {
  std::string cause;
};

struct PortHistory {
  // Both are in the order of collection.
  std::vector<PortLease> leases;
  std::vector<UnknownInterval> unknown_intervals;

  // Keeps what contains `time`: either leases of one subscriber, or unknown intervals.
  void restrict_to_time(Time time);
};

// Takes events in the order of collection. One partition owns the address, so its events are also
// in the order of execution.
class LeaseHistory {
 public:
  explicit LeaseHistory(std::uint16_t port) : port_(port) {}

  // Takes a kClusterStartEvent or a kFileStartEvent.
  void handle_file_header(const Json& event);
  // Takes every nat_block event of the address, whatever its ports.
  void handle_block(const Json& event);
  void handle_recovery(const Json& event);

  PortHistory make_history() const;

 private:
  // The port is free if `lease` has no subscriber and there is no `unknown_cause`.
  struct Holder {
    PortLease lease;
    std::uint64_t sequence = 0;  // Of the allocation.
    std::string unknown_cause;

    bool is_subscriber() const { return !lease.subscriber.empty(); }
  };

  enum class ChangeKind : std::uint8_t { kAllocation, kRelease, kRecovery, kUnordered };

  // An event of a cluster, and the holder after it. kUnordered is the start of the cluster or a
  // missing file, and has no position.
  struct Change {
    Holder holder;
    ChangeKind kind = ChangeKind::kUnordered;
    Generation generation = 0;
    std::uint64_t sequence = 0;
    Time time;
    bool is_generation_known = true;

    // Returns nothing if the position does not determine the order.
    std::optional<bool> precedes(const SavedPartition& saved, bool uses_capture_time) const;
  };

  void handle_missing_files(std::uint32_t first_number, std::uint32_t last_number);
  void start_cluster(const Json& event, bool follows_missing_file);
  SavedPartition get_saved_partition(const Json& event) const;
  Holder find_saved_holder(const std::string& cluster_id, const SavedPartition& saved) const;
  Holder& get_holder() { return holders_.back(); }
  void replace_holder(Holder holder, Time start, std::optional<Time> previous_end);

  // A lease whose inferred end a later allocation may move back, down to `min_end`.
  struct InferredEnd {
    std::size_t holder_index = 0;
    Time min_end;
  };

  std::uint16_t port_;
  std::vector<Holder> holders_ = std::vector<Holder>(1);  // The last is the current one.
  std::optional<InferredEnd> inferred_end_;
  std::map<std::string, std::vector<Change>> changes_;  // By cluster ID.
  std::map<std::string, std::uint32_t> partitions_;     // The address's owner, by cluster ID.
  std::uint32_t file_number_ = 0;

  // Of the current cluster.
  std::string cluster_id_;
  bool uses_capture_time_ = false;
  bool are_generations_known_ = true;                // A missing file may hold a recovery.
  std::map<std::uint32_t, Generation> generations_;  // By partition.
  std::optional<Change> last_block_event_;           // Of any block of the address.
  Time last_time_;  // The events of the address are complete up to this time.
};

}  // namespace chainkeeper

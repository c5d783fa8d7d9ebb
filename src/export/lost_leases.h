// The records that bring a receiver's leases to the state after a `recover`, an outdated restore or
// a change of the number of partitions. No function emits them, because that state lacks the
// events.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "protocol/event_messages.h"

namespace chainkeeper {

// The start of a partition's log from an earlier state.
struct Rollback {
  std::string cluster_id;
  std::uint32_t partition = 0;  // After a restore, of the saved cluster.
  Generation generation = 0;    // 0 for a restore.
  std::uint64_t sequence = 0;   // The first record that the state lacks; 0 for an empty state.
  std::string timestamp;
  // Where the state comes from.
  std::string kept_cluster_id;
  Generation kept_generation = 0;
  Time kept_time;

  auto get_key() const { return std::tuple(cluster_id, partition, generation); }
};

// Takes a line of kPartitionRecoveredEvent. Throws InputError and Json::exception.
Rollback parse_recovery(const std::string& cluster_id, std::string_view line);

// Reads a collector's files and its copies, and skips those that are unreadable. The results depend
// only on the events, so every collector with the same events sends the same lines.
class LostLeases {
 public:
  explicit LostLeases(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Returns one rollback for each saved partition if the cluster began with an outdated set, or
  // with one of another number of partitions.
  std::vector<Rollback> list_restores(const std::string& cluster_id) const;

  // Returns a release for each lease that was open before `rollback` and that its state lacks, and
  // an allocation for each ended one that it has. One pass over the files also serves the other
  // partitions' rollbacks of that minute.
  const std::vector<std::string>& find_releases(const Rollback& rollback);

  void clear_cache() { releases_.clear(); }

 private:
  std::filesystem::path directory_;
  std::map<decltype(Rollback().get_key()), std::vector<std::string>> releases_;
};

}  // namespace chainkeeper

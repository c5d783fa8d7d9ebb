// Derives the holders of one public port from one generation of the log of the address's partition.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "collector/log_merger.h"
#include "collector/port_history.h"

namespace chainkeeper {

// The port is free if there is neither a subscriber nor an `unknown_cause`.
struct PortHolder {
  std::string subscriber;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  std::string identity;  // As in PortLease.
  std::string unknown_cause;
  // One flag for each chain change that may have ended this lease, oldest first. An event of the
  // lease sets them. That may be in a later generation or cluster, so all copies share them.
  std::vector<std::shared_ptr<bool>> survival_flags;
  // These two are as in PortLease.
  bool is_verified = true;
  bool is_allocation_missing = false;

  bool is_known() const {
    return unknown_cause.empty() || (!survival_flags.empty() && *survival_flags.back());
  }
  // A lease loses its identity at an upgrade, and at an outdated restore.
  bool is_same_holder(const PortHolder& other) const {
    return subscriber == other.subscriber &&
           (identity == other.identity || identity.empty() || other.identity.empty());
  }
};

struct HolderInterval : TimeInterval {
  PortHolder holder;
  bool has_allocation = false;  // Otherwise the holder comes from restored or recovered state.
  bool has_release = false;
  std::shared_ptr<const std::set<std::string>> cluster_ids;  // As in PortLease.
};

class LeaseHistory {
 public:
  // `holder` is that of the state at `origin`, from which the generation started. No interval
  // begins before `start_time`.
  LeaseHistory(const GenerationLog& log, const SavedPartition& origin, PortHolder holder,
               Time start_time);

  // Returns the end of the files.
  const SavedPartition& get_position() const { return position_; }
  TimeInterval get_lifetime() const { return {intervals_.front().start, intervals_.back().end}; }
  const std::vector<HolderInterval>& get_intervals() const { return intervals_; }
  const std::vector<ClockOffsetInterval>& get_clock_offsets() const { return clock_offsets_; }
  const std::vector<TimeInterval>& get_delays() const { return delays_; }
  const std::vector<EdgeWait>& get_edge_waits() const { return edge_waits_; }
  const std::vector<LeaseEnd>& get_lease_ends() const { return lease_ends_; }
  const std::vector<LeaseEnd>& get_lease_starts() const { return lease_starts_; }

  // Returns the holder in the partition's state at `position`.
  PortHolder find_holder(const SavedPartition& position) const;
  // Returns the holder after the last event, unless that may be of `next_sequence` or later.
  PortHolder find_last_holder(std::uint64_t next_sequence) const;

 private:
  enum class ChangeKind : std::uint8_t { kAllocation, kRelease, kConfirmation, kChainChange, kGap };

  struct Change {
    ChangeKind kind = ChangeKind::kGap;
    SavedPartition position;  // For an event, its own sequence number.
    PortHolder holder;        // After the change.
  };

  static std::optional<bool> is_included(const Change& change, const SavedPartition& state);

  void handle_run(const LogRun& run, bool follows_gap);
  void handle_block(const Json& event, Time run_start_time);
  PortHolder parse_current_holder(const Json& event) const;
  void handle_held_block(const Json& event);
  void reject_contradicted_holder(const PortHolder& expected);
  bool is_identity_added(const PortHolder& named, const SavedPartition& position) const;
  void handle_chain_change(const Json& event);
  void confirm_lease(const PortHolder& named);
  void handle_delay(const Json& event, Time run_end_time);
  void handle_gap(const std::string& cause);
  void apply_change(Change change, Time time);

  SavedPartition origin_;
  SavedPartition position_;
  PortHolder first_holder_;
  std::vector<Change> changes_;
  std::vector<HolderInterval> intervals_;
  std::vector<ClockOffsetInterval> clock_offsets_;
  // These four are as in PortHistory.
  std::vector<LeaseEnd> lease_ends_;
  std::vector<LeaseEnd> lease_starts_;
  std::vector<TimeInterval> delays_;
  std::vector<EdgeWait> edge_waits_;
};

}  // namespace chainkeeper

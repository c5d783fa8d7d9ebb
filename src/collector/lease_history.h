// Derives the holders of one public port in one cluster from the log of the address's partition.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "collector/port_history.h"
#include "protocol/types.h"

namespace chainkeeper {

// The port is free if there is neither a subscriber nor an `unknown_cause`.
struct PortHolder {
  std::string subscriber;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  std::string identity;  // As in PortLease.
  std::string unknown_cause;

  bool is_known() const { return unknown_cause.empty(); }
  bool is_same_holder(const PortHolder& other) const {
    return subscriber == other.subscriber && identity == other.identity;
  }
};

struct HolderInterval : TimeInterval {
  PortHolder holder;
  bool has_allocation = false;  // Otherwise the holder comes from restored or recovered state.
  bool has_release = false;
};

// Takes the log in order, and each event once.
class LeaseHistory {
 public:
  LeaseHistory(ClockMode clock_mode, const SavedPartition& start, PortHolder holder);

  void handle_block(const Json& event);
  void handle_recovery(const Json& event);
  // The log has no further event of the port up to `position`.
  void advance_to(const SavedPartition& position);
  // Events after the current position are missing.
  void handle_gap(const std::string& cause);

  const SavedPartition& get_position() const { return position_; }
  // The last one has no end.
  const std::vector<HolderInterval>& get_intervals() const { return intervals_; }

  // Returns the holder in the partition's state at `position`.
  PortHolder find_holder(SavedPartition position) const;

 private:
  enum class ChangeKind : std::uint8_t { kAllocation, kRelease, kRecovery, kGap };

  struct Change {
    ChangeKind kind = ChangeKind::kGap;
    SavedPartition position;  // For an event, its own sequence number.
    PortHolder holder;        // After the change.
  };

  std::optional<bool> is_included(const Change& change, const SavedPartition& state) const;
  void start_interval(Time start, PortHolder holder);

  ClockMode clock_mode_;
  SavedPartition position_;
  PortHolder first_holder_;
  std::vector<Change> changes_;
  std::vector<HolderInterval> intervals_;
};

}  // namespace chainkeeper

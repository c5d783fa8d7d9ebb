// Decides which collector sends to one destination. It needs neither etcd nor a majority: two
// senders only repeat records.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/monotonic_time.h"
#include "base/node_id.h"

namespace chainkeeper {

// The highest claim holds.
struct ExportClaim {
  std::uint64_t term = 0;
  NodeId owner;

  friend auto operator<=>(const ExportClaim&, const ExportClaim&) = default;
};

// What a collector tells the others.
struct ExportVote {
  ExportClaim claim;
  bool has_resigned = false;  // The sender is the owner, and cannot reach the destination.
};

class ExportElection {
 public:
  // A peer that sends no vote, as while it seals a file, is not awaited for longer.
  static constexpr Duration kVoteTimeout = 5s;
  // An owner whose connections fail for this long lets another collector try.
  static constexpr Duration kFailureTimeout = 30s;

  // An owner that sends no vote for this long may have failed or resigned.
  static constexpr Duration kVoteLifetime = 30s;

  explicit ExportElection(const NodeId& self) : self_(self) {}

  void handle_vote(const NodeId& peer, const ExportVote& vote);

  // `peers` are the other collectors that the partitions see making progress. They are absent while
  // no partition answers.
  void update_state(const std::optional<std::vector<NodeId>>& peers, bool is_failing,
                    MonotonicTime now);

  bool is_sender() const { return is_sender_; }
  ExportVote get_vote() const { return {claim_, has_resigned_}; }

 private:
  struct Peer {
    std::optional<ExportVote> vote;
    MonotonicTime deadline = MonotonicTime::max();     // For its first vote.
    MonotonicTime expiry_time = MonotonicTime::max();  // Of its last vote.
  };

  bool can_claim(MonotonicTime now) const;

  NodeId self_;
  ExportClaim claim_;
  std::map<NodeId, Peer> peers_;
  MonotonicTime claim_time_;
  MonotonicTime success_time_;  // When this collector last was no failing sender.
  bool is_sender_ = false;
  bool has_resigned_ = false;
};

}  // namespace chainkeeper

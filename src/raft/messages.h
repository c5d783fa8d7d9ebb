// The messages between the replicas of one group. All are encodable with base/codec.h.
#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "base/added_field.h"
#include "base/shared_bytes.h"
#include "raft/membership.h"

namespace chainkeeper {

enum class RaftEntryKind : std::uint8_t { kCommand, kNoOp, kMembership, kInspection };

struct RaftEntry {
  Term term = 0;
  RaftEntryKind kind = RaftEntryKind::kCommand;
  SharedBytes data;
};

// Without entries it is a probe: a heartbeat that also tests whether `previous_index` arrived.
struct AppendRequest {
  Term term = 0;
  // Changes whenever the leader rewinds this follower. The leader ignores responses of other
  // attempts, so one lost message causes one retransmission, however many requests followed it.
  std::uint64_t attempt = 0;
  LogIndex previous_index = 0;
  Term previous_term = 0;
  LogIndex commit_index = 0;
  LogIndex trim_index = 0;  // No member needs the entries up to and including this index.
  std::vector<RaftEntry> entries;
  LogIndex flush_index = 0;           // The leader waits for the disks to reach it.
  LogIndex common_durable_index = 0;  // The disks of all members have reached it.
};

enum class AppendStatus : std::uint8_t { kAccepted, kRejected, kEmptyReplica };

struct AppendResponse {
  Term term = 0;
  std::uint64_t attempt = 0;
  AppendStatus status = AppendStatus::kAccepted;
  LogIndex match_index = 0;     // If rejected, the next previous_index that the leader should try.
  LogIndex rejected_index = 0;  // If rejected, the previous_index of the request.
  LogIndex durable_index = 0;   // RaftHost::get_durable_index.
  AddedField<8, std::vector<NodeId>> replaced_members;  // RaftHost::list_replaced_members.
};

struct VoteRequest {
  Term term = 0;  // In a pre-vote, the term that the sender would start.
  bool is_pre_vote = false;
  LogIndex last_index = 0;
  Term last_term = 0;
};

struct VoteResponse {
  Term term = 0;  // The term of the request if granted, and otherwise the term of the sender.
  bool is_pre_vote = false;
  bool is_granted = false;
};

// Tells the target of a leadership transfer to start an election without a pre-vote.
struct CampaignRequest {
  Term term = 0;
};

using RaftMessage =
    std::variant<AppendRequest, AppendResponse, VoteRequest, VoteResponse, CampaignRequest>;

}  // namespace chainkeeper

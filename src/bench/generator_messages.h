// Messages between the coordinator of a benchmark and its generators on other machines. Each
// request has one reply. Nothing is repeated: the loss of a connection ends the benchmark.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/observations.h"
#include "bench/sender.h"
#include "protocol/packed_bundle.h"
#include "verify/distributed_verifier.h"
#include "verify/history_collector.h"

namespace chainkeeper::bench {

// The coordinator's transport also carries the cluster's protocol, so these follow its types.
enum class GeneratorMessageType : std::uint8_t {
  kAnnouncement = 112,
  kAssignment,
  kStepRequest,
  kStepReply,
  kCommitWithholding,
  kHistoryRequest,
  kHistoryReply,
  kFindingsRequest,
  kFindingsReply,
  kRoundRequest,
  kRoundReply,
};

// A datagram. A generator repeats it while it waits for its assignment.
struct GeneratorAnnouncement {
  static constexpr auto kType = GeneratorMessageType::kAnnouncement;
  NodeId generator;
};

// The first message to a generator. It has no reply.
struct GeneratorAssignment {
  static constexpr auto kType = GeneratorMessageType::kAssignment;
  ClusterAccess access;  // With the store nodes of `partitions` only.
  PackedBundle bundle;
  TrafficOptions traffic;
  std::vector<std::uint32_t> partitions;
  Duration flush_interval{};
  bool expects_power_cut = false;
};

enum class StepKind : std::uint8_t { kClosedLoop, kOpenLoop, kTicks };

// Calls one method of Sender.
struct StepRequest {
  static constexpr auto kType = GeneratorMessageType::kStepRequest;
  StepKind kind = StepKind::kTicks;
  Time start;
  Time end;
  std::uint64_t packets_per_second = 0;  // Of all generators together; only for kOpenLoop.
  Duration latency_limit = Duration::max();
  bool bypasses_queues = false;  // As in TrialControl.
};

struct StepReply {
  static constexpr auto kType = GeneratorMessageType::kStepReply;
  SharedBytes result;  // From encode_trial_result.
  std::uint64_t established_flow_count = 0;
  Time last_due_time;
};

// The generator passes it on to the store nodes of its partitions, also during a step. It has no
// reply.
struct CommitWithholding {
  static constexpr auto kType = GeneratorMessageType::kCommitWithholding;
  Duration duration{};  // As in WithholdCommits.
};

// The first ends the traffic: the generator reads its partitions' final state, and their events up
// to it. Each further one makes it read later events.
struct HistoryRequest {
  static constexpr auto kType = GeneratorMessageType::kHistoryRequest;
};

struct HistoryReply {
  static constexpr auto kType = GeneratorMessageType::kHistoryReply;
  OrderCoverages coverages;
};

// Follows the last HistoryRequest.
struct FindingsRequest {
  static constexpr auto kType = GeneratorMessageType::kFindingsRequest;
};

struct FindingsReply {
  static constexpr auto kType = GeneratorMessageType::kFindingsReply;
  std::map<std::uint32_t, std::vector<OrderStream>> order_streams;  // By partition.
  Observations observations;
  // Of LeaseChecker, with `expects_power_cut`.
  std::optional<std::string> lease_violation;
  std::uint64_t checked_block_count = 0;
};

// One round of the verification.
struct RoundRequest {
  static constexpr auto kType = GeneratorMessageType::kRoundRequest;
  RoundInput input;
};

struct RoundReply {
  static constexpr auto kType = GeneratorMessageType::kRoundReply;
  RoundOutput output;
};

std::vector<GroupId> list_partition_groups(const std::vector<std::uint32_t>& partitions);

SharedBytes encode_trial_result(const TrialResult& result);
// Throws DecodeError.
TrialResult decode_trial_result(const SharedBytes& bytes);

}  // namespace chainkeeper::bench

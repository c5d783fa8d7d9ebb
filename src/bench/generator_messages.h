// Messages between the coordinator of a benchmark and its generators on other machines. Each
// request has one reply. Nothing is repeated: the loss of a connection ends the benchmark.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/sender.h"
#include "protocol/packed_bundle.h"
#include "verify/distributed_verifier.h"

namespace chainkeeper::bench {

// The coordinator's transport also carries the cluster's protocol, so these follow its types.
enum class GeneratorMessageType : std::uint8_t {
  kAnnouncement = 112,
  kAssignment,
  kStepRequest,
  kStepReply,
  kHistoryPart,
  kHistoryReceipt,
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
  ClusterAccess access;
  PackedBundle bundle;
  TrafficOptions traffic;
  std::vector<std::uint32_t> partitions;
  Duration flush_interval{};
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
};

struct StepReply {
  static constexpr auto kType = GeneratorMessageType::kStepReply;
  SharedBytes result;                                // From encode_trial_result.
  std::map<std::uint32_t, StampPosition> positions;  // By partition.
  std::uint64_t established_flow_count = 0;
  Time last_due_time;
};

// What the store holds for one of the generator's partitions. A snapshot can exceed the size of a
// message, so a partition has one or more parts. The first ends the traffic.
struct HistoryPart {
  static constexpr auto kType = GeneratorMessageType::kHistoryPart;
  std::uint32_t partition = 0;
  std::optional<PartitionEvents> events;  // In the first part of a partition.
  Snapshot snapshot_pieces;
};

struct HistoryReceipt {
  static constexpr auto kType = GeneratorMessageType::kHistoryReceipt;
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

SharedBytes encode_trial_result(const TrialResult& result);
// Throws DecodeError.
TrialResult decode_trial_result(const SharedBytes& bytes);

}  // namespace chainkeeper::bench

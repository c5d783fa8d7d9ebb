// Messages between the coordinator of a benchmark and its generators on other machines. Each
// request has one reply. Nothing is repeated: the loss of a connection ends the benchmark.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/sender.h"

namespace chainkeeper::bench {

// The coordinator's transport also carries the cluster's protocol, so these follow its types.
enum class GeneratorMessageType : std::uint8_t {
  kAnnouncement = 112,
  kAssignment,
  kStepRequest,
  kStepReply,
  kRecordRequest,
  kRecordReply,
};

// A datagram. A generator repeats it while it waits for a request.
struct GeneratorAnnouncement {
  static constexpr auto kType = GeneratorMessageType::kAnnouncement;
  NodeId generator;
};

// The first message to a generator. It has no reply.
struct GeneratorAssignment {
  static constexpr auto kType = GeneratorMessageType::kAssignment;
  ClusterAccess access;
  AddressPlan plan;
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
  SharedBytes result;  // From encode_trial_result.
  Time latest_time;    // Of the latest stamp in any of the generator's partitions.
  std::uint64_t established_flow_count = 0;
};

// The last request.
struct RecordRequest {
  static constexpr auto kType = GeneratorMessageType::kRecordRequest;
};

struct RecordReply {
  static constexpr auto kType = GeneratorMessageType::kRecordReply;
  std::vector<TrafficRecord> records;
};

SharedBytes encode_trial_result(const TrialResult& result);
// Throws DecodeError.
TrialResult decode_trial_result(const SharedBytes& bytes);

}  // namespace chainkeeper::bench

// The parameters of the synthetic traffic.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "chainkeeper/token_bucket.h"

namespace chainkeeper::bench {

enum class Workload : std::uint8_t { kOperator, kSmall, kConnections, kShared, kMobile };

// What the subscribers of an overload send.
enum class OverloadKind : std::uint8_t { kNone, kPackets, kFlows, kText, kZeros };

// Both throw InputError.
Workload parse_workload(std::string_view name);
OverloadKind parse_overload_kind(std::string_view name);
std::string_view get_name(Workload workload);
std::uint64_t get_default_flow_count(Workload workload);

// Returns whether flows carry trains of data, among scanners and subscribers with special plans.
constexpr bool has_data_trains(Workload workload) {
  return workload == Workload::kOperator || workload == Workload::kSmall ||
         workload == Workload::kMobile;
}

// Returns whether a benchmark runs as a deployment does: with the live clock, and with datagrams
// for a 1,500 B MTU.
constexpr bool runs_as_deployed(Workload workload) { return workload == Workload::kMobile; }

inline constexpr std::uint64_t kMaxFlowCount = 32'000'000;

inline constexpr double kIpv6FlowShare = 0.35;
inline constexpr double kTcpFlowShare = 0.70;
inline constexpr double kScannerAttemptShare = 0.01;
inline constexpr double kOverLimitPacketShare = 0.02;
inline constexpr double kAggregatePacketShare = 0.05;
inline constexpr std::uint32_t kPacketsPerNewFlow = 62;
inline constexpr std::uint32_t kPacketsPerSignature = 10'000;
inline constexpr std::uint32_t kMaxTrainLength = 8;
inline constexpr std::uint16_t kFullPacketBytes = 1400;
inline constexpr std::uint16_t kSmallPacketBytes = 64;
inline constexpr std::uint32_t kStreamDepthBytes = 1U << 20U;

// Of `mobile`. The other TCP flows are TLS, and the other UDP flows QUIC.
inline constexpr double kHttpFlowShare = 0.06;
inline constexpr double kDnsFlowShare = 0.12;
inline constexpr double kQuicByteShare = 0.35;
inline constexpr double kHttpByteShare = 0.07;
inline constexpr double kBulkByteShare = 0.70;  // Beyond a flow's first MiB.

inline constexpr std::string_view kReattachName = "reattach";
inline constexpr std::string_view kSessionsName = "sessions";
inline constexpr std::uint32_t kFlowsPerReturningSubscriber = 30;

// The plan of the subscribers whose downloads exceed their limit. It is so low that they exceed it
// with small packets and at a low offered rate too.
inline constexpr RateLimit kThrottledLimit{.bits_per_second = 8'000, .burst_byte_count = 2'000};

struct TrafficOptions {
  Workload workload = Workload::kOperator;
  std::uint64_t flow_count = 0;
  std::uint64_t seed = 1;
  // Only flows that need no translation end. No packet then waits for the outcome of another, so a
  // backlog can grow while commits are withheld.
  bool keeps_translated_flows = false;
  OverloadKind overload = OverloadKind::kNone;
  std::uint16_t overloading_subscriber_count = 0;
  // Of the flows to IPv4 hosts. Their subscribers have only IPv6, and use kWellKnownNat64Prefix.
  std::uint8_t nat64_percent = 0;
  // `reattach` is `mobile` with these further subscribers.
  std::uint32_t returning_subscriber_count = 0;
  // `sessions` also has these, which send only a RADIUS Start. It names `idle_plan`, if that is
  // set.
  std::uint32_t idle_subscriber_count = 0;
  std::string idle_plan;
};

}  // namespace chainkeeper::bench

// Seeded closed-loop traffic through a NAT and a scan detector with default settings.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {

// Relative to the start of the model.
struct Interval {
  Duration start{};
  Duration end{};

  bool contains(Duration time) const { return start <= time && time < end; }
};

enum class TargetPattern : std::uint8_t { kNewAddress, kNewPort, kOneServer };

// Hosts that start attempts as Poisson processes. Groups with equal host indexes share the hosts.
struct HostGroup {
  bool is_scanner = false;
  bool is_remote = false;  // Its targets are pool addresses, or IPv6 subscribers.
  bool is_ipv6 = false;
  int first_host = 0;
  int host_count = 1;
  Interval active{0s, 1h};
  double attempts_per_second = 0;
  int burst_attempt_count = 0;  // All at the start of `active`.
  std::uint8_t protocol = kTcp;
  std::uint16_t port = 443;
  TargetPattern targets = TargetPattern::kNewAddress;
  double answer_share = 0;
  double rejection_share = 0;  // The rest gets no reply.
  double late_share = 0;       // Of the answers.
  Duration late_delay{};
  Duration second_answer_delay{};  // If not zero, a datagram follows each answer.
};

enum class FaultScope : std::uint8_t { kAll, kIpv6, kFirstPublicAddress };

// Affects the attempts of subscribers, except DNS queries, which the carrier's resolver answers.
struct PathFault {
  Interval active;
  FaultScope scope = FaultScope::kAll;
  double loss_share = 1;
  bool sends_icmp_errors = false;
  Duration max_extra_delay{};  // Uniform from zero.
};

struct TrafficModel {
  std::string name;
  std::vector<HostGroup> groups;
  std::vector<PathFault> path_faults;
  Interval cluster_stall;  // Packets are stamped, and leave at its end.
  Interval store_stall;    // Packets wait at the edge, and are stamped at its end.
  Duration duration = 70s;
  std::string public_prefix = "198.18.0.0/20";
  bool has_live_clock = true;
};

struct ModelResult {
  int scanner_count = 0;
  int blocked_scanner_count = 0;   // With a `scan` event, and still blocked at the end.
  int blocked_innocent_count = 0;  // With an event, or with an attempt that a block dropped.
};

ModelResult run_traffic_model(const TrafficModel& model, std::uint32_t seed);

}  // namespace chainkeeper::scan_detector

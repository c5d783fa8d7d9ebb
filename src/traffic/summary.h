// The summary of a run or a benchmark, as in summary.json.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/control_messages.h"
#include "runtime/waiver_table.h"
#include "traffic/latency_histogram.h"
#include "verify/verifier.h"

namespace chainkeeper {

// What the senders and receivers saw.
struct TrafficTotals {
  std::uint64_t offered_count = 0;  // Given to an edge client.
  std::uint64_t stamped_count = 0;
  std::uint64_t forwarded_count = 0;
  std::uint64_t dropped_count = 0;
  std::uint64_t lost_count = 0;  // With Verdict::kLost.
  std::uint64_t generated_count = 0;
  std::uint64_t resent_count = 0;
  OmissionCounters omissions;
  std::uint64_t byte_count = 0;  // The IP bytes of the forwarded and the dropped packets.
  std::map<std::pair<std::uint8_t, std::uint8_t>, std::uint64_t> drop_counts;  // By stage, reason.
  LatencyHistogram latency;
  Duration duration{};

  // Counts the final outcome of a packet that had `ip_byte_count` bytes, except for its generated
  // packets.
  void add_outcome(const Outcome& outcome, std::size_t ip_byte_count, Duration packet_latency) {
    if (outcome.verdict == Verdict::kLost) {
      ++lost_count;
      return;
    }
    byte_count += ip_byte_count;
    latency.add_sample(packet_latency);
    if (outcome.verdict == Verdict::kForward) {
      ++forwarded_count;
    } else {
      ++dropped_count;
      ++drop_counts[{outcome.drop_stage, outcome.drop_reason}];
    }
  }

  // Adds the totals of another thread that ran at the same time.
  void merge(const TrafficTotals& other);
};

// What the nodes did.
struct ClusterTotals {
  std::vector<NodeReport> reports;
  std::map<std::string, double> cpu_seconds;  // By role.
  std::size_t injected_fault_count = 0;
};

// Returns the name of the reason of a drop.
std::string_view get_drop_reason_name(const LoadedChain& chain, std::uint8_t stage,
                                      std::uint8_t reason);

// Returns the part of the summary that needs nothing from the nodes.
Json make_traffic_summary(const LoadedChain& chain, const TrafficTotals& traffic);

// `verification.violation` also says why a run did not finish. `final_snapshots` provides the
// counts of shared operations. `concurrent_flows` is the size of the largest table named "flows".
Json make_summary(const LoadedChain& chain, const TrafficTotals& traffic,
                  const ClusterTotals& cluster, const SnapshotMap& final_snapshots,
                  const VerificationResult& verification);

// Returns a few lines for a person, from either summary.
std::string format_summary(const Json& summary);

}  // namespace chainkeeper

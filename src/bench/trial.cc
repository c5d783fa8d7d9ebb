#include "bench/trial.h"

#include <algorithm>

#include <fmt/format.h>

namespace chainkeeper::bench {
namespace {

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

LateSecond& get_or_add_second(std::vector<LateSecond>& seconds, std::size_t index) {
  if (index >= seconds.size()) seconds.resize(index + 1);
  return seconds[index];
}

}  // namespace

void TrialResult::add_late_packet(std::uint32_t partition, Duration offset, Duration latency) {
  ++late_count;
  const std::size_t index = std::max(offset, Duration::zero()) / std::chrono::seconds{1};
  get_or_add_second(late_seconds, index)[partition].merge({1, latency});
}

void TrialResult::set_sent(const StreamCounters& counters, std::uint64_t unsent_count) {
  sent = counters;
  traffic.offered_count = sent.packet_count + unsent_count;
  traffic.stamped_count = traffic.forwarded_count + traffic.dropped_count;
  traffic.byte_count = sent.byte_count;
}

void TrialResult::merge(const TrialResult& other) {
  sent += other.sent;
  traffic.merge(other.traffic);
  late_count += other.late_count;
  overload.merge(other.overload);
  phases.merge(other.phases);
  for (std::size_t index = 0; index < other.late_seconds.size(); ++index) {
    for (const auto& [partition, late] : other.late_seconds[index]) {
      get_or_add_second(late_seconds, index)[partition].merge(late);
    }
  }
}

bool TrialResult::meets_limit() const {
  return traffic.stamped_count == traffic.offered_count &&
         static_cast<double>(late_count) <= kMaxLateShare * static_cast<double>(sent.packet_count);
}

std::string describe_late_packets(const TrialResult& result) {
  std::map<std::uint32_t, std::uint64_t> counts;
  for (const LateSecond& second : result.late_seconds) {
    for (const auto& [partition, late] : second) counts[partition] += late.packet_count;
  }
  if (counts.empty()) return "no packet late";
  const auto [partition, count] =
      *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  return fmt::format("late in {}, {}% in partition {}", result.phases.find_late_phase(),
                     100 * count / result.late_count, partition);
}

void print_trial(const TrialPlan& plan, const TrialResult& result, std::string_view suffix) {
  fmt::print(
      stderr,
      "{:>12.0f} packets/s for {:>4.1f} s: p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms: {}{}\n",
      plan.packets_per_second, to_milliseconds(result.traffic.duration) / 1000,
      to_milliseconds(result.traffic.latency.get_quantile(0.5)),
      to_milliseconds(result.traffic.latency.get_quantile(0.99)),
      to_milliseconds(result.traffic.latency.get_max()), result.meets_limit() ? "holds" : "fails",
      suffix);
}

}  // namespace chainkeeper::bench

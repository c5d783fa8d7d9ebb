#include "bench/phase_profile.h"

#include <algorithm>
#include <span>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::bench {
namespace {

constexpr std::array<std::string_view, kBatchStepCount + 3> kBatchPhaseNames{
    "edge",   "gather", "stamp",   "dispatch",  "process",
    "shards", "commit", "release", "edge_link", "total"};
constexpr std::array<std::string_view, 6> kPhaseColumns{"mean_us", "p50_us", "p90_us",
                                                        "p99_us",  "max_us", "late_mean_us"};

}  // namespace

void PhaseProfile::add_batch(Duration latency, Duration edge_delay, const BatchDelays& delays,
                             bool is_late) {
  auto phase = phases_.begin();
  Duration rest = latency;
  const auto add_delay = [&](Duration delay) {
    phase->delays.add_sample(delay);
    phase->sum += delay;
    if (is_late) phase->late_sum += delay;
    ++phase;
    rest -= delay;
  };
  add_delay(edge_delay);
  for (std::size_t step = 0; step < kBatchStepCount; ++step)
    add_delay(delays.get_delay(static_cast<BatchStep>(step)));
  add_delay(rest);
  add_delay(latency);
  ++batch_count_;
  late_count_ += is_late ? 1 : 0;
}

void PhaseProfile::merge(const PhaseProfile& other) {
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    phases_[index].delays.merge(other.phases_[index].delays);
    phases_[index].sum += other.phases_[index].sum;
    phases_[index].late_sum += other.phases_[index].late_sum;
  }
  batch_count_ += other.batch_count_;
  late_count_ += other.late_count_;
}

Json PhaseProfile::describe_phases() const {
  Json description{{"batches", batch_count_}, {"late_batches", late_count_}};
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    const auto& [delays, sum, late_sum] = phases_[index];
    const std::array<Duration, kPhaseColumns.size()> values{
        sum / std::max<std::int64_t>(batch_count_, 1),
        delays.get_quantile(0.5),
        delays.get_quantile(0.9),
        delays.get_quantile(0.99),
        delays.get_max(),
        late_sum / std::max<std::int64_t>(late_count_, 1)};
    for (std::size_t column = 0; column < values.size(); ++column)
      description[kBatchPhaseNames[index]][kPhaseColumns[column]] = values[column] / 1us;
  }
  return description;
}

std::string_view PhaseProfile::find_late_phase() const {
  const auto get_excess = [&](const Phase& phase) {
    return phase.late_sum / std::max<std::int64_t>(late_count_, 1) -
           (phase.sum - phase.late_sum) / std::max<std::int64_t>(batch_count_ - late_count_, 1);
  };
  const std::span parts = std::span(phases_).first(kPhaseCount - 1);
  return kBatchPhaseNames[std::ranges::max_element(parts, {}, get_excess) - parts.begin()];
}

std::string format_phases(const Json& phases) {
  std::string text = fmt::format("phases      of {} batches, {} of them late\n{:12}{:>9}\n",
                                 phases.at("batches").get<std::uint64_t>(),
                                 phases.at("late_batches").get<std::uint64_t>(), "",
                                 fmt::join(kPhaseColumns, " "));
  for (const std::string_view name : kBatchPhaseNames) {
    text += fmt::format("  {:9}", name);
    for (const std::string_view column : kPhaseColumns)
      text += fmt::format(" {:9}", phases.at(name).at(column).get<std::int64_t>());
    text += '\n';
  }
  return text;
}

}  // namespace chainkeeper::bench

#include "bench/overload.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::bench {
namespace {

constexpr std::array kPhaseNames{"before", "during", "recovery", "after", "expiry"};

Json describe_traffic(const TrafficTotals& traffic) {
  return {{"offered", traffic.offered_count},
          {"lost_before_stamp",
           traffic.offered_count - traffic.forwarded_count - traffic.dropped_count},
          {"dropped", traffic.dropped_count},
          {"latency_us",
           {{"p50", traffic.latency.get_quantile(0.5) / 1us},
            {"p99", traffic.latency.get_quantile(0.99) / 1us},
            {"max", traffic.latency.get_max() / 1us}}}};
}

std::string format_traffic(const std::string& name, const Json& traffic) {
  const double offered_count = traffic.at("offered");
  const auto get_milliseconds = [&](const char* key) {
    return traffic.at("latency_us").at(key).get<double>() / 1000;
  };
  return fmt::format(
      "  {:<18}{:10.0f} packets, {:7.3f}% lost; p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms\n",
      name, offered_count,
      100 * traffic.at("lost_before_stamp").get<double>() / std::max(offered_count, 1.0),
      get_milliseconds("p50"), get_milliseconds("p99"), get_milliseconds("max"));
}

}  // namespace

void OverloadResult::merge(const OverloadResult& other) {
  for (std::size_t index = 0; index < other.totals_.size(); ++index) {
    get_totals(index).merge(other.totals_[index]);
  }
}

Json describe_overload(const OverloadPlan& plan, OverloadResult result) {
  Json overload{
      {"start_seconds", to_seconds(plan.start)},
      {"end_seconds", to_seconds(plan.end)},
      {"offered_packets_per_second",
       static_cast<double>(result.get_added().offered_count) / to_seconds(plan.end - plan.start)},
      {"added", describe_traffic(result.get_added())}};
  TrafficTotals all_others;
  for (std::size_t index = 0; index < kPhaseNames.size(); ++index) {
    const auto phase = static_cast<OverloadPhase>(index);
    if (phase == OverloadPhase::kExpiry && !plan.flow_lifetime) continue;
    overload["others"][kPhaseNames[index]] = describe_traffic(result.get_others(phase));
    all_others.merge(result.get_others(phase));
  }
  overload["others"]["all"] = describe_traffic(all_others);
  if (!plan.flow_lifetime) return overload;
  overload.erase("offered_packets_per_second");
  overload["radius_starts"] = describe_traffic(result.get_starts());
  return overload;
}

std::string format_overload(const Json& overload) {
  const bool is_reattach = overload.contains("radius_starts");
  const std::string title =
      is_reattach
          ? fmt::format("reattach    {} of {} flows established",
                        overload.at("established_flows").dump(), overload.at("flows").dump())
          : fmt::format("overload    {:.0f} packets/s",
                        overload.at("offered_packets_per_second").get<double>());
  std::string text = fmt::format("{} from {:.1f} s to {:.1f} s\n", title,
                                 overload.at("start_seconds").get<double>(),
                                 overload.at("end_seconds").get<double>());
  if (is_reattach) text += format_traffic("RADIUS Starts", overload.at("radius_starts"));
  text += format_traffic("added", overload.at("added"));
  for (const char* phase : kPhaseNames) {
    if (!overload.at("others").contains(phase)) continue;
    text += format_traffic(fmt::format("others, {}", phase), overload.at("others").at(phase));
  }
  return text;
}

}  // namespace chainkeeper::bench

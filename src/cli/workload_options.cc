#include "cli/workload_options.h"

#include <fmt/format.h>

#include "chainkeeper/config.h"

namespace chainkeeper {

void add_workload_options(Command& command, WorkloadFlags& flags, std::string_view default_flows) {
  command.add_option("--workload NAME", flags.name,
                     "operator (default), small, connections or shared");
  command.add_option("--flows N", flags.flow_count,
                     fmt::format("Live flows; default {}", default_flows));
  command.add_option("--seed N", flags.seed,
                     "Selects the traffic and the generated rules; default 1");
}

bench::TrafficOptions make_traffic_options(const WorkloadFlags& flags,
                                           std::uint64_t default_flow_count) {
  const std::uint64_t flow_count = flags.flow_count.value_or(default_flow_count);
  check_range("--flows", flow_count, 1, bench::kMaxFlowCount);
  return {bench::parse_workload(flags.name), flow_count, flags.seed};
}

double check_range(std::string_view flag, double value, double minimum, double maximum) {
  if (value < minimum || value > maximum) {
    throw InputError(
        fmt::format("{}: {} is outside the range from {} to {}", flag, value, minimum, maximum));
  }
  return value;
}

}  // namespace chainkeeper

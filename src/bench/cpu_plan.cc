#include "bench/cpu_plan.h"

namespace chainkeeper::bench {

std::optional<CpuPlan> plan_dedicated_cpus(const LoadedChain& chain, std::uint32_t thread_count,
                                           std::vector<std::uint32_t> cpus) {
  std::size_t dedicated_count = chain.config.cluster.store_node_count + thread_count + 1;
  std::size_t sharing_count = 0;
  for (std::size_t index = 0; index < chain.types.size(); ++index) {
    (chain.types[index].needs_payload ? dedicated_count : sharing_count) +=
        chain.config.functions[index].instance_count;
  }
  if (cpus.size() < dedicated_count + (sharing_count + 1) / 2) return std::nullopt;
  const std::size_t shared_cpu_count = cpus.size() - dedicated_count;

  CpuPlan plan{.service_cpus = {cpus.front()}};
  const auto take_cpus = [&](std::size_t count, std::vector<std::uint32_t>& destination) {
    for (; count > 0; --count, cpus.pop_back()) destination.push_back(cpus.back());
  };
  take_cpus(thread_count, plan.generator_cpus);
  take_cpus(chain.config.cluster.store_node_count, plan.node_cpus);
  std::size_t shared_index = 0;
  for (std::size_t index = 0; index < chain.types.size(); ++index) {
    for (std::size_t count = chain.config.functions[index].instance_count; count > 0; --count) {
      if (chain.types[index].needs_payload) {
        take_cpus(1, plan.node_cpus);
      } else {
        plan.node_cpus.push_back(cpus[1 + shared_index++ % shared_cpu_count]);
      }
    }
  }
  return plan;
}

}  // namespace chainkeeper::bench

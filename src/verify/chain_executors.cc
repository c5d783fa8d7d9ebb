#include "verify/chain_executors.h"

#include <algorithm>

#include "verify/history.h"

namespace chainkeeper {

std::unique_ptr<FunctionExecutor> make_function_executor(
    std::span<const LoadedChain* const> chains, ConfigVersion version, std::uint32_t partition,
    std::uint32_t function_index, std::uint64_t random_seed, bool has_live_clock) {
  const auto resolve_factory = [chains, function_index](ConfigVersion requested) {
    const auto found = std::ranges::find(chains, requested, &LoadedChain::version);
    if (found == chains.end()) {
      throw Violation(fmt::format("configuration version {:016x} is not available",
                                  static_cast<std::uint64_t>(requested)));
    }
    // The chain owns the factory, so the pointer has no owner.
    return std::shared_ptr<const FunctionFactory>(std::shared_ptr<void>(),
                                                  &(*found)->factories[function_index]);
  };
  const LoadedChain& chain = *chains.front();
  return std::make_unique<FunctionExecutor>(
      chain.types[function_index],
      FunctionPosition{partition, function_index,
                       chain.config.functions[function_index].shard_count, random_seed,
                       has_live_clock},
      resolve_factory, version, /*tracks_changes=*/false);
}

}  // namespace chainkeeper

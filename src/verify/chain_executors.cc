#include "verify/chain_executors.h"

#include <algorithm>

#include "verify/history.h"

namespace chainkeeper {

const LoadedChain& get_loaded_chain(std::span<const LoadedChain* const> chains,
                                    ConfigVersion version) {
  const auto found = std::ranges::find(chains, version, &LoadedChain::version);
  if (found != chains.end()) return **found;
  throw Violation(fmt::format("configuration version {:016x} is not available",
                              static_cast<std::uint64_t>(version)));
}

std::unique_ptr<FunctionExecutor> make_function_executor(
    std::span<const LoadedChain* const> chains, ConfigVersion version, std::uint32_t partition,
    std::uint32_t function_index, std::uint64_t random_seed, bool has_live_clock) {
  return make_function_executor(chains, version, partition,
                                get_loaded_chain(chains, version).config.functions[function_index],
                                random_seed, has_live_clock);
}

std::unique_ptr<FunctionExecutor> make_function_executor(
    std::span<const LoadedChain* const> chains, ConfigVersion version, std::uint32_t partition,
    const FunctionConfig& function, std::uint64_t random_seed, bool has_live_clock) {
  const auto resolve_factory = [chains, name = function.name](ConfigVersion requested) {
    const LoadedChain& chain = get_loaded_chain(chains, requested);
    const auto index = find_function_index(chain.config.functions, name);
    // The chain owns the factory, so the pointer has no owner.
    return std::shared_ptr<const FunctionFactory>(std::shared_ptr<void>(),
                                                  index ? &chain.factories[*index] : nullptr);
  };
  const LoadedChain& chain = get_loaded_chain(chains, version);
  const auto index = find_function_index(chain.config.functions, function.name);
  if (!index) throw Violation(fmt::format("the configuration has no function {}", function.name));
  return std::make_unique<FunctionExecutor>(
      chain.types[*index],
      FunctionPosition{partition, function.id, function.shard_count, random_seed, has_live_clock},
      resolve_factory, version, /*tracks_changes=*/false);
}

}  // namespace chainkeeper

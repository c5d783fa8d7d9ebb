#pragma once

#include <memory>
#include <span>

#include "runtime/function_executor.h"

namespace chainkeeper {

// Throws Violation if `chains` lacks `version`.
const LoadedChain& get_loaded_chain(std::span<const LoadedChain* const> chains,
                                    ConfigVersion version);

// `function_index` is that in the chain of `version`.
// Returns an executor with empty tables. `chains` must outlive it. It throws Violation if it needs
// a configuration version that is not in `chains`.
std::unique_ptr<FunctionExecutor> make_function_executor(
    std::span<const LoadedChain* const> chains, ConfigVersion version, std::uint32_t partition,
    std::uint32_t function_index, std::uint64_t random_seed, bool has_live_clock = false);

// The same for a function whose ID is not that in `chains`.
std::unique_ptr<FunctionExecutor> make_function_executor(
    std::span<const LoadedChain* const> chains, ConfigVersion version, std::uint32_t partition,
    const FunctionConfig& function, std::uint64_t random_seed, bool has_live_clock);

}  // namespace chainkeeper

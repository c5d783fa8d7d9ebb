// Finds nondeterminism in a function before a cluster does. Link to chainkeeper::testing.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "chainkeeper/harness.h"

namespace chainkeeper {

struct TimedInput {
  HarnessInput packet;
  Duration delay{};  // After the previous packet. Only packets without a delay can join a batch.
};

struct DeterminismOptions {
  Harness::Files files;
  // The real time between the first run and the second, so that a clock of seconds has changed.
  Duration rerun_delay = std::chrono::seconds(1);
  // In a batch, operations that the complete phase posts execute after those that the process phase
  // issued for later packets. Clear this if the function's results depend on that order.
  bool varies_batches = true;
};

// Passes `inputs` through the chain of `config` one at a time, and then again: unchanged, with
// failovers between packets, and in batches. Compares every outcome, the events and the final
// tables. Returns a description of the first difference, or nothing. Throws InputError.
std::optional<std::string> find_nondeterminism(const FunctionRegistry& registry,
                                               std::string_view config,
                                               const std::vector<TimedInput>& inputs,
                                               const DeterminismOptions& options = {});

// Passes `inputs` through the chain, and cuts the power after every few of them, so that only the
// durable tables remain. Returns a description of the first exception of a function, or nothing.
// Throws InputError.
std::optional<std::string> find_recovery_error(const FunctionRegistry& registry,
                                               std::string_view config,
                                               const std::vector<TimedInput>& inputs,
                                               const Harness::Files& files = {});

}  // namespace chainkeeper

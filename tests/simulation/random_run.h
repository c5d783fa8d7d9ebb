#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "chainkeeper/time.h"

#include "simulation/settings.h"

namespace chainkeeper::simulation {

// From this seed on, reloads also add and remove functions, and instances can have several builds.
inline constexpr std::uint64_t kFirstChainChangeSeed = 100'000'000;
// From this seed on, hosts have several store nodes, and further faults hit the control plane.
inline constexpr std::uint64_t kFirstTopologySeed = 200'000'000;
// From this seed on, runs have chain changes together with pauses for a save and partial faults.
inline constexpr std::uint64_t kFirstCombinedSeed = 300'000'000;
// From this seed on, store nodes also have disks.
inline constexpr std::uint64_t kFirstDiskSeed = 400'000'000;
// From this seed on, faults also limit the packet rates of links.
inline constexpr std::uint64_t kFirstLimitedLinkSeed = 450'000'000;
// From this seed on, runs are those of run_power_cut_seed.
inline constexpr std::uint64_t kFirstPowerCutSeed = 500'000'000;
// From this seed on, their disks are slow, so that edges often hold packets.
inline constexpr std::uint64_t kFirstSlowDiskSeed = 600'000'000;
// In each of these ranges, sends are costly from this offset on, so that frames are spaced.
inline constexpr std::uint64_t kSpacedSeedOffset = 25'000'000;
// From this offset in each half of these ranges on, leaders split ordinary batches. That takes too
// long for the time limits of a partial fault.
inline constexpr std::uint64_t kSplitSeedOffset = 24'000'000;

inline bool is_split_seed(std::uint64_t seed) {
  return seed % kSpacedSeedOffset >= kSplitSeedOffset;
}
// Lowers the limit of a batch's results for such a seed. It changes no other draw.
void draw_result_limit(Settings& settings);

struct RunResult {
  std::optional<std::string> violation;
  std::uint64_t trace_digest = 0;  // Equal for two runs only if they delivered the same bytes.
  std::uint64_t verified_record_count = 0;
  std::uint64_t fault_count = 0;
  Duration simulated_duration{};
};

// Runs a cluster whose shape, traffic and faults are a function of `seed` alone. It logs each fault
// at the info level.
RunResult run_seed(std::uint64_t seed);

}  // namespace chainkeeper::simulation

#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "config/chain_config.h"

namespace chainkeeper {

enum class FaultAction : std::uint8_t {
  kKill,
  kRestart,
  kPause,
  kIsolate,
  kScale,
  kMove,
  kWithholdCommits,
  kDrain,
  kAddStore,
  kThrottle,
  kRandomPauses,
};

struct FaultTarget {
  enum class Kind : std::uint8_t {
    kProcess,           // `name` is that of a process.
    kHost,              // Every store node and instance in the failure domain `index`.
    kPartitionLeader,   // Of the partition `index`.
    kShardLeader,       // Of the first shard.
    kActiveController,  // The elected one.
    kSegment,           // `name` is that of the segment `index`.
    kAllStores,
    kAllNodes,  // Every store node and instance.
  };

  Kind kind = Kind::kProcess;
  std::string name;
  std::uint32_t index = 0;
};

enum class IsolationDirection : std::uint8_t { kBoth, kInbound, kOutbound };

struct Fault {
  double at = 0;  // The fraction of the input that has been sent.
  FaultAction action = FaultAction::kKill;
  FaultTarget target;
  Duration duration{};
  IsolationDirection direction = IsolationDirection::kBoth;
  std::uint32_t instance_count = 0;  // Only for kScale.
  double fraction = 0;  // Of the partitions for kMove; of each period that kThrottle lets run.
  Duration period{};    // Between the starts of two pauses; for kRandomPauses, the mean.
  Duration pause_duration{};  // Only for kRandomPauses.
};

// Ordered by `at`, then by position in the file.
using FaultSchedule = std::vector<Fault>;

// Both throw InputError, also for a target that a local cluster with `config` would not have.
FaultSchedule load_fault_schedule(const std::filesystem::path& path, const ChainConfig& config);
FaultSchedule parse_fault_schedule(const std::string& path, std::string_view text,
                                   const ChainConfig& config);

// Returns "kill nat:0", for example.
std::string format_fault(const Fault& fault);

// Returns the number of controllers that a cluster needs to have each target of `schedule`.
std::uint32_t get_controller_count(const FaultSchedule& schedule);

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <filesystem>

#include "base/monotonic_time.h"

namespace chainkeeper {

bool has_one_cpu();  // Of this machine.

// Returns for how long this machine's CPUs have been idle together, or zero if `path`, which is in
// the format of /proc/stat, cannot be read.
Duration read_idle_time(const std::filesystem::path& path = "/proc/stat");

// Measures the share of this virtual machine's CPU time that its host has withheld.
class StealMeter {
 public:
  // `path` is in the format of /proc/stat.
  explicit StealMeter(std::filesystem::path path = "/proc/stat");

  // Returns the share since the previous call, or since the construction.
  double take_stolen_share();

 private:
  struct CpuTicks {
    std::uint64_t total = 0;
    std::uint64_t stolen = 0;
  };

  CpuTicks read_cpu_ticks() const;

  std::filesystem::path path_;
  CpuTicks start_;
};

}  // namespace chainkeeper

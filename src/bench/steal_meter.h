#pragma once

#include <cstdint>
#include <istream>

namespace chainkeeper::bench {

// A trial is disturbed if the host withheld a larger share of the CPU time.
inline constexpr double kMaxStolenShare = 0.005;

struct CpuTicks {
  std::uint64_t total = 0;
  std::uint64_t stolen = 0;
};

// `input` is in the format of /proc/stat.
CpuTicks parse_cpu_ticks(std::istream& input);

// Measures the share of this virtual machine's CPU time that its host has withheld.
class StealMeter {
 public:
  StealMeter();
  double get_stolen_share() const;

 private:
  CpuTicks start_;
};

}  // namespace chainkeeper::bench

#include "net/steal_meter.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <utility>

namespace chainkeeper {

bool has_one_cpu() { return sysconf(_SC_NPROCESSORS_ONLN) == 1; }

// proc(5): the fourth column is the idle time, and the fifth that with pending I/O.
Duration read_idle_time(const std::filesystem::path& path) {
  std::ifstream input(path);
  std::string label;
  input >> label;
  std::array<std::int64_t, 5> ticks{};
  for (std::int64_t& count : ticks) input >> count;
  return Duration{1s} / sysconf(_SC_CLK_TCK) * (ticks[3] + ticks[4]);
}

StealMeter::StealMeter(std::filesystem::path path)
    : path_(std::move(path)), start_(read_cpu_ticks()) {}

double StealMeter::take_stolen_share() {
  const CpuTicks end = read_cpu_ticks();
  const CpuTicks start = std::exchange(start_, end);
  if (end.total <= start.total || end.stolen <= start.stolen) return 0;
  // proc(5): the column of I/O waits can decrease.
  return std::min(1.0, static_cast<double>(end.stolen - start.stolen) / (end.total - start.total));
}

// proc(5): the eighth column is the stolen time, and the later ones repeat parts of the first two.
StealMeter::CpuTicks StealMeter::read_cpu_ticks() const {
  std::ifstream input(path_);
  std::string label;
  input >> label;
  CpuTicks ticks;
  for (int column = 0; column < 8 && input >> ticks.stolen; ++column) ticks.total += ticks.stolen;
  return ticks;
}

}  // namespace chainkeeper

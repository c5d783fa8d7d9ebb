#include "net/steal_meter.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>

namespace chainkeeper {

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

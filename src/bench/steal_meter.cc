#include "bench/steal_meter.h"

#include <fstream>
#include <string>

namespace chainkeeper::bench {
namespace {

CpuTicks read_cpu_ticks() {
  std::ifstream file("/proc/stat");
  return parse_cpu_ticks(file);
}

}  // namespace

// proc(5): the eighth column is the stolen time, and the later ones repeat parts of the first two.
CpuTicks parse_cpu_ticks(std::istream& input) {
  std::string label;
  input >> label;
  CpuTicks ticks;
  for (int column = 0; column < 8 && input >> ticks.stolen; ++column) ticks.total += ticks.stolen;
  return ticks;
}

StealMeter::StealMeter() : start_(read_cpu_ticks()) {}

double StealMeter::get_stolen_share() const {
  const CpuTicks end = read_cpu_ticks();
  if (end.total <= start_.total || end.stolen <= start_.stolen) return 0;
  return static_cast<double>(end.stolen - start_.stolen) / (end.total - start_.total);
}

}  // namespace chainkeeper::bench

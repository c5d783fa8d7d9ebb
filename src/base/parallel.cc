#include "base/parallel.h"

#include <sched.h>

#include <cerrno>
#include <system_error>

namespace chainkeeper {

std::vector<std::uint32_t> list_usable_cpus() {
  cpu_set_t mask{};
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  std::vector<std::uint32_t> cpus;
  for (std::uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace chainkeeper

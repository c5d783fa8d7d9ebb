#include "bench/workload.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "chainkeeper/config.h"

namespace chainkeeper::bench {
namespace {

constexpr std::array<std::string_view, 5> kNames{"operator", "small", "connections", "shared",
                                                 "mobile"};

}  // namespace

Workload parse_workload(std::string_view name) {
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end()) {
    throw InputError(
        fmt::format("--workload: '{}' is not one of {}", name, fmt::join(kNames, ", ")));
  }
  return static_cast<Workload>(found - kNames.begin());
}

std::string_view get_name(Workload workload) { return kNames[static_cast<std::size_t>(workload)]; }

std::uint64_t get_default_flow_count(Workload workload) {
  return workload == Workload::kShared ? 1'000'000 : 4'000'000;
}

}  // namespace chainkeeper::bench

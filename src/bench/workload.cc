#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <span>

#include <fmt/format.h>

#include "chainkeeper/config.h"

namespace chainkeeper::bench {
namespace {

constexpr std::array<std::string_view, 5> kNames{"operator", "small", "connections", "shared",
                                                 "mobile"};
constexpr std::array<std::string_view, 4> kOverloadNames{"packets", "flows", "text", "zeros"};

std::size_t find_name_index(std::string_view flag, std::string_view name,
                            std::span<const std::string_view> names) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) {
    throw InputError(fmt::format("{}: '{}' is not one of {}", flag, name, fmt::join(names, ", ")));
  }
  return found - names.begin();
}

}  // namespace

Workload parse_workload(std::string_view name) {
  if (name == kReattachName || name == kSessionsName)
    throw InputError(fmt::format("--workload: only `bench` runs {}", name));
  return static_cast<Workload>(find_name_index("--workload", name, kNames));
}

OverloadKind parse_overload_kind(std::string_view name) {
  return static_cast<OverloadKind>(1 + find_name_index("--overload", name, kOverloadNames));
}

std::string_view get_name(Workload workload) { return kNames[static_cast<std::size_t>(workload)]; }

std::uint64_t get_default_flow_count(Workload workload) {
  return workload == Workload::kShared ? 1'000'000 : 4'000'000;
}

}  // namespace chainkeeper::bench

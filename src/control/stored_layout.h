// A ClusterLayout as the saved state has it. These structs are that format, so
// their fields must not change.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/types.h"

namespace chainkeeper {

struct StoredLayout {
  struct Function {
    std::string name;
    std::string type;
    std::uint32_t unused_count = 0;
    std::uint32_t shard_count = 0;
    std::array<std::uint8_t, 18> unused_bytes{};
  };

  std::uint64_t cluster_id = 0;
  std::uint64_t random_seed = 0;
  ClockMode clock_mode = ClockMode::kLive;
  std::uint32_t partition_count = 0;
  std::uint64_t unused_count = 0;
  std::vector<Function> functions;
  std::array<std::uint8_t, 25> unused_bytes{};
  std::vector<std::array<std::uint8_t, 20>> unused_list;
};

inline StoredLayout to_stored_layout(const ClusterLayout& layout) {
  StoredLayout stored{layout.cluster_id, layout.random_seed, layout.clock_mode,
                      layout.partition_count};
  for (const FunctionConfig& function : layout.functions) {
    stored.functions.push_back({function.name, function.type, 0, function.shard_count});
  }
  return stored;
}

// The result has no segments: a restored cluster takes them from its chain file.
inline ClusterLayout from_stored_layout(const StoredLayout& stored) {
  ClusterLayout layout{stored.cluster_id, stored.random_seed, stored.clock_mode,
                       stored.partition_count};
  for (const StoredLayout::Function& function : stored.functions) {
    layout.functions.push_back({function.name, function.type, function.shard_count});
  }
  return layout;
}

}  // namespace chainkeeper

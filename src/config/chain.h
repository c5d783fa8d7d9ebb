#pragma once

#include <algorithm>

#include "config/segment_config.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxFunctionCount = 16;
inline constexpr std::uint32_t kMaxShardCount = 64;

// The functions that a packet passes, in order, without their parameters.
struct Chain {
  std::vector<FunctionConfig> functions;
  std::vector<SegmentConfig> segments;

  // Returns whether the counts are within their limits, the IDs are distinct, and the segments
  // divide the functions.
  bool is_valid() const;

  // Returns whether the instances of `segment` receive whole packets instead of descriptors.
  bool needs_payload(const SegmentConfig& segment) const {
    return std::ranges::any_of(segment.select_functions(functions), &FunctionConfig::needs_payload);
  }

  bool needs_descriptors() const {
    return !std::ranges::all_of(segments,
                                [&](const auto& segment) { return needs_payload(segment); });
  }

  std::vector<FunctionConfig> list_functions(const SegmentConfig& segment) const {
    return {functions.begin() + segment.first_function, functions.begin() + segment.end_function};
  }

  const SegmentConfig& get_segment_of(std::size_t function_index) const;
  std::vector<std::string> list_function_names() const;
};

// Checks that each function whose name is in both chains keeps its type, its shards, its segment
// and its order among those. Throws InputError.
void check_chain_change(const Chain& current, const Chain& next);

// Checks that `next` neither adds nor removes a function. Throws InputError.
void check_same_functions(const Chain& current, const Chain& next);

// Gives each of `functions` the ID of the function of that name in `known`, or else kNoFunctionId.
void copy_function_ids(std::span<const FunctionConfig> known, std::span<FunctionConfig> functions);

}  // namespace chainkeeper

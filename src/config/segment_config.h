// A segment is a run of consecutive functions that share their instances. It is the unit of
// dispatch, placement and scaling.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper {

inline constexpr std::uint32_t kMaxInstanceCount = 4096;  // Of one segment.

// A load is the mean busy share of the event loops of a segment's instances.
struct ScalingPolicy {
  std::uint32_t min_instance_count = 0;  // min_instances; default instances
  std::uint32_t max_instance_count = 0;  // max_instances; default instances
  std::uint8_t scale_out_percent = 70;   // scale_out_percent: the load that adds instances
  std::uint8_t scale_in_percent = 30;    // scale_in_percent: at most half of scale_out_percent
  Duration scale_in_delay = std::chrono::seconds{60};  // scale_in_delay

  bool is_enabled() const { return min_instance_count < max_instance_count; }
  friend bool operator==(const ScalingPolicy&, const ScalingPolicy&) = default;
};

// Names a function for as long as it is in a cluster's chain, whatever its index there. A
// configuration file's functions have their indexes as IDs, until a controller assigns others.
using FunctionId = std::uint8_t;
inline constexpr FunctionId kNoFunctionId = 0xff;

struct FunctionConfig {
  std::string name;
  std::string type;
  std::uint32_t shard_count = 0;  // shards: 1 (default) to 64; 0 if the type has no shared state
  bool needs_payload = false;     // As in its FunctionType.
  FunctionId id = 0;

  friend bool operator==(const FunctionConfig&, const FunctionConfig&) = default;
};

// A segment has no state of its own, so its name is its ID.
struct SegmentConfig {
  std::string name;  // segment; default the name of its only function
  std::uint8_t first_function = 0;
  std::uint8_t end_function = 0;     // Follows its last function.
  std::uint32_t instance_count = 2;  // instances
  ScalingPolicy scaling;

  std::size_t get_function_count() const { return end_function - first_function; }
  bool has_function(std::size_t index) const {
    return index >= first_function && index < end_function;
  }

  // Returns this segment's part of a vector that has one element per function of the chain.
  template <typename Element>
  std::span<const Element> select_functions(const std::vector<Element>& elements) const {
    return std::span(elements).subspan(first_function, get_function_count());
  }
};

// Reads the name of a function or a segment. Throws InputError.
std::string read_name(ConfigReader& reader, std::string_view key, const std::string& default_name);

// `readers` is parallel to `functions`. Throws InputError.
std::vector<SegmentConfig> read_segments(const std::vector<ConfigReader*>& readers,
                                         const std::vector<FunctionConfig>& functions);

// Returns the index of the segment that has `name`, or a function of that name.
std::optional<std::uint8_t> find_segment(const std::vector<SegmentConfig>& segments,
                                         const std::vector<FunctionConfig>& functions,
                                         std::string_view name);

// Accepts only the name of a segment.
std::optional<std::uint8_t> find_segment(const std::vector<SegmentConfig>& segments,
                                         std::string_view name);

std::optional<std::size_t> find_function_index(std::span<const FunctionConfig> functions,
                                               FunctionId id);
std::optional<std::size_t> find_function_index(std::span<const FunctionConfig> functions,
                                               std::string_view name);

}  // namespace chainkeeper

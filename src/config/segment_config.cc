#include "config/segment_config.h"

#include <algorithm>
#include <array>
#include <cctype>

#include <fmt/format.h>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxNameLength = 40;

// Fault targets, process names and drop records use these beside the configured names.
constexpr std::array<std::string_view, 6> kReservedNames{"store", "host",      "controller",
                                                         "etcd",  "collector", "parser"};

// Returns `read(reader)` for the functions of a segment that have `key`, which must agree.
template <typename Read>
auto read_common_value(std::span<ConfigReader* const> readers, std::string_view key, Read read) {
  std::optional<decltype(read(*readers.front()))> value;
  for (ConfigReader* reader : readers) {
    if (!reader->has_key(key)) continue;
    if (value && *value != read(*reader)) {
      reader->reject(key,
                     "differs from that of an earlier function of its segment; they share their "
                     "instances, so give it once, or the same value each time");
    }
    value = read(*reader);
  }
  return value ? *value : read(*readers.front());
}

template <typename Range, typename Value, typename Projection>
std::optional<std::size_t> find_index(const Range& range, const Value& value, Projection project) {
  const auto found = std::ranges::find(range, value, project);
  return found == range.end() ? std::nullopt : std::optional<std::size_t>(found - range.begin());
}

void read_instance_counts(std::span<ConfigReader* const> readers, SegmentConfig& segment) {
  const auto read_integer = [&](std::string_view key, std::int64_t default_value,
                                std::int64_t minimum, std::int64_t maximum) {
    return read_common_value(readers, key, [&](ConfigReader& reader) {
      return reader.get_integer(key, default_value, minimum, maximum);
    });
  };
  std::uint32_t& count = segment.instance_count;
  count = read_integer("min_instances", count, 1, kMaxInstanceCount);
  count = read_integer("instances", count, 1, kMaxInstanceCount);
  ScalingPolicy& policy = segment.scaling;
  policy.min_instance_count = read_integer("min_instances", count, 1, count);
  policy.max_instance_count = read_integer("max_instances", count, count, kMaxInstanceCount);
  policy.scale_out_percent = read_integer("scale_out_percent", policy.scale_out_percent, 2, 95);
  // Adding one instance can halve the load, which must not remove that instance again.
  const int max_percent = policy.scale_out_percent / 2;
  policy.scale_in_percent = read_integer(
      "scale_in_percent", std::min<int>(policy.scale_in_percent, max_percent), 1, max_percent);
  policy.scale_in_delay = read_common_value(readers, "scale_in_delay", [&](ConfigReader& reader) {
    return reader.get_duration("scale_in_delay", policy.scale_in_delay);
  });
}

}  // namespace

std::string read_name(ConfigReader& reader, std::string_view key, const std::string& default_name) {
  std::string name = reader.get_string(key, default_name);
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxNameLength || name.front() == '-' ||
      !std::ranges::all_of(name, is_name_character)) {
    reader.reject(key, fmt::format("is \"{}\", expected 1 to {} letters, digits, '_' or "
                                   "non-leading '-'",
                                   name, kMaxNameLength));
  }
  if (std::ranges::count(kReservedNames, name) != 0) {
    reader.reject(key, fmt::format("\"{}\" is reserved; the reserved names are {}", name,
                                   fmt::join(kReservedNames, ", ")));
  }
  return name;
}

std::vector<SegmentConfig> read_segments(const std::vector<ConfigReader*>& readers,
                                         const std::vector<FunctionConfig>& functions) {
  constexpr std::string_view kKey = "segment";
  const auto has_key = [&](std::size_t index) { return readers[index]->has_key(kKey); };
  std::vector<SegmentConfig> segments;
  for (std::size_t first = 0, end = 0; first < functions.size(); first = end) {
    const std::string name = read_name(*readers[first], kKey, functions[first].name);
    end = first + 1;
    while (end < functions.size() && has_key(first) && has_key(end) &&
           readers[end]->get_string(kKey, "") == name) {
      ++end;
    }
    SegmentConfig segment{name, static_cast<std::uint8_t>(first), static_cast<std::uint8_t>(end)};
    const auto function = std::ranges::find(functions, name, &FunctionConfig::name);
    if (function != functions.end() && !segment.has_function(function - functions.begin())) {
      readers[first]->reject(kKey,
                             fmt::format("\"{}\" names a function outside this segment", name));
    }
    if (std::ranges::count(segments, name, &SegmentConfig::name) != 0) {
      readers[first]->reject(kKey,
                             fmt::format("the functions of \"{}\" are not consecutive", name));
    }
    read_instance_counts(segment.select_functions(readers), segment);
    segments.push_back(std::move(segment));
  }
  return segments;
}

std::optional<std::uint8_t> find_segment(const std::vector<SegmentConfig>& segments,
                                         const std::vector<FunctionConfig>& functions,
                                         std::string_view name) {
  // During a reload, a new segment can have the name of a function that is being removed.
  if (const auto index = find_segment(segments, name)) return index;
  const std::size_t function_index =
      std::ranges::find(functions, name, &FunctionConfig::name) - functions.begin();
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (segments[index].has_function(function_index)) return index;
  }
  return std::nullopt;
}

std::optional<std::uint8_t> find_segment(const std::vector<SegmentConfig>& segments,
                                         std::string_view name) {
  return find_index(segments, name, &SegmentConfig::name);
}

std::optional<std::size_t> find_function_index(std::span<const FunctionConfig> functions,
                                               FunctionId id) {
  return find_index(functions, id, &FunctionConfig::id);
}

std::optional<std::size_t> find_function_index(std::span<const FunctionConfig> functions,
                                               std::string_view name) {
  return find_index(functions, name, &FunctionConfig::name);
}

}  // namespace chainkeeper

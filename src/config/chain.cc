#include "config/chain.h"

#include <fmt/format.h>

namespace chainkeeper {

bool Chain::is_valid() const {
  std::size_t end = 0;
  for (const SegmentConfig& segment : segments) {
    if (segment.first_function != end || segment.end_function <= end ||
        std::ranges::count(segments, segment.name, &SegmentConfig::name) > 1) {
      return false;
    }
    end = segment.end_function;
  }
  const auto is_valid_function = [&](const FunctionConfig& function) {
    return function.shard_count <= kMaxShardCount && function.id != kNoFunctionId &&
           std::ranges::count(functions, function.id, &FunctionConfig::id) == 1 &&
           std::ranges::count(functions, function.name, &FunctionConfig::name) == 1;
  };
  return end == functions.size() && end > 0 && end <= kMaxFunctionCount &&
         std::ranges::all_of(functions, is_valid_function);
}

const SegmentConfig& Chain::get_segment_of(std::size_t function_index) const {
  return *std::ranges::upper_bound(segments, function_index, {}, &SegmentConfig::end_function);
}

std::vector<std::string> Chain::list_function_names() const {
  std::vector<std::string> names(functions.size());
  std::ranges::transform(functions, names.begin(), &FunctionConfig::name);
  return names;
}

void check_chain_change(const Chain& current, const Chain& next) {
  std::optional<std::size_t> previous_index;
  for (std::size_t index = 0; index < next.functions.size(); ++index) {
    const FunctionConfig& function = next.functions[index];
    const auto old_index = find_function_index(current.functions, function.name);
    if (!old_index) continue;
    const auto check_key = [&](std::string_view key, const auto& old_value, const auto& value) {
      if (old_value == value) return;
      throw InputError(fmt::format(
          "the {} of function {} cannot change in a running chain: it is {}, and the new value is "
          "{}. Under a new name, any function but the NAT would start without state",
          key, function.name, old_value, value));
    };
    check_key("type", current.functions[*old_index].type, function.type);
    check_key("shard count", current.functions[*old_index].shard_count, function.shard_count);
    check_key("segment", current.get_segment_of(*old_index).name, next.get_segment_of(index).name);
    if (previous_index > old_index) {
      throw InputError(
          fmt::format("the order of functions cannot change in a running chain: {} precedes {}",
                      function.name, current.functions[*previous_index].name));
    }
    previous_index = old_index;
  }
}

void check_same_functions(const Chain& current, const Chain& next) {
  const std::vector<std::string> current_names = current.list_function_names();
  const std::vector<std::string> next_names = next.list_function_names();
  if (current_names == next_names) return;
  throw InputError(
      fmt::format("the list of functions cannot change except by `reload`: it is [{}], and the new "
                  "list is [{}]",
                  fmt::join(current_names, ", "), fmt::join(next_names, ", ")));
}

void copy_function_ids(std::span<const FunctionConfig> known, std::span<FunctionConfig> functions) {
  for (FunctionConfig& function : functions) {
    const auto index = find_function_index(known, function.name);
    function.id = index ? known[*index].id : kNoFunctionId;
  }
}

}  // namespace chainkeeper

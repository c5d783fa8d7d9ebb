#include "control/table_layouts.h"

#include <algorithm>

#include <fmt/core.h>

#include "runtime/function_executor.h"
#include "runtime/shard_executor.h"

namespace chainkeeper {
namespace {

std::vector<std::string> describe_tables(const FunctionType& type, const TableSet& tables) {
  std::vector<std::string> lines{fmt::format("state version {}", type.state_version)};
  for (const TableSet::Entry& entry : tables.get_entries()) {
    lines.push_back(fmt::format("table {} (phase {}, {}-byte keys, {}-byte rows)", entry.name,
                                to_index(entry.phase), entry.table->get_key_byte_count(),
                                entry.table->get_row_byte_count()));
  }
  return lines;
}

}  // namespace

TableLayouts describe_table_layouts(const LoadedChain& chain) {
  TableLayouts layouts;
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    const FunctionType& type = chain.types[index];
    const FunctionConfig& function = chain.config.functions[index];
    FunctionExecutor executor(
        type, {.function_index = index, .shard_count = function.shard_count},
        [&](ConfigVersion) { return std::make_shared<FunctionFactory>(chain.factories[index]); },
        chain.version, /*tracks_changes=*/false);
    layouts["the partitions of " + function.name] = describe_tables(type, executor.get_tables());
    if (function.shard_count == 0) continue;
    layouts["the shards of " + function.name] =
        describe_tables(type, ShardExecutor(type).get_tables());
  }
  return layouts;
}

void check_table_layouts(const TableLayouts& saved, const TableLayouts& current) {
  for (const auto& [owner, saved_lines] : saved) {
    const auto found = current.find(owner);
    const auto lines = found == current.end() ? std::vector<std::string>() : found->second;
    const auto [saved_line, line] = std::ranges::mismatch(saved_lines, lines);
    if (saved_line == saved_lines.end()) continue;
    throw InputError(fmt::format("{} were saved with {}, and this program has {}", owner,
                                 *saved_line, line == lines.end() ? "no such table" : *line));
  }
}

}  // namespace chainkeeper

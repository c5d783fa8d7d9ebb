#include "runtime/table_layouts.h"

#include <algorithm>

#include <fmt/format.h>

#include "runtime/function_executor.h"
#include "runtime/shard_executor.h"

namespace chainkeeper {
namespace {

std::string describe_version(std::uint32_t version) {
  return fmt::format("state version {}", version);
}

std::string describe_partitions(const FunctionConfig& function) {
  return "the partitions of " + function.name;
}

std::string describe_shards(const FunctionConfig& function) {
  return "the shards of " + function.name;
}

constexpr std::string_view kLibrariesPrefix = "the libraries of ";

std::string describe_library_owner(const FunctionConfig& function) {
  return std::string(kLibrariesPrefix) + function.name;
}

constexpr std::string_view kOperationPrefix = "shared operation ";

std::string describe_operation_owner(const FunctionConfig& function, std::size_t code) {
  return fmt::format("{}{} of {}", kOperationPrefix, code, function.name);
}

std::vector<std::string> describe_tables(std::uint32_t version, const TableSet& tables) {
  std::vector<std::string> lines{describe_version(version)};
  for (const TableSet::Entry& entry : tables.get_entries()) {
    lines.push_back(fmt::format("table {} (phase {}, {}-byte keys, {}-byte rows)", entry.name,
                                to_index(entry.phase), entry.table->get_key_byte_count(),
                                entry.table->get_row_byte_count()));
  }
  return lines;
}

// Each operation is an owner, so a build may add and remove operations.
void add_shard_layouts(const FunctionConfig& function, const FunctionType& type,
                       std::uint32_t version, TableLayouts& layouts) {
  const ShardExecutor executor(type);
  layouts[describe_shards(function)] = describe_tables(version, executor.get_tables());
  for (const auto& [code, sizes] : executor.describe_operations()) {
    layouts[describe_operation_owner(function, code)] = {sizes};
  }
}

}  // namespace

std::unique_ptr<FunctionExecutor> make_empty_executor(const LoadedChain& chain,
                                                      std::uint32_t function_index) {
  return std::make_unique<FunctionExecutor>(
      chain.types[function_index],
      FunctionPosition{.function_id = function_index,
                       .shard_count = chain.config.functions[function_index].shard_count},
      [&chain, function_index](ConfigVersion) {
        return std::make_shared<FunctionFactory>(chain.factories[function_index]);
      },
      chain.version, /*tracks_changes=*/false);
}

std::optional<std::uint32_t> find_version_to_migrate(const TableLayouts& saved,
                                                     const LoadedChain& chain,
                                                     std::uint32_t function_index) {
  const FunctionType& type = chain.types[function_index];
  const auto found = saved.find(describe_partitions(chain.config.functions[function_index]));
  if (!type.migrate_state || found == saved.end() || found->second.empty()) return std::nullopt;
  for (std::uint32_t version = 0; version < type.state_version; ++version) {
    if (found->second.front() == describe_version(version)) return version;
  }
  return std::nullopt;
}

TableLayouts describe_table_layouts(const LoadedChain& chain, const TableLayouts& saved) {
  TableLayouts layouts;
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    const FunctionType& type = chain.types[index];
    const FunctionConfig& function = chain.config.functions[index];
    const std::uint32_t version =
        find_version_to_migrate(saved, chain, index).value_or(type.state_version);
    layouts[describe_partitions(function)] =
        describe_tables(version, make_empty_executor(chain, index)->get_tables());
    if (function.shard_count > 0) add_shard_layouts(function, type, version, layouts);
  }
  return layouts;
}

TableLayouts describe_libraries(std::span<const FunctionConfig> functions,
                                const FunctionRegistry& registry) {
  TableLayouts layouts;
  for (const FunctionConfig& function : functions) {
    const FunctionType& type = get_function_type(registry, function.type);
    if (!type.describe_libraries) continue;
    layouts[describe_library_owner(function)] = {type.describe_libraries()};
  }
  return layouts;
}

void check_table_layouts(const TableLayouts& saved, const TableLayouts& current) {
  for (const auto& [owner, saved_lines] : saved) {
    if (owner.starts_with(kLibrariesPrefix) || owner.starts_with(kOperationPrefix)) continue;
    const auto found = current.find(owner);
    const auto lines = found == current.end() ? std::vector<std::string>() : found->second;
    const auto [saved_line, line] = std::ranges::mismatch(saved_lines, lines);
    if (saved_line == saved_lines.end()) continue;
    throw InputError(fmt::format("{} were saved with {}, and this program has {}", owner,
                                 *saved_line, line == lines.end() ? "no such table" : *line));
  }
}

TableLayouts find_extended_layouts(const TableLayouts& running, TableLayouts current) {
  std::erase_if(current, [&](const auto& entry) {
    const auto found = running.find(entry.first);
    if (found == running.end()) return !entry.first.starts_with(kLibrariesPrefix);
    const auto [running_line, line] = std::ranges::mismatch(found->second, entry.second);
    return running_line != found->second.end() || line == entry.second.end();
  });
  return current;
}

TableLayouts select_table_layouts(TableLayouts layouts, std::span<const FunctionConfig> functions) {
  TableLayouts selected;
  for (const FunctionConfig& function : functions) {
    selected.insert(layouts.extract(describe_partitions(function)));
    selected.insert(layouts.extract(describe_shards(function)));
    selected.insert(layouts.extract(describe_library_owner(function)));
    for (std::size_t code = 0; code <= UINT8_MAX; ++code) {
      selected.insert(layouts.extract(describe_operation_owner(function, code)));
    }
  }
  return selected;
}

void check_running_table_layouts(TableLayouts running, const TableLayouts& current) {
  std::erase_if(running, [&](const auto& entry) { return !current.contains(entry.first); });
  for (const auto& [owner, lines] : running) {
    if (lines == current.at(owner)) continue;
    if (owner.starts_with(kOperationPrefix)) {
      throw InputError(fmt::format(
          "this build needs a planned stop: {} has {} in the cluster, and {} in this program",
          owner, fmt::join(lines, ""), fmt::join(current.at(owner), "")));
    }
    if (!owner.starts_with(kLibrariesPrefix)) continue;
    throw InputError(fmt::format(
        "{} are {} in the cluster, and {} on this host; install the same, or use a planned stop",
        owner, fmt::join(lines, ""), fmt::join(current.at(owner), "")));
  }
  try {
    check_table_layouts(running, current);
  } catch (const InputError& error) {
    throw InputError(fmt::format("this build needs a planned stop: {}", error.what()));
  }
}

TableLayouts describe_shard_layouts(std::span<const FunctionConfig> functions,
                                    const FunctionRegistry& registry) {
  TableLayouts layouts;
  for (const FunctionConfig& function : functions) {
    if (function.shard_count == 0) continue;
    const FunctionType& type = get_function_type(registry, function.type);
    add_shard_layouts(function, type, type.state_version, layouts);
  }
  return layouts;
}

}  // namespace chainkeeper

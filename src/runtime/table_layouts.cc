#include "runtime/table_layouts.h"

#include <algorithm>
#include <regex>

#include <fmt/format.h>

#include "runtime/function_executor.h"
#include "runtime/rollback_layouts.h"
#include "runtime/shard_executor.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kVersionPrefix = "state version ";
constexpr std::string_view kPartitionsPrefix = "the partitions of ";
constexpr std::string_view kProvisionalPrefix = "the provisional tables of ";

std::string describe_version(std::uint32_t version) {
  return fmt::format("{}{}", kVersionPrefix, version);
}

std::string describe_provisional_owner(const std::string& owner) {
  return std::string(kProvisionalPrefix) + owner;
}

std::string describe_partitions(const FunctionConfig& function) {
  return std::string(kPartitionsPrefix) + function.name;
}

std::string describe_shards(const FunctionConfig& function) {
  return "the shards of " + function.name;
}

std::string describe_protocol_owner(ProtocolVersion version) {
  return fmt::format("protocol {}", version);
}

constexpr std::string_view kLibrariesPrefix = "the libraries of ";

std::string describe_library_owner(const FunctionConfig& function) {
  return std::string(kLibrariesPrefix) + function.name;
}

// The start of the error of an instance with other libraries. That of 0.2.0 is the same.
std::string describe_running_libraries(const std::string& owner,
                                       const std::vector<std::string>& lines) {
  return fmt::format("{} are {} in the cluster", owner, fmt::join(lines, ""));
}

constexpr std::string_view kOperationPrefix = "shared operation ";

std::string describe_operation_owner(const FunctionConfig& function, std::size_t code) {
  return fmt::format("{}{} of {}", kOperationPrefix, code, function.name);
}

std::string describe_table(const TableShape& shape) {
  return fmt::format("table {} (phase {}, {}-byte keys, {}-byte rows)", shape.name,
                     to_index(shape.phase), shape.key_byte_count,
                     detail::kWordBytes + shape.key_byte_count + shape.value_byte_count);
}

TableShape parse_table(const std::string& line) {
  static const std::regex kSizes(R"( \(phase ([01]), (\d{1,3})-byte keys, (\d{1,3})-byte rows\))");
  constexpr std::string_view kPrefix = "table ";
  const std::size_t name_end = line.rfind(" (");
  std::smatch match;
  if (line.starts_with(kPrefix) && name_end >= kPrefix.size() && name_end < line.size() &&
      std::regex_match(line.begin() + static_cast<std::ptrdiff_t>(name_end), line.end(), match,
                       kSizes)) {
    const std::size_t key_byte_count = std::stoul(match[2]);
    const std::size_t row_byte_count = std::stoul(match[3]);
    if (detail::kWordBytes + key_byte_count < row_byte_count &&
        row_byte_count <= detail::kMaxRowBytes &&
        (key_byte_count | row_byte_count) % detail::kWordBytes == 0) {
      return {line.substr(kPrefix.size(), name_end - kPrefix.size()),
              kPhases.at(std::stoul(match[1])), key_byte_count,
              row_byte_count - key_byte_count - detail::kWordBytes};
    }
  }
  throw InputError(fmt::format("\"{}\" does not describe a table", line));
}

std::vector<TableShape> list_tables(const TableLayouts& layouts, const std::string& owner) {
  std::vector<TableShape> shapes;
  const auto found = layouts.find(owner);
  if (found == layouts.end()) return shapes;
  if (found->second.size() > kMaxTableCount + 1) {
    throw InputError(fmt::format("{} have more than {} tables", owner, kMaxTableCount));
  }
  for (std::size_t index = 1; index < found->second.size(); ++index) {
    shapes.push_back(parse_table(found->second[index]));
  }
  return shapes;
}

std::vector<std::string> describe_tables(std::uint32_t version, const TableSet& tables) {
  std::vector<std::string> lines{describe_version(version)};
  for (const TableSet::Entry& entry : tables.get_entries()) {
    lines.push_back(describe_table(entry.get_shape()));
  }
  return lines;
}

// Each line of `removed` removes one equal line.
std::vector<std::string> subtract_lines(std::vector<std::string> lines,
                                        const std::vector<std::string>& removed) {
  for (const std::string& line : removed) {
    if (const auto found = std::ranges::find(lines, line); found != lines.end()) lines.erase(found);
  }
  return lines;
}

bool has_tables(const std::vector<std::string>& lines) {
  return !lines.empty() && lines.front().starts_with(kVersionPrefix);
}

// Returns the lines of `owner` that every program must have.
std::vector<std::string> list_final_lines(const TableLayouts& layouts, const std::string& owner) {
  const auto provisional = layouts.find(describe_provisional_owner(owner));
  return provisional == layouts.end() ? layouts.at(owner)
                                      : subtract_lines(layouts.at(owner), provisional->second);
}

bool has_previous_version(const TableLayouts& layouts, const FunctionConfig& function,
                          const FunctionType& type) {
  const auto found = layouts.find(describe_partitions(function));
  return type.runs_previous_state_version && found != layouts.end() && !found->second.empty() &&
         found->second.front() == describe_version(type.state_version - 1);
}

std::uint32_t select_state_version(const TableLayouts& running, const FunctionConfig& function,
                                   const FunctionType& type) {
  return type.state_version - (has_previous_version(running, function, type) ? 1 : 0);
}

// Returns the line of `lines` about the same version or table as `line`.
std::string describe_counterpart(const std::string& line, const std::vector<std::string>& lines) {
  const std::string subject =
      line.starts_with("table ") ? line.substr(0, line.rfind(" (") + 2) : "state version";
  const auto found = std::ranges::find_if(
      lines, [&](const std::string& other) { return other.starts_with(subject); });
  return found == lines.end() ? "no such table" : *found;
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

std::vector<TableShape> list_partition_tables(const TableLayouts& layouts,
                                              const FunctionConfig& function) {
  return list_tables(layouts, describe_partitions(function));
}

std::vector<TableShape> list_shard_tables(const TableLayouts& layouts,
                                          const FunctionConfig& function) {
  return list_tables(layouts, describe_shards(function));
}

FunctionType bind_shard_tables(FunctionType type, std::vector<TableShape> shapes) {
  if (!type.create_shared_state) return type;
  type.create_shared_state = [create = std::move(type.create_shared_state),
                              shapes = std::move(shapes)](SharedSetup& setup) {
    setup.reserve_tables(shapes);
    return create(setup);
  };
  return type;
}

void bind_tables(LoadedChain& chain, const TableLayouts& layouts) {
  for (std::size_t index = 0; index < chain.types.size(); ++index) {
    const FunctionConfig& function = chain.config.functions[index];
    chain.types[index] =
        bind_shard_tables(std::move(chain.types[index]), list_shard_tables(layouts, function));
    chain.factories[index] = [create = std::move(chain.factories[index]),
                              shapes = list_partition_tables(layouts, function),
                              is_previous =
                                  has_previous_version(layouts, function, chain.types[index])](
                                 TableSetup& setup, std::uint32_t partition) {
      setup.reserve_tables(shapes);
      setup.set_previous_state_version(is_previous);
      return create(setup, partition);
    };
  }
}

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

TableLayouts describe_table_layouts(const LoadedChain& chain, const TableLayouts& running) {
  TableLayouts layouts;
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    const FunctionType& type = chain.types[index];
    const FunctionConfig& function = chain.config.functions[index];
    const std::uint32_t version = select_state_version(running, function, type);
    layouts[describe_partitions(function)] =
        describe_tables(version, make_empty_executor(chain, index)->get_tables());
    if (function.shard_count > 0) add_shard_layouts(function, type, version, layouts);
  }
  return layouts;
}

TableLayouts describe_provisional_layouts(LoadedChain chain) {
  for (FunctionType& type : chain.types) {
    if (type.runs_previous_state_version && type.state_version > 0) --type.state_version;
  }
  return describe_restored_layouts(chain, {});
}

TableLayouts describe_restored_layouts(const LoadedChain& chain, const TableLayouts& saved) {
  TableLayouts layouts = describe_table_layouts(chain, saved);
  TableLayouts provisional;
  for (const auto& [owner, lines] : layouts) {
    if (!has_tables(lines)) continue;
    std::vector<std::string> tables(lines.begin() + 1, lines.end());
    if (saved.contains(owner)) tables = subtract_lines(tables, list_final_lines(saved, owner));
    if (!tables.empty()) provisional[describe_provisional_owner(owner)] = std::move(tables);
  }
  layouts.merge(provisional);
  return layouts;
}

void record_protocol_version(TableLayouts& saved, ProtocolVersion version) {
  saved.try_emplace(describe_protocol_owner(version));
}

bool has_protocol_version(const TableLayouts& saved, ProtocolVersion version) {
  return saved.contains(describe_protocol_owner(version));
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
    if (owner.starts_with(kLibrariesPrefix) || owner.starts_with(kOperationPrefix) ||
        owner.starts_with(kProvisionalPrefix)) {
      continue;
    }
    const auto found = current.find(owner);
    const auto lines = found == current.end() ? std::vector<std::string>() : found->second;
    const std::vector<std::string> missing_lines =
        subtract_lines(list_final_lines(saved, owner), lines);
    if (missing_lines.empty()) continue;
    throw InputError(fmt::format(
        "{} were saved with {}, and this program has {}", owner, missing_lines.front(),
        describe_counterpart(missing_lines.front(), subtract_lines(lines, saved_lines))));
  }
}

void check_saved_table_layouts(TableLayouts saved, const LoadedChain& chain) {
  TableLayouts current = describe_table_layouts(chain, saved);
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    const FunctionConfig& function = chain.config.functions[index];
    const std::optional<std::uint32_t> version = find_version_to_migrate(saved, chain, index);
    const bool is_migrated = version.has_value();
    for (const std::string& owner : {describe_partitions(function), describe_shards(function)}) {
      if (version && current.contains(owner)) current[owner].front() = describe_version(*version);
      const std::vector<TableShape> declared = list_tables(current, owner);
      for (const TableShape& shape : list_tables(saved, owner)) {
        if (std::ranges::count(chain.types[index].retired_tables, shape.name) > 0 &&
            (is_migrated || std::ranges::count(declared, shape.name, &TableShape::name) == 0)) {
          std::erase(saved.at(owner), describe_table(shape));
        }
      }
    }
  }
  check_table_layouts(saved, current);
}

TableLayouts find_extended_layouts(const TableLayouts& running, const TableLayouts& current) {
  TableLayouts extended;
  for (const auto& [owner, lines] : current) {
    const auto found = running.find(owner);
    if (found == running.end()) {
      if (owner.starts_with(kLibrariesPrefix)) extended[owner] = lines;
    } else if (has_tables(lines) && !subtract_lines(lines, found->second).empty() &&
               subtract_lines(list_final_lines(running, owner), lines).empty()) {
      std::ranges::copy(subtract_lines(lines, found->second),
                        std::back_inserter(extended[owner] = found->second));
    }
  }
  return extended;
}

void extend_table_layouts(TableLayouts& running, const TableLayouts& extended) {
  for (const auto& [owner, lines] : extended) {
    if (has_tables(lines)) {
      std::ranges::copy(subtract_lines(lines, running[owner]),
                        std::back_inserter(running[describe_provisional_owner(owner)]));
    }
    running[owner] = lines;
  }
}

TableLayouts find_added_operations(const TableLayouts& running, const TableLayouts& current) {
  TableLayouts added = current;
  std::erase_if(added, [&](const auto& entry) {
    return !entry.first.starts_with(kOperationPrefix) || running.contains(entry.first);
  });
  return added;
}

void check_added_operations(const TableLayouts& running, const TableLayouts& current,
                            const LoadedChain& chain) {
  for (std::size_t index = 0; index < chain.types.size(); ++index) {
    const FunctionConfig& function = chain.config.functions[index];
    const TableLayouts added =
        select_table_layouts(find_added_operations(running, current), {&function, 1});
    if (added.empty() || !running.contains(describe_shards(function)) ||
        has_previous_version(running, function, chain.types[index])) {
      continue;
    }
    throw InputError(fmt::format(
        "this build adds {}, which a store node lacks; upgrade every store node before any "
        "instance, or use the operation only with a new state_version",
        added.begin()->first));
  }
}

TableLayouts finalize_table_layouts(TableLayouts running, const TableLayouts& program) {
  running.merge(find_added_operations(running, program));
  for (const auto& [owner, lines] : program) {
    if (!has_tables(lines) || !running.contains(owner)) continue;
    running[owner].front() = lines.front();
    auto provisional = running.extract(describe_provisional_owner(owner));
    if (!provisional) continue;
    provisional.mapped() = subtract_lines(provisional.mapped(), lines);
    if (!provisional.mapped().empty()) running.insert(std::move(provisional));
  }
  return running;
}

std::vector<std::string> list_state_versions(const TableLayouts& layouts) {
  std::vector<std::string> versions;
  for (const auto& [owner, lines] : layouts) {
    if (!owner.starts_with(kPartitionsPrefix) || !has_tables(lines)) continue;
    versions.push_back(fmt::format("{} {}", owner.substr(kPartitionsPrefix.size()),
                                   lines.front().substr(kVersionPrefix.size())));
  }
  return versions;
}

TableLayouts select_table_layouts(TableLayouts layouts, std::span<const FunctionConfig> functions) {
  TableLayouts selected;
  for (const FunctionConfig& function : functions) {
    for (const std::string& owner : {describe_partitions(function), describe_shards(function)}) {
      selected.insert(layouts.extract(owner));
      selected.insert(layouts.extract(describe_provisional_owner(owner)));
    }
    selected.insert(layouts.extract(describe_library_owner(function)));
    for (std::size_t code = 0; code <= UINT8_MAX; ++code) {
      selected.insert(layouts.extract(describe_operation_owner(function, code)));
    }
  }
  return selected;
}

void check_running_table_layouts(TableLayouts running, const TableLayouts& current) {
  std::erase_if(running, [&](const auto& entry) {
    return !current.contains(entry.first) && !entry.first.starts_with(kProvisionalPrefix);
  });
  for (const auto& [owner, lines] : running) {
    if (!current.contains(owner) || lines == current.at(owner)) continue;
    if (owner.starts_with(kOperationPrefix)) {
      throw InputError(fmt::format(
          "this build needs a planned stop: {} has {} in the cluster, and {} in this program",
          owner, fmt::join(lines, ""), fmt::join(current.at(owner), "")));
    }
    if (!owner.starts_with(kLibrariesPrefix)) continue;
    throw InputError(fmt::format("{}, and {} on this host; install the same, or use a planned stop",
                                 describe_running_libraries(owner, lines),
                                 fmt::join(current.at(owner), "")));
  }
  try {
    check_table_layouts(running, current);
  } catch (const InputError& error) {
    throw InputError(fmt::format("this build needs a planned stop: {}", error.what()));
  }
}

std::optional<std::string> find_refused_libraries(const TableLayouts& running,
                                                  std::string_view error) {
  for (const auto& [owner, lines] : running) {
    if (owner.starts_with(kLibrariesPrefix) &&
        error.starts_with(describe_running_libraries(owner, lines))) {
      return owner;
    }
  }
  return std::nullopt;
}

bool refuses_former_libraries(const TableLayouts& running, std::string_view error) {
  return error.starts_with(kLibrariesPrefix) && !find_refused_libraries(running, error);
}

TableLayouts describe_shard_layouts(std::span<const FunctionConfig> functions,
                                    const FunctionRegistry& registry, const TableLayouts& running) {
  TableLayouts layouts;
  for (const FunctionConfig& function : functions) {
    if (function.shard_count == 0) continue;
    const FunctionType& type = get_function_type(registry, function.type);
    add_shard_layouts(function, type, select_state_version(running, function, type), layouts);
  }
  return layouts;
}

}  // namespace chainkeeper

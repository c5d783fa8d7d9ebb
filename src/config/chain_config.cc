#include "config/chain_config.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>
#include <xxhash.h>

#include "config/address_plan_config.h"
#include "config/export_config.h"
#include "config/file_pattern.h"
#include "config/text_file.h"
#include "config/toml_reader.h"

namespace chainkeeper {
namespace {

// The bound on all files of one configuration, which every node receives.
constexpr std::size_t kMaxBundleFileBytes = std::size_t{128} << 20U;
constexpr std::int64_t kMaxStoreNodeCount = 4096;  // Also bounds `hosts`.

ClusterConfig read_cluster(ConfigReader& reader) {
  constexpr std::uint64_t kMinWindowBytes = 1U << 20U;
  ClusterConfig cluster;
  cluster.partition_count =
      reader.get_integer("partitions", cluster.partition_count, 1, kMaxPartitionCount);
  const std::int64_t replica_count = reader.get_integer("replicas", cluster.replica_count, 1, 5);
  if (replica_count % 2 == 0) {
    reader.reject("replicas", fmt::format("is {}, expected 1, 3 or 5", replica_count));
  }
  if (replica_count == 1) reader.warn("replicas", "is 1, so a store node's crash loses its state");
  cluster.replica_count = replica_count;
  const auto read_at_least_replicas = [&](std::string_view key) {
    const std::int64_t count = reader.get_integer(key, replica_count, 1, kMaxStoreNodeCount);
    if (count < replica_count) {
      reader.reject(key,
                    fmt::format("is {}, expected at least replicas ({})", count, replica_count));
    }
    return count;
  };
  cluster.store_node_count = read_at_least_replicas("store_nodes");
  cluster.host_count = read_at_least_replicas("hosts");
  cluster.window_byte_count = reader.get_byte_count("window", cluster.window_byte_count);
  if (cluster.window_byte_count < kMinWindowBytes) {
    reader.reject("window",
                  fmt::format("is {} bytes, expected at least 1MiB", cluster.window_byte_count));
  }
  return cluster;
}

const FunctionType& read_function_type(ConfigReader& reader, const FunctionRegistry& registry) {
  if (!reader.has_key("type")) reader.reject("type", "is required");
  const std::string name = reader.get_string("type", "");
  try {
    return get_function_type(registry, name);
  } catch (const InputError& error) {
    reader.reject("type", error.what());
  }
}

std::string read_function_name(ConfigReader& reader, const FunctionType& type,
                               const std::vector<FunctionConfig>& earlier_functions) {
  std::string name = read_name(reader, "name", type.name);
  if (std::ranges::count(earlier_functions, name, &FunctionConfig::name) != 0) {
    reader.reject("name", fmt::format("an earlier function is named \"{}\" too; give each "
                                      "function a distinct name",
                                      name));
  }
  return name;
}

void read_function(ConfigReader& reader, const FunctionRegistry& registry, ChainConfig& config) {
  const FunctionType& type = read_function_type(reader, registry);
  if (type.owns_public_prefixes) {
    if (!config.functions.empty()) {
      reader.reject("type", fmt::format("\"{}\" must be the first function", type.name));
    }
    read_translator_keys(reader, config.plan);
    config.drained_prefixes = reader.get_prefixes("drained_prefixes");
  }
  if (!config.plan.nat64_prefixes.empty() && !type.accepts_nat64_flows) {
    reader.reject("type", fmt::format("\"{}\" does not set FunctionType::accepts_nat64_flows, so "
                                      "the chain cannot have nat64_prefixes",
                                      type.name));
  }
  if (!config.plan.subscriber_ranges.empty() && !type.accepts_subscriber_ranges) {
    reader.reject("type",
                  fmt::format("\"{}\" does not set FunctionType::accepts_subscriber_ranges, so "
                              "the chain cannot have a [[network.range]]",
                              type.name));
  }
  FunctionConfig function{read_function_name(reader, type, config.functions), type.name};
  if (type.create_shared_state)
    function.shard_count = reader.get_integer("shards", 1, 1, kMaxShardCount);
  function.needs_payload = type.needs_payload;
  function.id = config.functions.size();
  config.functions.push_back(std::move(function));
}

ChainConfig read_chain_config(ConfigReader& root, const FunctionRegistry& registry) {
  ChainConfig config;
  config.cluster = read_cluster(root.get_table("cluster"));
  config.plan.partition_count = config.cluster.partition_count;
  if (!root.has_key("network")) root.reject("network", "is required, with subscriber_prefixes");
  read_network(root.get_table("network"), config.plan);
  const std::vector<ConfigReader*> readers = root.get_tables("function");
  if (readers.empty() || readers.size() > kMaxFunctionCount) {
    root.reject("function", fmt::format("has {} [[function]] tables, expected 1 to {}",
                                        readers.size(), kMaxFunctionCount));
  }
  for (ConfigReader* reader : readers) read_function(*reader, registry, config);
  config.segments = read_segments(readers, config.functions);
  return config;
}

// Prepares `document` for FunctionType::load.
ChainConfig read_chain_and_plans(TomlDocument& document, const FunctionRegistry& registry) {
  ChainConfig config = read_chain_config(document.get_root(), registry);
  const std::vector<ConfigReader*> readers = document.get_root().get_tables("function");
  ChainPlans plans;
  for (std::size_t index = 0; index < readers.size(); ++index) {
    const FunctionType& type = get_function_type(registry, config.functions[index].type);
    if (type.list_plans) plans[config.functions[index].name] = type.list_plans(*readers[index]);
  }
  document.set_chain_plans(std::move(plans));
  return config;
}

FileLoader make_bundle_loader(const ConfigBundle& bundle) {
  return [&bundle](const std::string& pattern) { return select_files(bundle.files, pattern); };
}

// Fills `chain` from `chain.bundle`, to which `load_file` may add files.
void load_functions(LoadedChain& chain, const FunctionRegistry& registry, FileLoader load_file) {
  TomlDocument document(chain.bundle.path, chain.bundle.text, std::move(load_file));
  chain.config = read_chain_and_plans(document, registry);
  for (ConfigReader* reader : document.get_root().get_tables("function")) {
    chain.types.push_back(read_function_type(*reader, registry));
    chain.factories.push_back(chain.types.back().load(*reader, chain.config.plan));
  }
  read_exports(document.get_root());
  document.reject_unknown_keys();
  chain.warnings = document.get_warnings();
  chain.notices = document.get_notices();
  chain.item_counts = document.get_item_counts();
  chain.version = compute_config_version(chain.bundle);
}

template <typename T>
void check_unchanged(std::string_view key, const T& current, const T& next) {
  if (current == next) return;
  throw InputError(
      fmt::format("{} cannot change in a running chain: it is {}, and the new value is {}", key,
                  current, next));
}

// Returns the index of the running function that `next[index]` continues: the one of its name, or
// else one of its type that the reload removes.
std::optional<std::size_t> find_predecessor(const std::vector<FunctionConfig>& running,
                                            const std::vector<FunctionConfig>& next,
                                            std::size_t index) {
  if (const auto namesake = find_function_index(running, next[index].name)) return namesake;
  const auto removed = std::ranges::find_if(running, [&](const FunctionConfig& function) {
    return function.type == next[index].type && !find_function_index(next, function.name);
  });
  if (removed == running.end()) return std::nullopt;
  return removed - running.begin();
}

}  // namespace

ConfigVersion compute_config_version(const ConfigBundle& bundle) {
  std::uint64_t hash = 0;
  const auto add_text = [&](std::string_view text) {
    hash = XXH3_64bits_withSeed(text.data(), text.size(), hash);
  };
  add_text(bundle.text);
  for (const auto& [path, content] : bundle.files) {
    add_text(path);
    add_text(content);
  }
  return ConfigVersion{std::max<std::uint64_t>(hash, 1)};
}

LoadedChain load_chain_file(const std::filesystem::path& path, const FunctionRegistry& registry) {
  LoadedChain chain{.bundle = {path.string(), read_text_file(path, kMaxTomlBytes)}};
  std::size_t remaining_byte_count = kMaxBundleFileBytes;
  load_functions(chain, registry, [&](const std::string& pattern) {
    for (const std::string& file_path : expand_file_pattern(path.parent_path(), pattern)) {
      const auto [file, is_new] = chain.bundle.files.try_emplace(file_path);
      if (!is_new) continue;
      file->second = read_text_file(path.parent_path() / file_path, remaining_byte_count);
      remaining_byte_count -= file->second.size();
    }
    return select_files(chain.bundle.files, pattern);
  });
  return chain;
}

LoadedChain load_chain(const ConfigBundle& bundle, const FunctionRegistry& registry) {
  LoadedChain chain{.bundle = bundle};
  load_functions(chain, registry, make_bundle_loader(bundle));
  return chain;
}

LoadedChain load_chain_and_select_files(const ConfigBundle& bundle,
                                        const FunctionRegistry& registry) {
  if (bundle.text.size() > kMaxTomlBytes) {
    throw InputError(fmt::format("{}: has {} bytes, and the limit is {}", bundle.path,
                                 bundle.text.size(), kMaxTomlBytes));
  }
  LoadedChain chain{.bundle = {bundle.path, bundle.text}};
  std::size_t byte_count = 0;
  load_functions(chain, registry, [&](const std::string& pattern) {
    std::vector<ConfigFile> files = select_files(bundle.files, pattern);
    for (const ConfigFile& file : files) {
      if (chain.bundle.files.emplace(file.path, file.content).second)
        byte_count += file.content.size();
    }
    if (byte_count <= kMaxBundleFileBytes) return files;
    throw InputError(fmt::format("the files have over {} bytes", kMaxBundleFileBytes));
  });
  return chain;
}

ChainConfig parse_chain_config(const ConfigBundle& bundle, const FunctionRegistry& registry) {
  TomlDocument document(bundle.path, bundle.text);
  return read_chain_config(document.get_root(), registry);
}

FunctionFactory load_function(const ConfigBundle& bundle, const FunctionRegistry& registry,
                              std::size_t function_index) {
  TomlDocument document(bundle.path, bundle.text, make_bundle_loader(bundle));
  const ChainConfig config = read_chain_and_plans(document, registry);
  if (function_index >= config.functions.size()) {
    throw InputError(fmt::format("{}: has {} functions, so there is none with index {}",
                                 bundle.path, config.functions.size(), function_index));
  }
  ConfigReader& reader = *document.get_root().get_tables("function")[function_index];
  return read_function_type(reader, registry).load(reader, config.plan);
}

void check_reload(const ChainConfig& current, const ChainConfig& next) {
  check_unchanged("cluster.partitions", current.cluster.partition_count,
                  next.cluster.partition_count);
  check_unchanged("cluster.replicas", current.cluster.replica_count, next.cluster.replica_count);
  check_chain_change(current.get_chain(), next.get_chain());
  check_plan_change(current.plan, current.drained_prefixes, next.plan);
  // Only the first function can own public prefixes.
  const std::string& owner = current.functions.front().name;
  if (!current.plan.public_prefixes.empty() && next.functions.front().name != owner) {
    throw InputError(fmt::format(
        "function {} cannot be renamed or removed: its leases and sessions would end without "
        "events, and its port blocks would be reused without their rest",
        owner));
  }
}

void check_item_counts(const ConfigBundle& current, const LoadedChain& next,
                       const FunctionRegistry& registry) {
  if (next.item_counts.empty()) return;
  LoadedChain running;
  try {
    running = load_chain(current, registry);
  } catch (const InputError&) {
    return;  // A configuration that this program refuses must be replaceable.
  }
  const auto format_prefix = [](std::size_t index) { return fmt::format("function[{}].", index); };
  for (std::size_t index = 0; index < next.config.functions.size(); ++index) {
    const auto running_index =
        find_predecessor(running.config.functions, next.config.functions, index);
    if (!running_index) continue;
    const std::string prefix = format_prefix(index);
    for (const auto& [key, count] : next.item_counts) {
      if (!key.starts_with(prefix)) continue;
      const std::uint64_t running_count =
          running.item_counts[format_prefix(*running_index) + key.substr(prefix.size())];
      if (2 * count >= running_count) continue;
      throw InputError(fmt::format(
          "{}: only {} items load, and the running chain has {}; pass --force if that is intended",
          key, count, running_count));
    }
  }
}

const FunctionType& get_function_type(const FunctionRegistry& registry, std::string_view name) {
  const auto type = std::ranges::find(registry, name, &FunctionType::name);
  if (type != registry.end()) return *type;
  throw InputError(fmt::format("unknown function type \"{}\"; the known types are {}", name,
                               fmt::join(list_type_names(registry), ", ")));
}

std::vector<std::string> list_type_names(const FunctionRegistry& registry) {
  std::vector<std::string> names(registry.size());
  std::ranges::transform(registry, names.begin(), &FunctionType::name);
  return names;
}

}  // namespace chainkeeper

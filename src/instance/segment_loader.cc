#include "instance/segment_loader.h"

#include <algorithm>
#include <system_error>

#include <spdlog/spdlog.h>

#include "base/byte_reader.h"
#include "state/guarded_call.h"

namespace chainkeeper {
namespace {

// Throws InputError.
ConfigBundle unpack_command_bundle(const LoadSegment& command) {
  try {
    ConfigBundle bundle = unpack_bundle(command.bundle);
    if (compute_config_version(bundle) == command.version) return bundle;
  } catch (const DecodeError& error) {
    throw InputError(fmt::format("the configuration is damaged: {}", error.what()));
  }
  throw InputError("the configuration does not have the version that the controller named");
}

// A version is loaded once, so it must have all that a later reload to it needs.
std::vector<FunctionConfig> select_needed_functions(const ChainConfig& config,
                                                    const LoadSegment& command) {
  std::vector<FunctionConfig> functions;
  const Chain chain = config.get_chain();
  for (std::size_t index = 0; index < config.functions.size(); ++index) {
    if (chain.get_segment_of(index).name == command.segment ||
        std::ranges::count(command.function_names, config.functions[index].name) > 0) {
      functions.push_back(config.functions[index]);
    }
  }
  return functions;
}

// The result has only the functions, types and factories. Throws InputError.
LoadedChain load_selected_functions(const ConfigBundle& bundle, const ChainConfig& config,
                                    const std::vector<FunctionConfig>& functions,
                                    const FunctionRegistry& registry) {
  LoadedChain chain;
  chain.config.functions = functions;
  for (const FunctionConfig& function : functions) {
    const auto found = std::ranges::find(config.functions, function.name, &FunctionConfig::name);
    chain.types.push_back(get_function_type(registry, function.type));
    chain.factories.push_back(load_function(bundle, registry, found - config.functions.begin()));
  }
  return chain;
}

}  // namespace

// No packet competes with the first load, and some may wait for it.
template <typename Task>
auto SegmentLoader::start_task(Task task) const {
  // A failed std::async would have consumed a task that it received by value.
  const auto run = [task = std::make_shared<Task>(std::move(task)),
                    demote = loaded_.empty() ? nullptr : demote_thread_](bool has_own_thread) {
    if (demote && has_own_thread) demote();
    return (*task)();
  };
  try {
    if (loads_in_background_) return std::async(std::launch::async, run, true);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread, so the event loop does its work: {}", error.what());
  }
  return std::async(std::launch::deferred, run, false);
}

bool SegmentLoader::is_loaded(ConfigVersion version) const {
  return std::ranges::find(loaded_, version, &Loaded::version) != loaded_.end();
}

std::shared_ptr<const FunctionFactory> SegmentLoader::find_factory(ConfigVersion version,
                                                                   const std::string& name) const {
  const auto found = std::ranges::find(loaded_, version, &Loaded::version);
  if (found == loaded_.end() || !found->factories.contains(name)) return nullptr;
  return found->factories.at(name);
}

const AddressPlan& SegmentLoader::get_plan(ConfigVersion version) const {
  return std::ranges::find(loaded_, version, &Loaded::version)->plan;
}

bool SegmentLoader::has_factories(ConfigVersion version,
                                  std::span<const FunctionConfig> functions) const {
  return !functions.empty() && std::ranges::all_of(functions, [&](const FunctionConfig& function) {
    return find_factory(version, function.name) != nullptr &&
           std::ranges::count(registry_, function.type, &FunctionType::name) > 0 &&
           function.shard_count <= kMaxShardCount;
  });
}

void SegmentLoader::unload_segment(const std::string& segment) {
  if (segment != segment_ || !loads_.empty()) return;
  segment_.clear();
  loaded_.clear();
  errors_.clear();
  extended_layouts_.clear();
}

void SegmentLoader::start_load(const LoadSegment& command) {
  if (!segment_.empty() && segment_ != command.segment) return;
  segment_ = command.segment;
  needed_versions_ = command.needed_versions;
  const ConfigVersion version = command.version;
  if (is_loaded(version) || std::ranges::find(loads_, version, &Load::version) != loads_.end())
    return;
  extended_layouts_ = find_extended_layouts(command.table_layouts, extended_layouts_);
  if (!extended_layouts_.empty()) return;
  auto load = [&registry = registry_, command] {
    const ConfigBundle bundle = unpack_command_bundle(command);
    const ChainConfig config = parse_chain_config(bundle, registry);
    const std::vector<FunctionConfig> functions = select_needed_functions(config, command);
    // The load is repeated once the cluster has the libraries, so these precede its slow part.
    const TableLayouts libraries = describe_libraries(functions, registry);
    check_running_table_layouts(command.table_layouts, libraries);
    LoadResult result{.extended_layouts = find_extended_layouts(command.table_layouts, libraries)};
    if (!result.extended_layouts.empty()) return result;
    LoadedChain chain = load_selected_functions(bundle, config, functions, registry);
    const TableLayouts layouts = describe_table_layouts(chain, command.table_layouts);
    check_running_table_layouts(command.table_layouts, layouts);
    check_added_operations(command.table_layouts, layouts, chain);
    result.extended_layouts = find_extended_layouts(command.table_layouts, layouts);
    bind_tables(chain, command.table_layouts);
    result.plan = config.plan;
    for (std::size_t index = 0; index < chain.factories.size(); ++index) {
      result.factories[chain.config.functions[index].name] =
          std::make_shared<FunctionFactory>(chain.factories[index]);
    }
    return result;
  };
  loads_.push_back({version, start_task(std::move(load))});
}

bool SegmentLoader::poll(absl::FunctionRef<bool(ConfigVersion)> is_in_use) {
  if (loads_.empty() || loads_.front().result.wait_for(0s) == std::future_status::timeout)
    return false;
  Load& load = loads_.front();
  const auto finish_load = [&] {
    LoadResult result = load.result.get();
    extended_layouts_ = std::move(result.extended_layouts);
    if (extended_layouts_.empty())
      loaded_.push_back({load.version, std::move(result.factories), std::move(result.plan)});
    clear_error(load.version);
  };
  call_guarded(finish_load, [&](const std::exception& error) {
    // The controller repeats a load that it still needs, which restores an evicted error.
    if (errors_.size() == kMaxLoadedVersionCount && !errors_.contains(load.version)) {
      errors_.erase(errors_.begin());
    }
    errors_[load.version] = error.what();
    spdlog::error("cannot load the function: {}", error.what());
  });
  evict_versions([&](ConfigVersion version) {
    return version == load.version || std::ranges::count(needed_versions_, version) > 0 ||
           is_in_use(version);
  });
  loads_.pop_front();
  return true;
}

// Freeing a large rule set takes too long for the event loop.
void SegmentLoader::evict_versions(absl::FunctionRef<bool(ConfigVersion)> is_kept) {
  std::erase_if(evictions_, [](const std::future<void>& eviction) {
    return eviction.wait_for(0s) != std::future_status::timeout;
  });
  while (loaded_.size() > kMaxLoadedVersionCount) {
    const auto oldest = std::ranges::find_if_not(loaded_, is_kept, &Loaded::version);
    if (oldest == loaded_.end()) return;
    evictions_.push_back(
        start_task([factories = std::move(oldest->factories)]() mutable { factories.clear(); }));
    loaded_.erase(oldest);
  }
}

void SegmentLoader::fill_report(NodeReport& report) const {
  report.segment = segment_;
  for (const Load& load : loads_) report.loading_versions.push_back(load.version);
  for (const Loaded& loaded : loaded_) report.loaded_versions.push_back(loaded.version);
  report.load_errors = errors_;
  report.extended_layouts = extended_layouts_;
}

}  // namespace chainkeeper

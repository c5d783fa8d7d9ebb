#include "instance/segment_loader.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/byte_reader.h"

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

// The result has only the functions, types and factories. Throws InputError.
LoadedChain load_functions_of_segment(const ConfigBundle& bundle, const FunctionRegistry& registry,
                                      const std::vector<std::string>& names) {
  const std::vector<FunctionConfig> functions = parse_chain_config(bundle, registry).functions;
  LoadedChain chain;
  for (const std::string& name : names) {
    const std::optional<std::size_t> index = find_function_index(functions, name);
    if (!index) continue;
    chain.config.functions.push_back(functions[*index]);
    chain.types.push_back(get_function_type(registry, functions[*index].type));
    chain.factories.push_back(load_function(bundle, registry, *index));
  }
  return chain;
}

}  // namespace

// No packet competes with the first load, and some may wait for it.
template <typename Task>
auto SegmentLoader::start_task(Task task) const {
  return std::async(
      loads_in_background_ ? std::launch::async : std::launch::deferred,
      [task = std::move(task), demote = loaded_.empty() ? nullptr : demote_thread_]() mutable {
        if (demote) demote();
        return task();
      });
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
}

void SegmentLoader::start_load(const LoadSegment& command) {
  if (!segment_.empty() && segment_ != command.segment) return;
  segment_ = command.segment;
  const ConfigVersion version = command.version;
  if (is_loaded(version) || std::ranges::find(loads_, version, &Load::version) != loads_.end())
    return;
  auto load = [&registry = registry_, command] {
    const ConfigBundle bundle = unpack_command_bundle(command);
    const LoadedChain chain = load_functions_of_segment(bundle, registry, command.function_names);
    check_running_table_layouts(command.table_layouts, describe_table_layouts(chain));
    Factories factories;
    for (std::size_t index = 0; index < chain.factories.size(); ++index) {
      factories[chain.config.functions[index].name] =
          std::make_shared<FunctionFactory>(chain.factories[index]);
    }
    return factories;
  };
  loads_.push_back({version, start_task(std::move(load))});
}

bool SegmentLoader::poll() {
  if (loads_.empty() || loads_.front().factories.wait_for(0s) == std::future_status::timeout)
    return false;
  Load& load = loads_.front();
  try {
    loaded_.push_back({load.version, load.factories.get()});
    if (loaded_.size() > kMaxLoadedVersionCount) evict_oldest_version();
    clear_error(load.version);
  } catch (const InputError& error) {
    // The controller repeats a load that it still needs, which restores an evicted error.
    if (errors_.size() == kMaxLoadedVersionCount && !errors_.contains(load.version)) {
      errors_.erase(errors_.begin());
    }
    errors_[load.version] = error.what();
    spdlog::error("cannot load the function: {}", error.what());
  }
  loads_.pop_front();
  return true;
}

// Freeing a large rule set takes too long for the event loop.
void SegmentLoader::evict_oldest_version() {
  std::erase_if(evictions_, [](const std::future<void>& eviction) {
    return eviction.wait_for(0s) != std::future_status::timeout;
  });
  evictions_.push_back(start_task(
      [factories = std::move(loaded_.front().factories)]() mutable { factories.clear(); }));
  loaded_.pop_front();
}

void SegmentLoader::fill_report(NodeReport& report) const {
  report.segment = segment_;
  for (const Load& load : loads_) report.loading_versions.push_back(load.version);
  for (const Loaded& loaded : loaded_) report.loaded_versions.push_back(loaded.version);
  report.load_errors = errors_;
}

}  // namespace chainkeeper

#include "instance/function_loader.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace chainkeeper {

std::shared_ptr<const FunctionFactory> FunctionLoader::find_factory(ConfigVersion version) const {
  const auto found = std::ranges::find(loaded_, version, &Loaded::version);
  return found == loaded_.end() ? nullptr : found->factory;
}

void FunctionLoader::start_load(std::uint8_t function_index, ConfigBundle bundle) {
  if (function_index_.value_or(function_index) != function_index) return;
  function_index_ = function_index;
  const ConfigVersion version = compute_config_version(bundle);
  if (find_factory(version) || std::ranges::find(loads_, version, &Load::version) != loads_.end())
    return;
  loads_.push_back(
      {version, std::async(loads_in_background_ ? std::launch::async : std::launch::deferred,
                           [&registry = registry_, function_index, bundle = std::move(bundle)] {
                             return load_function(bundle, registry, function_index);
                           })});
}

bool FunctionLoader::poll() {
  if (loads_.empty() || loads_.front().factory.wait_for(0s) == std::future_status::timeout)
    return false;
  Load& load = loads_.front();
  try {
    loaded_.push_back({load.version, std::make_shared<FunctionFactory>(load.factory.get())});
    if (loaded_.size() > kMaxLoadedVersionCount) loaded_.pop_front();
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

void FunctionLoader::fill_report(NodeReport& report) const {
  report.function_index = function_index_;
  for (const Load& load : loads_) report.loading_versions.push_back(load.version);
  for (const Loaded& loaded : loaded_) report.loaded_versions.push_back(loaded.version);
  report.load_errors = errors_;
}

}  // namespace chainkeeper

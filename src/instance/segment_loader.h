#pragma once

#include <deque>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "protocol/control_messages.h"

namespace chainkeeper {

// Loads the configurations of an instance's segment, and keeps the last few and all that are
// needed.
class SegmentLoader {
 public:
  // Without `loads_in_background`, poll() does the loading. See InstanceOptions for the rest.
  SegmentLoader(const FunctionRegistry& registry, bool loads_in_background,
                std::function<void()> demote_thread)
      : registry_(registry),
        loads_in_background_(loads_in_background),
        demote_thread_(std::move(demote_thread)) {}

  bool is_loaded(ConfigVersion version) const;
  // Returns null unless `version` is loaded, and has a function of this segment with `name`.
  std::shared_ptr<const FunctionFactory> find_factory(ConfigVersion version,
                                                      const std::string& name) const;

  // Requires that `version` is loaded.
  const AddressPlan& get_plan(ConfigVersion version) const;

  bool has_factories(ConfigVersion version, std::span<const FunctionConfig> functions) const;

  // The first call fixes the segment; a call for another one is ignored.
  void start_load(const LoadSegment& command);

  // Does nothing if it has another segment, or is still loading.
  void unload_segment(const std::string& segment);

  // Returns true if a load has ended. That evicts no version for which `is_in_use` holds.
  bool poll(absl::FunctionRef<bool(ConfigVersion)> is_in_use);

  void clear_error(ConfigVersion version) { errors_.erase(version); }

  void fill_report(NodeReport& report) const;

 private:
  using Factories = std::map<std::string, std::shared_ptr<const FunctionFactory>>;  // By name.

  struct LoadResult {
    Factories factories;
    TableLayouts extended_layouts;  // As in NodeReport.
    AddressPlan plan;
  };

  struct Load {
    ConfigVersion version{};
    std::future<LoadResult> result;
  };

  struct Loaded {
    ConfigVersion version{};
    Factories factories;
    AddressPlan plan;
  };

  template <typename Task>
  auto start_task(Task task) const;
  void evict_versions(absl::FunctionRef<bool(ConfigVersion)> is_kept);

  const FunctionRegistry& registry_;
  bool loads_in_background_;
  std::function<void()> demote_thread_;
  std::list<std::future<void>> evictions_;
  std::string segment_;                         // Empty for a spare.
  std::vector<ConfigVersion> needed_versions_;  // From the last command.
  std::list<Load> loads_;
  std::deque<Loaded> loaded_;  // Oldest first.
  std::map<ConfigVersion, std::string> errors_;
  TableLayouts extended_layouts_;
};

}  // namespace chainkeeper

#pragma once

#include <deque>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/control_messages.h"

namespace chainkeeper {

// Loads the configurations of an instance's segment, and keeps the last few.
class SegmentLoader {
 public:
  // Without `loads_in_background`, poll() does the loading.
  SegmentLoader(const FunctionRegistry& registry, bool loads_in_background)
      : registry_(registry), loads_in_background_(loads_in_background) {}

  std::optional<std::uint8_t> get_segment_index() const { return segment_index_; }

  bool is_loaded(ConfigVersion version) const;
  // `offset` counts from the segment's first function. Returns null unless `version` is loaded.
  std::shared_ptr<const FunctionFactory> find_factory(ConfigVersion version,
                                                      std::size_t offset) const;

  // The first call fixes the segment; a call for another one is ignored.
  void start_load(const LoadSegment& command, const SegmentConfig& segment);

  // Returns true if a load has ended.
  bool poll();

  void clear_error(ConfigVersion version) { errors_.erase(version); }

  void fill_report(NodeReport& report) const;

 private:
  using Factories = std::vector<std::shared_ptr<const FunctionFactory>>;

  struct Load {
    ConfigVersion version{};
    std::future<Factories> factories;
  };

  struct Loaded {
    ConfigVersion version{};
    Factories factories;
  };

  const FunctionRegistry& registry_;
  bool loads_in_background_;
  std::optional<std::uint8_t> segment_index_;
  std::list<Load> loads_;
  std::deque<Loaded> loaded_;  // Oldest first.
  std::map<ConfigVersion, std::string> errors_;
};

}  // namespace chainkeeper

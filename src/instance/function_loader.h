#pragma once

#include <deque>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "protocol/control_messages.h"

namespace chainkeeper {

// Loads the configurations of an instance's function, and keeps the last few.
class FunctionLoader {
 public:
  // Without `loads_in_background`, poll() does the loading.
  FunctionLoader(const FunctionRegistry& registry, bool loads_in_background)
      : registry_(registry), loads_in_background_(loads_in_background) {}

  std::optional<std::uint8_t> get_function_index() const { return function_index_; }

  // Returns null unless `version` is loaded.
  std::shared_ptr<const FunctionFactory> find_factory(ConfigVersion version) const;

  // The first call fixes the function; a call for another one is ignored.
  void start_load(std::uint8_t function_index, ConfigBundle bundle);

  // Returns true if a load has ended.
  bool poll();

  void clear_error(ConfigVersion version) { errors_.erase(version); }

  void fill_report(NodeReport& report) const;

 private:
  struct Load {
    ConfigVersion version{};
    std::future<FunctionFactory> factory;
  };

  struct Loaded {
    ConfigVersion version{};
    std::shared_ptr<const FunctionFactory> factory;
  };

  const FunctionRegistry& registry_;
  bool loads_in_background_;
  std::optional<std::uint8_t> function_index_;
  std::list<Load> loads_;
  std::deque<Loaded> loaded_;  // Oldest first.
  std::map<ConfigVersion, std::string> errors_;
};

}  // namespace chainkeeper

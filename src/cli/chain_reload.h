// Makes a running cluster use another configuration, for `reload` and for the API.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/operator_options.h"
#include "cli/output.h"

namespace chainkeeper {

// The running configuration is not ReloadOptions::expected_version.
class VersionMismatch : public InputError {
 public:
  using InputError::InputError;
};

struct ReloadOptions {
  bool accepts_item_loss = false;
  std::optional<ConfigVersion> expected_version;
  std::function<void(const std::vector<std::string>&)> handle_warnings = print_warnings;
  // Runs after the checks, before anything changes.
  std::function<void()> prepare_request = [] {};
};

// Returns whether the configuration has changed, once every partition uses `chain`. Throws
// InputError if that is refused, and std::runtime_error at the timeout. `chain` gets the running
// kStateVersionsPath, and the running cluster.partitions if it omits that, and so another version.
bool reload_chain(const OperatorOptions& operator_options, LoadedChain& chain,
                  const FunctionRegistry& registry, const ReloadOptions& options);

bool is_reload_abandoned(const ClusterStatus& status, ConfigVersion version);
// Throws std::runtime_error if it is abandoned.
bool is_reload_complete(const ClusterStatus& status, ConfigVersion version);

}  // namespace chainkeeper

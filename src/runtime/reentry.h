#pragma once

#include <vector>

#include <absl/functional/function_ref.h>

#include "runtime/batch.h"

namespace chainkeeper {

// Merges into `actions` an ActionKind::kReenter for each outbound packet to a local address. The
// plan is that of the packet's stamp, so a gateway with another cannot send it to the outside.
// `version` is the configuration at the start of the batch.
void add_reentry_actions(const ParsedBatch& batch, ConfigVersion version,
                         absl::FunctionRef<const AddressPlan&(ConfigVersion)> get_plan,
                         std::vector<Action>& actions);

}  // namespace chainkeeper

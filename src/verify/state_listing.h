#pragma once

#include <functional>
#include <string>

#include "verify/history.h"

namespace chainkeeper {

// Calls `visit` with an object for each listed row of `snapshots`: `function`, `table`, `key` and
// `value`. Any subset of the groups may be given. A shard is shown as of the latest partition time,
// because its own time stands still between operations. Throws DecodeError.
void visit_state_rows(const LoadedChain& chain, const SnapshotMap& snapshots,
                      const std::function<void(const Json& row)>& visit);

// Returns `value` as one line without a newline. Invalid UTF-8 becomes U+FFFD.
std::string format_json_line(const Json& value);

}  // namespace chainkeeper

#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper::simulation {

// The function type "digest". It uses both phases, timers in both, operations from both, commands,
// reloads and every packet action. It folds all that it sees into digests, so any lost, repeated or
// reordered step changes its later verdicts, rewrites, events and rows.
//
// Keys: `salt` (integer), `timeout` (the lifetime of its rows), `max_flows` (rows per partition).
FunctionType make_digest_type();

}  // namespace chainkeeper::simulation

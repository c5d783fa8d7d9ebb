#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper::simulation {

// Makes the builds of the function differ.
struct DigestBuild {
  // Returns the build that runs a packet, which each build writes in its events. Optional.
  std::function<std::uint64_t(const std::string& function, std::uint32_t partition,
                              std::uint64_t sequence)>
      get_build;
  bool changes_operations = false;  // And with them all other results.
};

// The function type "digest". It uses both phases, timers in both, operations from both, commands,
// reloads and every packet action. It folds all that it sees into digests, so any lost, repeated or
// reordered step changes its later verdicts, rewrites, events and rows.
//
// Keys: `salt` (integer), `timeout` (the lifetime of its rows), `max_flows` (rows per partition).
FunctionType make_digest_type(const DigestBuild& build = {});

}  // namespace chainkeeper::simulation

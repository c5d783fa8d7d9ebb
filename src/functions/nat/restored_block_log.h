// Logs the blocks that state of version 0 holds when it is restored. Programs of that version did
// not log whether a chain change kept the NAT, so a port look-up needs this proof.
#pragma once

#include <cstdint>

#include "chainkeeper/migration.h"
#include "subscriber_table.h"

namespace chainkeeper::nat {

class RestoredBlockLog {
 public:
  RestoredBlockLog(TableSetup& setup, const SubscriberTable& subscribers);

  // Sets a timer for each block, which is due once the restored partition runs.
  static void schedule_blocks(const SavedFunctionState& state);

 private:
  using TimerTable = Table<PortBlock, std::uint8_t>;

  TimerTable timers_;
};

}  // namespace chainkeeper::nat

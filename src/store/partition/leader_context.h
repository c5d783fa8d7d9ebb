#pragma once

#include <map>
#include <vector>

#include "raft/raft.h"
#include "store/durable/release_gate.h"
#include "store/partition/batch_description.h"
#include "store/partition/batch_timer.h"
#include "store/partition/hang_history.h"
#include "store/partition/partition_state.h"
#include "store/partition/steady_clock_lead.h"
#include "store/replica/group_clock.h"
#include "store/store_context.h"

namespace chainkeeper {

// What the parts of a partition's leader share during one term.
struct LeaderContext {
  StoreContext& store;
  PartitionState& state;
  const GroupClock& clock;
  const Raft& raft;
  const HangHistory& hangs;
  const ReleaseGate& gate;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  // Encoded entries. They enter the log in this order, or never if the term ends first.
  std::vector<SharedBytes> proposals;
  // Of the batches that this leader has proposed and not yet dispatched.
  std::map<BatchIndex, BatchDescription> descriptions;
  std::optional<MonotonicTime> stall_start;  // Since then a batch waits, and none has committed.
  std::uint32_t last_attempt = 0;
  std::uint32_t build_entry_count = state.get_build_entry_count();  // With the proposed ones.
  ProtocolVersion protocol_version = state.get_protocol_version();  // Likewise.
  BatchTimer timer{store.transport};
  SteadyClockLead steady_lead{state, clock, store.host_now};

  // While this holds, no batch is dispatched and no commit is proposed.
  bool is_changing_build() const { return build_entry_count != state.get_build_entry_count(); }

  // Attempts increase across all links, so a new link to an instance supersedes an earlier one.
  std::uint32_t allocate_attempt() { return ++last_attempt; }

  void propose(const PartitionEntry& entry, std::size_t expected_byte_count = 0) {
    CHECK_INVARIANT(get_needed_version(entry) <= protocol_version,
                    "entry type {} needs a later protocol than version {}", entry.index(),
                    protocol_version);
    proposals.push_back(encode_to_bytes(entry, expected_byte_count));
  }
};

}  // namespace chainkeeper

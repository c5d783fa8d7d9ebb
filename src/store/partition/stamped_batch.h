#pragma once

#include "protocol/snapshot.h"
#include "store/partition/partition_entries.h"
#include "store/replica/state_machine.h"

namespace chainkeeper {

// A batch that is not yet committed.
struct StampedBatch {
  PartitionSummary start;  // The partition's position before this batch.
  LogIndex log_index = 0;  // Of the stamp entry.
  StampEntry stamp;
  ProtocolVersion protocol_version = kBaseProtocolVersion;  // As of the stamp entry.
  AddedField<8, bool> is_renumbered;                        // It was pending at a SplitEntry.
  AddedField<8, std::optional<PieceRole>> piece;            // It shares its stamp entry.

  BatchIndex get_index() const { return start.batch + 1; }
  PartitionSummary get_end() const {
    const bool has_reload = stamp.reloaded_version != ConfigVersion{};
    return {get_index(), start.next_sequence + stamp.sequence_count, stamp.end_time,
            has_reload ? stamp.reloaded_version : start.config_version};
  }
};

}  // namespace chainkeeper

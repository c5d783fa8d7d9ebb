#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "store/partition/deployment.h"
#include "store/partition/event_log.h"
#include "store/partition/stamped_batch.h"

namespace chainkeeper {

// The store's own events until the commit of their batch, and the generations that label all
// events. An aggregate, so that snapshots can encode it.
struct PendingNotices {
  void add_delay(BatchIndex batch, const DelayEntry& entry);
  void add_recovery(BatchIndex first_batch, const RecoveryEntry& entry);
  void add_chain_recovery(const Chain& previous, const Chain& next);

  // Returns the encoded events of the batch that is being committed. With `is_last`, a save may
  // follow it. After a recovery it moves events out of `log`, and changes `checkpoint_generation`.
  ByteWriter take_events(std::uint16_t partition, const StampedBatch& batch, bool is_last,
                         const Deployment& deployment, EventLog& log);

  Generation checkpoint_generation = 0;  // That stamped the checkpoint's batch.
  // The later generations, by their first batch.
  std::map<BatchIndex, RecoveryEntry> recoveries;
  // While there are any: the last position with one meaning. The events after it move to the
  // first batch of the next generation.
  std::optional<EventPosition> kept_position;
  std::map<BatchIndex, ClockOffsetEntry> clock_offsets;  // Of uncommitted batches.
  // Of uncommitted batches, by batch and is_before_stamp.
  std::map<std::pair<BatchIndex, bool>, DelayEntry> delays;
  // The next commit gives this an event.
  std::optional<std::vector<std::string>> types_removed_by_recovery;
  std::vector<BuildEntry> builds;  // The next commit gives each an event.
};

}  // namespace chainkeeper

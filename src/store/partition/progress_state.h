#pragma once

#include <algorithm>
#include <map>

#include "store/partition/partition_entries.h"

namespace chainkeeper {

// What the next leader needs to continue the progress records.
struct ProgressState {
  std::map<EdgeId, GatewayRegistration> gateways;
  Time gateway_loss_time;  // See GatewayEntry::loss_time.
  Progress stamped;        // What later records continue of the last one.
  Duration clock_step_sum{};
  Time committed_until;             // `complete_until` as of the checkpoint.
  Time packet_time;                 // Of the last stamped packet.
  Time first_packet_time = kNever;  // Since a restore or a restart from disk, which are losses.
  // The earliest FunctionResult::deferred_deadline of the checkpoint's batch.
  Time deferred_deadline = kNever;
  bool has_recovery_loss = false;  // No record has followed the last recovery.

  // After a recovery, the gateways may have packets of lost batches with stamps from the first of
  // these on. They have left, or their lease has ended, once `complete_until` reaches the second.
  Time first_lost_time = kNever;
  Time recovery_time;

  // `state_time` is that of the last batch that the recovery keeps.
  void record_recovery(Time state_time) {
    // A restored partition has no progress record at first, and no earlier packet.
    const Time until = stamped.complete_until != Time{} ? stamped.complete_until
                                                        : std::min(first_packet_time, state_time);
    first_lost_time = std::min(find_lost_stamp_time(), packet_time >= until ? until : state_time);
    if (gateways.empty()) first_lost_time = kNever;
    has_recovery_loss = true;
  }
  // Returns the earliest stamp of a lost batch whose packet may not have left, or kNever.
  Time find_lost_stamp_time() const {
    return has_recovery_loss || stamped.complete_until < recovery_time ? first_lost_time : kNever;
  }

  void record_stamp(const StampEntry& entry) {
    for (const RecordRun& run : entry.runs) {
      if (!run.has_packets) continue;
      first_packet_time = std::min(first_packet_time, run.end_time);
      packet_time = run.end_time;
    }
    if (entry.progress.empty()) return;
    for (const ProgressStamp& stamp : entry.progress) clock_step_sum += stamp.progress.clock_step;
    const Progress& last = entry.progress.back().progress;
    stamped = {last.complete_until, last.last_loss_time, last.last_hairpin_loss_time};
    if (has_recovery_loss) recovery_time = entry.progress.front().time;
    has_recovery_loss = false;
  }

  void record_gateway(const GatewayEntry& entry) {
    gateway_loss_time = std::max(gateway_loss_time, entry.loss_time);
    if (entry.registration) {
      gateways[entry.edge] = *entry.registration;
    } else {
      gateways.erase(entry.edge);
    }
  }

  // Returns whether a progress record has left timers that were due.
  bool has_timer_backlog() const { return deferred_deadline <= committed_until; }
};

}  // namespace chainkeeper

#pragma once

#include <algorithm>
#include <map>

#include "store/partition/partition_entries.h"

namespace chainkeeper {

// What the next leader needs to continue the progress records.
struct ProgressState {
  std::map<EdgeId, GatewayRegistration> gateways;
  Time gateway_loss_time;  // See GatewayEntry::loss_time.
  Progress stamped;        // The last record.
  Time committed_until;    // `complete_until` as of the checkpoint.
  Time packet_time;        // Of the last stamped packet.
  // The earliest FunctionResult::deferred_deadline of the checkpoint's batch.
  Time deferred_deadline = kNever;
  bool has_recovery_loss = false;     // No record has followed the last recovery.
  bool has_unknown_gateways = false;  // That recovery has lost `gateways`, which was not empty.

  bool may_have_gateways() const { return has_unknown_gateways || !gateways.empty(); }
  void record_stamp(const StampEntry& entry) {
    for (const RecordRun& run : entry.runs) {
      if (run.has_packets) packet_time = run.end_time;
    }
    if (entry.progress.empty()) return;
    stamped = entry.progress.back().progress;
    has_recovery_loss = has_unknown_gateways = false;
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

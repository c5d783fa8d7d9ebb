// The subscribers whose answers from other subscribers the cluster may lose, or has lost.
#pragma once

#include <algorithm>

#include "queueing_delay.h"

namespace chainkeeper::scan_detector {

// EdgeLoss::kHairpinPackets excuses all timeouts of these sources, because the missing answers also
// raise the failure ratio of their attempts to remote hosts.
class HairpinSources {
 public:
  HairpinSources(TableSetup& setup, const Settings& settings, const QueueingDelay& queueing_delay)
      : end_times_(setup, "hairpin_sources", {.max_row_count = settings.max_source_count}) {
    // Only a packet can report a loss.
    end_times_.set_expiry_handler([&queueing_delay](const auto& row, Context& context) {
      if (queueing_delay.get_watermark(context) >= *row) return;
      row.set_deadline(context.get_time() + queueing_delay.get_poll_interval(context));
    });
  }

  void add_source(HostId source, Time end_time) {
    const auto row = end_times_.find_or_insert(source, end_time);
    if (!row) return;
    *row = std::max(*row, end_time);
    row.set_deadline(*row);
  }

  // Ends the long poll intervals of an idle partition.
  void resume_polling(Time now) {
    end_times_.visit_rows_if([&](Time end_time) { return end_time < now; },
                             [&](Table<HostId, Time>::Row row) { row.set_deadline(now); });
  }

  bool may_contain_source(HostId source) const {
    return end_times_.get_row_count() > 0 &&
           (end_times_.is_full() || end_times_.peek(source) != nullptr);
  }

 private:
  Table<HostId, Time> end_times_;
};

}  // namespace chainkeeper::scan_detector

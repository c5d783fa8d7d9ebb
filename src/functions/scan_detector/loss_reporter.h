// Passes each loss of a partition to the sources that it can have affected.
#pragma once

#include "chainkeeper/context.h"
#include "chainkeeper/loss_report.h"
#include "lost_reply_table.h"
#include "operations.h"
#include "port_owners.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// A shed packet concerns only its receiver, and only if it may be a reply. For its sender it counts
// as never sent, so no source gains from its own flood.
class LossReporter {
 public:
  LossReporter(TableSetup& setup, const Settings& settings, const PortOwners& port_owners,
               LostReplyTable& lost_replies);

  // Takes the losses of a progress record. Their packets are unknown, so they concern every source.
  void report_losses(Context& context);
  void report_shed_packets(const ShedPackets& report, Context& context);

 private:
  struct Previous {
    Time loss_time;
    Time hairpin_loss_time;
    Time stall_start = kNever;
  };

  Duration get_retention() const;
  void report_lost_replies(HostId source, const LostReplies& replies, Time start_time,
                           Context& context);

  const Settings& settings_;
  const PortOwners& port_owners_;
  LostReplyTable& lost_replies_;
  Table<bool, Previous> previous_;  // One row.
};

}  // namespace chainkeeper::scan_detector

// Passes each loss of a partition to the LossHistory of its subscribers and of every shard.
#pragma once

#include <algorithm>
#include <cstdint>

#include "chainkeeper/context.h"
#include "operations.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

class LossReporter {
 public:
  LossReporter(TableSetup& setup, const Settings& settings)
      : settings_(settings), previous_(setup, "previous_progress") {}

  void report_losses(Context& context) {
    const Progress progress = context.get_progress();
    Previous& previous = *previous_.find_or_insert({});
    // After a stop, only this table knows that a gateway had held packets before it.
    RecordLoss loss{.start = std::min(progress.loss_start_time, previous.stall_start),
                    .end = progress.last_loss_time,
                    .retention = Duration{settings_.block_duration} +
                                 2 * (Duration{settings_.window} + kMaxOutcomeDelay)};
    if (loss.end > previous.loss_time) {
      context.defer_operation(loss);
      for (; loss.shard < context.get_shard_count(); ++loss.shard) context.post(loss);
    }
    if (progress.last_hairpin_loss_time > previous.hairpin_loss_time) {
      loss.end = progress.last_hairpin_loss_time;
      loss.is_hairpin = 1;
      context.defer_operation(loss);
    }
    const bool is_stalled = progress.complete_until + kMaxNormalProgressLag < context.get_time();
    previous = {progress.last_loss_time, progress.last_hairpin_loss_time,
                is_stalled ? progress.complete_until : kNever};
  }

 private:
  struct Previous {
    Time loss_time;
    Time hairpin_loss_time;
    Time stall_start = kNever;
  };

  const Settings& settings_;
  Table<bool, Previous> previous_;  // One row.
};

}  // namespace chainkeeper::scan_detector

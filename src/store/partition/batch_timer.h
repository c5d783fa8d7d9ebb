#pragma once

#include <array>

#include "net/node.h"
#include "protocol/batch_delays.h"
#include "protocol/types.h"

namespace chainkeeper {

// Measures the steps of a leader's latest batches. It ignores any other batch.
class BatchTimer {
 public:
  explicit BatchTimer(const Transport& transport) : transport_(transport) {}

  void start_batch(BatchIndex batch) { get_entry(batch) = {batch, transport_.read_stopwatch()}; }

  // Adds the time since the previous call for `batch` to `step`.
  void end_step(BatchIndex batch, BatchStep step) {
    Entry& entry = get_entry(batch);
    if (entry.batch != batch) return;
    const MonotonicTime now = transport_.read_stopwatch();
    entry.delays.add_delay(step, now - std::exchange(entry.time, now));
  }

  // Moves `delay`, which an instance has measured, from BatchStep::kDispatch to `step`.
  void add_instance_delay(BatchIndex batch, BatchStep step, Duration delay) {
    Entry& entry = get_entry(batch);
    if (entry.batch != batch) return;
    delay = std::clamp<Duration>(delay, 0s, entry.delays.get_delay(BatchStep::kDispatch));
    entry.delays.add_delay(BatchStep::kDispatch, -delay);
    entry.delays.add_delay(step, delay);
  }

  BatchDelays get_delays(BatchIndex batch) {
    const Entry& entry = get_entry(batch);
    return entry.batch == batch ? entry.delays : BatchDelays{};
  }

 private:
  struct Entry {
    BatchIndex batch = 0;
    MonotonicTime time;
    BatchDelays delays;
  };

  Entry& get_entry(BatchIndex batch) { return entries_[batch % entries_.size()]; }

  const Transport& transport_;
  std::array<Entry, 256> entries_;
};

}  // namespace chainkeeper

#pragma once

#include <optional>

#include "base/penalty.h"
#include "protocol/types.h"

namespace chainkeeper {

// Whether one instance keeps up with one partition, judged by its answers to the leader's probes.
// Whether the link to it works is for PeerMonitor to judge.
class InstanceHealth {
 public:
  static constexpr Duration kProbeInterval = 20ms;

  explicit InstanceHealth(MonotonicTime now) : creation_time_(now) {}

  bool is_caught_up() const { return is_caught_up_; }
  bool is_cut_from_shard() const { return is_cut_from_shard_; }
  bool is_ready(MonotonicTime now) const;
  bool has_penalty(MonotonicTime now) const { return penalty_.is_active(now); }
  bool was_penalized() const { return penalty_.was_imposed(); }
  bool awaits_answer() const { return unanswered_probe_.has_value(); }
  bool awaits_first_answer(MonotonicTime now) const;
  // Returns the time of the last probe, or nothing if a probe is due at once.
  std::optional<MonotonicTime> get_probe_time() const { return probe_time_; }

  void record_probe(BatchIndex checkpoint, MonotonicTime now);
  // `finished_batch` is absent unless the cache is warm.
  void record_answer(std::optional<BatchIndex> finished_batch, bool is_cut_from_shard = false);
  void request_probe() { probe_time_.reset(); }
  void record_link_failure();
  // Keeps the instance from being ready for some time, longer on each repetition.
  void penalize(MonotonicTime now);

 private:
  struct Probe {
    MonotonicTime time;
    BatchIndex checkpoint = 0;
  };

  MonotonicTime creation_time_;
  std::optional<MonotonicTime> probe_time_;
  std::optional<Probe> unanswered_probe_;  // The oldest one.
  bool has_answered_ = false;
  bool is_caught_up_ = false;
  bool is_cut_from_shard_ = false;
  Penalty penalty_{/*max_duration=*/32s};
};

}  // namespace chainkeeper

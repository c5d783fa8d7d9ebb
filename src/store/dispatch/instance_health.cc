#include "store/dispatch/instance_health.h"

namespace chainkeeper {
namespace {

// A new leader waits this long for a preferred instance before it uses one that answered sooner.
constexpr Duration kFirstAnswerTimeout = 10ms;

}  // namespace

bool InstanceHealth::is_ready(MonotonicTime now) const {
  const bool is_overdue = unanswered_probe_ && now - unanswered_probe_->time > kProbeInterval / 2;
  return is_caught_up_ && !is_overdue && !is_cut_from_shard_;
}

bool InstanceHealth::awaits_first_answer(MonotonicTime now) const {
  return !has_answered_ && now - creation_time_ < kFirstAnswerTimeout;
}

void InstanceHealth::record_probe(BatchIndex checkpoint, MonotonicTime now) {
  probe_time_ = now;
  if (!unanswered_probe_) unanswered_probe_ = {now, checkpoint};
}

void InstanceHealth::record_answer(std::optional<BatchIndex> finished_batch,
                                   bool is_cut_from_shard) {
  is_cut_from_shard_ = is_cut_from_shard;
  is_caught_up_ =
      unanswered_probe_ && finished_batch && *finished_batch >= unanswered_probe_->checkpoint;
  has_answered_ = true;
  unanswered_probe_.reset();
}

void InstanceHealth::record_link_failure() {
  is_caught_up_ = false;
  request_probe();
}

void InstanceHealth::penalize(MonotonicTime now) {
  // Failures during a penalty belong to the same incident.
  if (!penalty_.is_active(now)) penalty_.record_fault(now);
}

}  // namespace chainkeeper

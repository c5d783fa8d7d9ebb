#include "gateway/progress_board.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {

ProgressBoard::ProgressBoard(std::size_t thread_count, MonotonicTime now)
    : input_watermarks_(thread_count), has_reported_(thread_count) {
  result_.common.own.add_pending_packet(now);
}

void ProgressBoard::add_report(std::size_t thread_index, const EdgeProgress& progress) {
  const std::lock_guard lock(mutex_);
  current_round_.merge_progress(progress);
  has_reported_[thread_index] = true;
  if (std::ranges::count(has_reported_, false) > 0) return;
  has_reported_.assign(has_reported_.size(), false);
  result_ = current_round_;
  if (has_reported_.size() > 1) result_.merge_progress(previous_round_);
  previous_round_ = std::exchange(current_round_, {});
}

EdgeProgress ProgressBoard::get_progress() const {
  const std::lock_guard lock(mutex_);
  return result_;
}

}  // namespace chainkeeper

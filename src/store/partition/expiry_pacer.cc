#include "store/partition/expiry_pacer.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// A sample would miss the few periodic timers of a small table.
constexpr std::uint32_t kMaxUnsampledSlotCount = 4096;

}  // namespace

void ExpiryPacer::sample_rows(const RowStore& rows) {
  const std::uint32_t stride =
      rows.get_slot_count() <= kMaxUnsampledSlotCount ? 1 : RowStore::kPageRowCount;
  for (std::uint32_t slot = 0; slot < rows.get_slot_count(); slot += stride) {
    // A fixed offset would miss the timers in every other slot. A free row has the deadline 0.
    const std::uint64_t hash = mix_hash(mix_hash(slot, 0), stamp_time_.time_since_epoch().count());
    const Time deadline = detail::get_row_deadline(rows.get_row(slot + hash % stride));
    // A row that is due in an uncommitted batch can get a new deadline there.
    if (deadline != Time{} && deadline < kNever)
      samples_.push_back({std::max(deadline, stamp_time_ + Duration{1}), stride});
  }
}

std::vector<Time> ExpiryPacer::list_deadlines(Time end_time, std::size_t max_count) const {
  std::vector<Time> all;
  for (const Sample& sample : samples_) {
    if (sample.deadline <= end_time) all.push_back(sample.deadline);
  }
  std::ranges::sort(all);
  std::vector<Time> deadlines;
  for (std::size_t index = 0; index < all.size(); index += all.size() / max_count + 1)
    deadlines.push_back(all[index]);
  return deadlines;
}

Time ExpiryPacer::find_step_end() {
  std::ranges::make_heap(samples_, std::greater(), &Sample::deadline);
  Time time;
  std::uint64_t row_count = 0;  // Those that are due by `time`.
  double timer_count = 0;       // With their repetitions.
  for (; !samples_.empty(); samples_.pop_back()) {
    std::ranges::pop_heap(samples_, std::greater(), &Sample::deadline);
    const Sample& sample = samples_.back();
    const double repeat_count = static_cast<double>(row_count) *
                                to_seconds(sample.deadline - time) / to_seconds(kMinPeriod);
    if (timer_count + repeat_count >= kTimersPerStep) break;
    time = sample.deadline;
    row_count += sample.row_count;
    timer_count += repeat_count + sample.row_count;
    if (timer_count >= kTimersPerStep) return time;
  }
  if (row_count == 0) return kNever;
  const double period_count = (kTimersPerStep - timer_count) / static_cast<double>(row_count);
  return time + std::chrono::duration_cast<Duration>(period_count * kMinPeriod);
}

}  // namespace chainkeeper

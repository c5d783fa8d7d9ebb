#include "loss_history.h"

#include <algorithm>
#include <vector>

namespace chainkeeper::scan_detector {

void LossHistory::record_loss(const RecordLoss& loss) {
  Row& row = *rows_.find_or_insert(loss.is_hairpin != 0);
  row.retention = std::clamp(loss.retention, row.retention, kNever.time_since_epoch());
  const Time end = std::clamp(loss.end, Time{}, kNever);
  Interval added{std::clamp(loss.start, Time{}, end), end};
  std::vector<Interval> intervals;
  for (const Interval& interval : row.intervals) {
    if (interval.start <= added.end && added.start <= interval.end) {
      added = {std::min(added.start, interval.start), std::max(added.end, interval.end)};
    } else if (interval.start <= interval.end && interval.end + row.retention >= added.start) {
      intervals.push_back(interval);
    }
  }
  intervals.insert(std::ranges::upper_bound(intervals, added.start, {}, &Interval::start), added);
  if (intervals.size() > row.intervals.size()) {
    auto closest = intervals.begin();
    for (auto first = closest; first + 1 != intervals.end(); ++first) {
      if (first[1].start - first->end < closest[1].start - closest->end) closest = first;
    }
    closest->end = closest[1].end;
    intervals.erase(closest + 1);
  }
  intervals.resize(row.intervals.size());
  std::ranges::copy(intervals, row.intervals.begin());
}

bool LossHistory::has_loss(Time start, Time end, bool is_hairpin) const {
  const Row* row = rows_.peek(is_hairpin);
  return row != nullptr && std::ranges::any_of(row->intervals, [&](const Interval& interval) {
           return std::max(start, interval.start) <= std::min(end, interval.end);
         });
}

}  // namespace chainkeeper::scan_detector

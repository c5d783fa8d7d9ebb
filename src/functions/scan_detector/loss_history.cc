#include "loss_history.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace chainkeeper::scan_detector {

void LossHistory::Row::add_interval(Time start, Time end, Duration new_retention) {
  retention = std::clamp(new_retention, retention, kNever.time_since_epoch());
  end = std::clamp(end, Time{}, kNever);
  Interval added{std::clamp(start, Time{}, end), end};
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    if (interval.start <= added.end && added.start <= interval.end) {
      added = {std::min(added.start, interval.start), std::max(added.end, interval.end)};
    } else if (interval.start <= interval.end && interval.end + retention >= added.start) {
      merged.push_back(interval);
    }
  }
  merged.insert(std::ranges::upper_bound(merged, added.start, {}, &Interval::start), added);
  if (merged.size() > intervals.size()) {
    auto closest = merged.begin();
    for (auto first = closest; first + 1 != merged.end(); ++first) {
      if (first[1].start - first->end < closest[1].start - closest->end) closest = first;
    }
    closest->end = closest[1].end;
    merged.erase(closest + 1);
  }
  merged.resize(intervals.size());
  std::ranges::copy(merged, intervals.begin());
}

bool LossHistory::Row::overlaps(Time start, Time end) const {
  return std::ranges::any_of(intervals, [&](const Interval& interval) {
    return std::max(start, interval.start) <= std::min(end, interval.end);
  });
}

void LossHistory::record_loss(const RecordLoss& loss) {
  rows_.find_or_insert(loss.is_hairpin != 0)->add_interval(loss.start, loss.end, loss.retention);
}

void LossHistory::record_loss(const RecordLostAnswers& loss) {
  const auto row = answer_rows_.find_or_insert(
      {loss.source, static_cast<std::uint64_t>(loss.attempt_class)}, Time{});
  row->add_interval(loss.start, loss.end, loss.retention);
  row.set_deadline(
      std::max(row.get_deadline(), std::clamp(loss.end, Time{}, kNever) + row->retention));
}

void LossHistory::record_loss(const RecordLostSender& loss) {
  std::optional<std::uint8_t> row_index;
  for (std::uint8_t index = 0; index < kMaxSenderCount; ++index) {
    const RecordLostSender* known = senders_.peek(index);
    if (known == nullptr
            ? !row_index
            : known->target == loss.target && known->attempt_class == loss.attempt_class)
      row_index = index;
  }
  if (!row_index) {
    return record_loss(RecordLostAnswers{kAllSources, loss.start, loss.end, loss.retention, 0,
                                         loss.attempt_class});
  }
  auto row = senders_.find(*row_index);
  if (!row) *(row = senders_.insert(*row_index, Time{})) = loss;
  row->start = std::min(row->start, loss.start);
  row->end = std::clamp(std::max(row->end, loss.end), Time{}, kNever);
  row.set_deadline(std::max(row.get_deadline(), row->end + std::clamp(loss.retention, Duration{},
                                                                      kNever.time_since_epoch())));
}

void LossHistory::forget_source(HostId source) {
  for (std::uint64_t index = 0; index < kAttemptClassCount; ++index) {
    if (const auto row = answer_rows_.find({source, index})) row.erase();
  }
}

bool LossHistory::has_loss(Time start, Time end, bool is_hairpin) const {
  const Row* row = rows_.peek(is_hairpin);
  return row != nullptr && row->overlaps(start, end);
}

bool LossHistory::has_lost_answer(HostId source, AttemptClassMask class_mask, Time start,
                                  Time end) const {
  if (answer_rows_.get_row_count() == 0) return false;
  for (std::uint64_t index = 0; index < kAttemptClassCount; ++index) {
    if ((class_mask >> index & 1U) == 0) continue;
    for (const HostId host : {source, kAllSources}) {
      const Row* row = answer_rows_.peek({host, index});
      if (row != nullptr && row->overlaps(start, end)) return true;
    }
  }
  return false;
}

}  // namespace chainkeeper::scan_detector

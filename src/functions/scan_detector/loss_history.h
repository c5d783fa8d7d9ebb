// The intervals in which the cluster may have lost packets.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/table.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// A lost attempt or late answer is in no table, and a loss can take any number of them. So only a
// window outside these intervals proves a scan.
class LossHistory {
 public:
  explicit LossHistory(TableSetup& setup)
      : rows_(setup, "loss_history", {.phase = Phase::kComplete}),
        answer_rows_(setup, "lost_answers",
                     {.phase = Phase::kComplete, .expiry = Expiry::kDeferred}),
        senders_(setup, "lost_senders", {.phase = Phase::kComplete, .expiry = Expiry::kDeferred}) {}

  void record_loss(const RecordLoss& loss);
  // Only a source with a row may be named, which bounds the table.
  void record_loss(const RecordLostAnswers& loss);
  // A sender for which there is no capacity counts as one of all sources.
  void record_loss(const RecordLostSender& loss);
  void forget_source(HostId source);

  // Returns whether `bool(const RecordLostSender&)` is true for one of the senders.
  template <typename Predicate>
  bool has_lost_sender(Predicate is_selected) const {
    if (senders_.get_row_count() == 0) return false;
    for (std::uint8_t index = 0; index < kMaxSenderCount; ++index) {
      const RecordLostSender* sender = senders_.peek(index);
      if (sender != nullptr && is_selected(*sender)) return true;
    }
    return false;
  }

  // Returns whether a lost packet may have arrived from `start` to `end`.
  bool has_loss(Time start, Time end, bool is_hairpin = false) const;
  // Likewise for a late answer to `source`, whose failed attempts have these classes.
  bool has_lost_answer(HostId source, AttemptClassMask class_mask, Time start, Time end) const;

 private:
  static constexpr std::uint8_t kMaxSenderCount = 32;

  struct Interval {
    Time start = kNever;
    Time end;
  };

  // If more intervals matter, the closest two become one.
  struct Row {
    std::array<Interval, 14> intervals;
    Duration retention{};  // The longest of any RecordLoss.

    void add_interval(Time start, Time end, Duration new_retention);
    bool overlaps(Time start, Time end) const;
  };

  struct AnswerKey {
    HostId source{};
    std::uint64_t class_index = 0;
  };

  Table<bool, Row> rows_;  // By RecordLoss::is_hairpin.
  Table<AnswerKey, Row> answer_rows_;
  Table<std::uint8_t, RecordLostSender> senders_;  // By an index. Each has one interval.
};

}  // namespace chainkeeper::scan_detector

// The replies that gateways have shed, for the attempts that still await their outcome.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Runs in the process phase. A row that expires or has no capacity joins the entry of all sources
// of its class, so no loss is ever forgotten.
class LostReplyTable {
 public:
  // The attempts that a loss can have affected.
  struct Key {
    HostId source = kAllSources;
    Target target;                               // Zero for any.
    Direction direction = Direction::kOutbound;  // Of the attempts.
    AttemptClass attempt_class = AttemptClass::kTcp;
    std::array<std::uint8_t, 4> reserved{};
  };

  // No lost packet arrived later.
  struct LossTimes {
    Time answer_time;
    Time rejection_time;

    void merge_times(const LossTimes& other) {
      answer_time = std::max(answer_time, other.answer_time);
      rejection_time = std::max(rejection_time, other.rejection_time);
    }
  };

  LostReplyTable(TableSetup& setup, const Settings& settings)
      : settings_(settings),
        rows_(setup, "lost_replies",
              {.max_row_count = settings.max_remote_flow_count, .expiry = Expiry::kDeferred}),
        summary_(setup, "lost_reply_summary") {
    rows_.set_expiry_handler(
        [this](const auto& row, Context&) { open_class(row.get_key()).merge_times(*row); });
  }

  void add_loss(const Key& key, bool has_answer, Time now) {
    // In an overload, an attempt from before the loss can stay pending for the edge timeout, by
    // default 30 s. The row must not excuse all sources meanwhile.
    constexpr Duration kMaxOverloadDelay = std::chrono::seconds{30};
    const Time deadline = now + 2 * Duration{settings_.attempt_timeout} + kMaxOverloadDelay;
    const auto row = key.source == kAllSources && key.target == Target{}
                         ? Table<Key, LossTimes>::Row{}
                         : rows_.find_or_insert(key, deadline);
    if (row) row.set_deadline(deadline);
    LossTimes& times = row ? *row : open_class(key);
    (has_answer ? times.answer_time : times.rejection_time) = now;
  }

  bool is_empty() const { return rows_.get_row_count() == 0 && summary_.get_row_count() == 0; }

  // `key` is that of one attempt.
  LossTimes find_losses(Key key) const {
    const Summary* summary = summary_.peek({});
    LossTimes times = summary == nullptr ? LossTimes{} : (*summary)[get_class_index(key)];
    if (rows_.get_row_count() == 0) return times;
    if (const LossTimes* row = rows_.peek(key)) times.merge_times(*row);
    if (const LossTimes* row =
            rows_.peek({kAllSources, key.target, key.direction, key.attempt_class}))
      times.merge_times(*row);
    key.target = {};
    if (const LossTimes* row = rows_.peek(key)) times.merge_times(*row);
    return times;
  }

 private:
  using Summary = std::array<LossTimes, 2 * kAttemptClassCount>;

  static std::size_t get_class_index(const Key& key) {
    return static_cast<std::size_t>(key.direction) * kAttemptClassCount +
           static_cast<std::size_t>(key.attempt_class);
  }

  LossTimes& open_class(const Key& key) {
    return (*summary_.find_or_insert({}))[get_class_index(key)];
  }

  const Settings& settings_;
  Table<Key, LossTimes> rows_;
  Table<bool, Summary> summary_;  // One row.
};

}  // namespace chainkeeper::scan_detector

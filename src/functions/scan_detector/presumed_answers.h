// The answers that each source might have had, if the cluster had lost no packet.
#pragma once

#include <algorithm>
#include <cstdint>

#include "answer_window.h"
#include "chainkeeper/table.h"

namespace chainkeeper::scan_detector {

class PresumedAnswers {
 public:
  // A shard ignores the phase.
  explicit PresumedAnswers(TableSetup& setup)
      : windows_(setup, "presumed_answers", {.phase = Phase::kComplete}) {}

  // `time` is a stamp time. The row lasts a second window, for the failures in a backlog.
  void add_answers(HostId source, std::uint16_t count, Time time, Duration window, Time now) {
    const auto row = windows_.find_or_insert(source);
    row->add_answers(count, std::clamp(time, Time{}, now), window);
    row.set_deadline(now + 2 * window);
  }

  // Returns 0 from twice `threshold` targets on. A scanner's lost attempts would otherwise offset
  // failure_ratio times as many further probes, and even a momentary loss would hide a long scan.
  std::uint32_t count_answers(HostId source, std::uint32_t target_count, std::uint32_t threshold,
                              Time time, Duration window) const {
    const AnswerWindow* answers = windows_.peek(source);
    if (answers == nullptr || target_count >= 2 * threshold) return 0;
    return AnswerWindow(*answers).count_answers(time, window);
  }

  // Call it for a presumed answer that has arrived after all.
  void remove_answer(HostId source) {
    if (const auto row = windows_.find(source)) row->remove_latest_answer();
  }

  void forget_source(HostId source) {
    if (const auto row = windows_.find(source)) row.erase();
  }

 private:
  Table<HostId, AnswerWindow> windows_;  // Only for recent sources, which bounds it.
};

}  // namespace chainkeeper::scan_detector

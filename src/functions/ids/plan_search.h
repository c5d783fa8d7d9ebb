// Matches the chains of a rule against a whole buffer, or against a stream as it arrives.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "stage_search.h"

namespace chainkeeper::ids {

// How far one chain has matched.
struct ChainCursor {
  Position position = 0;  // The end of the previous stage, or of the rule's previous occurrence.
  std::size_t stage_index = 0;
  Position min_end = 0;  // The chain does not end before this position.
};

// One search of one window, with a bound on its work.
class PlanSearch {
 public:
  PlanSearch(const MatchPlan& plan, const Window& window, std::int64_t step_limit)
      : plan_(plan), window_(window), step_limit_(step_limit), step_budget_(step_limit) {}

  // Returns the first occurrence in a window that is a whole buffer.
  std::optional<Range> find_in_buffer();

  // Returns the next occurrence in a stream, which starts after the previous one has ended.
  // `cursors` has one element for each chain, and is the state to keep for the next window.
  std::optional<Range> find_in_stream(std::vector<ChainCursor>& cursors);

  // After find_in_stream has returned nothing: the first position that the next window needs.
  Position get_resume_position() const { return resume_position_; }

  // After a search has returned nothing: whether it may succeed if no more bytes follow.
  bool awaits_message_end() const { return awaits_message_end_; }

  std::int64_t get_step_count() const {
    return step_limit_ - std::max<std::int64_t>(step_budget_, 0);
  }
  bool has_exceeded_step_limit() const { return step_budget_ < 0; }

 private:
  Outcome advance_chain(const Chain& chain, ChainCursor& cursor);
  Position get_decision_position() const;

  const MatchPlan& plan_;
  const Window& window_;
  const std::int64_t step_limit_;
  std::int64_t step_budget_;
  Position resume_position_ = kUnbounded;
  Range occurrence_{kUnbounded, 0};
  bool awaits_message_end_ = false;
};

}  // namespace chainkeeper::ids

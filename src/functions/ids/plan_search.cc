#include "plan_search.h"

#include <algorithm>

namespace chainkeeper::ids {

Outcome PlanSearch::advance_chain(const Chain& chain, ChainCursor& cursor) {
  for (; cursor.stage_index < chain.stages.size(); ++cursor.stage_index) {
    const StageResult result =
        search_stage(chain.stages[cursor.stage_index], window_, cursor.position, step_budget_);
    if (!result.match) {
      if (!result.resume_position) return Outcome::kMismatch;
      resume_position_ = std::min(resume_position_, *result.resume_position);
      return Outcome::kIncomplete;
    }
    // An empty match counts as one byte, so that the search for the next occurrence advances.
    const bool is_last_stage = cursor.stage_index + 1 == chain.stages.size();
    cursor.position = std::max(result.match->end, is_last_stage ? result.match->begin + 1 : 0);
    occurrence_.begin = std::min(occurrence_.begin, result.match->begin);
  }
  if (!chain.is_negated) occurrence_.end = std::max(occurrence_.end, cursor.position);
  return Outcome::kMatch;
}

std::optional<Range> PlanSearch::find_in_buffer() {
  for (const Chain& chain : plan_.chains) {
    ChainCursor cursor{.position = window_.begin};
    if ((advance_chain(chain, cursor) == Outcome::kMatch) == chain.is_negated) return std::nullopt;
  }
  return plan_.has_positive_chain() ? occurrence_ : Range{window_.begin, window_.get_end()};
}

std::optional<Range> PlanSearch::find_in_stream(std::vector<ChainCursor>& cursors) {
  resume_position_ = kUnbounded;
  occurrence_ = {kUnbounded, 0};
  bool is_complete = true;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const Chain& chain = plan_.chains[index];
    const Outcome outcome = advance_chain(chain, cursors[index]);
    if (outcome == (chain.is_negated ? Outcome::kMatch : Outcome::kMismatch)) {
      // The rule cannot match again in this stream. Keep only the cursors that say why.
      for (std::size_t other = 0; other < cursors.size(); ++other) {
        if (other != index) cursors[other] = {};
      }
      resume_position_ = kUnbounded;
      return std::nullopt;
    }
    is_complete &= chain.is_negated || outcome == Outcome::kMatch;
  }
  if (!is_complete) return std::nullopt;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    if (!plan_.chains[index].is_negated) cursors[index] = {.position = occurrence_.end};
  }
  return occurrence_;
}

}  // namespace chainkeeper::ids

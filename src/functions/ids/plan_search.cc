#include "plan_search.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

// Returns the distance from a cursor to the first position at which `stage` can match.
Position get_lead_distance(const Stage& stage) {
  const PayloadCheck& lead = stage.checks.front();
  return lead.is_relative ? lead.offset.constant : 0;
}

}  // namespace

Outcome PlanSearch::advance_chain(const Chain& chain, ChainCursor& cursor) {
  if (cursor.is_idle) return Outcome::kIncomplete;
  for (; cursor.stage_index < chain.stages.size(); ++cursor.stage_index) {
    const StageResult result =
        search_stage(chain.stages[cursor.stage_index], window_, cursor.position, state_);
    if (!result.match) {
      if (!result.resume_position) return Outcome::kMismatch;
      resume_position_ = std::min(resume_position_, *result.resume_position);
      awaits_message_end_ |= result.awaits_message_end;
      return Outcome::kIncomplete;
    }
    // A chain ends after the start of each stage, even with an empty match or a negative distance,
    // so that the search for the next occurrence advances.
    cursor.min_end = std::max(cursor.min_end, result.match->begin + 1);
    const bool is_last_stage = cursor.stage_index + 1 == chain.stages.size();
    cursor.position = std::max(result.match->end, is_last_stage ? cursor.min_end : 0);
    occurrence_.begin = std::min(occurrence_.begin, result.match->begin);
    if (is_last_stage && result.may_grow && !chain.is_negated) {
      growing_chain_ = &chain;
      growing_match_ = *result.match;
    }
  }
  if (!chain.is_negated) occurrence_.end = std::max(occurrence_.end, cursor.position);
  return Outcome::kMatch;
}

std::optional<Range> PlanSearch::find_in_buffer() {
  bool can_be_refuted = false;
  for (const Chain& chain : plan_.chains) {
    ChainCursor cursor{.position = window_.begin};
    const Outcome outcome = advance_chain(chain, cursor);
    if ((outcome == Outcome::kMatch) == chain.is_negated) return std::nullopt;
    can_be_refuted |= outcome == Outcome::kIncomplete;
  }
  awaits_message_end_ = can_be_refuted && window_.is_open;
  // A negated chain whose search was abandoned has not been shown to be absent.
  if (awaits_message_end_ || state_.step_budget < 0) return std::nullopt;
  return plan_.has_positive_chain() ? occurrence_ : Range{window_.begin, window_.get_end()};
}

// A negated chain refutes the complete occurrence only if it ends at or before this position. Until
// then the bytes after the occurrence are retained, for the search of the next one.
Position PlanSearch::get_decision_position() const {
  return occurrence_.end - plan_.get_lookbehind() + window_.match_span;
}

// The negated chain at `chain_index` has matched. Suricata inspects a stream in chunks, so such a
// match hides only the occurrences near it: here those that start before the end of the next block
// of match_span / 2 bytes. Whole blocks keep the cost of a frequent match low, whatever the cuts.
// Returns false if the match counts from the start of the stream, and so holds for all of it.
bool PlanSearch::skip_refuted_bytes(std::size_t chain_index, std::vector<ChainCursor>& cursors) {
  const Chain& chain = plan_.chains[chain_index];
  if (chain.is_anchored() || window_.match_span == kUnbounded) return false;
  const Position block_size = window_.match_span / 2;
  const Position offset = std::max<Position>(cursors[chain_index].position - window_.origin, 0);
  const Position block_end = window_.origin + (offset / block_size + 1) * block_size;
  restart_position_ = std::max(restart_position_, block_end + block_size);
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    if (!plan_.chains[index].is_negated) cursors[index] = {.position = restart_position_};
  }
  cursors[chain_index] = {.position = block_end};
  return true;
}

// An occurrence counts as soon as it is complete, but the next one starts only after its final end.
// Returns whether that is still unknown.
bool PlanSearch::grow_occurrence(std::vector<ChainCursor>& cursors) {
  const auto growing =
      std::ranges::find(cursors, ChainCursor::kGrowingStage, &ChainCursor::stage_index);
  if (growing == cursors.end()) return false;
  const Stage& stage = plan_.chains[growing - cursors.begin()].stages.back();
  const Position begin = growing->position + get_lead_distance(stage);
  const StageResult result = search_stage(stage, window_, growing->position, state_);
  const bool is_same_match = result.match && result.match->begin == begin;
  if (is_same_match) growing->min_end = std::max(growing->min_end, result.match->end);
  const Position first_needed = begin - std::max(stage.retained_lookbehind, plan_.get_lookbehind());
  if (is_same_match && result.may_grow &&
      window_.get_end() - std::min(first_needed, growing->position) <
          std::min(window_.match_span, ChainCursor::kMaxEndOffset)) {
    resume_position_ = first_needed;
    awaits_message_end_ = true;
    return true;
  }
  const Position end = std::max(growing->min_end, growing->position);
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    if (!plan_.chains[index].is_negated) cursors[index] = {.position = end};
  }
  return false;
}

std::optional<Range> PlanSearch::find_in_stream(std::vector<ChainCursor>& cursors) {
  if (grow_occurrence(cursors)) return std::nullopt;
  restart_position_ = cursors.front().stage_index == 0 ? cursors.front().position : 0;
  while (true) {
    bool must_restart = false;
    const auto occurrence = advance_chains(cursors, must_restart);
    if (!must_restart) return occurrence;
  }
}

std::optional<Range> PlanSearch::advance_chains(std::vector<ChainCursor>& cursors,
                                                bool& must_restart) {
  resume_position_ = kUnbounded;
  occurrence_ = {kUnbounded, 0};
  growing_chain_ = nullptr;
  bool is_complete = true;
  bool can_be_refuted = false;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const Chain& chain = plan_.chains[index];
    const Outcome outcome = advance_chain(chain, cursors[index]);
    const bool is_refuted = outcome == Outcome::kMatch &&
                            (!is_complete || cursors[index].position <= get_decision_position());
    if (chain.is_negated ? is_refuted : outcome == Outcome::kMismatch) {
      awaits_message_end_ = false;
      must_restart = chain.is_negated && skip_refuted_bytes(index, cursors);
      if (must_restart) return std::nullopt;
      // The rule cannot match again in this stream. Keep only the cursors that say why.
      for (std::size_t other = 0; other < cursors.size(); ++other) {
        if (other != index) cursors[other] = {};
      }
      resume_position_ = kUnbounded;
      return std::nullopt;
    }
    is_complete &= chain.is_negated || outcome == Outcome::kMatch;
    can_be_refuted |= outcome == Outcome::kIncomplete;
  }
  if (!is_complete || state_.step_budget < 0) return std::nullopt;
  if (can_be_refuted && window_.is_open && window_.get_end() < get_decision_position()) {
    resume_position_ = std::min(resume_position_, occurrence_.end - plan_.get_lookbehind());
    awaits_message_end_ = true;
    return std::nullopt;
  }
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    if (!plan_.chains[index].is_negated) cursors[index] = {.position = occurrence_.end};
  }
  if (growing_chain_ != nullptr) {
    cursors[growing_chain_ - plan_.chains.data()] = {
        .position = growing_match_.begin - get_lead_distance(growing_chain_->stages.back()),
        .stage_index = ChainCursor::kGrowingStage,
        .min_end = occurrence_.end};
  }
  return occurrence_;
}

}  // namespace chainkeeper::ids

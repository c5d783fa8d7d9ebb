// Matches the chains of a rule against a whole buffer, or against a stream as it arrives.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "stage_search.h"

namespace chainkeeper::ids {

// How far one chain has matched.
struct ChainCursor {
  // The chain has ended the previous occurrence at `min_end`, and later bytes may lengthen that.
  // `position` is the cursor of its last stage.
  static constexpr std::size_t kGrowingStage = kMaxStageCount + 1;
  static constexpr Position kMaxEndOffset = (1 << 15) - 1;  // Of a stored `min_end`.

  Position position = 0;  // The end of the previous stage, or of the rule's previous occurrence.
  std::size_t stage_index = 0;
  Position min_end = 0;  // The chain does not end before this position.
  bool is_idle = false;  // The window has no trigger of the stage, so its search is omitted.
};

// One search of one window, with a bound on its work.
class PlanSearch {
 public:
  PlanSearch(const MatchPlan& plan, const Window& window, SearchState& state)
      : plan_(plan), window_(window), state_(state) {}

  // Returns the first occurrence in a window that is a whole buffer.
  std::optional<Range> find_in_buffer();

  // Returns the next occurrence in a stream, which starts after the previous one has ended.
  // `cursors` has one element for each chain, and is the state to keep for the next window.
  std::optional<Range> find_in_stream(std::vector<ChainCursor>& cursors);

  // After find_in_stream has returned nothing: the first position that the next window needs.
  Position get_resume_position() const { return resume_position_; }

  // After a search has returned nothing: whether it may succeed if no more bytes follow.
  bool awaits_message_end() const { return awaits_message_end_; }

 private:
  Outcome advance_chain(const Chain& chain, ChainCursor& cursor);
  Position get_decision_position() const;
  bool grow_occurrence(std::vector<ChainCursor>& cursors);
  std::optional<Range> advance_chains(std::vector<ChainCursor>& cursors, bool& must_restart);
  bool skip_refuted_bytes(std::size_t chain_index, std::vector<ChainCursor>& cursors);

  const MatchPlan& plan_;
  const Window& window_;
  SearchState& state_;
  Position resume_position_ = kUnbounded;
  Position restart_position_ = 0;  // No occurrence starts before it.
  Range occurrence_{kUnbounded, 0};
  bool awaits_message_end_ = false;
  const Chain* growing_chain_ = nullptr;  // Its match is growing_match_.
  Range growing_match_;
};

}  // namespace chainkeeper::ids

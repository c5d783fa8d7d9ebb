// Divides the payload checks of a rule into parts that can be matched as a stream arrives.
//
// A *chain* is a check and the checks that are relative to it. A rule matches once each of its
// chains has. A chain is cut into *stages* wherever the distance to the next match is unbounded.
// The earliest match of a stage is then the best, so the state between two stages is one position,
// and stream bytes are retained only while a stage is undecided.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "literal_search.h"
#include "payload_check.h"

namespace chainkeeper::ids {

// Every flow keeps this many final bytes of each stream, which is all that a segment can have of a
// trigger without being selected by it.
inline constexpr std::size_t kTailBytes = kMinCutLiteralBytes - 1;

// Longer literals select hardly better.
inline constexpr std::size_t kMaxTriggerBytes = 32;

// Shorter literals occur too often by chance to be a useful prefilter.
inline constexpr std::size_t kMinSelectiveBytes = 4;

// Of a chain. A stage index has 8 bits, with values for a complete and for a growing chain.
inline constexpr std::size_t kMaxStageCount = 254;

struct Stage {
  std::vector<PayloadCheck> checks;
  // Every match starts with one of these. Empty if the stage must be tried on each segment.
  std::vector<Literal> triggers;
  std::optional<LiteralGuard> guard;  // It follows the first content.
  Position lookbehind = 0;            // Bytes before the start of a match that the checks may read.
  Position span = 0;         // Bytes from the start of a match that they may read, if constant.
  Position min_advance = 0;  // From the start of a match to its end. May be negative.
  // Bytes before the start of a match that a stream retains: `lookbehind`, or more if a later stage
  // or the next occurrence reads them.
  Position retained_lookbehind = 0;
  // A stream that awaits this stage may omit its search in a window without a trigger.
  bool may_be_idle = false;
  // The checks run once from the start of the buffer, instead of from each match of the first.
  bool is_at_start = false;
  // If is_at_start: the stage fails if it is still undecided after this many bytes of a stream.
  Position decision_limit = kUnbounded;
  Position size_limit = kUnbounded;  // No buffer or stream of this size has a match.
};

struct Chain {
  std::vector<Stage> stages;
  bool is_negated = false;  // The rule fails once this chain matches.

  // Returns an offset from the start of the buffer at or after which no match starts.
  Position get_start_limit() const;

  // Whether the result depends on where the buffer starts.
  bool is_anchored() const;
};

struct MatchPlan {
  std::vector<Chain> chains;       // Those that fail soonest come first, and negated ones last.
  bool imports_variables = false;  // It uses a variable that another plan of the rule sets.

  bool has_positive_chain() const { return !chains.empty() && !chains.front().is_negated; }
  bool has_negated_chain() const { return !chains.empty() && chains.back().is_negated; }

  // Returns the number of bytes before an occurrence that its search may read.
  Position get_lookbehind() const;

  // Whether the result depends on where the buffer starts.
  bool is_anchored() const;

  // Returns a lower bound of the size of a buffer that matches.
  Position get_min_size() const;

  // Returns the most selective content that every match contains, or null.
  const Content* find_best_content() const;
};

// Whether `content` is the better prefilter.
bool is_more_selective(const Content& content, const Content& other);

MatchPlan make_match_plan(std::vector<PayloadCheck> checks);

}  // namespace chainkeeper::ids

// Finds the first match of one stage in the bytes that are available.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "match_plan.h"

namespace chainkeeper::ids {

// Contiguous bytes of a stream, or a whole buffer.
struct Window {
  std::string_view bytes;
  Position begin = 0;   // The position of bytes[0].
  Position origin = 0;  // The position that `offset` and `depth` count from.
  // Earlier bytes exist and were searched, so a match needs its whole lookbehind in this window.
  bool is_continuation = false;
  // More bytes of the same message may follow, so the end of `bytes` decides no condition.
  bool is_open = false;
  // A negated search reads at most this many bytes from the start of its match, since a stream
  // retains no more.
  Position match_span = kUnbounded;

  // Whether more bytes may follow. A stream continues after the end of a message.
  bool can_grow() const { return is_open || match_span != kUnbounded; }
  Position get_end() const { return begin + static_cast<Position>(bytes.size()); }
  std::string_view get_bytes(Range range) const {
    return bytes.substr(range.begin - begin, range.get_size());
  }
};

struct StageResult {
  std::optional<Range> match;
  // Without a match: the first position that a later search needs, or nothing if none can match.
  std::optional<Position> resume_position;
  bool awaits_message_end = false;  // There may be a match if no more bytes follow.
  bool may_grow = false;            // `match` ends with a `pcre` that later bytes may lengthen.
};

// Searches for a match that starts at or after `cursor`.
StageResult search_stage(const Stage& stage, const Window& window, Position cursor,
                         SearchState& state);

template <typename Number>
bool compare_numbers(Number left, Comparison comparison, Number right) {
  switch (comparison) {
    case Comparison::kEqual:
      return left == right;
    case Comparison::kNotEqual:
      return left != right;
    case Comparison::kLess:
      return left < right;
    case Comparison::kLessOrEqual:
      return left <= right;
    case Comparison::kGreater:
      return left > right;
    case Comparison::kGreaterOrEqual:
      return left >= right;
    case Comparison::kBitwiseAnd:
      return (left & right) != 0;
    case Comparison::kBitwiseXor:
      return (left ^ right) != 0;
  }
  return false;
}

}  // namespace chainkeeper::ids

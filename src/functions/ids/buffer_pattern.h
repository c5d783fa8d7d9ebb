// What a rule requires of one buffer of an application protocol.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "match_plan.h"
#include "transform.h"

namespace chainkeeper::ids {

struct BufferPattern {
  // The keywords that see the buffer through the same transforms. A transform after a check starts
  // a new part, which transforms the original buffer.
  struct Part {
    TransformList transforms;
    MatchPlan plan;
    std::vector<NumberTest> size_tests;
  };

  // The keyword `absent`.
  enum class Absence : std::uint8_t { kMismatches, kAlsoMatches, kRequired };

  std::vector<Part> parts;
  Absence absence = Absence::kMismatches;

  bool matches_absent_buffer() const { return absence != Absence::kMismatches; }

  bool imports_variables() const {
    return std::ranges::any_of(parts, [](const Part& part) { return part.plan.imports_variables; });
  }

  // Returns the most selective literal that the untransformed buffer has in every match.
  std::optional<Content> find_prefilter_content() const;

  // Upper bounds that hold in every match.
  struct Bounds {
    Position literal_end = kUnbounded;  // Of the first occurrence.
    Position buffer_size = kUnbounded;
  };

  Bounds find_bounds(const Literal& literal) const;

  // If `is_open`, more bytes may follow, and the result is true only if they cannot change it.
  bool matches_buffer(std::string_view bytes, bool is_open, TransformScratch& scratch,
                      SearchState& state) const;
};

}  // namespace chainkeeper::ids

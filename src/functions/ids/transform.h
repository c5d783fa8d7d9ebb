// The keywords that rewrite a buffer before it is matched.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "byte_options.h"

namespace chainkeeper::ids {

// Holds the result of TransformList::apply until its next use.
using TransformScratch = std::array<std::string, 2>;

class TransformList {
 public:
  // Appends the transformed `input` to `output`, which is empty.
  using Transform = std::function<void(std::string_view input, std::string& output, SearchState&)>;

  // What the input must contain if the output contains a literal.
  enum class LiteralSource : std::uint8_t { kSame, kAnyCase, kWithoutLeadingDot, kUnknown };

  static bool has_keyword(std::string_view keyword);

  // Requires has_keyword. Throws RuleSyntaxError or UnsupportedRule.
  void add_transform(std::string_view keyword, std::string_view value,
                     const VariableList& variables);

  bool is_empty() const { return steps_.empty(); }

  // Subtracts its work from the step budget of `state`.
  std::string_view apply(std::string_view bytes, TransformScratch& scratch,
                         SearchState& state) const;

  // Returns a literal that the input contains whenever the output contains `literal`.
  std::optional<Literal> find_input_literal(Literal literal) const;

 private:
  struct Step {
    Transform transform;
    LiteralSource literal_source = LiteralSource::kUnknown;
  };

  std::vector<Step> steps_;
};

// Appends the bytes that `text` encodes to `output`. Stops at the first character that is not in
// the alphabet of RFC 4648, unless `skips_other_characters`, and returns its index.
std::size_t decode_base64(std::string_view text, std::string& output,
                          bool skips_other_characters = false);

}  // namespace chainkeeper::ids

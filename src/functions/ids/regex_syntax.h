// Parses the common constructs of a valid PCRE2 pattern, for analyses that save calls of PCRE2. The
// tree matches at least everything that the pattern does.
#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

namespace chainkeeper::ids {

struct RegexNode {
  enum class Kind : std::uint8_t {
    kSequence,
    kAlternation,
    kByte,
    kClass,      // One byte of the set that `text` spells.
    kAssertion,  // No byte.
    kUnknown,    // Any number of any bytes.
  };

  Kind kind = Kind::kSequence;
  char byte = 0;
  bool is_optional = false;
  bool is_repeated = false;
  bool has_count = false;  // A quantifier such as {2,5}, which the two flags only approximate.
  std::string_view text;
  std::vector<RegexNode> children;
};

// Returns the bytes that a node of the kind kByte or kClass matches.
using ByteSetSource = std::function<std::bitset<256>(const RegexNode&)>;

// Returns a sequence, or nothing if some construct could change the meaning of the others.
std::optional<RegexNode> parse_regex(std::string_view pattern);

}  // namespace chainkeeper::ids

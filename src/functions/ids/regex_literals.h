// Finds the literals that every match of a pattern has.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "regex_syntax.h"

namespace chainkeeper::ids {

// Returns literals of which one starts every match, or an empty list. `get_bytes` is slow, and is
// called only to lengthen a literal of one byte.
std::vector<std::string> find_regex_prefixes(const RegexNode& pattern,
                                             const ByteSetSource& get_bytes);

struct FixedLiteral {
  std::string bytes;  // Empty if none is known.
  std::size_t offset = 0;
};

// Returns the longest literal that every match has at the same offset.
FixedLiteral find_fixed_literal(const RegexNode& sequence);

struct RequiredLiterals {
  std::vector<std::string> literals;  // Empty if none is known.
  std::size_t child_count = 0;  // The first children of the sequence, which match one of them.
};

// Prefers literals that do not start the pattern, because a prefix has usually selected the rule.
RequiredLiterals find_required_literals(const RegexNode& sequence);

}  // namespace chainkeeper::ids

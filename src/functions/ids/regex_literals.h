// Finds the literals that every match of a pattern has.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "regex_syntax.h"

namespace chainkeeper::ids {

// Returns literals of which one starts every match, or an empty list.
std::vector<std::string> find_regex_prefixes(const RegexNode& pattern);

struct RequiredLiterals {
  std::vector<std::string> literals;  // Empty if none is known.
  std::size_t child_count = 0;  // The first children of the sequence, which match one of them.
};

// Prefers literals that do not start the pattern, because a prefix has usually selected the rule.
RequiredLiterals find_required_literals(const RegexNode& sequence);

}  // namespace chainkeeper::ids

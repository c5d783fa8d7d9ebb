#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace chainkeeper::ids {

// Returns non-empty literals such that every match of `pattern` starts with one of them, or an
// empty list if it finds none. `pattern` is valid PCRE2 syntax without the extended flag.
std::vector<std::string> find_regex_prefixes(std::string_view pattern);

// Returns the longest known literal that every match of `pattern` has after its start, or "".
std::string find_required_literal(std::string_view pattern);

}  // namespace chainkeeper::ids

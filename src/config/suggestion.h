#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace chainkeeper {

// Returns the candidate that `word` most likely misspells, or nothing if none is similar.
std::optional<std::string> find_similar_word(std::string_view word,
                                             const std::vector<std::string>& candidates);

}  // namespace chainkeeper

#include "config/suggestion.h"

#include <algorithm>
#include <cctype>
#include <numeric>

namespace chainkeeper {
namespace {

// The Levenshtein distance, ignoring case.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char character : left) {
    std::size_t diagonal = row[0]++;
    for (std::size_t index = 1; index < row.size(); ++index) {
      const bool is_equal =
          std::tolower(character) == std::tolower(static_cast<unsigned char>(right[index - 1]));
      const std::size_t substitution = diagonal + (is_equal ? 0 : 1);
      diagonal = row[index];
      row[index] = std::min({substitution, row[index] + 1, row[index - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::optional<std::string> find_similar_word(std::string_view word,
                                             const std::vector<std::string>& candidates) {
  constexpr std::size_t kMaxWordLength = 100;
  if (word.size() > kMaxWordLength) return std::nullopt;
  std::optional<std::string> best_candidate;
  std::size_t best_distance = (word.size() < 4 ? 1 : 2 + word.size() / 12) + 1;
  for (const std::string& candidate : candidates) {
    const std::size_t distance = compute_edit_distance(word, candidate);
    if (distance >= best_distance) continue;
    best_distance = distance;
    best_candidate = candidate;
  }
  return best_candidate;
}

}  // namespace chainkeeper

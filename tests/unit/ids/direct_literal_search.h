// The oracle for the literal scanners: one search for each literal.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "functions/ids/literal_scanner.h"

namespace chainkeeper::ids {

// By literal index: the offsets of the first and the last occurrence. The last is 0 for a run.
using Occurrences = std::map<std::uint32_t, std::pair<std::size_t, std::size_t>>;

inline Occurrences list_hits(const LiteralHits& hits, const std::vector<Literal>& literals,
                             std::string_view bytes) {
  Occurrences occurrences;
  for (const auto& [index, first, last] : hits.get_hits()) {
    occurrences[index] = {first - bytes.data(),
                          is_run(literals[index].bytes) ? 0 : last - bytes.data()};
  }
  return occurrences;
}

inline Occurrences scan_bytes(const LiteralScanner& scanner, const std::vector<Literal>& literals,
                              std::string_view bytes) {
  LiteralHits hits;
  scanner.scan(bytes, hits);
  return list_hits(hits, literals, bytes);
}

inline Occurrences search_directly(const std::vector<Literal>& literals, std::string_view bytes,
                                   bool accepts_cuts) {
  const std::string folded = to_lowercase(bytes);
  Occurrences occurrences;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    const std::string_view text = literals[index].ignores_case ? folded : bytes;
    const std::string_view literal = literals[index].bytes;
    std::size_t first = text.find(literal);
    std::size_t last = text.rfind(literal);
    for (auto size = literal.size() - 1; accepts_cuts && size >= kMinCutLiteralBytes; --size) {
      if (!text.ends_with(literal.substr(0, size))) continue;
      last = text.size() - size;
      first = std::min(first, last);
    }
    if (first != std::string::npos) occurrences[index] = {first, is_run(literal) ? 0 : last};
  }
  return occurrences;
}

}  // namespace chainkeeper::ids

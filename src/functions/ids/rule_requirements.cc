#include "rule_requirements.h"

#include <algorithm>
#include <cstdint>
#include <vector>

#include "byte_options.h"
#include "rule_syntax.h"
#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

// Parses "major[.minor[.patch]]" into a number that orders versions.
std::int64_t parse_version(std::string_view text) {
  const std::vector<std::string_view> parts = split_items(text, ".");
  if (parts.empty() || parts.size() > 3) throw_unexpected("a version", text);
  std::int64_t version = 0;
  for (std::size_t index = 0; index < 3; ++index) {
    version = version * 256 + (index < parts.size() ? parse_integer(parts[index], 0, 255) : 0);
  }
  return version;
}

// `range` is a list such as ">= 7.0.4 < 8".
bool is_in_version_range(std::string_view range) {
  while (!range.empty()) {
    const std::size_t length = std::min(range.find_first_not_of("<>="), range.size());
    const Comparison comparison = parse_comparison(range.substr(0, length));
    const auto [bound, rest] = split_first_word(trim_spaces(range.substr(length)));
    if (!compare_numbers(parse_version("7.0.10"), comparison, parse_version(bound))) return false;
    range = rest;
  }
  return true;
}

}  // namespace

void check_requirements(std::string_view requirements) {
  for (const std::string_view item : split_items(requirements, ",")) {
    std::string_view ranges = item;
    if (!consume_prefix(ranges, "version") ||
        std::ranges::none_of(split_items(ranges, "|"), is_in_version_range)) {
      throw UnsupportedRule("requires", quote_text(item) + " is not met");
    }
  }
}

}  // namespace chainkeeper::ids

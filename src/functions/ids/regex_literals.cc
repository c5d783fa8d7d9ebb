#include "regex_literals.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxPrefixCount = 64;
constexpr std::size_t kMaxRequiredLiteralCount = 4;
constexpr std::size_t kMaxRequiredLiteralBytes = 12;

struct RegexPrefix {
  std::string bytes;
  bool is_whole = false;  // It is the whole match of its node, so the next node may extend it.
};

using RegexPrefixes = std::vector<RegexPrefix>;

void mark_partial(RegexPrefixes& prefixes) {
  for (RegexPrefix& prefix : prefixes) prefix.is_whole = false;
}

RegexPrefixes concatenate(RegexPrefixes heads, const RegexPrefixes& tails) {
  if (heads.size() * tails.size() > kMaxPrefixCount && heads.size() > 1 && tails.size() > 1) {
    mark_partial(heads);
  }
  RegexPrefixes result;
  for (const RegexPrefix& head : heads) {
    if (!head.is_whole) {
      result.push_back(head);
      continue;
    }
    for (const RegexPrefix& tail : tails) {
      result.push_back({head.bytes + tail.bytes, tail.is_whole});
    }
  }
  return result;
}

RegexPrefixes list_prefixes(const RegexNode& node) {
  using enum RegexNode::Kind;
  if (node.is_optional || node.kind == kClass || node.kind == kUnknown) return {{}};
  RegexPrefixes prefixes;
  if (node.kind != kAlternation)
    prefixes.push_back({std::string(node.kind == kByte, node.byte), true});
  for (const RegexNode& child : node.children) {
    if (node.kind == kAlternation) {
      for (RegexPrefix& prefix : list_prefixes(child)) prefixes.push_back(std::move(prefix));
    } else if (std::ranges::any_of(prefixes, &RegexPrefix::is_whole)) {
      prefixes = concatenate(std::move(prefixes), list_prefixes(child));
    }
  }
  if (node.is_repeated) mark_partial(prefixes);
  return prefixes;
}

RequiredLiterals choose_literals(const RegexNode& sequence, bool avoids_start);

std::vector<std::string> list_group_literals(const RegexNode& node) {
  std::vector<std::string> literals;
  if (node.is_optional) return literals;
  if (node.kind == RegexNode::Kind::kSequence) return choose_literals(node, false).literals;
  for (const RegexNode& branch : node.children) {
    const std::vector<std::string> own = list_group_literals(branch);
    if (own.empty() || literals.size() + own.size() > kMaxRequiredLiteralCount) return {};
    literals.insert(literals.end(), own.begin(), own.end());
  }
  return literals;
}

RequiredLiterals choose_literals(const RegexNode& sequence, bool avoids_start) {
  constexpr std::size_t kSelectiveBytes = 8;
  RequiredLiterals best;
  std::size_t best_rank = 0;
  std::string run;
  for (std::size_t count = 0; const RegexNode& child : sequence.children) {
    ++count;
    const bool is_literal =
        child.kind == RegexNode::Kind::kByte && !child.is_optional && !child.is_repeated;
    const bool extends_best = is_literal && !run.empty() && best.child_count == count - 1;
    is_literal ? run.push_back(child.byte) : run.clear();
    std::vector<std::string> literals = is_literal ? std::vector{run} : list_group_literals(child);
    if (literals.empty() || run.size() > kMaxRequiredLiteralBytes) continue;
    const std::size_t size = std::ranges::min(literals, {}, &std::string::size).size();
    const std::size_t rank =
        avoids_start && run.size() == count ? 1 : 2 * std::min(size, kSelectiveBytes);
    if (rank <= best_rank && !extends_best) continue;
    best = {std::move(literals), count};
    best_rank = rank;
  }
  return best;
}

}  // namespace

std::vector<std::string> find_regex_prefixes(const RegexNode& pattern) {
  std::vector<std::string> literals;
  for (RegexPrefix& prefix : list_prefixes(pattern)) {
    if (prefix.bytes.empty()) return {};
    literals.push_back(std::move(prefix.bytes));
  }
  return literals;
}

RequiredLiterals find_required_literals(const RegexNode& sequence) {
  return choose_literals(sequence, /*avoids_start=*/true);
}

}  // namespace chainkeeper::ids

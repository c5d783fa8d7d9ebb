#include "regex_literals.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <utility>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxPrefixCount = 64;
constexpr std::size_t kMaxExpandedClassSize = 6;
constexpr std::size_t kMaxExpandedPrefixBytes = 8;
constexpr std::size_t kMaxExpandedPrefixCount = 16;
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

// With `get_bytes`, the prefixes also pass optional nodes and small classes.
RegexPrefixes list_prefixes(const RegexNode& node, const ByteSetSource* get_bytes) {
  using enum RegexNode::Kind;
  if (node.kind == kUnknown || (get_bytes == nullptr && (node.is_optional || node.kind == kClass)))
    return {{}};
  RegexPrefixes prefixes;
  if (node.kind == kClass) {
    const std::bitset<256> bytes = (*get_bytes)(node);
    if (bytes.count() > kMaxExpandedClassSize) return {{}};
    for (std::size_t byte = 0; byte < bytes.size(); ++byte) {
      if (bytes[byte]) prefixes.push_back({std::string(1, byte), true});
    }
  } else if (node.kind != kAlternation) {
    prefixes.push_back({std::string(node.kind == kByte, node.byte), true});
  }
  for (const RegexNode& child : node.children) {
    if (node.kind == kAlternation) {
      std::ranges::move(list_prefixes(child, get_bytes), std::back_inserter(prefixes));
    } else if (std::ranges::any_of(prefixes, &RegexPrefix::is_whole)) {
      prefixes = concatenate(std::move(prefixes), list_prefixes(child, get_bytes));
      for (RegexPrefix& prefix : prefixes) {
        if (get_bytes != nullptr && prefix.bytes.size() >= kMaxExpandedPrefixBytes)
          prefix.is_whole = false;
      }
    }
  }
  if (node.is_repeated) mark_partial(prefixes);
  if (node.is_optional) prefixes.push_back({"", true});
  return prefixes;
}

std::size_t find_min_prefix_size(const RegexPrefixes& prefixes) {
  std::size_t size = prefixes.empty() ? 0 : SIZE_MAX;
  for (const RegexPrefix& prefix : prefixes) size = std::min(size, prefix.bytes.size());
  return size;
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

std::vector<std::string> find_regex_prefixes(const RegexNode& pattern,
                                             const ByteSetSource& get_bytes) {
  RegexPrefixes prefixes = list_prefixes(pattern, nullptr);
  if (find_min_prefix_size(prefixes) == 0) return {};
  if (find_min_prefix_size(prefixes) == 1) {
    RegexPrefixes expanded = list_prefixes(pattern, &get_bytes);
    if (find_min_prefix_size(expanded) > 1 && expanded.size() <= kMaxExpandedPrefixCount)
      prefixes = std::move(expanded);
  }
  std::vector<std::string> literals;
  for (RegexPrefix& prefix : prefixes) literals.push_back(std::move(prefix.bytes));
  return literals;
}

FixedLiteral find_fixed_literal(const RegexNode& sequence) {
  using enum RegexNode::Kind;
  FixedLiteral best;
  FixedLiteral run;
  for (const RegexNode& child : sequence.children) {
    if (child.kind == kAssertion) continue;
    if (child.is_optional || child.is_repeated || (child.kind != kByte && child.kind != kClass))
      break;
    if (child.kind == kByte) {
      run.bytes += child.byte;
    } else {
      run = {.offset = run.offset + run.bytes.size() + 1};
    }
    if (run.bytes.size() > best.bytes.size()) best = run;
  }
  return best;
}

RequiredLiterals find_required_literals(const RegexNode& sequence) {
  return choose_literals(sequence, /*avoids_start=*/true);
}

}  // namespace chainkeeper::ids

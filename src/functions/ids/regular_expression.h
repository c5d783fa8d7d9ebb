// PCRE2 with a limit on the work of a search.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "interval_set.h"
#include "literal_search.h"

struct pcre2_real_code_8;

namespace chainkeeper::ids {

class RegexAutomaton;

enum class Outcome : std::uint8_t {
  kMismatch,
  kIncomplete,  // No match so far, but later bytes may complete one.
  kMatch,
};

// Immutable, and safe to share between threads.
class Regex {
 public:
  struct Subject {
    std::string_view bytes;
    bool is_buffer_start = false;        // "^" matches at the start of `bytes`.
    bool is_open = false;                // A match that tests the end of `bytes` is incomplete.
    bool prefers_partial_match = false;  // So is one that more bytes could replace with another.
    bool can_grow = true;                // Otherwise a partial match is of no use.
  };

  struct Result {
    Outcome outcome = Outcome::kMismatch;
    Range range;  // Offsets in the subject of the match, or of the first partial match.
  };

  // `flags` has letters of "ismxAEG". Throws RuleSyntaxError or UnsupportedRule.
  Regex(std::string_view pattern, std::string_view flags);

  // Subtracts its work from `step_budget`, and gives up with a mismatch once that is negative.
  Result search(const Subject& subject, std::size_t start_offset, std::int64_t& step_budget) const;

  // Returns the first capture group of the first match in `bytes`.
  std::optional<std::string_view> find_capture(std::string_view bytes,
                                               std::int64_t& step_budget) const;
  std::uint32_t count_capture_groups() const;

  // Whether a match can start only at the start of the subject.
  bool is_anchored() const { return is_anchored_; }
  // Whether a match at some position may depend on where the subject starts.
  bool depends_on_subject_start() const { return has_start_assertion_ || lookbehind_ > 0; }
  bool has_start_assertion() const { return has_start_assertion_; }
  // Whether later bytes may invalidate a match that reaches the end of the subject.
  bool has_end_assertion() const { return has_end_assertion_; }
  // Whether the pattern may have a quantifier or an alternation.
  bool has_variable_length() const { return has_variable_length_; }
  bool ignores_case() const { return ignores_case_; }
  // The number of bytes before a match that the pattern may read.
  Position get_lookbehind() const { return lookbehind_; }
  // Every match starts with one of these. Empty if no such list is known.
  const std::vector<std::string>& get_prefixes() const { return prefixes_; }
  // If is_anchored: every match has this literal at these offsets. It may be empty.
  const LiteralGuard& get_guard() const { return guard_; }

 private:
  struct Head;

  const RegexAutomaton* find_head_automaton() const;
  bool may_have_required_literal(std::string_view bytes, std::int64_t& step_budget) const;
  Result search_with_pcre2(const Subject& subject, std::size_t start_offset,
                           std::int64_t& step_budget) const;

  std::shared_ptr<pcre2_real_code_8> code_;
  std::vector<std::string> prefixes_;
  std::vector<Literal> required_literals_;  // Every match contains one. Empty if none is known.
  std::shared_ptr<Head> head_;
  LiteralGuard guard_;
  Position lookbehind_ = 0;
  bool is_anchored_ = false;
  bool has_start_assertion_ = false;
  bool has_end_assertion_ = false;
  bool ignores_case_ = false;
  bool has_variable_length_ = false;
};

}  // namespace chainkeeper::ids

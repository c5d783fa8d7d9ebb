// Finds in linear time where the unfinished match of a pattern can start, for which PCRE2 would
// backtrack from every possible start.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "regex_syntax.h"

namespace chainkeeper::ids {

// Glushkov's automaton: a state is a node that matches one byte, and a set of states is a word.
class RegexAutomaton {
 public:
  struct Result {
    std::optional<std::size_t> start;  // Of the first match that may be unfinished at the end.
    bool may_be_complete = false;      // Only from run_forwards.
  };

  // Returns nothing if the pattern needs over 64 states, or may match no bytes.
  static std::optional<RegexAutomaton> compile(const RegexNode& pattern,
                                               const ByteSetSource& get_bytes);

  // Whether every start that it returns is that of an unfinished match.
  bool is_exact() const { return is_exact_; }

  // Both subtract their work from `step_budget`. The result is void if that is then negative.

  // For a match that starts at the first byte.
  Result run_forwards(std::string_view bytes, std::int64_t& step_budget) const;

  // For a match that starts anywhere. It usually reads only the last few bytes.
  Result run_backwards(std::string_view bytes, std::int64_t& step_budget) const;

 private:
  using States = std::uint64_t;
  using Transitions = std::array<States, 64>;

  struct Fragment {
    States first = 0;
    States last = 0;
    bool is_nullable = true;
  };

  Fragment add_node(const RegexNode& node, const ByteSetSource& get_bytes);
  Fragment add_state(const std::bitset<256>& bytes);
  void connect_states(States sources, States targets);
  static States follow_transitions(const Transitions& transitions, States states);

  std::array<States, 256> states_by_byte_{};
  Transitions successors_{};
  Transitions predecessors_{};
  Fragment root_;
  std::size_t state_count_ = 0;
  bool is_exact_ = true;
};

}  // namespace chainkeeper::ids

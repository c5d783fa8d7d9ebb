#include "regex_automaton.h"

#include <bit>

#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

// While the set of states stays the same.
constexpr std::size_t kLoopBytesPerStep = 16;

}  // namespace

std::optional<RegexAutomaton> RegexAutomaton::compile(const RegexNode& pattern,
                                                      const ByteSetSource& get_bytes) {
  RegexAutomaton automaton;
  automaton.root_ = automaton.add_node(pattern, get_bytes);
  if (automaton.state_count_ > automaton.successors_.size() || automaton.root_.is_nullable)
    return std::nullopt;
  return automaton;
}

RegexAutomaton::Fragment RegexAutomaton::add_node(const RegexNode& node,
                                                  const ByteSetSource& get_bytes) {
  using enum RegexNode::Kind;
  is_exact_ &= !node.has_count && node.kind != kAssertion && node.kind != kUnknown;
  Fragment fragment{.is_nullable = node.kind != kAlternation};
  if (node.kind == kByte || node.kind == kClass) fragment = add_state(get_bytes(node));
  if (node.kind == kUnknown) fragment = add_state(std::bitset<256>().set());
  for (const RegexNode& child : node.children) {
    const Fragment next = add_node(child, get_bytes);
    if (node.kind == kAlternation) {
      fragment = {fragment.first | next.first, fragment.last | next.last,
                  fragment.is_nullable || next.is_nullable};
      continue;
    }
    connect_states(fragment.last, next.first);
    fragment = {fragment.first | (fragment.is_nullable ? next.first : 0),
                next.last | (next.is_nullable ? fragment.last : 0),
                fragment.is_nullable && next.is_nullable};
  }
  if (node.is_repeated || node.kind == kUnknown) connect_states(fragment.last, fragment.first);
  fragment.is_nullable |= node.is_optional || node.kind == kUnknown;
  return fragment;
}

RegexAutomaton::Fragment RegexAutomaton::add_state(const std::bitset<256>& bytes) {
  const States state = States{1} << (state_count_++ % successors_.size());
  for (std::size_t byte = 0; byte < bytes.size(); ++byte) {
    if (bytes[byte]) states_by_byte_[byte] |= state;
  }
  return {state, state, false};
}

void RegexAutomaton::connect_states(States sources, States targets) {
  for (States rest = sources; rest != 0; rest &= rest - 1)
    successors_[std::countr_zero(rest)] |= targets;
  for (States rest = targets; rest != 0; rest &= rest - 1)
    predecessors_[std::countr_zero(rest)] |= sources;
}

RegexAutomaton::States RegexAutomaton::follow_transitions(const Transitions& transitions,
                                                          States states) {
  States result = 0;
  for (; states != 0; states &= states - 1) result |= transitions[std::countr_zero(states)];
  return result;
}

RegexAutomaton::Result RegexAutomaton::run_forwards(std::string_view bytes,
                                                    std::int64_t& step_budget) const {
  const ByteView data = get_text_bytes(bytes);
  Result result;
  States allowed = root_.first;
  std::size_t offset = 0;
  for (; offset < data.size() && allowed != 0 && !result.may_be_complete && step_budget >= 0;
       --step_budget) {
    const States states = allowed & states_by_byte_[data[offset++]];
    result.may_be_complete = (states & root_.last) != 0;
    allowed = follow_transitions(successors_, states);
    while (states != 0 && offset < data.size() &&
           (allowed & states_by_byte_[data[offset]]) == states)
      ++offset;
  }
  if (allowed != 0) result.start = 0;
  step_budget -= offset / kLoopBytesPerStep;
  return result;
}

RegexAutomaton::Result RegexAutomaton::run_backwards(std::string_view bytes,
                                                     std::int64_t& step_budget) const {
  const ByteView data = get_text_bytes(bytes);
  Result result;
  States allowed = ~States{0};
  std::size_t offset = data.size();
  for (; offset > 0 && step_budget >= 0; --step_budget) {
    const States states = allowed & states_by_byte_[data[--offset]];
    if (states == 0) break;
    allowed = follow_transitions(predecessors_, states);
    while (offset > 0 && (allowed & states_by_byte_[data[offset - 1]]) == states) --offset;
    if ((states & root_.first) != 0) result.start = offset;
  }
  step_budget -= (data.size() - offset) / kLoopBytesPerStep;
  return result;
}

}  // namespace chainkeeper::ids

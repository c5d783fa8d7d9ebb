#include "regular_expression.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <new>
#include <utility>

#include <fmt/format.h>
#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include "regex_automaton.h"
#include "regex_literals.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxBacktrackingBytes = 8 << 20;
constexpr std::int64_t kMatchSetupStepCount = 8;

// PCRE2's own match limit restarts at each start position, so steps are counted with automatic
// callouts. The JIT compiler is not used: step counts must be equal on every CPU.
constexpr std::uint32_t kBaseOptions =
    PCRE2_AUTO_CALLOUT | PCRE2_NEVER_UTF | PCRE2_NEVER_UCP | PCRE2_NO_DOTSTAR_ANCHOR;

std::uint32_t get_flag_option(char flag) {
  switch (flag) {
    case 'i':
      return PCRE2_CASELESS;
    case 's':
      return PCRE2_DOTALL;
    case 'm':
      return PCRE2_MULTILINE;
    case 'x':
      return PCRE2_EXTENDED;
    case 'A':
      return PCRE2_ANCHORED;
    case 'E':
      return PCRE2_DOLLAR_ENDONLY;
    case 'G':
      return PCRE2_UNGREEDY;
    default:
      throw UnsupportedRule("pcre",
                            fmt::format("the flag {} is not supported", quote_text({&flag, 1})));
  }
}

std::uint32_t get_pattern_info(const pcre2_code* code, std::uint32_t item) {
  std::uint32_t value = 0;
  pcre2_pattern_info(code, item, &value);
  return value;
}

// May report an assertion for a "^" that is a literal, which costs only speed.
bool find_start_assertion(std::string_view pattern) {
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (pattern.substr(index).starts_with("[^") || pattern[index] == '\\') {
      if (pattern.substr(index).starts_with("\\A")) return true;
      ++index;
    } else if (pattern[index] == '^') {
      return true;
    }
  }
  return false;
}

// Finds the constructs that can succeed because no byte follows: anchors, word boundaries, negative
// and conditional assertions, atomic groups, possessive repeats and verbs. It may report one that
// is a literal, which only delays a match at the end of a segment.
bool find_end_assertion(std::string_view pattern) {
  constexpr std::array<std::string_view, 13> kConstructs{
      "$", "\\b", "\\B", "\\z", "\\Z", "(?!", "(?(", "(?>", "(*", "*+", "++", "?+", "}+"};
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    const std::string_view rest = pattern.substr(index);
    const auto starts_rest = [&](auto text) {
      return text[0] == rest[0] && rest.starts_with(text);
    };
    if (std::ranges::any_of(kConstructs, starts_rest)) return true;
    if (pattern[index] == '\\') ++index;
  }
  return false;
}

// Returns an upper bound of the bytes before a match that `code` reads. PCRE2 reports only the
// longest single lookbehind, and nested ones add up (pcre2api(3), PCRE2_INFO_MAXLOOKBEHIND).
Position compute_lookbehind(const pcre2_code* code, std::string_view pattern) {
  Position group_count = 0;
  for (const std::string_view opening : {"(?<=", "(?<!", "(?<*", "lb:", "lookbehind:"}) {
    for (std::size_t index = pattern.find(opening); index != std::string_view::npos;
         index = pattern.find(opening, index + 1)) {
      ++group_count;
    }
  }
  // These read one more byte. PCRE2 does not count that of a multiline "^" at all.
  const bool reads_previous_byte = find_start_assertion(pattern) ||
                                   pattern.find("\\b") != std::string_view::npos ||
                                   pattern.find("\\B") != std::string_view::npos;
  const Position longest = get_pattern_info(code, PCRE2_INFO_MAXLOOKBEHIND);
  return std::max(longest, longest * group_count + (reads_previous_byte ? 1 : 0));
}

std::shared_ptr<pcre2_code> compile_pattern(std::string_view pattern, std::uint32_t options) {
  int error = 0;
  PCRE2_SIZE error_offset = 0;
  pcre2_code* code = pcre2_compile(reinterpret_cast<PCRE2_SPTR>(pattern.data()), pattern.size(),
                                   options, &error, &error_offset, nullptr);
  if (code != nullptr) return {code, pcre2_code_free};
  if (error == PCRE2_ERROR_HEAP_FAILED) throw std::bad_alloc();
  std::array<PCRE2_UCHAR, 256> buffer{};
  pcre2_get_error_message(error, buffer.data(), buffer.size());
  const char* message = reinterpret_cast<const char*>(buffer.data());
  if (error == PCRE2_ERROR_PATTERN_TOO_LARGE) throw UnsupportedRule("pcre", message);
  throw RuleSyntaxError(fmt::format("{} at offset {} of the pattern", message, error_offset));
}

// PCRE2 10.42 reports no partial match that starts with ".{9}" and is shorter, but does so for an
// equal class. `source` starts as a copy of `pattern`, which `node` refers to.
void replace_counted_dots(const RegexNode& node, std::string_view pattern, std::string& source) {
  if (node.has_count && node.text == ".")
    source.replace(node.text.data() - pattern.data(), 1, "[\\s\\S]");
  for (auto index = node.children.size(); index-- > 0;)
    replace_counted_dots(node.children[index], pattern, source);
}

bool may_vary_in_length(const RegexNode& node) {
  return node.is_optional || node.is_repeated || node.kind == RegexNode::Kind::kAlternation ||
         node.kind == RegexNode::Kind::kUnknown ||
         std::ranges::any_of(node.children, may_vary_in_length);
}

struct StepCounter {
  std::int64_t& step_budget;
  std::size_t offset;  // At the previous callout.
};

// A repeat reads many bytes between two callouts, so the distance counts too.
int count_step(pcre2_callout_block* block, void* data) {
  constexpr std::size_t kBytesPerStep = 16;
  auto& counter = *static_cast<StepCounter*>(data);
  const std::size_t previous = std::exchange(counter.offset, block->current_position);
  counter.step_budget -= 1 + (counter.offset - std::min(previous, counter.offset)) / kBytesPerStep;
  return counter.step_budget < 0 ? PCRE2_ERROR_CALLOUT : 0;
}

struct MatchScratch {
  MatchScratch() {
    if (!data || !context) throw std::bad_alloc();
    pcre2_set_heap_limit(context.get(), 2 * kMaxBacktrackingBytes / 1024);
  }

  std::unique_ptr<pcre2_match_data, void (*)(pcre2_match_data*)> data{
      pcre2_match_data_create(2, nullptr), pcre2_match_data_free};
  std::unique_ptr<pcre2_match_context, void (*)(pcre2_match_context*)> context{
      pcre2_match_context_create(nullptr), pcre2_match_context_free};
};

// Returns the status of pcre2_match, and its match data, which is valid until the next call.
std::pair<int, pcre2_match_data*> run_pcre2(const pcre2_code* code, std::string_view bytes,
                                            std::size_t start_offset, std::uint32_t options,
                                            std::int64_t& step_budget) {
  // PCRE2 tests a heap limit only when it enlarges the frame vector, which the match data keeps. So
  // a pattern with its own limit gets a new vector, and the others reach a depth limit first.
  thread_local MatchScratch scratch;
  if (std::uint32_t limit = 0; pcre2_pattern_info(code, PCRE2_INFO_HEAPLIMIT, &limit) == 0) {
    scratch = {};
  }
  std::size_t frame_size = 1;
  pcre2_pattern_info(code, PCRE2_INFO_FRAMESIZE, &frame_size);
  pcre2_set_depth_limit(scratch.context.get(), kMaxBacktrackingBytes / frame_size);
  step_budget -= kMatchSetupStepCount;
  StepCounter counter{step_budget, start_offset};
  pcre2_set_callout(scratch.context.get(), count_step, &counter);
  const int status = pcre2_match(code, reinterpret_cast<PCRE2_SPTR>(bytes.data()), bytes.size(),
                                 start_offset, options, scratch.data.get(), scratch.context.get());
  if (status == PCRE2_ERROR_NOMEMORY) throw std::bad_alloc();
  if (status < 0 && status != PCRE2_ERROR_PARTIAL && status != PCRE2_ERROR_NOMATCH)
    step_budget = -1;
  return {status, scratch.data.get()};
}

// Lets PCRE2 decide which bytes a node matches.
std::bitset<256> list_matching_bytes(const RegexNode& node, std::uint32_t options) {
  std::bitset<256> bytes;
  if (node.kind == RegexNode::Kind::kByte) {
    const bool ignores_case = (options & PCRE2_CASELESS) != 0;
    bytes.set(static_cast<std::uint8_t>(ignores_case ? to_lower(node.byte) : node.byte));
    return bytes.set(static_cast<std::uint8_t>(ignores_case ? to_upper(node.byte) : node.byte));
  }
  const auto code = compile_pattern(node.text, options);
  std::int64_t step_budget = kUnbounded;
  for (std::size_t byte = 0; byte < bytes.size(); ++byte) {
    bytes[byte] = run_pcre2(code.get(), std::string(1, byte), 0, 0, step_budget).first > 0;
  }
  return bytes;
}

}  // namespace

// The pattern up to its required literals. Most patterns never run, so its automaton is made late.
struct Regex::Head {
  std::string pattern;
  std::uint32_t options = 0;
  std::once_flag is_compiled;
  std::unique_ptr<const RegexAutomaton> automaton;
};

Regex::Regex(std::string_view pattern, std::string_view flags) {
  std::uint32_t options = kBaseOptions;
  for (const char flag : flags) options |= get_flag_option(flag);
  const auto tree = (options & PCRE2_EXTENDED) == 0 ? parse_regex(pattern) : std::nullopt;
  has_variable_length_ = pattern.find_first_of("*+?{|") != std::string_view::npos &&
                         (!tree || may_vary_in_length(*tree));
  std::string source(pattern);
  if (tree && (options & PCRE2_DOTALL) != 0) replace_counted_dots(*tree, pattern, source);
  code_ = compile_pattern(source, options);
  is_anchored_ = (get_pattern_info(code_.get(), PCRE2_INFO_ALLOPTIONS) & PCRE2_ANCHORED) != 0;
  has_start_assertion_ = is_anchored_ || find_start_assertion(pattern);
  has_end_assertion_ = find_end_assertion(pattern);
  ignores_case_ = (options & PCRE2_CASELESS) != 0;
  if (!is_anchored_) lookbehind_ = compute_lookbehind(code_.get(), pattern);
  if (!tree) return;
  if (is_anchored_) {
    const auto [bytes, offset] = find_fixed_literal(*tree);
    guard_ = {{ignores_case_ ? to_lowercase(bytes) : bytes, ignores_case_},
              {static_cast<Position>(offset), static_cast<Position>(offset + bytes.size())}};
  } else {
    prefixes_ = find_regex_prefixes(
        *tree, [&](const RegexNode& node) { return list_matching_bytes(node, options); });
  }
  for (const std::string& bytes : find_required_literals(*tree).literals) {
    required_literals_.push_back({ignores_case_ ? to_lowercase(bytes) : bytes, ignores_case_});
  }
  if (required_literals_.empty()) return;
  head_ = std::make_shared<Head>();
  head_->pattern = pattern;
  head_->options = options;
}

const RegexAutomaton* Regex::find_head_automaton() const {
  if (!head_) return nullptr;
  std::call_once(head_->is_compiled, [&] {
    RegexNode tree = parse_regex(head_->pattern).value_or(RegexNode{});
    tree.children.resize(find_required_literals(tree).child_count);
    const auto automaton = RegexAutomaton::compile(
        tree, [&](const RegexNode& node) { return list_matching_bytes(node, head_->options); });
    if (automaton) head_->automaton = std::make_unique<RegexAutomaton>(*automaton);
  });
  return head_->automaton.get();
}

bool Regex::may_have_required_literal(std::string_view bytes, std::int64_t& step_budget) const {
  return required_literals_.empty() ||
         std::ranges::any_of(required_literals_, [&](const Literal& literal) {
           const std::size_t offset = find_literal(bytes, literal);
           step_budget -= count_search_steps(std::min(offset, bytes.size()));
           return offset != std::string_view::npos;
         });
}

Regex::Result Regex::search(const Subject& subject, std::size_t start_offset,
                            std::int64_t& step_budget) const {
  const std::string_view rest = subject.bytes.substr(start_offset);
  if (!is_anchored_) {
    if (may_have_required_literal(rest, step_budget))
      return search_with_pcre2(subject, start_offset, step_budget);
    if (!subject.can_grow) return {};
  }
  const RegexAutomaton* automaton = find_head_automaton();
  if (automaton == nullptr) return search_with_pcre2(subject, start_offset, step_budget);
  const auto head = is_anchored_ ? automaton->run_forwards(rest, step_budget)
                                 : automaton->run_backwards(rest, step_budget);
  if (step_budget < 0) return {};
  if (head.may_be_complete) return search_with_pcre2(subject, start_offset, step_budget);
  // No match is complete, and an unfinished one ends within the head.
  if (!head.start || !subject.can_grow) return {};
  start_offset += *head.start;
  if (automaton->is_exact()) {
    return {Outcome::kIncomplete, {static_cast<Position>(start_offset), std::ssize(subject.bytes)}};
  }
  Subject partial_subject = subject;
  partial_subject.prefers_partial_match = true;
  return search_with_pcre2(partial_subject, start_offset, step_budget);
}

Regex::Result Regex::search_with_pcre2(const Subject& subject, std::size_t start_offset,
                                       std::int64_t& step_budget) const {
  // Hard partial matching would also delay a match that more bytes can only lengthen.
  const bool is_hard = subject.prefers_partial_match || (subject.is_open && has_end_assertion_);
  std::uint32_t options = subject.is_buffer_start ? 0 : PCRE2_NOTBOL;
  if (subject.can_grow) options |= is_hard ? PCRE2_PARTIAL_HARD : PCRE2_PARTIAL_SOFT;
  const auto [status, data] =
      run_pcre2(code_.get(), subject.bytes, start_offset, options, step_budget);
  if (status < 0 && status != PCRE2_ERROR_PARTIAL) return {};
  // The start character, unlike the first offset, is not moved by "\K".
  return {status < 0 ? Outcome::kIncomplete : Outcome::kMatch,
          {static_cast<Position>(pcre2_get_startchar(data)),
           static_cast<Position>(pcre2_get_ovector_pointer(data)[1])}};
}

std::optional<std::string_view> Regex::find_capture(std::string_view bytes,
                                                    std::int64_t& step_budget) const {
  const auto [status, data] = run_pcre2(code_.get(), bytes, 0, 0, step_budget);
  if (status < 2) return std::nullopt;
  const PCRE2_SIZE* offsets = pcre2_get_ovector_pointer(data);
  return bytes.substr(offsets[2], offsets[3] - offsets[2]);
}

std::uint32_t Regex::count_capture_groups() const {
  return get_pattern_info(code_.get(), PCRE2_INFO_CAPTURECOUNT);
}

}  // namespace chainkeeper::ids

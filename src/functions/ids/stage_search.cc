#include "stage_search.h"

#include <algorithm>
#include <string>

#include "literal_search.h"
#include "number_field.h"
#include "plan_search.h"
#include "transform.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kNotFound = std::string_view::npos;

constexpr Position kDecodedBytesPerStep = 8;

Position to_distance(std::uint64_t value) {
  return static_cast<Position>(std::min<std::uint64_t>(value, kUnbounded / 4));
}

// A backtracking matcher.
class StageSearch {
 public:
  StageSearch(const Stage& stage, const Window& window, SearchState& state)
      : stage_(stage), window_(window), state_(state) {}

  StageResult search(Position cursor) {
    if (stage_.is_at_start) {
      if (std::max(cursor, window_.begin) > window_.origin) return {};
      if (window_.get_end() < window_.origin) return {.resume_position = window_.get_end()};
    }
    first_start_ =
        std::max(cursor, window_.begin + (window_.is_continuation ? stage_.lookbehind : 0));
    match_.begin = window_.origin;
    undecided_start_ = stage_.is_at_start ? window_.origin : window_.get_end();
    const Outcome outcome = run_checks(0, stage_.is_at_start ? window_.origin : cursor);
    if (state_.step_budget < 0) return {.resume_position = window_.get_end()};
    if (outcome == Outcome::kMatch) return {.match = match_, .may_grow = may_grow_};
    if (outcome == Outcome::kMismatch ||
        (!awaits_message_end_ && window_.get_end() - window_.origin >= stage_.decision_limit)) {
      return {};
    }
    return {.resume_position = undecided_start_ - stage_.retained_lookbehind,
            .awaits_message_end = awaits_message_end_};
  }

 private:
  bool is_lead(std::size_t index) const { return index == 0 && !stage_.is_at_start; }

  std::uint64_t get_value(const Operand& operand) const {
    return operand.variable_index ? state_.variables[*operand.variable_index] : operand.constant;
  }

  Position get_distance(const Operand& operand) const {
    return operand.variable_index ? to_distance(get_value(operand)) : operand.constant;
  }

  Outcome run_checks(std::size_t index, Position cursor) {
    if (index == stage_.checks.size()) {
      match_.end = cursor;
      return Outcome::kMatch;
    }
    if (--state_.step_budget < 0) return Outcome::kMismatch;
    const PayloadCheck& check = stage_.checks[index];
    const Position start =
        (check.is_relative ? cursor : window_.origin) + get_distance(check.offset);
    return std::visit(
        [&](const auto& condition) { return run_check(condition, index, cursor, start); },
        check.condition);
  }

  Outcome continue_if(bool is_true, std::size_t index, Position cursor) {
    return is_true != stage_.checks[index].is_negated ? run_checks(index + 1, cursor)
                                                      : Outcome::kMismatch;
  }

  // Runs the checks after the one at `index`, which holds only because bytes are absent. If
  // `can_be_refuted`, those bytes may still arrive.
  Outcome continue_on_absence(bool can_be_refuted, std::size_t index, Position cursor) {
    const Outcome outcome = run_checks(index + 1, cursor);
    if (outcome != Outcome::kMatch || !can_be_refuted || !window_.is_open) return outcome;
    awaits_message_end_ = true;
    return Outcome::kIncomplete;
  }

  // Returns the position at which a negated search ends.
  Position get_negation_limit() const {
    return match_.begin - stage_.retained_lookbehind + window_.match_span;
  }

  // Runs the checks after the search at `index`, which has found `found`.
  Outcome continue_after(std::size_t index, Range found, bool must_end_buffer = false) {
    if (is_lead(index)) match_.begin = found.begin;
    const Outcome outcome = continue_on_absence(must_end_buffer, index, found.end);
    if (outcome == Outcome::kIncomplete) record_undecided(index, found.begin);
    return outcome;
  }

  void record_undecided(std::size_t index, Position start) {
    if (is_lead(index)) undecided_start_ = std::min(undecided_start_, start);
  }

  std::optional<Range> find_content(const Content& content, Range range) {
    if (content.must_end_buffer) {
      range.begin = std::max(range.begin, window_.get_end() - std::ssize(content.literal.bytes));
    }
    return find_in_window(content.literal, range);
  }

  std::optional<Range> find_in_window(const Literal& literal, Range range) {
    const auto size = static_cast<Position>(literal.bytes.size());
    range.end = std::min(range.end, window_.get_end());
    if (range.get_size() < size || state_.step_budget < 0) return std::nullopt;
    const std::size_t offset = find_literal(window_.get_bytes(range), literal);
    state_.step_budget -= count_search_steps(std::min<std::size_t>(offset, range.get_size()));
    if (offset == kNotFound) return std::nullopt;
    range.begin += static_cast<Position>(offset);
    return Range{range.begin, range.begin + size};
  }

  // Returns the first position in `range` from which the window ends with a part of `literal`.
  std::optional<Position> find_partial_literal(const Literal& literal, Range range) const {
    if (!window_.can_grow()) return std::nullopt;
    const Position end = window_.get_end();
    const Position last_start = range.end - std::ssize(literal.bytes);
    Position start = std::max(range.begin, end - std::ssize(literal.bytes) + 1);
    if (start < end && start <= last_start)
      start += static_cast<Position>(find_literal_prefix(window_.get_bytes({start, end}), literal));
    return start <= last_start ? std::optional(start) : std::nullopt;
  }

  Outcome run_negated_content(const Content& content, std::size_t index, Position cursor,
                              Range range) {
    range.end = std::min(range.end, get_negation_limit());
    if (!find_content(content, range)) {
      return continue_on_absence(find_partial_literal(content.literal, range).has_value(), index,
                                 cursor);
    }
    // With more bytes, the literal would no longer end the buffer.
    return content.must_end_buffer ? Outcome::kIncomplete : Outcome::kMismatch;
  }

  Outcome run_check(const Content& content, std::size_t index, Position cursor, Position start) {
    Range range{std::max(start, window_.begin),
                content.depth ? start + get_distance(*content.depth) : kUnbounded};
    if (stage_.checks[index].is_negated) return run_negated_content(content, index, cursor, range);
    if (is_lead(index)) {
      // In a stream that was joined midway, bytes before the origin may arrive late.
      if (!stage_.checks[0].is_relative && !content.depth && start == window_.origin) {
        range.begin = window_.begin;
      }
      range.begin = std::max(range.begin, first_start_);
    }
    Outcome outcome = Outcome::kMismatch;
    while (const auto found = find_content(content, range)) {
      outcome = std::max(outcome, continue_after(index, *found, content.must_end_buffer));
      if (outcome == Outcome::kMatch) return outcome;
      range.begin = found->begin + 1;
    }
    const auto partial_start = find_partial_literal(content.literal, range);
    if (!partial_start) return outcome;
    record_undecided(index, *partial_start);
    return Outcome::kIncomplete;
  }

  // Returns the first position at which a match, or a partial one, can start. PCRE2 would try every
  // position before it, which is far slower than a search for a literal.
  Position find_first_trigger() {
    Position first = window_.get_end();
    if (stage_.triggers.empty() || first_start_ >= first) return first_start_;
    for (const Literal& trigger : stage_.triggers) {
      const Range range{first_start_, first + std::ssize(trigger.bytes)};
      const auto found = find_in_window(trigger, range);
      first = found ? found->begin : find_partial_literal(trigger, range).value_or(first);
    }
    return first;
  }

  // Returns the offset in `subject` of a partial match that has priority over every complete one.
  std::optional<Position> find_partial_regex(const Regex& regex, Regex::Subject subject,
                                             Position start_offset) {
    subject.prefers_partial_match = true;
    const Regex::Result result = regex.search(subject, start_offset, state_.step_budget);
    if (result.outcome != Outcome::kIncomplete) return std::nullopt;
    return result.range.begin;
  }

  // An exhausted budget must not cancel the match at `start_offset`.
  bool can_lengthen(const Regex& regex, const Regex::Subject& subject, Position start_offset) {
    const bool is_partial = find_partial_regex(regex, subject, start_offset) == start_offset;
    state_.step_budget = std::max<std::int64_t>(state_.step_budget, 0);
    return is_partial;
  }

  Outcome run_negated_regex(const Regex& regex, std::size_t index, Position cursor,
                            Position start) {
    const bool is_at_limit = get_negation_limit() <= window_.get_end();
    const Position end = std::max(start, std::min(get_negation_limit(), window_.get_end()));
    const Regex::Subject subject{window_.get_bytes({start, end}), true,
                                 window_.is_open || is_at_limit};
    const Outcome outcome = regex.search(subject, 0, state_.step_budget).outcome;
    if (outcome == Outcome::kMatch) return Outcome::kMismatch;
    const bool can_match_later =
        outcome == Outcome::kIncomplete || !regex.is_anchored() || subject.bytes.empty();
    return continue_on_absence(can_match_later && !is_at_limit, index, cursor);
  }

  Outcome run_check(const Regex& regex, std::size_t index, Position cursor, Position start) {
    const Position end = window_.get_end();
    const Position subject_begin = is_lead(index) ? window_.begin : start;
    if (subject_begin < window_.begin) return Outcome::kMismatch;
    if (stage_.checks[index].is_negated) return run_negated_regex(regex, index, cursor, start);
    const Regex::Subject subject{
        window_.get_bytes({subject_begin, end}), !is_lead(index) || subject_begin == window_.origin,
        window_.is_open, /*prefers_partial_match=*/false, window_.can_grow()};
    Outcome outcome =
        regex.is_anchored() && !subject.bytes.empty() ? Outcome::kMismatch : Outcome::kIncomplete;
    bool may_hide_partial_match =
        window_.can_grow() && !(window_.is_open && regex.has_end_assertion());
    for (Position next = is_lead(index) ? find_first_trigger() : start;
         next <= end && state_.step_budget >= 0;) {
      const Regex::Result result = regex.search(subject, next - subject_begin, state_.step_budget);
      if (result.outcome == Outcome::kMismatch) break;
      const Range found{subject_begin + result.range.begin, subject_begin + result.range.end};
      if (result.outcome == Outcome::kIncomplete) {
        awaits_message_end_ |= window_.is_open && regex.has_end_assertion();
        record_undecided(index, found.begin);
        return Outcome::kIncomplete;
      }
      outcome = std::max(outcome, continue_after(index, found));
      if (outcome == Outcome::kMatch) {
        may_grow_ |= index + 1 == stage_.checks.size() && !stage_.is_at_start && window_.is_open &&
                     window_.match_span != kUnbounded &&
                     can_lengthen(regex, subject, result.range.begin);
        break;
      }
      // More bytes may lengthen the match, or let a longer alternative succeed.
      if (found.end == end) {
        record_undecided(index, found.begin);
        outcome = Outcome::kIncomplete;
      }
      // PCRE2 returned `found` even if a longer or earlier match is partial. The first such match
      // retains the bytes of all later ones.
      if (may_hide_partial_match && (is_lead(index) || outcome == Outcome::kMismatch)) {
        if (const auto offset = find_partial_regex(regex, subject, next - subject_begin)) {
          record_undecided(index, subject_begin + *offset);
          outcome = Outcome::kIncomplete;
          may_hide_partial_match = false;
        }
      }
      if (regex.is_anchored()) break;
      next = found.begin + 1;
    }
    return outcome;
  }

  Outcome run_check(const DataAt& data_at, std::size_t index, Position cursor, Position start) {
    const bool has_data = start + (data_at.is_byte_count ? 0 : 1) <= window_.get_end();
    if (has_data) return continue_if(true, index, cursor);
    return stage_.checks[index].is_negated ? continue_on_absence(true, index, cursor)
                                           : Outcome::kIncomplete;
  }

  // For an `outcome` that was computed from where the window ends, which more bytes would change.
  Outcome await_buffer_end(Outcome outcome) {
    if (outcome == Outcome::kMatch && !window_.is_open) return outcome;
    awaits_message_end_ |= outcome == Outcome::kMatch;
    return Outcome::kIncomplete;
  }

  // Reads `field` at `start` and returns `use(value, end)`.
  template <typename Use>
  Outcome use_number(const NumberField& field, Position start, Use use) {
    const Position size = get_distance(field.byte_count);
    if (start < window_.begin || size > field.get_max_byte_count()) return Outcome::kMismatch;
    if (start + size > window_.get_end()) return Outcome::kIncomplete;
    const bool is_delimited = field.is_text && size == 0;
    const Range range{start, start + (is_delimited ? field.get_max_byte_count() : size)};
    const std::string_view bytes = window_.get_bytes(range);
    const auto number = read_number(bytes, field);
    const Outcome outcome =
        number ? use(number->value, start + number->byte_count) : Outcome::kMismatch;
    const bool may_continue = range.end > window_.get_end() && can_extend_number(bytes, field);
    return may_continue ? await_buffer_end(outcome) : outcome;
  }

  Outcome run_check(const ByteTest& test, std::size_t index, Position cursor, Position start) {
    return use_number(test.field, start, [&](std::uint64_t value, Position /*end*/) {
      return continue_if(compare_numbers(value, test.comparison, get_value(test.value)), index,
                         cursor);
    });
  }

  Outcome run_check(const ByteJump& jump, std::size_t index, Position /*cursor*/, Position start) {
    return use_number(jump.field, start, [&](std::uint64_t value, Position base) {
      if (jump.base == ByteJump::Base::kBeginning) base = window_.origin;
      if (jump.base == ByteJump::Base::kEnd) base = window_.get_end();
      // As in Suricata, a jump to before the buffer ends at its start.
      const Position target = std::max(base + to_distance(value) + jump.post_offset, window_.begin);
      if (target > window_.get_end()) return Outcome::kIncomplete;
      const Outcome outcome = run_checks(index + 1, target);
      return jump.base == ByteJump::Base::kEnd ? await_buffer_end(outcome) : outcome;
    });
  }

  Outcome run_check(const ByteExtract& extract, std::size_t index, Position /*cursor*/,
                    Position start) {
    return use_number(extract.field, start, [&](std::uint64_t value, Position end) {
      const auto result =
          apply_arithmetic(extract.arithmetic, value, get_value(extract.arithmetic.right));
      if (!result) return Outcome::kMismatch;
      state_.variables[extract.variable_index] = *result;
      return run_checks(index + 1, end);
    });
  }

  // This is the last check of its stage.
  Outcome run_check(const Base64Decode& decode, std::size_t index, Position cursor,
                    Position start) {
    if (start < window_.begin) return Outcome::kMismatch;
    if (start >= window_.get_end()) return Outcome::kIncomplete;
    thread_local std::string decoded;
    decoded.clear();
    const std::string_view text = window_.get_bytes({start, start + decode.max_byte_count});
    const auto size = static_cast<Position>(decode_base64(text, decoded));
    state_.step_budget -= size / kDecodedBytesPerStep;
    const bool may_continue = size == std::ssize(text) && size < decode.max_byte_count;
    const Window window{.bytes = decoded, .is_open = may_continue && window_.is_open};
    PlanSearch search(*decode.plan, window, state_);
    if (!decoded.empty() && search.find_in_buffer()) return run_checks(index + 1, cursor);
    awaits_message_end_ |= search.awaits_message_end();
    return may_continue ? Outcome::kIncomplete : Outcome::kMismatch;
  }

  const Stage& stage_;
  const Window& window_;
  SearchState& state_;
  Position first_start_ = 0;
  Position undecided_start_ = 0;
  Range match_;
  bool awaits_message_end_ = false;
  bool may_grow_ = false;
};

}  // namespace

StageResult search_stage(const Stage& stage, const Window& window, Position cursor,
                         SearchState& state) {
  return StageSearch(stage, window, state).search(cursor);
}

}  // namespace chainkeeper::ids

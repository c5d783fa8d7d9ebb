#include "match_plan.h"

#include <algorithm>
#include <array>
#include <span>
#include <tuple>
#include <utility>

#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

using CheckList = std::vector<PayloadCheck>;

// A stage that runs from the start of the stream and has an unbounded search is undecided in every
// flow, and all of them retain their first bytes.
constexpr Position kUndecidedStartBytes = 8 << 10;

const NumberField* find_number_field(const PayloadCheck& check) {
  if (const auto* test = check.get_if<ByteTest>()) return &test->field;
  if (const auto* jump = check.get_if<ByteJump>()) return &jump->field;
  if (const auto* extract = check.get_if<ByteExtract>()) return &extract->field;
  return nullptr;
}

using VariableFlags = std::array<bool, kMaxVariableCount>;

// Whether `checks` uses a variable that neither it nor `is_set` defines.
bool imports_variables(const CheckList& checks, VariableFlags is_set = {}) {
  const auto is_imported = [&](const Operand& operand) {
    return operand.variable_index && !is_set[*operand.variable_index];
  };
  for (const PayloadCheck& check : checks) {
    const auto* content = check.get_if<Content>();
    const auto* test = check.get_if<ByteTest>();
    const auto* extract = check.get_if<ByteExtract>();
    const auto* decode = check.get_if<Base64Decode>();
    const NumberField* field = find_number_field(check);
    // A plan that imports variables has one stage.
    if (is_imported(check.offset) || (content && content->depth && is_imported(*content->depth)) ||
        (test && is_imported(test->value)) || (field && is_imported(field->byte_count)) ||
        (extract && is_imported(extract->arithmetic.right)) ||
        (decode && decode->plan->imports_variables &&
         imports_variables(decode->plan->chains[0].stages[0].checks, is_set))) {
      return true;
    }
    if (extract) is_set[extract->variable_index] = true;
  }
  return false;
}

bool jumps_from(const PayloadCheck& check, ByteJump::Base base) {
  const auto* jump = check.get_if<ByteJump>();
  return jump != nullptr && jump->base == base;
}

bool jumps_from_beginning(const CheckList& checks) {
  return std::ranges::any_of(checks, [](const PayloadCheck& check) {
    return jumps_from(check, ByteJump::Base::kBeginning);
  });
}

bool is_self_contained(const CheckList& checks) {
  return !imports_variables(checks) && !jumps_from_beginning(checks);
}

// Whether `checks` starts with a content that may be anywhere, and never refers to the start.
bool is_floating(const CheckList& checks) {
  const PayloadCheck& lead = checks.front();
  const auto* content = lead.get_if<Content>();
  return content != nullptr && !lead.is_negated && !content->depth && lead.offset.constant == 0 &&
         !lead.offset.variable_index && !jumps_from_beginning(checks);
}

std::vector<CheckList> group_relative_checks(const CheckList& checks) {
  std::vector<CheckList> groups;
  std::size_t cursor_group = 0;
  for (const PayloadCheck& check : checks) {
    if (check.is_relative) {
      groups[cursor_group].push_back(check);
      continue;
    }
    if (check.moves_cursor()) cursor_group = groups.size();
    groups.push_back({check});
  }
  return groups;
}

// Whether `check` searches all of the buffer after some position.
bool is_unbounded_search(const PayloadCheck& check) {
  if (const auto* content = check.get_if<Content>()) return !content->depth;
  const auto* regex = check.get_if<Regex>();
  return regex != nullptr && !regex->is_anchored();
}

bool can_start_stage(const PayloadCheck& check) {
  const auto* regex = check.get_if<Regex>();
  return is_unbounded_search(check) && !check.is_negated && check.offset.constant >= 0 &&
         (regex == nullptr || !regex->depends_on_subject_start());
}

// Whether the checks after `check` need its result or its bytes, and so belong to its stage.
bool binds_later_checks(const PayloadCheck& check) {
  return check.get_if<ByteExtract>() != nullptr || (check.is_negated && check.is_search()) ||
         jumps_from(check, ByteJump::Base::kEnd);
}

// Sets `lookbehind`, `span` and `min_advance`. A variable or a jump counts as zero, its minimum.
void measure_stage(Stage& stage) {
  Position lowest_cursor = 0;
  Position highest_cursor = 0;
  for (const PayloadCheck& check : stage.checks) {
    const bool is_lead = &check == stage.checks.data() && !stage.is_at_start;
    const Position offset = is_lead ? 0 : check.offset.constant;
    Position lowest = offset + (check.is_relative ? lowest_cursor : 0);
    Position highest = offset + (check.is_relative ? highest_cursor : 0);
    stage.lookbehind = std::max(stage.lookbehind, -lowest);
    if (const auto* content = check.get_if<Content>()) {
      const auto size = static_cast<Position>(content->literal.bytes.size());
      lowest += size;
      highest += is_lead || !content->depth ? size : std::max(size, content->depth->constant);
    } else if (const NumberField* field = find_number_field(check)) {
      const auto* jump = check.get_if<ByteJump>();
      const Position size = field->byte_count.constant;
      const bool is_variable = field->byte_count.variable_index || (field->is_text && size == 0);
      lowest += (field->is_text ? 1 : size) + (jump != nullptr ? jump->post_offset : 0);
      highest += is_variable ? field->get_max_byte_count() : size;
    } else if (const auto* regex = check.get_if<Regex>(); regex != nullptr && is_lead) {
      stage.lookbehind = regex->get_lookbehind();
    }
    stage.span = std::max(stage.span, highest);
    if (check.moves_cursor()) std::tie(lowest_cursor, highest_cursor) = std::pair(lowest, highest);
    stage.lookbehind = std::max(stage.lookbehind, -lowest_cursor);
  }
  stage.min_advance = lowest_cursor;
}

// Sets `retained_lookbehind`. The window in which a stage matches is also searched for the later
// stages of its chain, and for the first stages of the next occurrence.
void propagate_lookbehind(MatchPlan& plan) {
  Position restart_lookbehind = 0;
  for (Chain& chain : plan.chains) {
    Position lookbehind = 0;
    for (auto stage = chain.stages.rbegin(); stage != chain.stages.rend(); ++stage) {
      lookbehind = std::max(stage->lookbehind, lookbehind - stage->min_advance);
      stage->retained_lookbehind = lookbehind;
    }
    if (!chain.is_negated && chain.get_start_limit() > 1) {
      restart_lookbehind = std::max(restart_lookbehind, lookbehind);
    }
  }
  for (Chain& chain : plan.chains) {
    if (chain.is_negated) continue;
    for (Stage& stage : chain.stages) {
      // PlanSearch starts the next occurrence at least one byte after the start of each stage.
      const Position advance = std::max<Position>(stage.min_advance, 1);
      stage.retained_lookbehind = std::max(stage.retained_lookbehind, restart_lookbehind - advance);
    }
  }
}

// With a lookbehind, all of a trigger but its last byte must fit in the tail together with it.
void choose_triggers(Stage& stage) {
  const Position max_size = static_cast<Position>(kTailBytes) + 1 - stage.retained_lookbehind;
  if (stage.is_at_start || max_size < static_cast<Position>(kMinSelectiveBytes)) return;
  if (const auto* regex = stage.checks.front().get_if<Regex>()) {
    for (std::string prefix : regex->get_prefixes()) {
      if (regex->ignores_case()) std::ranges::transform(prefix, prefix.begin(), to_lower);
      stage.triggers.push_back({std::move(prefix), regex->ignores_case()});
    }
  } else {
    stage.triggers.push_back(stage.checks.front().get_if<Content>()->literal);
  }
  for (Literal& trigger : stage.triggers) {
    const std::size_t limit = stage.retained_lookbehind == 0 ? kMaxTriggerBytes : max_size;
    trigger.bytes.resize(std::min(trigger.bytes.size(), limit));
  }
}

// Returns the literal that `check` finds at a bounded distance from the cursor.
std::optional<LiteralGuard> find_relative_guard(const PayloadCheck& check) {
  const Position offset = check.offset.constant;
  if (!check.is_relative || offset < 0 || check.offset.variable_index) return std::nullopt;
  if (const auto* content = check.get_if<Content>();
      content != nullptr && content->depth && !content->depth->variable_index) {
    return LiteralGuard{content->literal, {offset, offset + content->depth->constant}};
  }
  const auto* regex = check.get_if<Regex>();
  if (regex == nullptr || offset != 0 || regex->get_guard().literal.bytes.empty())
    return std::nullopt;
  return regex->get_guard();
}

// Chooses the longest literal at a bounded distance from the first content.
void choose_guard(Stage& stage) {
  const auto* lead = stage.checks.front().get_if<Content>();
  // A scan does not find the last occurrence of a run.
  if (lead == nullptr || stage.triggers.empty() || is_run(stage.triggers.front().bytes)) return;
  Position lowest_cursor = std::ssize(lead->literal.bytes);
  Position highest_cursor = lowest_cursor;
  for (const PayloadCheck& check : std::span(stage.checks).subspan(1)) {
    if (!check.moves_cursor()) continue;
    std::optional<LiteralGuard> guard = find_relative_guard(check);
    if (!guard) return;
    guard->offsets = {lowest_cursor + guard->offsets.begin, highest_cursor + guard->offsets.end};
    if (!stage.guard || guard->literal.bytes.size() > stage.guard->literal.bytes.size())
      stage.guard = guard;
    if (check.get_if<Content>() == nullptr) return;
    lowest_cursor = guard->offsets.begin + std::ssize(guard->literal.bytes);
    highest_cursor = guard->offsets.end;
  }
}

// Returns a size that no matching buffer reaches, or kUnbounded. Rules test a length field at the
// start with a jump that no data may follow.
Position find_size_limit(const CheckList& checks) {
  for (std::size_t index = 1; index < checks.size(); ++index) {
    const PayloadCheck& test = checks[index];
    if (!jumps_from(checks[index - 1], ByteJump::Base::kBeginning) ||
        test.get_if<DataAt>() == nullptr || !test.is_negated || test.offset.variable_index) {
      continue;
    }
    const ByteJump& jump = *checks[index - 1].get_if<ByteJump>();
    const NumberField& field = jump.field;
    if (field.byte_count.constant != 1 || field.byte_count.variable_index) continue;
    return Position{UINT8_MAX} * field.multiplier + field.alignment +
           std::max<Position>(jump.post_offset, 0) + std::max<Position>(test.offset.constant, 0);
  }
  return kUnbounded;
}

// `is_whole_rule` makes one stage, which runs from the start of the buffer.
Chain make_chain(CheckList checks, bool is_whole_rule, bool can_split) {
  Chain chain;
  PayloadCheck& lead = checks.front();
  const auto* regex = lead.get_if<Regex>();
  if (!is_whole_rule && lead.get_if<ByteTest>() == nullptr) {
    chain.is_negated = std::exchange(lead.is_negated, false);
  }
  chain.stages.push_back({.is_at_start = is_whole_rule || !lead.is_search() ||
                                         (regex != nullptr && regex->is_anchored())});
  for (PayloadCheck& check : checks) {
    if (can_split && &check != &lead && can_start_stage(check) &&
        chain.stages.size() < kMaxStageCount) {
      chain.stages.emplace_back();
    }
    can_split &= !binds_later_checks(check);
    chain.stages.back().checks.push_back(std::move(check));
  }
  for (Stage& stage : chain.stages) {
    measure_stage(stage);
    if (is_whole_rule && std::ranges::any_of(stage.checks, is_unbounded_search)) {
      stage.size_limit = find_size_limit(stage.checks);
      stage.decision_limit = std::min(kUndecidedStartBytes, stage.size_limit);
    }
  }
  return chain;
}

// Before the first match, the cursor is the start of the buffer.
void make_leading_checks_absolute(CheckList& checks) {
  for (PayloadCheck& check : checks) {
    check.is_relative = false;
    if (check.moves_cursor()) return;
  }
}

// Calls `visit(check, content)` for each content that every match of `plan` contains.
template <typename Visit>
void visit_required_contents(const MatchPlan& plan, Visit visit) {
  for (const Chain& chain : plan.chains) {
    if (chain.is_negated) continue;
    for (const Stage& stage : chain.stages) {
      for (const PayloadCheck& check : stage.checks) {
        const auto* content = check.get_if<Content>();
        if (content != nullptr && !check.is_negated) visit(check, *content);
      }
    }
  }
}

}  // namespace

Position Chain::get_start_limit() const {
  const Stage& stage = stages.front();
  if (stage.is_at_start) return 1;
  const PayloadCheck& lead = stage.checks.front();
  const auto* content = lead.get_if<Content>();
  if (content == nullptr || !content->depth) return kUnbounded;
  return lead.offset.constant + content->depth->constant -
         static_cast<Position>(content->literal.bytes.size()) + 1;
}

bool Chain::is_anchored() const {
  const PayloadCheck& lead = stages.front().checks.front();
  const auto* regex = lead.get_if<Regex>();
  return get_start_limit() != kUnbounded || lead.offset.constant != 0 ||
         (regex != nullptr && regex->has_start_assertion());
}

Position MatchPlan::get_lookbehind() const {
  Position lookbehind = 0;
  for (const Chain& chain : chains) {
    lookbehind = std::max(lookbehind, chain.stages.front().retained_lookbehind);
  }
  return lookbehind;
}

bool MatchPlan::is_anchored() const {
  return std::ranges::any_of(
      chains, [](const Chain& chain) { return !chain.is_negated && chain.is_anchored(); });
}

Position MatchPlan::get_min_size() const {
  Position min_size = 0;
  visit_required_contents(*this, [&](const PayloadCheck& check, const Content& content) {
    const Position offset = check.is_relative ? 0 : std::max<Position>(check.offset.constant, 0);
    min_size = std::max(min_size, offset + std::ssize(content.literal.bytes));
  });
  return min_size;
}

const Content* MatchPlan::find_best_content() const {
  const Content* best = nullptr;
  visit_required_contents(*this, [&](const PayloadCheck& /*check*/, const Content& content) {
    if (best == nullptr || is_more_selective(content, *best)) best = &content;
  });
  return best;
}

bool is_more_selective(const Content& content, const Content& other) {
  const auto get_rank = [](const Content& item) {
    const std::size_t size = item.literal.bytes.size();
    return std::pair(item.is_fast_pattern && size >= kMinSelectiveBytes, size);
  };
  return get_rank(content) > get_rank(other);
}

MatchPlan make_match_plan(std::vector<PayloadCheck> checks) {
  make_leading_checks_absolute(checks);
  std::vector<CheckList> groups = group_relative_checks(checks);
  MatchPlan plan{.imports_variables = imports_variables(checks)};
  if (std::ranges::all_of(groups, is_self_contained)) {
    for (CheckList& group : groups) {
      plan.chains.push_back(
          make_chain(std::move(group), /*is_whole_rule=*/false, /*can_split=*/true));
    }
  } else {
    // Floating groups that share variables form one stage, which starts at the first content.
    const bool is_whole_rule = !std::ranges::all_of(groups, is_floating);
    plan.chains.push_back(make_chain(std::move(checks), is_whole_rule, /*can_split=*/false));
  }
  propagate_lookbehind(plan);
  for (Chain& chain : plan.chains) {
    for (Stage& stage : chain.stages) {
      choose_triggers(stage);
      choose_guard(stage);
    }
  }
  std::ranges::stable_sort(plan.chains, {}, [](const Chain& chain) {
    const bool is_regex = chain.stages.front().checks.front().get_if<Regex>() != nullptr;
    return std::tuple(chain.is_negated, chain.get_start_limit(), is_regex);
  });
  return plan;
}

}  // namespace chainkeeper::ids

#include "flow_variables.h"

#include <algorithm>

#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

std::uint64_t make_uncertainty_mark(std::uint64_t name_hash) { return ~name_hash; }

}  // namespace

void FlowVariables::load(const BufferStore& buffers, const Inspection& inspection) {
  buffers.load(inspection.get_owner(Direction::kOutbound), BlobKind::kFlowbits, words_);
  has_ambiguous_roles_ = inspection.flow.has_ambiguous_roles;
}

void FlowVariables::store(BufferStore& buffers, Inspection& inspection) const {
  if (inspection.has_row() &&
      !buffers.store(inspection.get_owner(Direction::kOutbound), BlobKind::kFlowbits, words_)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
  }
}

bool FlowVariables::passes_tests(const Rule& rule) const {
  const auto passes = [&](const auto& option) {
    return !option.is_test() ||
           (is_uncertain(option) ? rule.action != Action::kPass : passes_test(option));
  };
  return std::ranges::all_of(rule.flowbits, passes) &&
         std::ranges::all_of(rule.flow_integers, passes);
}

void FlowVariables::apply_changes(const Rule& rule) {
  if (has_ambiguous_roles_) mark_uncertain_changes(rule);
  for (const Flowbit& bit : rule.flowbits) {
    if (bit.is_test()) continue;
    for (const std::uint64_t name_hash : bit.name_hashes) {
      const auto found = std::ranges::find(words_, name_hash);
      if (found == words_.end()) {
        if (bit.operation != BitOperation::kUnset) words_.push_back(name_hash);
      } else if (bit.operation != BitOperation::kSet) {
        words_.erase(found);
      }
    }
  }
  for (const FlowInteger& integer : rule.flow_integers) {
    if (!integer.is_test()) change_integer(integer);
  }
}

bool FlowVariables::is_uncertain(const Flowbit& bit) const {
  return std::ranges::any_of(
      bit.name_hashes, [&](std::uint64_t name_hash) { return has_uncertainty_mark(name_hash); });
}

bool FlowVariables::is_uncertain(const FlowInteger& integer) const {
  return has_uncertainty_mark(integer.name_hash) ||
         (integer.is_operand_variable && has_uncertainty_mark(integer.operand));
}

bool FlowVariables::has_uncertainty_mark(std::uint64_t name_hash) const {
  return has_ambiguous_roles_ && std::ranges::count(words_, make_uncertainty_mark(name_hash)) > 0;
}

// A rule that uses an uncertain variable makes its other changes uncertain too.
void FlowVariables::mark_uncertain_changes(const Rule& rule) {
  const auto is_uncertain_option = [&](const auto& option) { return is_uncertain(option); };
  if (!rule.depends_on_roles() && std::ranges::none_of(rule.flowbits, is_uncertain_option) &&
      std::ranges::none_of(rule.flow_integers, is_uncertain_option)) {
    return;
  }
  const auto add_mark = [&](std::uint64_t name_hash) {
    if (!has_uncertainty_mark(name_hash)) words_.push_back(make_uncertainty_mark(name_hash));
  };
  for (const Flowbit& bit : rule.flowbits) {
    if (!bit.is_test()) std::ranges::for_each(bit.name_hashes, add_mark);
  }
  for (const FlowInteger& integer : rule.flow_integers) {
    if (!integer.is_test()) add_mark(integer.name_hash);
  }
}

bool FlowVariables::passes_test(const Flowbit& bit) const {
  return std::ranges::any_of(bit.name_hashes, [&](std::uint64_t name_hash) {
    return (std::ranges::count(words_, name_hash) > 0) == (bit.operation == BitOperation::kIsSet);
  });
}

bool FlowVariables::passes_test(const FlowInteger& integer) const {
  using enum FlowInteger::Operation;
  const std::optional<std::uint32_t> value = find_integer(integer.name_hash);
  if (integer.operation != kCompare) return value.has_value() == (integer.operation == kIsSet);
  return value && compare_numbers(*value, integer.comparison, get_operand(integer));
}

void FlowVariables::change_integer(const FlowInteger& integer) {
  using enum FlowInteger::Operation;
  const std::optional<std::uint32_t> old_value = find_integer(integer.name_hash);
  const std::uint32_t base = integer.operation == kAssign ? 0 : old_value.value_or(0);
  const std::uint32_t operand = get_operand(integer);
  // Saturates, so that a count below zero does not pass a test for a large one.
  const std::uint32_t value = integer.operation == kSubtract
                                  ? base - std::min(operand, base)
                                  : base + std::min(operand, UINT32_MAX - base);
  const std::uint64_t name = std::uint64_t{integer.name_hash} << 32U;
  if (old_value) {
    std::ranges::replace(words_, name | *old_value, name | value);
  } else if (integer.operation != kSubtract) {
    words_.push_back(name | value);
  }
}

std::optional<std::uint32_t> FlowVariables::find_integer(std::uint32_t name_hash) const {
  const auto found =
      std::ranges::find_if(words_, [&](std::uint64_t word) { return word >> 32U == name_hash; });
  return found == words_.end() ? std::nullopt : std::optional<std::uint32_t>(*found);
}

std::uint32_t FlowVariables::get_operand(const FlowInteger& integer) const {
  return integer.is_operand_variable ? find_integer(integer.operand).value_or(0) : integer.operand;
}

}  // namespace chainkeeper::ids

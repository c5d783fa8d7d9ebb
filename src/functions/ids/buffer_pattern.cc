#include "buffer_pattern.h"

#include <algorithm>

#include "plan_search.h"
#include "rule_conditions.h"

namespace chainkeeper::ids {

std::optional<Content> BufferPattern::find_prefilter_content() const {
  std::optional<Content> best;
  if (matches_absent_buffer()) return best;
  for (const Part& part : parts) {
    const Content* content = part.plan.find_best_content();
    if (content == nullptr) continue;
    const auto literal = part.transforms.find_input_literal(content->literal);
    if (!literal) continue;
    const Content candidate{.literal = *literal, .is_fast_pattern = content->is_fast_pattern};
    if (!best || is_more_selective(candidate, *best)) best = candidate;
  }
  return best;
}

BufferPattern::Bounds BufferPattern::find_bounds(const Literal& literal) const {
  Bounds bounds;
  for (const Part& part : parts) {
    if (!part.transforms.is_empty()) continue;
    for (const NumberTest& test : part.size_tests) {
      if (test.comparison == Comparison::kEqual || test.comparison == Comparison::kLess ||
          test.comparison == Comparison::kLessOrEqual) {
        bounds.buffer_size = std::min(bounds.buffer_size, test.value);
      }
    }
    for (const Chain& chain : part.plan.chains) {
      const PayloadCheck& lead = chain.stages.front().checks.front();
      const auto* content = lead.get_if<Content>();
      if (chain.is_negated || lead.is_negated || lead.offset.variable_index || content == nullptr ||
          !content->depth || content->depth->variable_index) {
        continue;
      }
      const Position end = lead.offset.constant + content->depth->constant;
      if (content->literal == literal) bounds.literal_end = std::min(bounds.literal_end, end);
      if (content->must_end_buffer) bounds.buffer_size = std::min(bounds.buffer_size, end);
    }
  }
  return bounds;
}

bool BufferPattern::matches_buffer(std::string_view bytes, bool is_open, TransformScratch& scratch,
                                   SearchState& state) const {
  return absence != Absence::kRequired && std::ranges::all_of(parts, [&](const Part& part) {
           if (is_open && !part.size_tests.empty()) return false;
           const Window window{.bytes = part.transforms.apply(bytes, scratch, state),
                               .is_open = is_open};
           return passes_tests(part.size_tests, window.get_end()) &&
                  PlanSearch(part.plan, window, state).find_in_buffer();
         });
}

}  // namespace chainkeeper::ids

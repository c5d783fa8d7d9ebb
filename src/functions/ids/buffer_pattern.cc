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

#pragma once

#include <vector>

namespace chainkeeper {

// Appends `Element{fields...}` for the packet path. push_back would build it on the stack and copy
// it with wider loads, which wait until every earlier instruction, even a prefetch, has retired.
template <typename Element, typename... Fields>
[[gnu::always_inline]] inline void append_fields(std::vector<Element>& elements, Fields... fields) {
  elements.emplace_back() = Element{fields...};
}

}  // namespace chainkeeper

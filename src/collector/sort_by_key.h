#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace chainkeeper {

// A stable sort for large elements that are often in order already. It moves each at most once.
template <typename Element, typename GetKey>
void sort_by_key(std::vector<Element>& elements, GetKey get_key) {
  if (std::ranges::is_sorted(elements, {}, get_key)) return;
  std::vector<Element*> pointers;
  pointers.reserve(elements.size());
  for (Element& element : elements) pointers.push_back(&element);
  std::ranges::stable_sort(pointers, {},
                           [&](const Element* element) { return std::invoke(get_key, *element); });
  std::vector<Element> sorted;
  sorted.reserve(elements.size());
  for (Element* element : pointers) sorted.push_back(std::move(*element));
  elements = std::move(sorted);
}

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <string_view>

namespace chainkeeper::ids {

struct Classification {
  std::string_view class_type;
  std::string_view category;
  std::uint32_t severity = 3;
};

// Returns the conventional EVE category and severity of a `classtype`. An unknown one is its own
// category.
Classification get_classification(std::string_view class_type);

}  // namespace chainkeeper::ids

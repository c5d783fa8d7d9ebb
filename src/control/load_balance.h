// Evens out measured load among bins (leader slots or instances) that hold items (groups or
// partitions). A pure function.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

namespace chainkeeper {

// The load of each item in two consecutive measurement windows.
using LoadWindows = std::array<std::vector<double>, 2>;

struct LoadDistribution {
  std::vector<std::uint32_t> bins;  // By item.
  std::vector<bool> is_busy;        // By bin. Only a busy bin sheds load.
  // Whether the bin already has the item's state.
  std::function<bool(std::uint32_t item, std::uint32_t bin)> is_warm;
};

// Returns the new bin of each item. An overloaded bin exchanges one item for a lighter one, or
// gives one to a bin with fewer items, so item counts that were even stay even. It does so only if
// that helps in both windows. Each bin takes part in at most one change, and few bins do.
std::vector<std::uint32_t> rebalance_items(const LoadDistribution& distribution,
                                           const LoadWindows& loads);

}  // namespace chainkeeper

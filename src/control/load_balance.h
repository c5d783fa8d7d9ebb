// Evens out measured utilization among bins (leader slots or instances) that hold items
// (partitions). A pure function.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "control/balance.h"
#include "control/load_model.h"

namespace chainkeeper {

// Returns nothing if `item` may not move to `bin`.
using MoveCostFunction =
    std::function<std::optional<MoveCost>(std::uint32_t item, std::uint32_t bin)>;

// `item` goes from `source_bin` to `target_bin`, and a lighter item may go the other way.
struct Exchange {
  std::uint32_t item = 0;
  std::uint32_t source_bin = 0;
  std::uint32_t target_bin = 0;
  std::optional<std::uint32_t> returned_item;

  // Calls `move_item(item, bin)` for each item that moves.
  void apply(const auto& move_item) const {
    move_item(item, target_bin);
    if (returned_item) move_item(*returned_item, source_bin);
  }
};

// Returns the exchanges of one step. Each relieves an overloaded bin, and `model` predicts that it
// leaves both bins clearly less busy than that bin was, in each of `windows`, which have the same
// `bins`. A step is small, and has each item and each target at most once. Each `set_size`
// consecutive bins replicate each other's items, so an item enters another set only if all of its
// bins are less busy.
std::vector<Exchange> choose_exchanges(const LoadModel& model, std::span<const LoadWindow> windows,
                                       const MoveCostFunction& get_move_cost,
                                       std::size_t set_size = 1);

}  // namespace chainkeeper

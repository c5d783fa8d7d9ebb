// Evens out measured utilization among bins (leader slots or instances) that hold items (groups or
// partitions). A pure function.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

namespace chainkeeper {

// The means over one measurement window.
struct LoadWindow {
  std::vector<double> rates;         // By item, in packets per second.
  std::vector<double> utilizations;  // By bin, from 0 to 1.
};

enum class MoveKind : std::uint8_t {
  kWarm,
  kCopy,
  kDisruptive,  // Warm, but allowed only to relieve the item's own bin.
  kForbidden,
};

struct LoadDistribution {
  std::vector<std::uint32_t> bins;  // By item.
  // Each run of this many bins is a replica set: its members follow each other's items.
  std::uint32_t set_size = 1;
  std::vector<bool> accepts_load;  // By bin.
  std::function<MoveKind(std::uint32_t item, std::uint32_t bin)> classify_move;
};

// `item` goes from `source_bin` to `target_bin`, and a lighter item may go the other way.
struct Exchange {
  std::uint32_t item = 0;
  std::uint32_t source_bin = 0;
  std::uint32_t target_bin = 0;
  std::optional<std::uint32_t> returned_item;

  void apply_to(std::vector<std::uint32_t>& bins) const {
    bins[item] = target_bin;
    if (returned_item) bins[*returned_item] = source_bin;
  }
};

// Returns the exchanges of one step. Each relieves an overloaded bin, and is predicted to leave
// every bin that gains work less busy than that bin was, in each of `windows`. The prediction uses
// a bin's own utilization per packet, so a slow machine ends with fewer packets. A step is small,
// and has each item and each target at most once.
std::vector<Exchange> choose_exchanges(const LoadDistribution& distribution,
                                       std::span<const LoadWindow> windows);

}  // namespace chainkeeper

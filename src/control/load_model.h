// Explains the utilization of bins (leaders or instances) by the items (partitions) that they hold:
//
//   utilization = the bin's slowness * the sum of (item's cost per packet * item's packet rate)
//
// One placement cannot separate a slow bin from costly items, so each factor starts at 1 and they
// share the difference. Once an item has been measured in two bins, the measurements decide.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <vector>

namespace chainkeeper {

// The means over one measurement window.
struct LoadWindow {
  std::vector<std::uint32_t> bins;         // By item.
  std::vector<double> rates;               // By item, in packets per second.
  std::vector<double> utilizations;        // By bin, from 0 to 1.
  std::set<std::uint32_t> disturbed_bins;  // Their utilization is not that of their items.
};

// The factors are relative: 1 is a typical item or bin.
struct LoadModel {
  std::vector<double> packet_costs;  // By item.
  std::vector<double> slownesses;    // By bin.

  // Returns, by item, the utilization that it would cause in a bin whose slowness is 1.
  std::vector<double> compute_item_loads(const LoadWindow& window) const;
};

// Requires at least one window, and the same numbers of items and bins in all.
LoadModel fit_load_model(std::span<const LoadWindow> windows);

}  // namespace chainkeeper

#include "control/load_balance.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <optional>
#include <tuple>

namespace chainkeeper {
namespace {

// These are shares of the mean load of a bin. Every change lowers the sum of the squared loads, so
// steady traffic ends the changes.
constexpr double kMaxExcess = 0.15;
constexpr double kMinGain = 0.03;
constexpr double kMinGainWithCopy = 0.05;
constexpr std::size_t kBinsPerChange = 8;

struct Exchange {
  std::uint32_t item = 0;
  std::uint32_t target_bin = 0;
  std::optional<std::uint32_t> returned_item;
};

class ExchangeFinder {
 public:
  ExchangeFinder(const LoadDistribution& distribution, const LoadWindows& loads)
      : distribution_(distribution), loads_(loads), items_(distribution.is_busy.size()) {
    for (std::uint32_t item = 0; item < distribution.bins.size(); ++item) {
      items_[distribution.bins[item]].push_back(item);
    }
    for (std::size_t window = 0; window < loads.size(); ++window) {
      bin_loads_[window].resize(items_.size());
      for (std::uint32_t item = 0; item < distribution.bins.size(); ++item) {
        bin_loads_[window][distribution.bins[item]] += loads[window][item];
        mean_loads_[window] += loads[window][item] / items_.size();
      }
    }
  }

  // Returns the busy bins that were overloaded in both windows, the worst first.
  std::vector<std::uint32_t> list_overloaded_bins() const {
    const auto get_excess = [&](std::uint32_t bin) {
      return get_least_share([&](std::size_t window) { return bin_loads_[window][bin]; }) - 1;
    };
    std::vector<std::uint32_t> bins(items_.size());
    std::iota(bins.begin(), bins.end(), 0);
    std::erase_if(bins, [&](std::uint32_t bin) {
      return !distribution_.is_busy[bin] || get_excess(bin) <= kMaxExcess;
    });
    std::ranges::stable_sort(bins, std::greater{}, get_excess);
    return bins;
  }

  // Prefers the exchange that copies the least state, and then the one with the largest gain.
  std::optional<Exchange> find_exchange(std::uint32_t bin,
                                        const std::vector<bool>& is_changed) const {
    std::optional<Exchange> best;
    std::tuple<int, double> best_score;
    const auto consider = [&](const Exchange& exchange) {
      const double gain = compute_gain(exchange);
      if (gain < kMinGain) return;
      const int copy_count = count_copies(exchange);
      if (copy_count > 0 && gain < kMinGainWithCopy) return;
      const std::tuple score(-copy_count, gain);
      if (best && score <= best_score) return;
      best = exchange;
      best_score = score;
    };
    for (std::uint32_t target = 0; target < items_.size(); ++target) {
      if (target == bin || is_changed[target]) continue;
      for (const std::uint32_t item : items_[bin]) {
        if (items_[target].size() < items_[bin].size()) consider({item, target});
        for (const std::uint32_t returned : items_[target]) consider({item, target, returned});
      }
    }
    return best;
  }

 private:
  // Returns the lower of `get_load(window)` in the two windows, as a share of the mean.
  double get_least_share(const auto& get_load) const {
    double share = std::numeric_limits<double>::max();
    for (std::size_t window = 0; window < loads_.size(); ++window) {
      share = std::min(share, mean_loads_[window] > 0 ? get_load(window) / mean_loads_[window] : 0);
    }
    return share;
  }

  // Returns how much the higher load of the two bins falls.
  double compute_gain(const Exchange& exchange) const {
    return get_least_share([&](std::size_t window) {
      const double moved = loads_[window][exchange.item] -
                           (exchange.returned_item ? loads_[window][*exchange.returned_item] : 0);
      const double difference = bin_loads_[window][distribution_.bins[exchange.item]] -
                                bin_loads_[window][exchange.target_bin];
      return std::min(moved, difference - moved);
    });
  }

  int count_copies(const Exchange& exchange) const {
    const bool is_return_cold =
        exchange.returned_item &&
        !distribution_.is_warm(*exchange.returned_item, distribution_.bins[exchange.item]);
    return (distribution_.is_warm(exchange.item, exchange.target_bin) ? 0 : 1) +
           (is_return_cold ? 1 : 0);
  }

  const LoadDistribution& distribution_;
  const LoadWindows& loads_;
  std::vector<std::vector<std::uint32_t>> items_;  // By bin.
  LoadWindows bin_loads_;
  std::array<double, 2> mean_loads_{};
};

}  // namespace

std::vector<std::uint32_t> rebalance_items(const LoadDistribution& distribution,
                                           const LoadWindows& loads) {
  const ExchangeFinder finder(distribution, loads);
  std::vector<std::uint32_t> bins = distribution.bins;
  std::vector<bool> is_changed(distribution.is_busy.size());
  std::size_t remaining_count = std::max<std::size_t>(is_changed.size() / kBinsPerChange, 1);
  for (const std::uint32_t bin : finder.list_overloaded_bins()) {
    if (is_changed[bin]) continue;
    const std::optional<Exchange> exchange = finder.find_exchange(bin, is_changed);
    if (!exchange) continue;
    bins[exchange->item] = exchange->target_bin;
    if (exchange->returned_item) bins[*exchange->returned_item] = bin;
    is_changed[bin] = is_changed[exchange->target_bin] = true;
    if (--remaining_count == 0) break;
  }
  return bins;
}

}  // namespace chainkeeper

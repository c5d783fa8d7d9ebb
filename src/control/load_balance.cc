#include "control/load_balance.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace chainkeeper {
namespace {

// A move delays packets, so a bin with a lower utilization keeps its items.
constexpr double kMinSheddingUtilization = 0.4;
// A smaller relative difference of utilizations is noise.
constexpr double kMinGain = 0.1;
constexpr double kMinSwapGain = 0.15;
// One of only two items takes much of the target's slack for a failure or a rise of the load, and
// the source may be slow only briefly.
constexpr double kMinCoarseGain = 0.2;
constexpr std::size_t kMaxCoarseItemCount = 2;
constexpr std::size_t kBinsPerExchange = 4;
constexpr double kSaturatedUtilization = 0.95;

// The rates of a saturated bin are what it can handle, so its items may be offered as much as
// typical ones. Returns, by bin, the factor by which their rates can rise in another bin.
std::vector<double> compute_demand_factors(const LoadWindow& window) {
  std::vector<double> sorted_rates = window.rates;
  std::ranges::sort(sorted_rates);
  std::vector<double> rate_sums(window.utilizations.size());
  std::vector<double> typical_rate_sums(rate_sums.size());
  for (std::size_t item = 0; item < window.bins.size(); ++item) {
    rate_sums[window.bins[item]] += window.rates[item];
    typical_rate_sums[window.bins[item]] += sorted_rates[(sorted_rates.size() - 1) / 2];
  }
  std::vector<double> factors(rate_sums.size(), 1);
  for (std::size_t bin = 0; bin < factors.size(); ++bin) {
    if (window.utilizations[bin] >= kSaturatedUtilization && rate_sums[bin] > 0)
      factors[bin] = std::max(1.0, typical_rate_sums[bin] / rate_sums[bin]);
  }
  return factors;
}

class ExchangeFinder {
 public:
  ExchangeFinder(const LoadModel& model, std::span<const LoadWindow> windows,
                 const MoveCostFunction& get_move_cost, std::size_t set_size)
      : slownesses_(model.slownesses),
        get_move_cost_(get_move_cost),
        set_size_(set_size),
        items_(slownesses_.size()) {
    const std::vector<std::uint32_t>& bins = windows.front().bins;
    for (std::uint32_t item = 0; item < bins.size(); ++item) items_[bins[item]].push_back(item);
    for (const LoadWindow& window : windows) {
      const std::vector<double>& values = window.utilizations;
      const double mean = std::reduce(values.begin(), values.end()) / values.size();
      forecasts_.push_back({model.compute_item_loads(window), compute_demand_factors(window),
                            values, std::max(kMinSheddingUtilization, (1 + kMinGain) * mean)});
    }
  }

  std::vector<Exchange> choose_exchanges() {
    std::vector<std::uint32_t> sources(items_.size());
    std::iota(sources.begin(), sources.end(), 0);
    std::vector<std::uint32_t> targets = sources;
    const std::size_t limit = std::max<std::size_t>(items_.size() / kBinsPerExchange, 2);
    std::vector<Exchange> exchanges;
    while (exchanges.size() < limit && !sources.empty()) {
      const std::uint32_t source =
          std::ranges::max(sources, {}, [&](std::uint32_t bin) { return compute_overload(bin); });
      if (compute_overload(source) <= 0) break;
      const std::optional<Exchange> exchange = find_exchange(source, targets);
      std::erase(sources, exchange ? exchange->target_bin : source);
      if (!exchange) continue;
      exchanges.push_back(*exchange);
      std::erase(targets, source);
      std::erase(targets, exchange->target_bin);
      std::erase(items_[source], exchange->item);
      for (Forecast& forecast : forecasts_) {
        forecast.utilizations[source] -= forecast.get_moved_load(*exchange) * slownesses_[source];
      }
    }
    return exchanges;
  }

 private:
  struct Forecast {
    std::vector<double> item_loads;
    std::vector<double> demand_factors;  // By bin.
    std::vector<double> utilizations;
    double max_utilization = 0;  // A busier bin is overloaded.

    double get_moved_load(const Exchange& exchange) const {
      return item_loads[exchange.item] -
             (exchange.returned_item ? item_loads[*exchange.returned_item] : 0);
    }
  };

  // Returns the least `get_value(forecast)` of any window.
  double compute_minimum(const auto& get_value) const {
    double minimum = std::numeric_limits<double>::max();
    for (const Forecast& forecast : forecasts_) minimum = std::min(minimum, get_value(forecast));
    return minimum;
  }

  double compute_overload(std::uint32_t bin) const {
    return compute_minimum([&](const Forecast& forecast) {
      return forecast.utilizations[bin] - forecast.max_utilization;
    });
  }

  // Returns the share by which the busier bin ends below the source's present utilization.
  double compute_gain(const Exchange& exchange) const {
    return compute_minimum([&](const Forecast& forecast) {
      const double load = forecast.get_moved_load(exchange);
      const double source = forecast.utilizations[exchange.source_bin];
      const double target = forecast.utilizations[exchange.target_bin];
      const double unserved_load =
          forecast.item_loads[exchange.item] * (forecast.demand_factors[exchange.source_bin] - 1);
      double peak = std::max(source - load * slownesses_[exchange.source_bin],
                             target + (load + unserved_load) * slownesses_[exchange.target_bin]);
      if (const std::size_t set = exchange.target_bin / set_size_;
          set != exchange.source_bin / set_size_) {
        const auto members = std::span(forecast.utilizations).subspan(set * set_size_, set_size_);
        peak = std::max(peak, std::ranges::max(members));
      }
      return 1 - peak / source;
    });
  }

  // Prefers the exchange that copies the least state, and then the one with the largest gain.
  std::optional<Exchange> find_exchange(std::uint32_t source,
                                        const std::vector<std::uint32_t>& targets) const {
    std::optional<Exchange> best;
    std::pair<int, double> best_cost;
    const double min_move_gain =
        items_[source].size() <= kMaxCoarseItemCount ? kMinCoarseGain : kMinGain;
    const auto consider = [&](const Exchange& exchange) {
      const double gain = compute_gain(exchange);
      if (gain < (exchange.returned_item ? kMinSwapGain : min_move_gain)) return;
      std::pair cost(0, -gain);
      bool is_allowed = true;
      exchange.apply([&](std::uint32_t item, std::uint32_t bin) {
        const std::optional<MoveCost> move_cost = get_move_cost_(item, bin);
        is_allowed &= move_cost.has_value();
        if (move_cost) cost.first += static_cast<int>(*move_cost);
      });
      if (!is_allowed || (best && cost >= best_cost)) return;
      best = exchange;
      best_cost = cost;
    };
    for (const std::uint32_t target : targets) {
      for (const std::uint32_t item : items_[source]) {
        consider({item, source, target});
        for (const std::uint32_t returned : items_[target])
          consider({item, source, target, returned});
      }
    }
    return best;
  }

  const std::vector<double>& slownesses_;
  const MoveCostFunction& get_move_cost_;
  std::size_t set_size_;
  std::vector<std::vector<std::uint32_t>> items_;  // By bin: those that have not moved.
  std::vector<Forecast> forecasts_;                // By window.
};

}  // namespace

std::vector<Exchange> choose_exchanges(const LoadModel& model, std::span<const LoadWindow> windows,
                                       const MoveCostFunction& get_move_cost,
                                       std::size_t set_size) {
  return ExchangeFinder(model, windows, get_move_cost, set_size).choose_exchanges();
}

}  // namespace chainkeeper

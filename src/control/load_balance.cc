#include "control/load_balance.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <tuple>

namespace chainkeeper {
namespace {

// A move delays packets, so a bin with a lower utilization keeps its items.
constexpr double kMinSheddingUtilization = 0.4;
// These are shares of the mean utilization.
constexpr double kMaxExcess = 0.10;
constexpr double kMinGainPerMove = 0.05;
constexpr double kMinExtraGainPerCopy = 0.02;
// A leader receives a packet once and sends it three times; a follower only receives it.
constexpr double kFollowerWorkShare = 0.25;
// Most of the utilization of a bin with less than this share of the mean rate has other causes.
constexpr double kMinRateShare = 0.5;
// Utilization grows faster than the rate near saturation. An exchange must still help if a bin
// gains this multiple of the predicted utilization, so that the next step does not undo it.
constexpr double kSafetyFactor = 1.25;
// A machine is often slow for only a minute, and the target may be the next. A bin therefore ends
// above this multiple of the mean rate, and above the source's rate, only to prevent saturation.
constexpr double kMaxRateShare = 1.4;
constexpr double kSaturationUtilization = 0.85;
constexpr std::size_t kBinsPerExchange = 4;
constexpr std::size_t kMinExchangeLimit = 2;

// Predicts the utilizations of one window. It attributes all of a bin's utilization to the bin's
// own items, which overestimates the cost of one more.
class UtilizationModel {
 public:
  UtilizationModel(const LoadDistribution& distribution, const LoadWindow& window)
      : distribution_(distribution),
        rates_(window.rates),
        utilizations_(window.utilizations),
        mean_utilization_(compute_mean(utilizations_)),
        bin_rates_(utilizations_.size()) {
    for (std::uint32_t item = 0; item < distribution.bins.size(); ++item) {
      bin_rates_[distribution.bins[item]] += rates_[item];
    }
    mean_rate_ = compute_mean(bin_rates_);
    for (std::uint32_t bin = 0; bin < bin_rates_.size(); ++bin) {
      costs_.push_back(estimate_cost(utilizations_[bin], bin_rates_[bin]));
      max_costs_.push_back(bin_rates_[bin] > 0 ? utilizations_[bin] / bin_rates_[bin] : 0);
    }
  }

  // Returns 0 for a bin that is not busy enough to shed load.
  double compute_excess(std::uint32_t bin) const {
    if (utilizations_[bin] < kMinSheddingUtilization) return 0;
    return utilizations_[bin] / mean_utilization_ - 1;
  }

  // Returns how far the source bin, and each bin that gains work, end below the source's present
  // utilization. The utilization that a bin gains counts `safety_factor` times.
  double compute_gain(const Exchange& exchange, double safety_factor) const {
    const double source_utilization = utilizations_[exchange.source_bin];
    if (source_utilization < kSaturationUtilization && concentrates_rate(exchange)) return 0;
    double peak = source_utilization + predict_increase(exchange, exchange.source_bin);
    const std::uint32_t first_bin = get_set_index(exchange.target_bin) * distribution_.set_size;
    for (std::uint32_t bin = first_bin; bin < first_bin + distribution_.set_size; ++bin) {
      const double increase = predict_increase(exchange, bin);
      if (increase > 0) peak = std::max(peak, utilizations_[bin] + safety_factor * increase);
    }
    return (source_utilization - peak) / mean_utilization_;
  }

  void apply_exchange(const Exchange& exchange) {
    for (std::uint32_t bin = 0; bin < utilizations_.size(); ++bin) {
      utilizations_[bin] += predict_increase(exchange, bin);
    }
  }

 private:
  static double compute_mean(const std::vector<double>& values) {
    return std::reduce(values.begin(), values.end()) / values.size();
  }

  std::uint32_t get_set_index(std::uint32_t bin) const { return bin / distribution_.set_size; }

  // The utilization of a lightly loaded bin only bounds its cost.
  double estimate_cost(double utilization, double rate) const {
    if (mean_rate_ == 0) return 0;
    const double min_cost = utilization / std::max(rate, kMinRateShare * mean_rate_);
    const double cost = std::max(min_cost, mean_utilization_ / mean_rate_);
    return rate > 0 ? std::min(cost, utilization / rate) : cost;
  }

  // The rate of a disruptive item says little about its work, so it takes its utilization along.
  double get_item_cost(const Exchange& exchange, std::uint32_t bin) const {
    const bool is_disruptive =
        distribution_.classify_move(exchange.item, exchange.target_bin) == MoveKind::kDisruptive;
    return is_disruptive ? max_costs_[exchange.source_bin] : costs_[bin];
  }

  double get_returned_rate(const Exchange& exchange) const {
    return exchange.returned_item ? rates_[*exchange.returned_item] : 0;
  }

  bool concentrates_rate(const Exchange& exchange) const {
    return bin_rates_[exchange.target_bin] + rates_[exchange.item] - get_returned_rate(exchange) >
           std::max(kMaxRateShare * mean_rate_, bin_rates_[exchange.source_bin]);
  }

  double predict_increase(const Exchange& exchange, std::uint32_t bin) const {
    const double returned_rate = get_returned_rate(exchange);
    if (bin == exchange.source_bin || bin == exchange.target_bin) {
      const double work =
          get_item_cost(exchange, bin) * rates_[exchange.item] - costs_[bin] * returned_rate;
      return bin == exchange.target_bin ? work : -work;
    }
    const double rate = rates_[exchange.item] - returned_rate;
    const auto is_in_set_of = [&](std::uint32_t other) {
      return get_set_index(bin) == get_set_index(other) ? 1 : 0;
    };
    return costs_[bin] * rate * kFollowerWorkShare *
           (is_in_set_of(exchange.target_bin) - is_in_set_of(exchange.source_bin));
  }

  const LoadDistribution& distribution_;
  std::span<const double> rates_;
  std::vector<double> utilizations_;
  double mean_utilization_;
  std::vector<double> bin_rates_;  // Before any exchange.
  double mean_rate_ = 0;
  std::vector<double> costs_;      // By bin: the utilization for one packet per second.
  std::vector<double> max_costs_;  // The same, if the bin's items cause all its utilization.
};

class ExchangeFinder {
 public:
  ExchangeFinder(const LoadDistribution& distribution, std::span<const LoadWindow> windows)
      : distribution_(distribution),
        items_(distribution.accepts_load.size()),
        is_changed_(items_.size()) {
    for (std::uint32_t item = 0; item < distribution.bins.size(); ++item) {
      items_[distribution.bins[item]].push_back(item);
    }
    for (const LoadWindow& window : windows) models_.emplace_back(distribution, window);
  }

  std::vector<Exchange> choose_exchanges() {
    std::vector<std::uint32_t> sources(items_.size());
    std::iota(sources.begin(), sources.end(), 0);
    const std::size_t limit = std::max(sources.size() / kBinsPerExchange, kMinExchangeLimit);
    std::vector<Exchange> exchanges;
    while (exchanges.size() < limit && !sources.empty()) {
      const std::uint32_t source =
          std::ranges::max(sources, {}, [&](std::uint32_t bin) { return compute_excess(bin); });
      if (compute_excess(source) <= kMaxExcess) break;
      const std::optional<Exchange> exchange = find_exchange(source);
      std::erase(sources, exchange ? exchange->target_bin : source);
      if (exchange) apply_exchange(exchanges.emplace_back(*exchange));
    }
    return exchanges;
  }

 private:
  void apply_exchange(const Exchange& exchange) {
    is_changed_[exchange.source_bin] = is_changed_[exchange.target_bin] = true;
    std::erase(items_[exchange.source_bin], exchange.item);
    for (UtilizationModel& model : models_) model.apply_exchange(exchange);
  }

  // Returns the least `get_value(model)` of any window.
  double compute_minimum(const auto& get_value) const {
    double minimum = std::numeric_limits<double>::max();
    for (const UtilizationModel& model : models_) minimum = std::min(minimum, get_value(model));
    return minimum;
  }

  double compute_excess(std::uint32_t bin) const {
    return compute_minimum([&](const auto& model) { return model.compute_excess(bin); });
  }

  double compute_gain(const Exchange& exchange, double safety_factor) const {
    return compute_minimum(
        [&](const auto& model) { return model.compute_gain(exchange, safety_factor); });
  }

  // Prefers the exchange that copies the least state, and then the one with the largest gain.
  std::optional<Exchange> find_exchange(std::uint32_t bin) const {
    std::optional<Exchange> best;
    std::tuple<int, double> best_score;
    const auto consider = [&](const Exchange& exchange) {
      const double safe_gain = compute_gain(exchange, kSafetyFactor);
      const double min_gain = kMinGainPerMove * (exchange.returned_item ? 2 : 1);
      if (safe_gain < min_gain) return;
      const std::optional<int> copy_count = count_copies(exchange);
      if (!copy_count || safe_gain < min_gain + kMinExtraGainPerCopy * *copy_count) return;
      const std::tuple score(-*copy_count, compute_gain(exchange, /*safety_factor=*/1));
      if (best && score <= best_score) return;
      best = exchange;
      best_score = score;
    };
    for (std::uint32_t target = 0; target < items_.size(); ++target) {
      if (target == bin || is_changed_[target] || !distribution_.accepts_load[target]) continue;
      for (const std::uint32_t item : items_[bin]) {
        consider({item, bin, target});
        for (const std::uint32_t returned : items_[target]) consider({item, bin, target, returned});
      }
    }
    return best;
  }

  // Returns nothing if a move of `exchange` is forbidden.
  std::optional<int> count_copies(const Exchange& exchange) const {
    const std::array kinds{
        distribution_.classify_move(exchange.item, exchange.target_bin),
        exchange.returned_item
            ? distribution_.classify_move(*exchange.returned_item, exchange.source_bin)
            : MoveKind::kWarm};
    if (std::ranges::count(kinds, MoveKind::kForbidden) > 0 || kinds[1] == MoveKind::kDisruptive)
      return std::nullopt;
    return std::ranges::count(kinds, MoveKind::kCopy);
  }

  const LoadDistribution& distribution_;
  std::vector<std::vector<std::uint32_t>> items_;  // By bin.
  std::vector<bool> is_changed_;                   // By bin.
  std::vector<UtilizationModel> models_;           // By window.
};

}  // namespace

std::vector<Exchange> choose_exchanges(const LoadDistribution& distribution,
                                       std::span<const LoadWindow> windows) {
  return ExchangeFinder(distribution, windows).choose_exchanges();
}

}  // namespace chainkeeper

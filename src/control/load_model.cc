#include "control/load_model.h"

#include <cmath>
#include <optional>

namespace chainkeeper {
namespace {

// The weights of the assumption that a factor is 1, where one measurement has a weight of 1. A
// partition has many subscribers, so partitions differ less than machines do.
constexpr double kSlownessPriorWeight = 0.03;
constexpr double kPacketCostPriorWeight = 0.3;
constexpr int kIterationCount = 100;

std::vector<double> sum_work_by_bin(const LoadModel& model, const LoadWindow& window) {
  std::vector<double> sums(window.utilizations.size());
  for (std::size_t item = 0; item < window.bins.size(); ++item) {
    sums[window.bins[item]] += model.packet_costs[item] * window.rates[item];
  }
  return sums;
}

// One step of a ridge regression on logarithms, for either kind of `factors` of `model`.
// `get_index(item, bin)` selects the factor that applies to an item in a bin.
void improve_factors(const LoadModel& model, std::span<const LoadWindow> windows,
                     std::vector<double>& factors, double prior_weight, const auto& get_index) {
  std::vector<double> error_sums(factors.size());
  std::vector<double> weight_sums(factors.size(), prior_weight);
  for (const LoadWindow& window : windows) {
    const std::vector<double> work = sum_work_by_bin(model, window);
    std::vector<std::optional<double>> errors(work.size());
    // Batching makes all packets cheaper at a higher rate, so each window has its own scale.
    double mean_error = 0;
    for (std::size_t bin = 0, count = 0; bin < work.size(); ++bin) {
      if (work[bin] == 0 || window.utilizations[bin] == 0 || window.disturbed_bins.contains(bin))
        continue;
      const double error = std::log(window.utilizations[bin] / (model.slownesses[bin] * work[bin]));
      errors[bin] = error;
      mean_error += (error - mean_error) / ++count;
    }
    for (std::size_t item = 0; item < window.bins.size(); ++item) {
      const std::size_t bin = window.bins[item];
      const std::optional<double> error = errors[bin];
      if (!error) continue;
      const double share = model.packet_costs[item] * window.rates[item] / work[bin];
      error_sums[get_index(item, bin)] += share * (*error - mean_error);
      weight_sums[get_index(item, bin)] += share;
    }
  }
  for (std::size_t index = 0; index < factors.size(); ++index) {
    const double gradient = error_sums[index] - prior_weight * std::log(factors[index]);
    factors[index] *= std::exp(gradient / weight_sums[index]);
  }
}

}  // namespace

std::vector<double> LoadModel::compute_item_loads(const LoadWindow& window) const {
  const std::vector<double> work = sum_work_by_bin(*this, window);
  std::vector<double> loads(window.bins.size());
  for (std::size_t item = 0; item < loads.size(); ++item) {
    const std::uint32_t bin = window.bins[item];
    if (work[bin] == 0) continue;
    const double share = packet_costs[item] * window.rates[item] / work[bin];
    loads[item] = share * window.utilizations[bin] / slownesses[bin];
  }
  return loads;
}

LoadModel fit_load_model(std::span<const LoadWindow> windows) {
  LoadModel model{std::vector(windows.front().bins.size(), 1.0),
                  std::vector(windows.front().utilizations.size(), 1.0)};
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    improve_factors(model, windows, model.slownesses, kSlownessPriorWeight,
                    [](auto /*item*/, auto bin) { return bin; });
    improve_factors(model, windows, model.packet_costs, kPacketCostPriorWeight,
                    [](auto item, auto /*bin*/) { return item; });
  }
  return model;
}

}  // namespace chainkeeper

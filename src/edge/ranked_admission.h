#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include <absl/container/flat_hash_map.h>

#include "edge/account_weights.h"
#include "edge/credit_window.h"

namespace chainkeeper {

// Admits the leader's fraction of the offered cost, from the accounts that have offered least for
// their weight since the overload began.
class RankedAdmission {
 public:
  explicit RankedAdmission(const AccountWeights& weights) : weights_(weights) {}

  bool is_shedding() const { return fraction_ < 1; }
  void set_fraction(float fraction) { fraction_ = fraction; }

  bool admit_packet(AccountKey key, std::size_t byte_count) {
    Account& account = get_account(key);
    const double cost = to_microseconds(get_base_cost(byte_count) + account.extra_cost);
    account.offered_cost += cost;
    const auto rank = static_cast<std::size_t>(std::clamp(
        kRanksPerOctave * std::log2(account.offered_cost / account.weight), 0.0, kRankCount - 1.0));
    offered_costs_[rank] += cost;
    // Without a slope the highest account would get nothing, and its cost would never be learned.
    random_state_ = mix_hash(random_state_, 1);
    return static_cast<double>(random_state_ >> 11U) * 0x1p-53 < get_probability(rank, threshold_);
  }

  void record_reported_cost(AccountKey key, Duration cost) {
    Duration& mean = get_account(key).extra_cost;
    mean += (cost - mean) / 2;
  }

  void poll(MonotonicTime now) {
    if (now - step_time_ < kStepInterval) return;
    step_time_ = now;
    if (is_shedding()) shedding_time_ = now;
    if (now - shedding_time_ > 1s) accounts_.clear();
    const double total = std::accumulate(offered_costs_.begin(), offered_costs_.end(), 0.0);
    double low = 0;
    double high = kRankCount;
    for (int step = 0; total > 0 && step < 12; ++step) {
      const double middle = (low + high) / 2;
      double admitted = 0;
      for (std::size_t rank = 0; rank < kRankCount; ++rank) {
        if (offered_costs_[rank] > 0)
          admitted += offered_costs_[rank] * get_probability(rank, middle);
      }
      (admitted < fraction_ * total ? low : high) = middle;
    }
    threshold_ = high;
    offered_costs_ = {};
  }

 private:
  struct Account {
    double weight = 1;
    double offered_cost = 0;
    Duration extra_cost{};
  };

  static constexpr Duration kStepInterval = 2ms;
  static constexpr std::size_t kRankCount = 128;
  static constexpr double kRanksPerOctave = 4;

  static double get_probability(std::size_t rank, double threshold) {
    return std::exp2(std::min(threshold - static_cast<double>(rank), 0.0));
  }
  Account& get_account(AccountKey key) {
    const auto [found, is_new] = accounts_.try_emplace(key);
    if (is_new) found->second.weight = weights_.get_weight(key);
    return found->second;
  }

  const AccountWeights& weights_;
  absl::flat_hash_map<AccountKey, Account> accounts_;
  std::array<double, kRankCount> offered_costs_{};
  double threshold_ = kRankCount;
  float fraction_ = 1;
  std::uint64_t random_state_ = 0;
  MonotonicTime step_time_;
  MonotonicTime shedding_time_;
};

}  // namespace chainkeeper

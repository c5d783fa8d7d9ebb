#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "base/monotonic_time.h"
#include "edge/packet_classifier.h"

namespace chainkeeper {

// An account's weight is 1, plus the load that the partition has carried for it without a
// backlog, relative to the mean. With equal weights, a flood of many subscribers would throttle the
// downloads that the partition carried before it.
class AccountWeights {
 public:
  // Returns the account's part of that load.
  double get_share(AccountKey account) const {
    const auto found = costs_.find(account);
    return found == costs_.end() ? 0 : found->second / total_cost_;
  }
  double get_weight(AccountKey account) const {
    return 1 + get_share(account) * static_cast<double>(costs_.size());
  }

  // `cost` is that of one packet of a uniform sample.
  void add_sample(AccountKey account, Duration cost) {
    samples_.push_back({time_, account, static_cast<float>(to_microseconds(cost))});
  }
  // Call it when a backlog starts, which the latest samples have caused.
  void discard_recent_samples() { samples_.clear(); }

  // Call it for the time without a backlog.
  void advance_time(Duration elapsed) {
    time_ += elapsed;
    for (; !samples_.empty() && time_ - samples_.front().time >= kSampleDelay;
         samples_.pop_front()) {
      const Sample& sample = samples_.front();
      if (costs_.size() >= kMaxAccountCount && !costs_.contains(sample.account)) continue;
      costs_[sample.account] += sample.cost;
      total_cost_ += sample.cost;
    }
    if (time_ - decay_time_ < kHalfLife) [[likely]]
      return;
    decay_time_ = time_;
    total_cost_ = 0;
    // A single sample of a small packet lasts for one to two periods.
    absl::erase_if(costs_, [](const auto& item) { return item.second < 1; });
    for (auto& [account, cost] : costs_) total_cost_ += cost /= 2;
  }

 private:
  struct Sample {
    Duration time{};
    AccountKey account = 0;
    float cost = 0;
  };

  static constexpr Duration kSampleDelay = 200ms;
  static constexpr Duration kHalfLife = 5s;
  static constexpr std::size_t kMaxAccountCount = 1U << 17U;

  absl::flat_hash_map<AccountKey, float> costs_;  // In microseconds.
  double total_cost_ = 0;
  std::deque<Sample> samples_;
  Duration time_{};
  Duration decay_time_{};
};

}  // namespace chainkeeper

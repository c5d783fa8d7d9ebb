#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "edge/cost.h"
#include "edge/packet_classifier.h"

namespace chainkeeper {

// The rate that one partition has carried for each account without an overload. Its clock stops in
// an overload, so an account that starts in one has no rate.
class EarlierRates {
 public:
  struct Estimate {
    double rate = 0;           // A cost per time. With few samples it errs upwards.
    Duration reported_cost{};  // The mean of its packets.
  };

  Estimate get_estimate(AccountKey account) const {
    const auto found = histories_.find(account);
    if (found == histories_.end()) return {};
    const History& history = found->second;
    const double seconds = history.seconds + to_seconds(applied_time_ - history.last_time);
    return {
        history.cost * (1 + 2 / std::sqrt(history.sample_count)) / std::max(seconds, kMinSeconds),
        scale_duration(1s, history.reported_cost / history.sample_count)};
  }

  // The sample stands for `packet_count` packets, each with both costs.
  void add_sample(AccountKey account, std::uint32_t packet_count, Duration base_cost,
                  Duration reported_cost) {
    samples_.push_back({time_, account,
                        static_cast<float>(packet_count * to_seconds(base_cost + reported_cost)),
                        static_cast<float>(to_seconds(reported_cost))});
  }
  // Call it when an overload starts, which the latest samples have caused.
  void discard_recent_samples() {
    samples_.clear();
    time_ = applied_time_;
  }

  // Call it for the time without an overload.
  void advance_time(Duration elapsed) {
    time_ += elapsed;
    applied_time_ = std::max(applied_time_, time_ - kSampleDelay);
    for (; !samples_.empty() && samples_.front().time <= applied_time_; samples_.pop_front())
      apply_sample(samples_.front());
    if (applied_time_ - sweep_time_ < kMaxIdleDuration / 4) [[likely]]
      return;
    sweep_time_ = applied_time_;
    absl::erase_if(histories_, [this](const auto& item) {
      return applied_time_ - item.second.last_time > kMaxIdleDuration;
    });
  }

 private:
  struct Sample {
    Duration time{};
    AccountKey account = 0;
    float cost = 0;  // In seconds, like all of these.
    float reported_cost = 0;
  };

  // It covers about the last kMinSampleCount samples, or kMinSeconds if that is longer.
  struct History {
    Duration last_time{};
    float seconds = 0;  // Until then.
    float cost = 0;
    float reported_cost = 0;
    float sample_count = 0;
  };

  static constexpr Duration kSampleDelay = 300ms;
  static constexpr Duration kMaxIdleDuration = 30s;
  static constexpr double kMinSeconds = 1;
  static constexpr float kMinSampleCount = 32;
  static constexpr std::size_t kMaxAccountCount = 1U << 17U;

  void apply_sample(const Sample& sample) {
    if (histories_.size() >= kMaxAccountCount && !histories_.contains(sample.account)) return;
    History& history = histories_.try_emplace(sample.account, History{sample.time}).first->second;
    history.seconds +=
        static_cast<float>(to_seconds(sample.time - std::exchange(history.last_time, sample.time)));
    history.cost += sample.cost;
    history.reported_cost += sample.reported_cost;
    history.sample_count += 1;
    if (history.sample_count <= kMinSampleCount || history.seconds <= kMinSeconds) return;
    for (float* sum :
         {&history.seconds, &history.cost, &history.reported_cost, &history.sample_count})
      *sum *= 1 - 1 / kMinSampleCount;
  }

  absl::flat_hash_map<AccountKey, History> histories_;
  std::deque<Sample> samples_;  // They count after kSampleDelay.
  Duration time_{};
  Duration applied_time_{};
  Duration sweep_time_{};
};

}  // namespace chainkeeper

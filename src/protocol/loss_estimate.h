#pragma once

#include <algorithm>
#include <cstdint>

namespace chainkeeper {

// Tells within a few heartbeats that a link loses too many datagrams for resends to keep up. One
// series of lost heartbeats is a cut that has healed, and never suffices.
class LossEstimate {
 public:
  // From about 40% of the round trips, or two series in short succession, until the losses end.
  bool is_heavy() const { return is_heavy_; }
  // Returns whether enough heartbeats show that the link is far from that.
  bool is_light() const { return answer_count_ >= kMinAnswerCount && !is_heavy_ && score_ <= 1; }

  // `lost_count` heartbeats were lost since the previous answer.
  void record_answer(std::uint64_t lost_count) {
    ++answer_count_;
    score_ = score_ * kDecay + static_cast<double>(std::min(lost_count, kMaxSeriesLength));
    is_heavy_ = score_ >= (is_heavy_ ? kRecoveryScore : kHeavyScore);
  }

 private:
  static constexpr std::uint64_t kMinAnswerCount = 8;
  static constexpr std::uint64_t kMaxSeriesLength = 3;
  static constexpr double kDecay = 7.0 / 8;
  static constexpr double kHeavyScore = 4.5;
  static constexpr double kRecoveryScore = 0.25;

  std::uint64_t answer_count_ = 0;
  double score_ = 0;  // The lost heartbeats, weighted by the number of later answers.
  bool is_heavy_ = false;
};

}  // namespace chainkeeper

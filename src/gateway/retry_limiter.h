#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include "base/monotonic_time.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper {

// Bounds how often a gateway submits one packet again. An outcome names its packet only by its
// bytes, so equal packets share a count.
class RetryLimiter {
 public:
  static constexpr int kMaxRetryCount = 30;
  static constexpr std::size_t kMaxPacketCount = 32'768;
  static constexpr Duration kMaxIdleDuration = 5s;

  bool try_add_retry(ByteView packet, Duration now) {
    if (now >= sweep_time_) {
      absl::erase_if(packets_, [&](const auto& entry) {
        return now - entry.second.retry_time > kMaxIdleDuration;
      });
      sweep_time_ = now + kMaxIdleDuration;
    }
    const std::uint64_t hash = absl::HashOf(get_text(packet));
    if (packets_.size() >= kMaxPacketCount && !packets_.contains(hash)) return false;
    Retries& retries = packets_[hash];
    if (retries.count == kMaxRetryCount) return false;
    retries = {now, retries.count + 1};
    return true;
  }

 private:
  struct Retries {
    Duration retry_time{};
    int count = 0;
  };

  absl::flat_hash_map<std::uint64_t, Retries> packets_;
  Duration sweep_time_{};
};

}  // namespace chainkeeper

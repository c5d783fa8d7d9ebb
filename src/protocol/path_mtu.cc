#include "protocol/path_mtu.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr int kBlackHoleLossCount = 4;
constexpr Duration kMinMtuProbeInterval = 8ms;
constexpr Duration kMaxMtuProbeInterval = 1s;
constexpr std::size_t kMinMtuStepBytes = 8;

}  // namespace

void PathMtu::record_report(std::size_t delivered_byte_count, std::size_t lost_byte_count) {
  limit_byte_count_ = std::max(limit_byte_count_, delivered_byte_count);
  if (delivered_byte_count >= suspected_byte_count_) loss_count_ = 0;
  if (lost_byte_count <= std::max(delivered_byte_count, kBaseBytes) ||
      lost_byte_count > limit_byte_count_) {
    return;
  }
  suspected_byte_count_ = lost_byte_count;
  if (++loss_count_ < kBlackHoleLossCount) return;
  // A mistake costs little, because the first probes correct it within a round trip.
  loss_count_ = 0;
  limit_byte_count_ = kBaseBytes;
  probe_interval_ = {};
}

// The steps halve, so each round at least halves the distance to the path's limit.
std::vector<std::size_t> PathMtu::take_probe_sizes(MonotonicTime now) {
  if (limit_byte_count_ >= ceiling_byte_count_ || now < last_probe_time_ + probe_interval_)
    return {};
  last_probe_time_ = now;
  probe_interval_ = std::clamp(2 * probe_interval_, kMinMtuProbeInterval, kMaxMtuProbeInterval);
  std::vector<std::size_t> sizes{ceiling_byte_count_};
  for (std::size_t step = (ceiling_byte_count_ - limit_byte_count_) / 2; step >= kMinMtuStepBytes;
       step /= 2) {
    sizes.push_back(limit_byte_count_ + step);
  }
  return sizes;
}

}  // namespace chainkeeper

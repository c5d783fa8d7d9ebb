#pragma once

#include <atomic>
#include <vector>

#include "base/monotonic_time.h"
#include "gateway/flow_hash.h"

namespace chainkeeper {

// The flows whose packet an overloaded partition's fair queue has just refused. Their queues are
// far longer than kDuration, so any thread may drop their next packets as it reads them, at a small
// part of the cost of a refusal. The methods are thread-safe. See journal/gateway-saturation.md.
class RefusedFlows {
 public:
  static constexpr Duration kDuration = 10ms;

  void add_flow(ByteView packet, MonotonicTime now) {
    const FlowHash flow = hash_flow(packet);
    if (flow.is_fragment) return;
    Slot& slot = slots_[flow.value % kSlotCount];
    slot.flow_hash.store(flow.value, std::memory_order_relaxed);
    slot.end_time.store(now + kDuration, std::memory_order_release);
    end_time_.store(now + kDuration, std::memory_order_relaxed);
  }

  bool has_flows(MonotonicTime now) const {
    return now < end_time_.load(std::memory_order_relaxed);
  }

  bool contains_flow(ByteView packet, MonotonicTime now) const {
    const FlowHash flow = hash_flow(packet);
    const Slot& slot = slots_[flow.value % kSlotCount];
    return !flow.is_fragment && now < slot.end_time.load(std::memory_order_acquire) &&
           slot.flow_hash.load(std::memory_order_relaxed) == flow.value;
  }

 private:
  struct Slot {
    std::atomic<MonotonicTime> end_time = MonotonicTime::min();
    std::atomic<std::uint64_t> flow_hash = 0;
  };

  static constexpr std::size_t kSlotCount = 1U << 14U;

  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
  std::atomic<MonotonicTime> end_time_ = MonotonicTime::min();
};

}  // namespace chainkeeper

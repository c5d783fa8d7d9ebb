// Tells the host's routing daemon whether the gateway can forward; see packaging/bird.
#pragma once

#include <cstdint>
#include <ctime>
#include <string>
#include <vector>

#include "base/monotonic_time.h"
#include "chainkeeper/address.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

enum class Readiness : std::uint8_t {
  kNone,
  kPartial,  // Some partitions answer, or have until recently.
  kFull,
};

// When the whole cluster stalls, no gateway gets answers. Each then keeps a less preferred route,
// so that packets wait in its queues, and are not dropped by the routers.
class ReadinessJudge {
 public:
  Readiness judge_answers(std::uint32_t answer_count, std::uint32_t partition_count,
                          MonotonicTime now) {
    if (answer_count > 0) withdrawal_time_ = now + kMaxStallDuration;
    if (answer_count == partition_count) return Readiness::kFull;
    return now < withdrawal_time_ ? Readiness::kPartial : Readiness::kNone;
  }

 private:
  static constexpr Duration kMaxStallDuration = 30s;

  MonotonicTime withdrawal_time_ = MonotonicTime::min();
};

// Owns two devices that carry no traffic: ck-partial is up from kPartial, and ck-full with kFull.
// The kernel deletes them however the process ends. It also kills a process that has not called
// set_readiness for some seconds, because a paused gateway would keep attracting traffic.
class ReadinessDevices {
 public:
  // Throws std::system_error, as do the setters.
  ReadinessDevices();
  ReadinessDevices(const ReadinessDevices&) = delete;
  ReadinessDevices& operator=(const ReadinessDevices&) = delete;
  ~ReadinessDevices();

  void set_readiness(Readiness readiness);
  // Routes `prefixes` through each device that is up, in a table that no packet uses.
  void set_public_prefixes(const std::vector<Prefix>& prefixes);

 private:
  std::vector<Prefix> public_prefixes_;
  FileDescriptor partial_device_;
  FileDescriptor full_device_;
  timer_t watchdog_{};
  Readiness readiness_ = Readiness::kNone;
};

}  // namespace chainkeeper

#pragma once

#include <algorithm>
#include <map>

#include "base/monotonic_time.h"
#include "packet/parser.h"
#include "runtime/outcome.h"

#include "chainkeeper/host_id.h"

namespace chainkeeper {

// Packets between subscribers that have waited in the receiver's partition leave together, and so
// do their replies. No stamp in the sender's partition shows that wait, so the replies carry it.
class HairpinReplyDelays {
 public:
  // Call it for each outcome of one partition, with the time since its record arrived, which
  // includes `first_pass_wait`. Returns the wait of the recent packets that an outbound one may
  // answer.
  Duration record_outcome(const Outcome& outcome, Duration total_wait, MonotonicTime now,
                          Duration first_pass_wait = {}) {
    // `first_pass_wait` can be a result of this function, which two-way traffic would renew
    // forever.
    const Duration wait = total_wait - first_pass_wait;
    const bool is_late_request = outcome.kind == RecordKind::kHairpinPacket && wait >= kMinWait;
    if (!is_late_request && waits_.empty()) [[likely]]
      return 0s;
    if (now >= next_cleanup_time_) {
      std::erase_if(waits_, [now](const auto& entry) { return now >= entry.second.end_time; });
      next_cleanup_time_ = now + kRetention;
    }
    Packet packet;
    if (outcome.verdict != Verdict::kForward ||
        parse_packet(outcome.packet, get_direction(outcome.kind), packet) != ParseError::kNone) {
      return 0s;
    }
    const HostId peer = get_host_id(packet.flow.remote_address);
    const auto found = waits_.find(peer);
    const Duration known =
        found != waits_.end() && now < found->second.end_time ? found->second.duration : 0s;
    if (is_late_request && wait >= known && waits_.size() < kMaxPeerCount)
      waits_[peer] = {wait, now + kRetention};
    return packet.is_outbound() ? known : 0s;
  }

 private:
  static constexpr Duration kMinWait = 100ms;
  static constexpr Duration kRetention = 1s;
  static constexpr std::size_t kMaxPeerCount = 65'536;

  struct Wait {
    Duration duration{};
    MonotonicTime end_time;
  };

  std::map<HostId, Wait> waits_;  // By the sender's address after its translation.
  MonotonicTime next_cleanup_time_;
};

}  // namespace chainkeeper

#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "base/monotonic_time.h"
#include "packet/parser.h"
#include "protocol/edge_frames.h"
#include "runtime/outcome.h"

#include "chainkeeper/host_id.h"

namespace chainkeeper {

// Packets between subscribers that have waited in the receiver's partition leave together, and so
// do their replies. No stamp in the sender's partition shows that wait, so the replies carry it.
class HairpinReplyDelays {
 public:
  // Sets the waits that other edges have measured, for the next outcomes.
  void set_relayed_wait(const HairpinWait& wait) { relayed_wait_ = wait; }

  // Returns the waits of the late requests since the last call, which other edges must learn.
  HairpinWait take_measured_wait() { return std::exchange(measured_wait_, {}); }

  // Call it for each outcome of one partition, with the time since its record arrived, which
  // includes `first_pass_wait`. Returns the wait of the recent packets that an outbound one may
  // answer.
  Duration record_outcome(const Outcome& outcome, Duration total_wait, MonotonicTime now,
                          Duration first_pass_wait = {}) {
    // `first_pass_wait` can be a result of this function, which two-way traffic would renew
    // forever.
    const Duration wait = total_wait - first_pass_wait;
    const bool is_late_request = outcome.kind == RecordKind::kHairpinPacket && wait >= kMinWait;
    if (!is_late_request && waits_.empty() && relayed_wait_.sender_mask == 0) [[likely]]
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
    if (is_late_request) {
      measured_wait_.merge_wait({to_wire_milliseconds(wait), HairpinWait::get_sender_bit(peer)});
    }
    return packet.is_outbound() ? std::max(known, relayed_wait_.get_request_wait(peer)) : 0s;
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
  HairpinWait measured_wait_;
  HairpinWait relayed_wait_;
};

}  // namespace chainkeeper

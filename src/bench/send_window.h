#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "bench/forwarding_checker.h"

namespace chainkeeper::bench {

// A router learns of a drop only by a timeout.
inline constexpr Duration kArrivalTimeout = 2s;

// Bounds the packets that one stream has in flight in a closed loop.
class SendWindow {
 public:
  // A packet is *overtaken* once one of the next `max_skip_count` has arrived before it. It has
  // then been dropped, or waits in a gateway's fair queue.
  SendWindow(std::uint64_t packet_count, std::uint64_t max_skip_count)
      : packet_count_(packet_count), max_skip_count_(max_skip_count) {}

  // Returns the number of packets that may be sent. An overtaken packet is in flight until its
  // arrival or timeout. One whose drop is expected counts only with `counts_expected_drops`, since
  // the timeouts of many would close the window.
  std::uint64_t update_credit(const ForwardingChecker& checker, bool counts_expected_drops,
                              MonotonicTime now) {
    const std::uint64_t sent_count = checker.get_sent_count();
    for (std::uint64_t index = start_index_;
         index < sent_count && index <= start_index_ + max_skip_count_; ++index) {
      if (!checker.find_arrival(index)) continue;
      for (; start_index_ < index; ++start_index_) {
        if (counts_expected_drops || !checker.is_drop_expected(start_index_))
          overtaken_packets_.push_back({start_index_, now + kArrivalTimeout});
      }
      start_index_ = index + 1;
      progress_time_ = now;
    }
    if (start_index_ == sent_count || now >= progress_time_ + kArrivalTimeout) {
      start_index_ = sent_count;
      progress_time_ = now;
    }
    std::erase_if(overtaken_packets_, [&](const OvertakenPacket& packet) {
      return now >= packet.deadline || sent_count > packet.index + checker.get_capacity() ||
             checker.find_arrival(packet.index);
    });
    return packet_count_ -
           std::min(packet_count_, sent_count - start_index_ + overtaken_packets_.size());
  }

 private:
  struct OvertakenPacket {
    std::uint64_t index = 0;
    MonotonicTime deadline;
  };

  std::uint64_t packet_count_;
  std::uint64_t max_skip_count_;
  std::uint64_t start_index_ = 0;  // Earlier packets have arrived, timed out or been overtaken.
  MonotonicTime progress_time_;
  std::vector<OvertakenPacket> overtaken_packets_;
};

}  // namespace chainkeeper::bench

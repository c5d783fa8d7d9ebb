#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "net/node.h"

namespace chainkeeper {

// Finds the largest datagram that one direction of a path carries, also if the path drops larger
// ones without an ICMP error (RFC 8899). Sizes exclude the transport's trailer.
class PathMtu {
 public:
  static constexpr std::size_t kBaseBytes = kBaseDatagramBytes;

  // `byte_count` is the most that the route and the configuration allow.
  void set_ceiling(std::size_t byte_count) { ceiling_byte_count_ = byte_count; }
  std::size_t get_ceiling() const { return ceiling_byte_count_; }
  std::size_t get_max_datagram_bytes() const {
    return std::min(limit_byte_count_, ceiling_byte_count_);
  }

  // `delivered_byte_count` is the largest datagram that the receiver has got since its previous
  // report, and `lost_byte_count` the largest that this report shows to be lost, or 0.
  void record_report(std::size_t delivered_byte_count, std::size_t lost_byte_count);

  // Returns the sizes of the padded probes to send now.
  std::vector<std::size_t> take_probe_sizes(MonotonicTime now);

 private:
  std::size_t ceiling_byte_count_ = kBaseBytes;
  std::size_t limit_byte_count_ = kMaxDatagramBytes;
  // No datagram of this size has arrived during the last `loss_count_` reports of a loss.
  std::size_t suspected_byte_count_ = 0;
  int loss_count_ = 0;
  Duration probe_interval_{};
  MonotonicTime last_probe_time_;
};

}  // namespace chainkeeper

#pragma once

#include <functional>
#include <vector>

#include "gateway/counters.h"

namespace chainkeeper {

// RFC 8200 section 5: the least that IPv6 requires of a link.
inline constexpr std::size_t kMinMtu = 1280;

// A read loop ends once it has this many packets, so that it does not delay the other direction.
inline constexpr std::size_t kMaxReceiveBatchPackets = 512;

// The inside and the outside interface of a gateway. They carry complete IP packets with finished
// checksums, and count what they discard.
class Interfaces {
 public:
  // `packet` is valid during the call.
  using PacketHandler = std::function<void(Side side, ByteView packet)>;

  virtual ~Interfaces() = default;

  // Returns the size of the largest IP packet that `side` can send.
  virtual std::size_t get_mtu(Side side) const = 0;

  virtual std::vector<int> get_descriptors() const = 0;

  // Reads a bounded batch from one of get_descriptors(), without blocking.
  virtual void receive_packets(int descriptor, const PacketHandler& handle_packet) = 0;

  // May hold a copy of `packet` until flush. The packets of one flow keep their order.
  virtual void send_packet(Side side, ByteView packet) = 0;
  virtual void flush() = 0;
};

}  // namespace chainkeeper

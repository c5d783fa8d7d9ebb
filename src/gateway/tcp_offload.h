// Segmentation and coalescing for a TUN device with offloads, so that one system call and one pass
// through the kernel's stack carry up to 64 kB of a TCP stream. The chain sees the real segments.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "chainkeeper/packet.h"

namespace chainkeeper {

// Precedes each packet of the device: struct virtio_net_hdr, whose own header is not valid C++.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  static constexpr std::uint8_t kNoSegmentation = 0;
  static constexpr std::uint8_t kTcpV4Segmentation = 1;
  static constexpr std::uint8_t kTcpV6Segmentation = 4;

  // With kNeedsChecksum, the checksum field holds only the sum of the pseudo-header.
  std::uint8_t flags = 0;
  std::uint8_t segmentation = kNoSegmentation;
  std::uint16_t header_byte_count = 0;
  std::uint16_t segment_payload_byte_count = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;  // From checksum_start.
};

// Does the work that `header` leaves undone, and passes each resulting packet to `handle_packet`.
// Overwrites `packet`. Returns false, and passes nothing, if `header` does not fit `packet`.
bool finish_offloads(const OffloadHeader& header, MutableByteView packet,
                     const std::function<void(ByteView)>& handle_packet);

// Joins consecutive TCP segments that finish_offloads, or the kernel, would split into the same
// segments again. Other packets, and segments with a bad checksum, pass unchanged and in order.
class TcpCoalescer {
 public:
  using Sink =
      std::function<void(const OffloadHeader& header, ByteView packet, std::size_t segment_count)>;

  explicit TcpCoalescer(Sink sink);

  void add_packet(ByteView bytes);
  void flush();

 private:
  bool try_append(const Packet& segment);
  OffloadHeader finish_joined_packet();

  Sink sink_;
  std::vector<std::uint8_t> joined_;  // The first segment, and the payloads of the others.
  std::size_t segment_count_ = 0;
  Packet first_;  // The fields of the first segment. Its views are not valid.
};

}  // namespace chainkeeper

// Segmentation and coalescing for a TUN device with offloads, so that one system call and one pass
// through the kernel's stack carry up to 64 kB of a TCP or UDP flow. The chain sees the real
// segments.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "chainkeeper/packet.h"

namespace chainkeeper {

// Precedes each packet of the device: struct virtio_net_hdr, whose own header is not valid C++.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  static constexpr std::uint8_t kNoSegmentation = 0;
  static constexpr std::uint8_t kTcpV4Segmentation = 1;
  static constexpr std::uint8_t kTcpV6Segmentation = 4;
  static constexpr std::uint8_t kUdpSegmentation = 5;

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

// Returns the work that a device would have done for a tunnelled packet that has passed none, as on
// a veth link, or nothing if there is none. The sender's segment size is unknown; `mtu` sets it.
std::optional<OffloadHeader> infer_offloads(ByteView packet, std::size_t mtu);

// Joins consecutive segments of a flow that finish_offloads, or the kernel, would split into the
// same segments again. Other packets, and segments with a bad checksum, pass unchanged. Each flow
// keeps its order, and a packet that is not an unfragmented TCP or UDP one overtakes none.
class SegmentCoalescer {
 public:
  using Sink =
      std::function<void(const OffloadHeader& header, ByteView packet, std::size_t segment_count)>;

  SegmentCoalescer(Sink sink, bool joins_udp) : sink_(std::move(sink)), joins_udp_(joins_udp) {}

  void add_packet(ByteView bytes);
  void flush();

 private:
  // The segments of one flow that wait for more.
  struct Train {
    bool try_append(const Packet& segment);
    OffloadHeader finish_joined_packet();

    std::vector<std::uint8_t> joined;  // The first segment, and the payloads of the others.
    std::size_t segment_count = 0;
    Packet first;  // The fields of the first segment. Its views are not valid.
  };

  void flush_train(std::size_t index);

  Sink sink_;
  bool joins_udp_;
  std::array<Train, 64> trains_;  // By the hash of the flow. A collision flushes the older one.
  std::uint64_t open_train_mask_ = 0;
};

}  // namespace chainkeeper

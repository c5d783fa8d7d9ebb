// The container formats of captures: draft-ietf-opsawg-pcap and draft-ietf-opsawg-pcapng.
#pragma once

#include <cstdint>
#include <functional>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// The first four bytes of a pcap file, by the resolution of its timestamps.
inline constexpr std::uint32_t kMicrosecondMagic = 0xa1b2c3d4;
inline constexpr std::uint32_t kNanosecondMagic = 0xa1b23c4d;

struct Frame {
  ByteView bytes;
  std::uint32_t original_byte_count = 0;
  std::uint16_t link_type = 0;
  __int128_t nanoseconds = 0;  // Since the Unix epoch; wide enough for any encoded value.
};

using FrameVisitor = std::function<void(const Frame& frame)>;

bool is_pcap(ByteView file);
bool is_pcapng(ByteView file);

// Both return false if the file ends within a record, as it does when its writer is killed. They
// throw DecodeError at a damaged record.
bool visit_pcap_frames(ByteView file, const FrameVisitor& visit);
bool visit_pcapng_frames(ByteView file, const FrameVisitor& visit);

}  // namespace chainkeeper

// Reads pcap and pcapng files. libpcap does not suffice here: it refuses a pcapng file whose
// interfaces have different link types, and it copies every frame.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "base/shared_bytes.h"
#include "chainkeeper/time.h"
#include "traffic/mapped_file.h"

namespace chainkeeper {

// An IP packet without its link-layer header and padding. It may be malformed.
struct CapturedPacket {
  const std::uint8_t* data = nullptr;
  Time time;  // Never before that of an earlier frame.
  std::uint32_t frame_index = 0;
  std::uint16_t byte_count = 0;

  ByteView get_bytes() const { return {data, byte_count}; }

  // Starts loading the first `max_byte_count` bytes into the CPU cache.
  void prefetch_bytes(std::size_t max_byte_count) const {
    prefetch_range({data, std::min<std::size_t>(byte_count, max_byte_count)});
  }
};

// For a pass over all packets that is at `index` and reads only headers.
inline void prefetch_later_header(std::span<const CapturedPacket> packets, std::size_t index) {
  constexpr std::size_t kDistance = 16;
  constexpr std::size_t kHeaderBytes = 128;
  if (index + kDistance < packets.size()) packets[index + kDistance].prefetch_bytes(kHeaderBytes);
}

// For a pass over the packets of one partition, which are scattered over the capture, so that each
// is a cache miss. `get_index(distance)` returns the index of a later packet of the pass, which has
// `remaining_count` left.
template <typename IndexGetter>
void prefetch_scattered_packets(std::span<const CapturedPacket> packets,
                                std::size_t remaining_count, IndexGetter get_index,
                                std::size_t max_byte_count = 1536) {
  constexpr std::size_t kDistance = 6;
  if (remaining_count <= 2 * kDistance) return;
  __builtin_prefetch(&packets[get_index(2 * kDistance)]);
  packets[get_index(kDistance)].prefetch_bytes(max_byte_count);
}

// Frame counts by cause. A cause is a string literal.
using FrameCounts = std::map<std::string_view, std::uint64_t>;

struct Capture {
  MappedFile file;
  std::vector<SharedBytes> buffers;  // The decompressed file, and the repaired packets.
  std::vector<CapturedPacket> packets;
  Time end_time;  // The latest timestamp of any frame.
  std::uint64_t skipped_frame_count = 0;
  FrameCounts skipped_frames;
  FrameCounts repaired_frames;
  std::uint64_t stepped_back_frame_count = 0;  // Frames that got the time of an earlier one.
  bool has_nanosecond_times = false;
};

// Both throw InputError with `path`, the frame (counted from 1) and the cause.
Capture load_capture(const std::filesystem::path& path);
Capture parse_capture(const std::string& path, ByteView bytes);  // The result refers to `bytes`.

}  // namespace chainkeeper

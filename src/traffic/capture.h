// Reads pcap and pcapng files. libpcap does not suffice here: it refuses a pcapng file whose
// interfaces have different link types, and it copies every frame.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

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
    constexpr std::size_t kCacheLineBytes = 64;
    for (std::size_t offset = 0; offset < std::min<std::size_t>(byte_count, max_byte_count);
         offset += kCacheLineBytes) {
      __builtin_prefetch(data + offset);
    }
  }
};

// For a pass over all packets that is at `index` and reads only headers.
inline void prefetch_later_header(std::span<const CapturedPacket> packets, std::size_t index) {
  constexpr std::size_t kDistance = 16;
  constexpr std::size_t kHeaderBytes = 128;
  if (index + kDistance < packets.size()) packets[index + kDistance].prefetch_bytes(kHeaderBytes);
}

struct Capture {
  MappedFile file;
  std::vector<CapturedPacket> packets;
  Time end_time;                               // The latest timestamp of any frame.
  std::uint64_t skipped_frame_count = 0;       // Frames that are not IP.
  std::uint64_t stepped_back_frame_count = 0;  // Frames that got the time of an earlier one.
  bool has_nanosecond_times = false;
};

// Both throw InputError with `path`, the frame (counted from 1) and the cause.
Capture load_capture(const std::filesystem::path& path);
Capture parse_capture(const std::string& path, ByteView bytes);  // The result refers to `bytes`.

}  // namespace chainkeeper

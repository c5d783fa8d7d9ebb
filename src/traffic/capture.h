// Reads pcap and pcapng files. libpcap does not suffice here: it refuses a pcapng file whose
// interfaces have different link types, and it copies every frame.
#pragma once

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
};

struct Capture {
  MappedFile file;
  std::vector<CapturedPacket> packets;
  Time end_time;  // The latest timestamp of any frame.
  std::uint64_t skipped_frame_count = 0;       // Frames that are not IP.
  std::uint64_t stepped_back_frame_count = 0;  // Frames that got the time of an earlier one.
  bool has_nanosecond_times = false;
};

// Both throw InputError with `path`, the frame (counted from 1) and the cause.
Capture load_capture(const std::filesystem::path& path);
Capture parse_capture(const std::string& path, ByteView bytes);  // The result refers to `bytes`.

}  // namespace chainkeeper

// The headers of a DatagramStream.
//
// Each direction is a sequence of frames, cut into segments that fit the path. Offsets count its
// bytes and are never reused. The receiver acknowledges whole frames, and reports the gaps after
// them when a segment is out of order or when the sender probes. The sender repeats only what was
// sent before a datagram that has arrived, so a slow receiver causes no retransmission.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace chainkeeper {

// A frame starts with its size, which includes this field.
using FrameSize = std::uint32_t;
inline constexpr std::size_t kMaxFrameBytes = std::size_t{128} << 10U;
inline constexpr std::size_t kMaxStreamWindowBytes = std::size_t{4} << 20U;
// A header with this many gaps fits in kBaseDatagramBytes.
inline constexpr std::size_t kMaxReportedGapCount = 16;

// Followed by the segment.
struct SegmentHeader {
  std::uint64_t offset = 0;
  std::uint32_t serial = 0;  // Counts the sender's datagrams, modulo 2^32.
  bool is_probe = false;     // Requests a LossReport.
};

// Both count from StreamFeedback::received.
struct StreamGap {
  std::uint32_t start = 0;
  std::uint32_t end = 0;
};

struct LossReport {
  std::uint32_t last_serial = 0;                  // Of the datagram that arrived last.
  std::uint16_t largest_datagram_byte_count = 0;  // Of those since the previous report.
  std::vector<StreamGap> gaps;                    // The first ones, in order.
};

struct StreamFeedback {
  std::uint64_t base = 0;      // The sender no longer has the frames before this offset.
  std::uint64_t received = 0;  // The end of the last frame that it took from the opposite stream.
  std::optional<LossReport> report;  // With one, the datagram has padding and no segment.
};

struct StreamHeader {
  StreamFeedback feedback;
  SegmentHeader segment;
};

}  // namespace chainkeeper

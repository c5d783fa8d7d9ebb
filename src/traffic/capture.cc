#include "traffic/capture.h"

#include <pcap/pcap.h>

#include <optional>
#include <utility>

#include "runtime/record.h"
#include "traffic/capture_formats.h"
#include "traffic/gzip.h"
#include "traffic/link_layer.h"
#include "traffic/packet_repair.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t kMaxFrameCount = UINT32_MAX;
// Bounds a decompressed file, and separately all repaired packets.
constexpr std::size_t kMaxCaptureBufferBytes = std::size_t{4} << 30U;
constexpr std::size_t kMaxOffloadBytes = std::size_t{512} << 10U;  // Linux's GSO_MAX_SIZE.

class CaptureBuilder {
 public:
  explicit CaptureBuilder(Capture& capture) : capture_(capture) {}

  std::uint32_t get_frame_count() const { return frame_count_; }

  void add_frame(const Frame& frame) {
    if (frame_count_ == kMaxFrameCount) throw DecodeError("the file has too many frames");
    advance_time(frame);
    if (const std::optional<ByteView> packet = find_ip_packet(frame.link_type, frame.bytes)) {
      add_ip_packet(*packet, std::max<std::size_t>(frame.original_byte_count, frame.bytes.size()) -
                                 frame.bytes.size());
    } else if (is_link_type_supported(frame.link_type)) {
      skip_frame("not_ip");
    } else {
      skip_frame("unsupported_link_type");
      unsupported_link_type_ = frame.link_type;
    }
    ++frame_count_;
  }

  void skip_frame(std::string_view cause) {
    ++capture_.skipped_frame_count;
    ++capture_.skipped_frames[cause];
  }

  // Returns the link type that is the likely reason why the capture has no packet.
  std::optional<std::uint16_t> find_rejected_link_type() const {
    return capture_.packets.empty() ? unsupported_link_type_ : std::nullopt;
  }

 private:
  void advance_time(const Frame& frame) {
    // Deadlines lie up to a year after a stamp, and must stay before kNever.
    constexpr Time kLastTime = kNever - std::chrono::years(2);
    if (frame.nanoseconds < 0 || frame.nanoseconds > kLastTime.time_since_epoch().count()) {
      throw DecodeError("the timestamp is outside the years 1970 to 2113");
    }
    const Time time{Duration{static_cast<std::int64_t>(frame.nanoseconds)}};
    capture_.stepped_back_frame_count += time < capture_.end_time ? 1 : 0;
    capture_.has_nanosecond_times |= time.time_since_epoch().count() % 1000 != 0;
    capture_.end_time = std::max(capture_.end_time, time);
  }

  // The snap length has removed `missing_byte_count` bytes after `packet`.
  void add_ip_packet(ByteView packet, std::size_t missing_byte_count) {
    const bool is_offloaded = has_offloaded_length(packet);
    std::size_t byte_count = packet.size() + missing_byte_count;
    if (!is_offloaded) byte_count = std::min(byte_count, find_ip_length(packet).value_or(SIZE_MAX));
    if (byte_count > kMaxOffloadBytes) return skip_frame("oversized");
    std::optional<PacketBytes> padded;
    if (byte_count > packet.size()) {
      padded = pad_packet(packet, byte_count);
      if (!padded) return skip_frame("snapped_header");
    }
    packet = padded ? ByteView(*padded) : packet.first(byte_count);
    if (is_offloaded || byte_count > kMaxPacketBytes) {
      const std::vector<PacketBytes> segments = segment_packet(packet, kMaxPacketBytes);
      if (segments.empty()) return skip_frame("oversized");
      ++capture_.repaired_frames[segments.size() > 1 ? "oversized" : "zero_length"];
      for (const PacketBytes& segment : segments) append_packet(copy_packet(segment));
    } else {
      append_packet(padded ? copy_packet(packet) : packet);
    }
    if (padded) ++capture_.repaired_frames["snapped_payload"];
  }

  ByteView copy_packet(ByteView packet) {
    copied_byte_count_ += packet.size();
    if (copied_byte_count_ > kMaxCaptureBufferBytes) {
      throw DecodeError(fmt::format("snapped and offloaded packets exceed {} bytes; split the file",
                                    kMaxCaptureBufferBytes));
    }
    return capture_.buffers.emplace_back(SharedBytes::copy_from(packet)).get_view();
  }

  void append_packet(ByteView packet) {
    capture_.packets.push_back({packet.data(), capture_.end_time, frame_count_,
                                static_cast<std::uint16_t>(packet.size())});
  }

  Capture& capture_;
  std::uint32_t frame_count_ = 0;
  std::size_t copied_byte_count_ = 0;
  std::optional<std::uint16_t> unsupported_link_type_;
};

// The position of a header is known only from the one before, so each would be a cache miss.
void prefetch_following_frames(ByteView file, const Frame& frame) {
  constexpr std::size_t kDistanceBytes = 8192;
  const std::size_t start = frame.bytes.data() - file.data() + kDistanceBytes;
  if (start + frame.bytes.size() <= file.size()) {
    prefetch_range(file.subspan(start, frame.bytes.size()));
  }
}

// Extrapolates from the frames before `frame`, because doubling would copy the whole array.
void reserve_packets(ByteView file, const Frame& frame, std::vector<CapturedPacket>& packets) {
  constexpr std::size_t kMinSampleCount = 65'536;
  if (packets.size() < kMinSampleCount) return;
  const double read_share =
      static_cast<double>(frame.bytes.data() - file.data()) / static_cast<double>(file.size());
  packets.reserve(static_cast<std::size_t>(1.5 * static_cast<double>(packets.size()) / read_share));
}

std::string_view describe_unknown_format(ByteView bytes) {
  if (bytes.empty()) return "the file is empty";
  // The magic numbers of Zstandard, xz, bzip2 and LZ4.
  for (const std::string_view magic : {"\x28\xb5\x2f\xfd", "\3757zXZ", "BZh", "\x04\x22\x4d\x18"}) {
    if (get_text(bytes).starts_with(magic)) {
      return "the file is compressed, and not with gzip; decompress it first";
    }
  }
  return "the file is not in pcap or pcapng format";
}

}  // namespace

Capture load_capture(const std::filesystem::path& path) {
  MappedFile file(path);
  Capture capture = parse_capture(path, file.get_view());
  capture.file = std::move(file);
  return capture;
}

Capture parse_capture(const std::string& path, ByteView bytes) {
  Capture capture;
  bool is_truncated = false;
  if (is_gzip(bytes)) {
    try {
      GzipContent content = decompress_gzip(bytes, kMaxCaptureBufferBytes);
      is_truncated = content.is_truncated;
      bytes = capture.buffers.emplace_back(std::move(content.bytes)).get_view();
    } catch (const DecodeError& error) {
      throw InputError(fmt::format("{}: {}", path, error.what()));
    }
  }
  if (!is_pcap(bytes) && !is_pcapng(bytes)) {
    throw InputError(
        fmt::format("{}: {}", path,
                    is_truncated ? "the gzip data is cut off" : describe_unknown_format(bytes)));
  }
  CaptureBuilder builder(capture);
  try {
    const auto visit_frames = is_pcap(bytes) ? visit_pcap_frames : visit_pcapng_frames;
    is_truncated |= !visit_frames(bytes, [&](const Frame& frame) {
      prefetch_following_frames(bytes, frame);
      if (capture.packets.size() == capture.packets.capacity()) {
        reserve_packets(bytes, frame, capture.packets);
      }
      builder.add_frame(frame);
    });
  } catch (const DecodeError& error) {
    throw InputError(
        fmt::format("{}: frame {}: {}", path, builder.get_frame_count() + 1, error.what()));
  }
  if (is_truncated) builder.skip_frame("truncated_file");
  if (const std::optional<std::uint16_t> link_type = builder.find_rejected_link_type()) {
    throw InputError(fmt::format("{}: link type {} ({}) is not supported", path, *link_type,
                                 pcap_datalink_val_to_description_or_dlt(*link_type)));
  }
  return capture;
}

}  // namespace chainkeeper

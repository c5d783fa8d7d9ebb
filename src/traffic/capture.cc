#include "traffic/capture.h"

#include <pcap/pcap.h>

#include <optional>

#include "packet/headers.h"
#include "runtime/record.h"
#include "traffic/capture_formats.h"

namespace chainkeeper {
namespace {

// The values in files, which differ from libpcap's DLT_ values on some systems.
enum class LinkType : std::uint16_t {
  kBsdLoopback = 0,
  kEthernet = 1,
  kOldRawIp = 12,
  kRawIp = 101,
  kOpenBsdLoopback = 108,
  kLinuxCooked = 113,
  kIpv4 = 228,
  kIpv6 = 229,
  kLinuxCooked2 = 276,
};

constexpr std::uint16_t kIpv4EtherType = 0x0800;
constexpr std::uint16_t kIpv6EtherType = 0x86dd;
constexpr std::size_t kVlanTagBytes = 4;

constexpr std::uint32_t kMaxFrameCount = UINT32_MAX;

// IEEE 802.1Q, 802.1ad, and the value for stacked tags from before 802.1ad.
bool is_vlan(std::uint16_t ether_type) {
  return ether_type == 0x8100 || ether_type == 0x88a8 || ether_type == 0x9100;
}

std::optional<ByteView> find_ip_by_ether_type(ByteView frame, std::size_t type_offset,
                                              std::size_t header_byte_count) {
  if (frame.size() < header_byte_count) return std::nullopt;
  std::uint16_t ether_type = load_big_endian16(&frame[type_offset]);
  ByteView payload = frame.subspan(header_byte_count);
  for (; is_vlan(ether_type) && payload.size() >= kVlanTagBytes;
       payload = payload.subspan(kVlanTagBytes)) {
    ether_type = load_big_endian16(&payload[2]);
  }
  if (ether_type != kIpv4EtherType && ether_type != kIpv6EtherType) return std::nullopt;
  return payload;
}

// Returns the bytes from the IP header on, or nothing if the frame is not IP.
std::optional<ByteView> find_ip_packet(const Frame& frame) {
  switch (static_cast<LinkType>(frame.link_type)) {
    case LinkType::kEthernet:
      return find_ip_by_ether_type(frame.bytes, 12, 14);
    case LinkType::kLinuxCooked:
      return find_ip_by_ether_type(frame.bytes, 14, 16);
    case LinkType::kLinuxCooked2:
      return find_ip_by_ether_type(frame.bytes, 0, 20);
    case LinkType::kOldRawIp:
    case LinkType::kRawIp:
    case LinkType::kIpv4:
    case LinkType::kIpv6:
      return frame.bytes;
    case LinkType::kBsdLoopback:
    case LinkType::kOpenBsdLoopback:
      // The address family before the packet has a different value on each system.
      if (frame.bytes.size() <= 4 || (frame.bytes[4] >> 4U != 4 && frame.bytes[4] >> 4U != 6)) {
        return std::nullopt;
      }
      return frame.bytes.subspan(4);
  }
  throw DecodeError(
      fmt::format("link type {} ({}) is not supported; use Ethernet, raw IP or Linux cooked",
                  frame.link_type, pcap_datalink_val_to_description_or_dlt(frame.link_type)));
}

// Returns nothing if `packet` states no plausible length.
std::optional<std::size_t> find_ip_length(ByteView packet) {
  if (packet.size() >= ipv6::kHeaderBytes && packet[0] >> 4U == 6) {
    return ipv6::kHeaderBytes + load_big_endian16(&packet[ipv6::kPayloadLengthOffset]);
  }
  if (packet.size() < ipv4::kMinHeaderBytes || packet[0] >> 4U != 4) return std::nullopt;
  const std::size_t byte_count = load_big_endian16(&packet[ipv4::kLengthOffset]);
  return byte_count >= ipv4::kMinHeaderBytes ? std::optional(byte_count) : std::nullopt;
}

ByteView trim_packet(const Frame& frame, ByteView packet) {
  const std::optional<std::size_t> ip_length = find_ip_length(packet);
  if (ip_length && *ip_length <= packet.size()) {
    packet = packet.first(*ip_length);
  } else if (frame.bytes.size() < frame.original_byte_count) {
    throw DecodeError(fmt::format(
        "the snap length truncated it to {} of its {} bytes; capture whole packets (tcpdump -s 0)",
        frame.bytes.size(), frame.original_byte_count));
  }
  if (packet.size() > kMaxPacketBytes) {
    throw DecodeError(fmt::format(
        "the IP packet has {} bytes, and the limit is {}; capture with segmentation and receive "
        "offload turned off",
        packet.size(), kMaxPacketBytes));
  }
  return packet;
}

std::uint32_t count_frames(const Capture& capture) {
  return capture.packets.size() + capture.skipped_frame_count;
}

void add_frame(const Frame& frame, Capture& capture) {
  // Deadlines lie up to a year after a stamp, and must stay before kNever.
  constexpr Time kLastTime = kNever - std::chrono::years(2);
  if (frame.nanoseconds < 0 || frame.nanoseconds > kLastTime.time_since_epoch().count()) {
    throw DecodeError("the timestamp is outside the years 1970 to 2113");
  }
  if (count_frames(capture) == kMaxFrameCount) throw DecodeError("the file has too many frames");
  const Time time{Duration{static_cast<std::int64_t>(frame.nanoseconds)}};
  capture.stepped_back_frame_count += time < capture.end_time ? 1 : 0;
  capture.has_nanosecond_times |= time.time_since_epoch().count() % 1000 != 0;
  capture.end_time = std::max(capture.end_time, time);
  if (const std::optional<ByteView> found = find_ip_packet(frame)) {
    const ByteView packet = trim_packet(frame, *found);
    capture.packets.push_back({packet.data(), capture.end_time, count_frames(capture),
                               static_cast<std::uint16_t>(packet.size())});
  } else {
    ++capture.skipped_frame_count;
  }
}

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
  if (get_text(bytes).starts_with("\x1f\x8b")) {
    return "the file is compressed with gzip; decompress it, or pass <(zcat FILE)";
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
  if (!is_pcap(bytes) && !is_pcapng(bytes)) {
    throw InputError(fmt::format("{}: {}", path, describe_unknown_format(bytes)));
  }
  Capture capture;
  try {
    (is_pcap(bytes) ? visit_pcap_frames : visit_pcapng_frames)(bytes, [&](const Frame& frame) {
      prefetch_following_frames(bytes, frame);
      if (capture.packets.size() == capture.packets.capacity()) {
        reserve_packets(bytes, frame, capture.packets);
      }
      add_frame(frame, capture);
    });
  } catch (const DecodeError& error) {
    throw InputError(
        fmt::format("{}: frame {}: {}", path, count_frames(capture) + 1, error.what()));
  }
  return capture;
}

}  // namespace chainkeeper

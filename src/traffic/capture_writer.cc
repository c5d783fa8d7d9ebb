#include "traffic/capture_writer.h"

#include <ratio>

#include "traffic/capture_formats.h"

namespace chainkeeper {
namespace {

struct PcapFileHeader {
  std::uint32_t magic = 0;
  std::uint16_t major_version = 2;
  std::uint16_t minor_version = 4;
  std::array<std::uint32_t, 2> reserved{};
  // Readers cut a frame to this length, and an IPv6 packet can have 65,575 bytes.
  std::uint32_t snap_length = 262'144;
  std::uint32_t link_type = 101;  // Raw IP.
};

struct PcapFrameHeader {
  std::uint32_t seconds = 0;
  std::uint32_t fraction = 0;
  std::uint32_t captured_byte_count = 0;
  std::uint32_t original_byte_count = 0;
};

}  // namespace

CaptureWriter::CaptureWriter(const std::filesystem::path& path, bool has_nanosecond_times)
    : file_(path), has_nanosecond_times_(has_nanosecond_times) {
  file_.write(
      get_bytes(PcapFileHeader{has_nanosecond_times ? kNanosecondMagic : kMicrosecondMagic}));
}

void CaptureWriter::write_packet(Time time, ByteView packet) {
  const std::int64_t nanoseconds = time.time_since_epoch().count();
  const auto fraction = static_cast<std::uint32_t>(nanoseconds % std::nano::den);
  const auto byte_count = static_cast<std::uint32_t>(packet.size());
  file_.write(get_bytes(PcapFrameHeader{static_cast<std::uint32_t>(nanoseconds / std::nano::den),
                                        has_nanosecond_times_ ? fraction : fraction / 1000,
                                        byte_count, byte_count}));
  file_.write(packet);
}

}  // namespace chainkeeper

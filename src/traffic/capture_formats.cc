#include "traffic/capture_formats.h"

#include <optional>
#include <vector>

#include <boost/endian/conversion.hpp>

#include "base/byte_reader.h"

namespace chainkeeper {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

constexpr std::size_t kPcapHeaderBytes = 24;
constexpr std::size_t kPcapRecordHeaderBytes = 16;
// A variant of pcap that some routers write. Each record header has eight more bytes.
constexpr std::uint32_t kModifiedPcapMagic = 0xa1b2cd34;
constexpr std::size_t kMaxTruncatedRecordBytes = std::size_t{1} << 20U;

constexpr std::uint32_t kSectionHeaderBlock = 0x0a0d0d0a;
constexpr std::uint32_t kInterfaceBlock = 1;
constexpr std::uint32_t kObsoletePacketBlock = 2;
constexpr std::uint32_t kSimplePacketBlock = 3;
constexpr std::uint32_t kEnhancedPacketBlock = 6;
constexpr std::uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr std::uint16_t kResolutionOption = 9;
constexpr std::uint16_t kTimeOffsetOption = 14;
constexpr std::size_t kBlockOverheadBytes = 12;

// Reads numbers in the byte order of the machine that wrote the file.
class FieldReader : public ByteReader {
 public:
  FieldReader(ByteView bytes, bool is_swapped) : ByteReader(bytes), is_swapped_(is_swapped) {}

  template <typename Integer>
  Integer read_field() {
    const auto value = read<Integer>();
    return is_swapped_ ? boost::endian::endian_reverse(value) : value;
  }

 private:
  bool is_swapped_;
};

// A damaged length must not pass for the end of the file, which would hide all later records.
bool is_record_complete(ByteView rest, std::size_t byte_count) {
  if (rest.size() >= byte_count) return true;
  if (byte_count <= kMaxTruncatedRecordBytes) return false;
  throw DecodeError(fmt::format("a record has the invalid length {}, and {} bytes remain",
                                byte_count, rest.size()));
}

bool is_pcap_magic(std::uint32_t magic) {
  return magic == kMicrosecondMagic || magic == kNanosecondMagic || magic == kModifiedPcapMagic;
}

class PcapngReader {
 public:
  explicit PcapngReader(const FrameVisitor& visit) : visit_(visit) {}

  // Returns the size of the block at the start of `rest`, or nothing if it is incomplete.
  std::optional<std::size_t> read_block(ByteView rest) {
    if (rest.size() < kBlockOverheadBytes) return std::nullopt;
    if (is_pcapng(rest)) start_section(rest);
    FieldReader header(rest, is_swapped_);
    const auto type = header.read_field<std::uint32_t>();
    const auto byte_count = header.read_field<std::uint32_t>();
    if (byte_count < kBlockOverheadBytes || byte_count % 4 != 0) {
      throw DecodeError(fmt::format("a block has the invalid length {}", byte_count));
    }
    if (!is_record_complete(rest, byte_count)) return std::nullopt;
    FieldReader body(header.read_bytes(byte_count - kBlockOverheadBytes), is_swapped_);
    if (header.read_field<std::uint32_t>() != byte_count) {
      throw DecodeError("the two length fields of a block differ");
    }
    if (type == kInterfaceBlock) add_interface(body);
    if (type == kEnhancedPacketBlock) read_packet(body.read_field<std::uint32_t>(), body);
    if (type == kSimplePacketBlock) read_simple_packet(body);
    if (type == kObsoletePacketBlock) {
      const auto interface_index = body.read_field<std::uint16_t>();
      body.read<std::uint16_t>();  // The drop count.
      read_packet(interface_index, body);
    }
    return byte_count;
  }

 private:
  struct Interface {
    std::uint16_t link_type = 0;
    std::uint32_t snap_length = 0;
    std::uint64_t units_per_second = 1'000'000;
    std::int64_t offset_seconds = 0;
  };

  static std::uint64_t get_units_per_second(std::uint8_t resolution) {
    const bool is_binary = (resolution & 0x80U) != 0;
    const unsigned exponent = resolution & 0x7fU;
    if (exponent > (is_binary ? 63 : 19)) {
      throw DecodeError(fmt::format("the time resolution {:#x} is invalid", resolution));
    }
    std::uint64_t units = 1;
    for (unsigned index = 0; index < exponent; ++index) units *= is_binary ? 2 : 10;
    return units;
  }

  void start_section(ByteView block) {
    is_swapped_ = load_big_endian32(&block[8]) == kByteOrderMagic;
    if (!is_swapped_ && load_unaligned<std::uint32_t>(&block[8]) != kByteOrderMagic) {
      throw DecodeError("a section header has no byte-order mark");
    }
    interfaces_.clear();
  }

  void add_interface(FieldReader& body) {
    Interface& interface = interfaces_.emplace_back();
    interface.link_type = body.read_field<std::uint16_t>();
    body.read<std::uint16_t>();  // Reserved.
    interface.snap_length = body.read_field<std::uint32_t>();
    while (!body.is_at_end()) {
      const auto code = body.read_field<std::uint16_t>();
      const auto byte_count = body.read_field<std::uint16_t>();
      FieldReader value(body.read_bytes((byte_count + 3U) & ~3U), is_swapped_);
      if (code == kResolutionOption) {
        interface.units_per_second = get_units_per_second(value.read<std::uint8_t>());
      } else if (code == kTimeOffsetOption) {
        interface.offset_seconds = value.read_field<std::int64_t>();
      }
    }
  }

  const Interface& get_interface(std::size_t index) const {
    if (index < interfaces_.size()) return interfaces_[index];
    throw DecodeError(fmt::format("interface {} is not described", index));
  }

  void read_packet(std::size_t interface_index, FieldReader& body) {
    const Interface& interface = get_interface(interface_index);
    __int128_t units = __int128_t{body.read_field<std::uint32_t>()} << 32U;
    units += body.read_field<std::uint32_t>();
    nanoseconds_ = units * kNanosecondsPerSecond / interface.units_per_second +
                   __int128_t{interface.offset_seconds} * kNanosecondsPerSecond;
    const auto captured_byte_count = body.read_field<std::uint32_t>();
    const auto original_byte_count = body.read_field<std::uint32_t>();
    visit_({body.read_bytes(captured_byte_count), original_byte_count, interface.link_type,
            nanoseconds_});
  }

  // The block has no timestamp, so it gets that of the frame before.
  void read_simple_packet(FieldReader& body) {
    const Interface& interface = get_interface(0);
    const auto byte_count = body.read_field<std::uint32_t>();
    const bool is_cut = interface.snap_length != 0 && interface.snap_length < byte_count;
    visit_({body.read_bytes(is_cut ? interface.snap_length : byte_count), byte_count,
            interface.link_type, nanoseconds_});
  }

  const FrameVisitor& visit_;
  bool is_swapped_ = false;
  std::vector<Interface> interfaces_;
  __int128_t nanoseconds_ = 0;
};

}  // namespace

bool is_pcap(ByteView file) {
  return file.size() >= 4 && (is_pcap_magic(load_unaligned<std::uint32_t>(file.data())) ||
                              is_pcap_magic(load_big_endian32(file.data())));
}

bool is_pcapng(ByteView file) {
  return file.size() >= 4 && load_unaligned<std::uint32_t>(file.data()) == kSectionHeaderBlock;
}

bool visit_pcap_frames(ByteView file, const FrameVisitor& visit) {
  if (file.size() < kPcapHeaderBytes) {
    throw DecodeError("the file is cut off: the file header is incomplete");
  }
  FieldReader reader(file, is_pcap_magic(load_big_endian32(file.data())));
  const auto magic = reader.read_field<std::uint32_t>();
  const std::size_t extra_byte_count = magic == kModifiedPcapMagic ? 8 : 0;
  const std::int64_t unit = magic == kNanosecondMagic ? 1 : 1000;
  reader.read_bytes(16);  // The version, two reserved fields and the snap length.
  // The upper half describes the frame check sequence, which is trimmed like padding.
  Frame frame{.link_type = static_cast<std::uint16_t>(reader.read_field<std::uint32_t>())};
  while (!reader.is_at_end()) {
    if (reader.get_remaining().size() < kPcapRecordHeaderBytes + extra_byte_count) return false;
    frame.nanoseconds = reader.read_field<std::uint32_t>() * kNanosecondsPerSecond;
    frame.nanoseconds += reader.read_field<std::uint32_t>() * unit;
    const auto captured_byte_count = reader.read_field<std::uint32_t>();
    frame.original_byte_count = reader.read_field<std::uint32_t>();
    reader.read_bytes(extra_byte_count);
    if (!is_record_complete(reader.get_remaining(), captured_byte_count)) return false;
    frame.bytes = reader.read_bytes(captured_byte_count);
    visit(frame);
  }
  return true;
}

bool visit_pcapng_frames(ByteView file, const FrameVisitor& visit) {
  PcapngReader reader(visit);
  while (!file.empty()) {
    const std::optional<std::size_t> byte_count = reader.read_block(file);
    if (!byte_count) return false;
    file = file.subspan(*byte_count);
  }
  return true;
}

}  // namespace chainkeeper

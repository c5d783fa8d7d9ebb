#include "traffic/capture.h"

#include <gmock/gmock.h>
#include <pcap/pcap.h>
#include <zlib.h>

#include <boost/endian/conversion.hpp>

#include "base/monotonic_time.h"
#include "chainkeeper/config.h"
#include "chainkeeper/packet_builder.h"
#include "launcher/interrupt.h"
#include "packet/parser.h"
#include "traffic/capture_writer.h"

namespace chainkeeper {

using std::string_literals::operator""s;  // NOLINT(misc-unused-using-decls)

namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::uint16_t kEthernet = 1;
constexpr std::uint16_t kRawIp = 101;

std::string make_ip_packet(std::size_t payload_byte_count = 4, const char* address = "10.0.0.1") {
  const std::string payload(payload_byte_count, 'x');
  return std::string(get_text(
      build_packet({make_endpoint(address, 1), make_endpoint(address, 2), kUdp, payload})));
}

std::string make_ethernet_frame(const std::string& types, const std::string& payload) {
  return std::string(12, '\2') + types + payload;
}

// Builds pcap and pcapng files in either byte order.
class FileBuilder {
 public:
  explicit FileBuilder(bool is_big_endian = false) : is_big_endian_(is_big_endian) {}

  template <typename... Integers>
  std::string encode(Integers... values) const {
    return (std::string(get_text(
                get_bytes(is_big_endian_ ? boost::endian::endian_reverse(values) : values))) +
            ...);
  }

  std::string make_pcap_header(std::uint32_t link_type, std::uint32_t magic = 0xa1b2c3d4) const {
    return encode(magic, std::uint16_t{2}, std::uint16_t{4}, 0U, 0U, 65535U, link_type);
  }

  std::string make_pcap_frame(const std::string& frame, std::uint32_t seconds = 1,
                              std::uint32_t fraction = 0, std::uint32_t cut_byte_count = 0) const {
    const std::uint32_t byte_count = frame.size();
    return encode(seconds, fraction, byte_count - cut_byte_count, byte_count) +
           frame.substr(0, byte_count - cut_byte_count);
  }

  std::string make_block(std::uint32_t type, std::string body) const {
    body.resize((body.size() + 3) / 4 * 4);
    const std::uint32_t byte_count = body.size() + 12;
    return encode(type, byte_count) + body + encode(byte_count);
  }

  std::string make_section() const {
    return make_block(0x0a0d0d0a,
                      encode(0x1a2b3c4dU, std::uint16_t{1}, std::uint16_t{0}, std::int64_t{-1}));
  }

  std::string make_interface(std::uint16_t link_type, const std::string& options = "") const {
    return make_block(1, encode(link_type, std::uint16_t{0}, 0U) + options);
  }

  std::string make_resolution_option(char resolution) const {
    return encode(std::uint16_t{9}, std::uint16_t{1}) + resolution + "\0\0\0"s;
  }

  std::string make_packet_block(std::uint32_t interface_index, std::uint64_t time,
                                const std::string& frame) const {
    const std::uint32_t byte_count = frame.size();
    return make_block(6, encode(interface_index, static_cast<std::uint32_t>(time >> 32U),
                                static_cast<std::uint32_t>(time), byte_count, byte_count) +
                             frame);
  }

 private:
  bool is_big_endian_;
};

using TimedPacket = std::pair<std::int64_t, std::string>;

std::vector<TimedPacket> list_packets(const Capture& capture) {
  std::vector<TimedPacket> packets;
  packets.reserve(capture.packets.size());
  for (const CapturedPacket& packet : capture.packets) {
    packets.emplace_back(packet.time.time_since_epoch().count(), get_text(packet.get_bytes()));
  }
  return packets;
}

Capture parse_file(const std::string& file) {
  return parse_capture("in.pcap", get_text_bytes(file));
}

std::string get_error(const std::string& file) {
  try {
    parse_file(file);
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

TEST(CaptureTest, FindsThePacketBehindEachLinkHeader) {
  const std::string packet = make_ip_packet();
  const std::string ethernet_frame = make_ethernet_frame("\x08\0"s, packet);
  const std::string llc_frame = "\xaa\xaa\3\0\0\0\x08\0"s + packet;
  const std::vector<std::pair<std::uint32_t, std::string>> frames{
      {kEthernet, make_ethernet_frame("\x08\0"s, packet + std::string(14, '\0'))},
      {kEthernet | 0x24000000U, make_ethernet_frame("\x08\0"s, packet + "CRC!")},
      {kEthernet, make_ethernet_frame("\x81\0\0\1\x08\0"s, packet)},
      {kEthernet, make_ethernet_frame("\x88\xa8\0\1\x81\0\0\2\x08\0"s, packet)},
      {113, std::string(14, '\0') + "\x08\0"s + packet},
      {113, std::string(14, '\0') + "\x81\0\0\1\x08\0"s + packet},
      {276, "\x08\0"s + std::string(18, '\0') + packet},
      {0, "\2\0\0\0"s + packet},
      {kEthernet, make_ethernet_frame("\x81\0\0\1\x88\x64\x11\0\0\1\0\x22\0\x21"s, packet)},
      {kEthernet, make_ethernet_frame("\x88\x47\0\1\0\x40\0\2\1\x40"s, packet)},
      {kEthernet, make_ethernet_frame("\x88\x47\0\1\1\x40\0\0\0\0"s, ethernet_frame)},
      {kEthernet, make_ethernet_frame("\x88\xe7\0\0\0\1"s, ethernet_frame)},
      {kEthernet, make_ethernet_frame("\0\x28"s, llc_frame)},
      {9, "\xff\3\0\x21"s + packet},
      {9, "!" + packet},
      {50, "\x0f\0\x08\0"s + packet},
      {51, "\x11\0\0\1\0\x22\0\x21"s + packet},
      {104, "\x0f\0\x08\0"s + packet},
      {10, std::string(13, '\0') + llc_frame},
      {105, "\x08\1" + std::string(22, '\0') + llc_frame},
      {127, "\0\0\x08\0\0\0\0\0\x88\1"s + std::string(24, '\0') + llc_frame + "CRC!"},
      {117, "=" + std::string(63, '\0') + packet},
      {192, "\0\0\x08\0\1\0\0\0"s + ethernet_frame},
      {239, "\2\0\0\0\5\0\x0a\0\0\0\0\0\x24\0\x09\0"s + packet},
      {239, "\2\0\0\0\0\5\0\x0a\0\0\0\0\0\x24\0\x09"s + packet},
      {kRawIp, packet},
      {228, packet}};
  for (const auto& [link_type, frame] : frames) {
    const FileBuilder builder;
    EXPECT_EQ(list_packets(
                  parse_file(builder.make_pcap_header(link_type) + builder.make_pcap_frame(frame))),
              std::vector<TimedPacket>({{1'000'000'000, packet}}))
        << "link type " << link_type;
  }
}

TEST(CaptureTest, ReadsBothByteOrdersAndTimeUnitsOfPcap) {
  const std::string packet = make_ip_packet(4, "2001:db8::1");
  for (const FileBuilder& builder : {FileBuilder(false), FileBuilder(true)}) {
    const std::string frame = builder.make_pcap_frame(packet + "padding", 2, 5);
    EXPECT_EQ(list_packets(parse_file(builder.make_pcap_header(kRawIp) + frame)),
              std::vector<TimedPacket>({{2'000'005'000, packet}}));
    EXPECT_EQ(list_packets(parse_file(builder.make_pcap_header(kRawIp, 0xa1b23c4d) + frame)),
              std::vector<TimedPacket>({{2'000'000'005, packet}}));
  }
}

TEST(CaptureTest, ReadsPcapngSectionsAndInterfacesThatDiffer) {
  const std::string packet = make_ip_packet(5);
  const FileBuilder little(false);
  const FileBuilder big(true);
  const std::string file =
      little.make_section() + little.make_interface(kRawIp) +
      little.make_interface(kEthernet, little.make_resolution_option(9)) +
      little.make_interface(/*link_type=*/105) + little.make_packet_block(0, 7, packet) +
      little.make_block(/*type=*/5, "statistics") +
      little.make_packet_block(1, 8001, make_ethernet_frame("\x08\0"s, packet)) +
      big.make_section() +
      big.make_interface(kRawIp,
                         big.make_resolution_option('\x82') +
                             big.encode(std::uint16_t{14}, std::uint16_t{8}, std::int64_t{10})) +
      big.make_packet_block(0, 5, packet) +
      big.make_block(3, big.encode(static_cast<std::uint32_t>(packet.size())) + packet);
  EXPECT_EQ(
      list_packets(parse_file(file)),
      std::vector<TimedPacket>(
          {{7000, packet}, {8001, packet}, {11'250'000'000, packet}, {11'250'000'000, packet}}));
}

TEST(CaptureTest, CountsOtherFramesAndKeepsTimeFromSteppingBack) {
  const FileBuilder builder;
  const std::string ip = make_ethernet_frame("\x08\0"s, make_ip_packet());
  const std::string arp = make_ethernet_frame("\x08\x06", std::string(28, 'a'));
  const Capture capture =
      parse_file(builder.make_pcap_header(kEthernet) + builder.make_pcap_frame(ip, 5) +
                 builder.make_pcap_frame(arp, 5, 0, /*cut_byte_count=*/8) +
                 builder.make_pcap_frame("runt", 5) + builder.make_pcap_frame(ip, 3) +
                 builder.make_pcap_frame(arp, 9));
  ASSERT_EQ(capture.packets.size(), 2);
  EXPECT_EQ(capture.packets[1].frame_index, 3);
  EXPECT_EQ(capture.packets[1].time, Time{5000ms});
  EXPECT_EQ(capture.end_time, Time{9000ms});
  EXPECT_EQ(capture.skipped_frame_count, 3);
  EXPECT_EQ(capture.stepped_back_frame_count, 1);
}

TEST(CaptureTest, KeepsAPacketThatWasMalformedOnTheWire) {
  const FileBuilder builder;
  const std::string packet = make_ip_packet(100).substr(0, 50);
  EXPECT_EQ(
      list_packets(parse_file(builder.make_pcap_header(kRawIp) + builder.make_pcap_frame(packet))),
      std::vector<TimedPacket>({{1'000'000'000, packet}}));
}

TEST(CaptureTest, ReadsTheCompleteRecordsOfATruncatedFile) {
  const FileBuilder builder;
  const std::string packet = make_ip_packet();
  const std::vector<std::pair<std::string, std::string>> headers_and_records{
      {builder.make_pcap_header(kRawIp), builder.make_pcap_frame(packet)},
      {builder.make_pcap_header(kRawIp, 0xa1b2cd34),
       builder.make_pcap_frame(packet).insert(16, 8, 0)},
      {builder.make_section() + builder.make_interface(kRawIp),
       builder.make_packet_block(0, 1'000'000, packet)}};
  for (const auto& [header, record] : headers_and_records) {
    for (std::size_t byte_count = 1; byte_count < record.size(); ++byte_count) {
      const std::string file = header + record + record.substr(0, byte_count);
      const Capture capture = parse_file(file);
      EXPECT_EQ(list_packets(capture), std::vector<TimedPacket>({{1'000'000'000, packet}}));
      EXPECT_EQ(capture.skipped_frames, FrameCounts({{"truncated_file", 1}}));
    }
  }
}

TEST(CaptureTest, CountsTheFramesOfAnUnsupportedInterface) {
  const FileBuilder builder;
  const Capture capture = parse_file(
      builder.make_section() + builder.make_interface(187) + builder.make_interface(kRawIp) +
      builder.make_packet_block(0, 0, "x") + builder.make_packet_block(1, 0, make_ip_packet()));
  EXPECT_EQ(capture.packets.at(0).frame_index, 1);
  EXPECT_EQ(capture.skipped_frames, FrameCounts({{"unsupported_link_type", 1}}));
}

TEST(CaptureTest, PadsASnappedPayloadAndSkipsASnappedHeader) {
  const FileBuilder builder;
  for (std::string packet : {make_ip_packet(100), make_ip_packet(100, "2001:db8::1")}) {
    std::string file = builder.make_pcap_header(kRawIp);
    for (std::size_t cut_byte_count = 100; cut_byte_count <= packet.size(); ++cut_byte_count) {
      file += builder.make_pcap_frame(packet, 1, 0, cut_byte_count);
    }
    const Capture capture = parse_file(file);
    std::fill(packet.end() - 100, packet.end(), '\0');
    EXPECT_EQ(list_packets(capture), std::vector<TimedPacket>({{1'000'000'000, packet}}));
    EXPECT_EQ(capture.repaired_frames, FrameCounts({{"snapped_payload", 1}}));
    EXPECT_EQ(capture.skipped_frames, FrameCounts({{"snapped_header", packet.size() - 100}}));
  }
}

TEST(CaptureTest, SplitSegmentsHaveValidChecksumsOnlyIfTheWholeSegmentHad) {
  const FileBuilder builder;
  const std::string payload(65'450, 'x');
  for (const char* address : {"10.0.0.1", "2001:db8::1"}) {
    for (const bool is_valid : {true, false}) {
      const Endpoint endpoint = make_endpoint(address, 1);
      PacketBytes frame = build_packet({endpoint, endpoint, kTcp, payload, kTcpAck | kTcpPsh});
      if (!is_valid) ++frame.back();
      const Capture capture = parse_file(builder.make_pcap_header(kRawIp) +
                                         builder.make_pcap_frame(std::string(get_text(frame))));
      ASSERT_EQ(capture.packets.size(), 2);
      for (const CapturedPacket& captured : capture.packets) {
        Packet packet;
        ASSERT_EQ(parse_packet(captured.get_bytes(), Direction::kOutbound, packet),
                  ParseError::kNone);
        EXPECT_EQ(has_valid_checksum(packet), is_valid) << address;
      }
    }
  }
}

TEST(CaptureTest, RestoresOffloadedLengthsAndSplitsOversizedSegments) {
  const FileBuilder builder;
  for (const char* address : {"10.0.0.1", "2001:db8::1"}) {
    for (const std::size_t byte_count : {2000, 65'483, 190'000}) {
      std::string payload;
      while (payload.size() < byte_count) payload += static_cast<char>(payload.size() % 251);
      const Endpoint endpoint = make_endpoint(address, 1);
      std::string frame(get_text(build_packet({endpoint, endpoint, kTcp, "", kTcpAck | kTcpFin})));
      frame.replace(endpoint.address.is_ipv4() ? 2 : 4, 2, 2, '\0');
      const Capture capture =
          parse_file(builder.make_pcap_header(kRawIp) + builder.make_pcap_frame(frame + payload));
      std::string stream;
      for (const CapturedPacket& captured : capture.packets) {
        Packet packet;
        ASSERT_EQ(parse_packet(captured.get_bytes(), Direction::kOutbound, packet),
                  ParseError::kNone);
        EXPECT_EQ(packet.tcp_sequence, stream.size());
        stream += get_text(packet.payload);
        EXPECT_EQ((packet.tcp_flags & kTcpFin) != 0, stream.size() == byte_count);
      }
      EXPECT_TRUE(stream == payload) << address << " " << byte_count;
    }
  }
  EXPECT_EQ(
      parse_file(builder.make_pcap_header(kRawIp) + builder.make_pcap_frame(make_ip_packet(65400)))
          .skipped_frames,
      FrameCounts({{"oversized", 1}}));
}

TEST(CaptureTest, ReadsGzipWithSeveralMembersOrWithoutItsEnd) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "in.pcap.gz";
  const FileBuilder builder;
  const std::string record = builder.make_pcap_frame(make_ip_packet(60'000));
  std::string records;
  for (int index = 0; index < 10; ++index) records += record;
  const std::string header = builder.make_pcap_header(kRawIp);
  for (const std::string& member : {header, records}) {
    gzFile file = gzopen(path.c_str(), "ab");
    gzwrite(file, member.data(), member.size());
    gzclose(file);
  }
  EXPECT_TRUE(list_packets(load_capture(path)) == list_packets(parse_file(header + records)));

  std::string compressed(get_text(MappedFile(path).get_view()));
  const Capture truncated = parse_file(compressed.substr(0, compressed.size() - 20));
  EXPECT_EQ(truncated.packets.size(), 9);
  EXPECT_EQ(truncated.skipped_frames, FrameCounts({{"truncated_file", 1}}));
  EXPECT_EQ(parse_file(compressed + std::string(512, '\0')).packets.size(), 10);
  EXPECT_EQ(get_error(compressed + "x" + compressed.substr(1)),
            "in.pcap: the gzip data is damaged");
  ++compressed[compressed.size() - 6];
  EXPECT_EQ(get_error(compressed), "in.pcap: the gzip data is damaged");
}

TEST(CaptureTest, NamesFileFrameAndCauseOfEachError) {
  const FileBuilder builder;
  const std::string frame = builder.make_pcap_frame(make_ip_packet(100));
  const std::string pcap = builder.make_pcap_header(kRawIp) + frame;
  const std::string pcapng = builder.make_section() + builder.make_interface(kRawIp);
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "in.pcap: the file is empty"},
      {"GET / HTTP/1.1", "in.pcap: the file is not in pcap"},
      {"\x1f\x8b\x08", "gzip"},
      {pcap.substr(0, 10), "cut off: the file header"},
      {"BZh91AY", "compressed, and not with gzip"},
      {pcap + builder.encode(1U, 0U, 1U << 30U, 60U) + frame, "frame 2: a record has the invalid"},
      {builder.make_pcap_header(187) + frame, "link type 187 (Bluetooth HCI UART transport layer)"},
      {pcapng + builder.make_packet_block(1, 0, "x"), "frame 1: interface 1 is not described"},
      {pcapng + builder.make_packet_block(0, UINT64_MAX, "x"), "frame 1: the timestamp"},
      {pcapng + builder.encode(6U, 0U, 0U), "invalid length 0"}};
  for (const auto& [file, expected] : cases) EXPECT_THAT(get_error(file), HasSubstr(expected));
}

TEST(CaptureTest, NamesAFileThatCannotBeRead) {
  const TemporaryDirectory directory;
  for (const auto& path : {directory.get_path(), directory.get_path() / "absent"}) {
    EXPECT_THAT([&] { load_capture(path); },
                testing::ThrowsMessage<InputError>(
                    AllOf(HasSubstr(path.string()), HasSubstr("cannot read"))));
  }
}

TEST(CaptureWriterTest, LibpcapReadsAllOfTheLargestIpv6Packet) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "out.pcap";
  const PacketBytes packet(40 + 65'535);
  CaptureWriter writer(path, /*has_nanosecond_times=*/false);
  writer.write_packet({}, packet);
  writer.flush();
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  const std::unique_ptr<pcap_t, void (*)(pcap_t*)> reader(
      pcap_open_offline(path.c_str(), error.data()), pcap_close);
  ASSERT_TRUE(reader) << error.data();
  pcap_pkthdr header{};
  ASSERT_NE(pcap_next(reader.get(), &header), nullptr);
  EXPECT_EQ(header.caplen, packet.size());
}

TEST(CaptureWriterTest, WritesWhatTheReaderReads) {
  const TemporaryDirectory directory;
  const std::string packet = make_ip_packet();
  for (const bool has_nanosecond_times : {false, true}) {
    CaptureWriter writer(directory.get_path() / "out.pcap", has_nanosecond_times);
    writer.write_packet(Time{Duration{3'000'002'001}}, get_text_bytes(packet));
    writer.flush();
    EXPECT_EQ(
        list_packets(load_capture(directory.get_path() / "out.pcap")),
        std::vector<TimedPacket>({{has_nanosecond_times ? 3'000'002'001 : 3'000'002'000, packet}}));
  }
}

}  // namespace
}  // namespace chainkeeper

// The oracle of an edit is the packet built in its final form, with checksums computed in full.
#include "chainkeeper/tcp_edit.h"

#include <string>

#include "packet/rewrite.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

constexpr unsigned kRemoveDataMask = static_cast<unsigned>(TcpEdit::kRemoveData);
constexpr unsigned kClearUrgentMask = static_cast<unsigned>(TcpEdit::kClearUrgent);

class TcpEditTest : public testing::TestWithParam<bool> {
 protected:
  // Has an IPv4 option or an IPv6 extension header.
  static PacketBytes build_segment(std::uint8_t flags, const std::string& options,
                                   const std::string& payload, std::uint16_t urgent_pointer = 0,
                                   std::uint32_t sequence = 0) {
    const bool is_ipv4 = GetParam();
    const Endpoint& source = is_ipv4 ? kSubscriber : kSubscriberV6;
    const Endpoint& destination = is_ipv4 ? kServer : kServerV6;
    const std::string data = options + payload;
    PacketBytes bytes = build_packet({.source = source,
                                      .destination = destination,
                                      .protocol = kTcp,
                                      .payload = data,
                                      .tcp_flags = flags,
                                      .tcp_sequence = sequence});
    const MutableByteView segment = MutableByteView(bytes).last(20 + data.size());
    segment[12] = (5 + options.size() / 4) << 4U;
    store_big_endian16(&segment[18], urgent_pointer);
    set_transport_checksum(source.address, destination.address, kTcp, segment);
    return is_ipv4 ? add_ipv4_options(bytes, 1) : add_ipv6_extension(bytes, 60, PacketBytes(8));
  }

  static PacketBytes edit_segment(PacketBytes bytes, unsigned edit_mask,
                                  std::uint16_t prefix_byte_count = 0) {
    bytes.resize(rewrite_tcp_segment(bytes, edit_mask, prefix_byte_count).size());
    return bytes;
  }
};

TEST_P(TcpEditTest, RemovesPayloadFinAndFastOpenButNoOtherOption) {
  const std::string others = "\x02\x04\x05\xb4\xfe\x04\x12\x34";
  for (const std::string fast_open : {"\x01\x01\x22\x06wxyz", "\xfe\x08\xf9\x89wxyz"}) {
    for (const std::string payload : {"", "odd", "even"}) {
      EXPECT_EQ(edit_segment(build_segment(kTcpSyn | kTcpFin, fast_open + others, payload),
                             kRemoveDataMask),
                build_segment(kTcpSyn, std::string(8, 1) + others, ""));
    }
  }
}

TEST_P(TcpEditTest, RemovesAPrefixAndKeepsTheFinTheOptionsAndTheUrgentByte) {
  constexpr std::uint8_t kFlags = kTcpAck | kTcpFin | kTcpUrg;
  const std::string options = "\xfe\x04\x12\x34";
  const std::string payload = "bytes";
  for (std::uint16_t count = 1; count <= static_cast<std::uint16_t>(payload.size()); ++count) {
    EXPECT_EQ(
        edit_segment(build_segment(kFlags, options, payload, 3, UINT32_MAX), kRemoveDataMask,
                     count),
        build_segment(kFlags, options, payload.substr(count), std::max(3 - count, 0), count - 1));
  }
  EXPECT_EQ(edit_segment(build_segment(kTcpAck, "", payload), kRemoveDataMask, 6),
            build_segment(kTcpAck, "", ""));
}

TEST_P(TcpEditTest, ClearsTheUrgentFlagAndPointer) {
  const PacketBytes urgent = build_segment(kTcpAck | kTcpUrg, "", "bytes", 3);
  EXPECT_EQ(edit_segment(urgent, kClearUrgentMask), build_segment(kTcpAck, "", "bytes"));
  EXPECT_EQ(edit_segment(urgent, kClearUrgentMask | kRemoveDataMask),
            build_segment(kTcpAck, "", ""));
}

TEST_P(TcpEditTest, RemovesMultipathOptionsAndKeepsThePayload) {
  const std::string option = "\x1e\x04\x01\x01";
  EXPECT_EQ(edit_segment(build_segment(kTcpAck, "\x01" + option + "\x03\x03\x07", option),
                         static_cast<unsigned>(TcpEdit::kRemoveMultipath)),
            build_segment(kTcpAck, std::string(5, 1) + "\x03\x03\x07", option));
}

TEST_P(TcpEditTest, ABadChecksumStaysBad) {
  PacketBytes bytes = build_segment(kTcpSyn, "", "bytes");
  bytes.back() ^= 1U;
  EXPECT_FALSE(has_valid_checksum(parse_valid(edit_segment(bytes, kRemoveDataMask))));
}

TEST_P(TcpEditTest, AFragmentGetsAnIdentificationButNoEdit) {
  const PacketBytes packet = build_packet({.source = GetParam() ? kSubscriber : kSubscriberV6,
                                           .destination = GetParam() ? kServer : kServerV6,
                                           .protocol = kTcp,
                                           .payload = std::string(40, 'x')});
  std::vector<PacketBytes> fragments = fragment_packet(packet, 24, 1);
  for (PacketBytes& fragment : fragments) {
    fragment = edit_segment(fragment, kRemoveDataMask);
    rewrite_ip_id(fragment, 0x1234'5678);
  }
  EXPECT_EQ(fragments, fragment_packet(packet, 24, 0x1234'5678));
}

INSTANTIATE_TEST_SUITE_P(IsIpv4, TcpEditTest, testing::Bool());

}  // namespace
}  // namespace chainkeeper

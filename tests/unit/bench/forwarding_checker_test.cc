#include "bench/forwarding_checker.h"

#include <vector>

#include <gmock/gmock.h>

#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper::bench {
namespace {

class ForwardingCheckerTest : public testing::Test {
 protected:
  using Bytes = std::vector<std::uint8_t>;
  using enum Direction;

  static constexpr Endpoint kPrivate{0x6440'0001, 5000};
  static constexpr Endpoint kPublic{0xc612'0001, 2000};

  Bytes make_packet(const Endpoint& local, Direction direction) const {
    PacketSpec spec{
        .source = local,
        .destination = {0x0b00'0001, 443},
        .payload_byte_count = 40,
        .ip_byte_count = static_cast<std::uint16_t>(get_header_byte_count(is_ipv6_, is_tcp_) + 40),
        .tcp_flags = kTcpAck,
        .is_tcp = is_tcp_,
        .is_ipv6 = is_ipv6_};
    if (direction == kInbound) std::swap(spec.source, spec.destination);
    Bytes bytes(spec.ip_byte_count);
    write_packet(spec, payloads_, bytes.data());
    return bytes;
  }

  // Sends a packet with the local endpoint `before`, and returns its translation to `after`.
  Bytes send_packet(const Endpoint& before, const Endpoint& after, Direction direction) {
    const std::uint64_t index = checker_.get_sent_count();
    Bytes sent = make_packet(before, direction);
    checker_.record_sent_packet(sent, direction, /*opens_flow=*/index == 0, {});
    if (is_ipv6_) return sent;
    Bytes forwarded = make_packet(after, direction);
    std::copy_n(sent.begin(), ipv4::kIdOffset + 2, forwarded.begin());  // With the tag.
    set_ipv4_checksum(MutableByteView(forwarded).first(ipv4::kMinHeaderBytes));
    return forwarded;
  }

  bool receive_packet(ByteView packet, Direction direction) {
    return checker_.match_received_packet(packet, direction, ++arrival_count_).has_value();
  }

  const AddressPlan plan_{1, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  const PayloadPool payloads_{1};
  ForwardingChecker checker_{plan_, 1};
  bool is_tcp_ = false;
  bool is_ipv6_ = false;
  std::uint64_t arrival_count_ = 0;
};

TEST_F(ForwardingCheckerTest, MatchesEachPacketOnceAndNoChangedOne) {
  for (int variant = 0; variant < 4; ++variant) {
    is_tcp_ = variant % 2 != 0;
    is_ipv6_ = variant / 2 != 0;
    const Bytes packet = send_packet(kPrivate, kPublic, kOutbound);
    for (std::size_t offset = 0; offset < packet.size(); ++offset) {
      Bytes changed = packet;
      changed[offset] ^= 1U;
      EXPECT_FALSE(receive_packet(changed, kOutbound)) << offset;
      EXPECT_FALSE(receive_packet(ByteView(packet).first(offset), kOutbound)) << offset;
    }
    EXPECT_TRUE(receive_packet(packet, kOutbound));
    EXPECT_FALSE(receive_packet(packet, kOutbound));
  }
  EXPECT_FALSE(receive_packet(send_packet(kPrivate, kPublic, kOutbound), kInbound));
}

TEST_F(ForwardingCheckerTest, CountsWrongTranslations) {
  constexpr Endpoint kOtherPort{kPublic.address, 2001};
  constexpr Endpoint kOtherSubscriber{0x6440'0002, 5000};
  for (const Endpoint& after : {kPublic, kPublic, kOtherPort, kPrivate}) {
    ASSERT_TRUE(receive_packet(send_packet(kPrivate, after, kOutbound), kOutbound));
  }
  for (const Endpoint& after : {kPrivate, kOtherSubscriber}) {
    ASSERT_TRUE(receive_packet(send_packet(kPublic, after, kInbound), kInbound));
  }
  EXPECT_THAT(checker_.finish_checks(), testing::FieldsAre(6, 0, 0, /*mistranslated*/ 3, 0, 0));
}

TEST_F(ForwardingCheckerTest, CountsAnUntranslatedFirstPacket) {
  ASSERT_TRUE(receive_packet(send_packet(kPrivate, kPrivate, kOutbound), kOutbound));
  EXPECT_EQ(checker_.finish_checks().mistranslated_count, 1);
}

TEST_F(ForwardingCheckerTest, CountsMissingAndReorderedPacketsBeyondItsCapacity) {
  const Bytes first = send_packet(kPrivate, kPublic, kOutbound);
  send_packet(kPrivate, kPublic, kOutbound);
  ASSERT_TRUE(receive_packet(send_packet(kPrivate, kPublic, kOutbound), kOutbound));
  ASSERT_TRUE(receive_packet(first, kOutbound));
  for (std::uint64_t count = 0; count < ForwardingChecker::kMaxCapacity; ++count) {
    ASSERT_TRUE(receive_packet(send_packet(kPublic, kPrivate, kInbound), kInbound));
  }
  EXPECT_THAT(checker_.finish_checks(),
              testing::FieldsAre(ForwardingChecker::kMaxCapacity + 2,
                                 /*missing*/ 1, 0, 0, /*reordered*/ 1, 0));
}

TEST_F(ForwardingCheckerTest, TellsADroppedPacketFromALaterOneWithEqualContent) {
  constexpr std::uint64_t kDistance = 1U << 16U;
  send_packet(kPrivate, kPublic, kOutbound);
  for (std::uint64_t count = 0; count < kDistance; ++count) {
    ASSERT_TRUE(receive_packet(send_packet(kPrivate, kPublic, kOutbound), kOutbound));
  }
  EXPECT_FALSE(checker_.find_arrival(0));
  EXPECT_TRUE(checker_.find_arrival(kDistance));
  EXPECT_EQ(checker_.finish_checks().reordered_count, 0);
}

// A fair queue holds a heavy flow for seconds while it forwards the others.
TEST_F(ForwardingCheckerTest, ChecksOverduePacketsLikeAnyOther) {
  constexpr Endpoint kOtherPort{kPublic.address, 2001};
  ASSERT_TRUE(receive_packet(send_packet(kPrivate, kPublic, kOutbound), kOutbound));
  std::vector<Bytes> overdue_packets;
  for (const Endpoint& after : {kPublic, kOtherPort, kPublic, kPublic, kPublic})
    overdue_packets.push_back(send_packet(kPrivate, after, kOutbound));
  for (std::uint64_t count = 0; count < ForwardingChecker::kMaxCapacity; ++count) {
    ASSERT_TRUE(receive_packet(send_packet(kPublic, kPrivate, kInbound), kInbound));
  }

  for (const std::size_t index : {0, 1, 3, 2})
    EXPECT_TRUE(receive_packet(overdue_packets[index], kOutbound)) << index;
  EXPECT_FALSE(receive_packet(overdue_packets[0], kOutbound));
  EXPECT_THAT(checker_.finish_checks(),
              testing::FieldsAre(ForwardingChecker::kMaxCapacity + 5, /*missing*/ 1, 0,
                                 /*mistranslated*/ 1, /*reordered*/ 1, /*overdue*/ 4));
}

}  // namespace
}  // namespace chainkeeper::bench

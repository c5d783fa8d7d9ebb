#include "runtime/expired_packet.h"

#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

TEST(ExpiredPacketTest, HasOneDropReasonWithAndWithoutItsPayload) {
  for (const std::string_view address : {"100.64.0.1", "2001:db8::1"}) {
    const PacketBytes bytes =
        build_packet({make_endpoint(address, 1), make_endpoint(address, 2), kUdp, "payload"});
    ByteWriter records;
    write_record(records, {RecordKind::kOutboundPacket, Time{}, bytes});
    const std::vector<std::uint8_t> marked = mark_expired_packets(records.get_view(), kNever);
    ByteReader reader(marked);
    const ByteView body = read_record(reader).body;
    for (const auto parse : {parse_packet, parse_headers}) {
      Packet packet;
      Outcome outcome{.verdict = Verdict::kDrop};
      outcome.drop_stage = kParserStage;
      outcome.drop_reason = static_cast<std::uint8_t>(parse(body, Direction::kOutbound, packet));
      EXPECT_TRUE(is_expired_packet(outcome));
    }
  }
}

}  // namespace
}  // namespace chainkeeper

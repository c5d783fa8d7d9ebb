#include "packet/descriptor.h"

#include "support/packet_properties.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

TEST(DescriptorTest, RoundTripsInDocumentedSizeAndRejectsTruncation) {
  const std::vector<std::pair<PacketSpec, std::size_t>> cases{
      {{kSubscriber, kServer, kUdp, "abc"}, 18},     {{kSubscriber, kServer, kTcp, "abc"}, 31},
      {{kSubscriber, kServer, kIcmp, "abc"}, 63},    {{kSubscriberV6, kServerV6, kUdp, "abc"}, 42},
      {{kSubscriberV6, kServerV6, kTcp, "abc"}, 55}, {{kSubscriberV6, kServerV6, kIcmpV6}, 87}};
  for (const auto& [spec, expected_byte_count] : cases) {
    const PacketBytes bytes = build_packet(spec);
    ByteWriter writer;
    encode_descriptor(parse_valid(bytes), writer);
    EXPECT_EQ(writer.size(), expected_byte_count);

    Packet decoded{.sequence = 3, .payload = bytes, .is_translated = true};
    ByteReader reader(writer.get_view());
    decode_descriptor(reader, decoded);
    EXPECT_TRUE(get_descriptor_fields(decoded) == get_descriptor_fields(parse_valid(bytes)));
    EXPECT_TRUE(decoded.sequence == 3 && decoded.payload.empty() && !decoded.is_translated);

    ByteReader truncated_reader(writer.get_view().first(writer.size() - 1));
    EXPECT_THROW(decode_descriptor(truncated_reader, decoded), DecodeError);
  }
}

}  // namespace
}  // namespace chainkeeper

#include "gateway/tcp_offload.h"

#include <random>

#include <gmock/gmock.h>

#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

class TcpOffloadTest : public testing::Test {
 protected:
  // Appends the next segment of `spec` to the input.
  void append_segment(PacketSpec& spec, std::size_t payload_byte_count) {
    std::string payload(payload_byte_count, 0);
    std::ranges::generate(payload, std::ref(random_));
    spec.payload = payload;
    input_.push_back(build_packet(spec));
    spec.payload = {};
    spec.tcp_sequence += payload_byte_count;
    ++spec.ip_id;
  }

  // Coalesces the input and splits it again. Returns the number of segments in each write.
  std::vector<std::size_t> run_round_trip() {
    std::vector<std::size_t> segment_counts;
    std::vector<PacketBytes> output;
    TcpCoalescer coalescer([&](const OffloadHeader& header, ByteView packet, std::size_t count) {
      segment_counts.push_back(count);
      PacketBytes bytes(packet.begin(), packet.end());
      EXPECT_TRUE(finish_offloads(header, bytes, [&](ByteView segment) {
        output.emplace_back(segment.begin(), segment.end());
      }));
    });
    for (const PacketBytes& bytes : input_) coalescer.add_packet(bytes);
    coalescer.flush();
    EXPECT_TRUE(output == input_);
    return segment_counts;
  }

  std::mt19937 random_{11};
  std::vector<PacketBytes> input_;
  std::array<PacketSpec, 2> flows_{{{.source = kServer,
                                     .destination = kSubscriber,
                                     .protocol = kTcp,
                                     .tcp_sequence = 0xffff0000,
                                     .ip_id = 0xfff0},
                                    {kServerV6, kSubscriberV6, kTcp}}};
};

TEST_F(TcpOffloadTest, JoinsBulkSegmentsUpToTheMaximumPacketSize) {
  for (PacketSpec& flow : flows_) {
    for (int index = 0; index < 50; ++index) append_segment(flow, 1400);
    append_segment(flow, 333);
    append_segment(flow, 1400);
  }
  EXPECT_THAT(run_round_trip(), ElementsAre(46, 5, 1, 46, 5, 1));
}

TEST_F(TcpOffloadTest, ReproducesAnySequenceOfPacketsExactly) {
  PacketSpec* flow = flows_.data();
  for (int index = 0; index < 30000; ++index) {
    if (random_() % 30 == 0) flow = &flows_[random_() % 2];
    if (random_() % 30 == 0) flow->tcp_sequence += 1;
    if (random_() % 30 == 0) flow->tcp_acknowledgement += 1;
    if (random_() % 30 == 0) flow->ip_id += 1;
    flow->protocol = random_() % 30 == 0 ? kUdp : kTcp;
    flow->tcp_flags = random_() % 10 == 0 ? kTcpAck | (1U << (random_() % 8)) : kTcpAck;
    append_segment(*flow, random_() % 10 == 0 ? random_() % 200 : 101);
    if (random_() % 20 == 0)
      input_.back()[random_() % input_.back().size()] ^= 1U << (random_() % 8);
  }
  EXPECT_LT(run_round_trip().size(), input_.size() / 2);
}

TEST(FinishOffloadsTest, CompletesPartialUdpChecksum) {
  const PacketBytes expected = build_packet({kSubscriber, kServer, kUdp, "abc"});
  PacketBytes bytes = expected;
  store_unaligned<std::uint16_t>(&bytes[26], ~finish_checksum(sum_pseudo_header(
                                                 kSubscriber.address, kServer.address, kUdp, 11)));
  EXPECT_TRUE(finish_offloads(
      {.flags = OffloadHeader::kNeedsChecksum, .checksum_start = 20, .checksum_offset = 6}, bytes,
      [](ByteView) {}));
  EXPECT_EQ(bytes, expected);
}

TEST(FinishOffloadsTest, RejectsHeadersThatDoNotFitThePacket) {
  PacketBytes bytes = build_packet({kSubscriber, kServer, kTcp, "abc"});
  for (const OffloadHeader& header : std::vector<OffloadHeader>{{1, 0, 0, 0, 20, 22},
                                                                {1, 1, 40, 0, 20, 16},
                                                                {1, 1, 40, 1, 24, 16},
                                                                {1, 1, 40, 1, 0, 16}}) {
    EXPECT_FALSE(finish_offloads(header, bytes, [](ByteView) { ADD_FAILURE(); }));
  }
}

}  // namespace
}  // namespace chainkeeper

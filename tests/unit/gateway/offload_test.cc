#include "gateway/offload.h"

#include <map>
#include <random>

#include <gmock/gmock.h>

#include "gateway/interfaces.h"
#include "packet/parser.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

// Groups packets by their flow, and by the number of packets without one that precede them.
auto group_by_flow(const std::vector<PacketBytes>& packets) {
  std::map<std::pair<std::size_t, std::uint64_t>, std::vector<PacketBytes>> groups;
  std::size_t barrier_count = 0;
  for (const PacketBytes& bytes : packets) {
    Packet packet;
    const bool has_flow = parse_packet(bytes, Direction::kOutbound, packet) == ParseError::kNone &&
                          !packet.is_fragment() &&
                          (packet.protocol == kTcp || packet.protocol == kUdp);
    barrier_count += has_flow ? 0 : 1;
    groups[{barrier_count, has_flow ? hash_value(packet.flow) : 0}].push_back(bytes);
  }
  return groups;
}

class OffloadTest : public testing::Test {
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
  std::vector<std::size_t> run_round_trip(bool joins_udp = true) {
    std::vector<std::size_t> segment_counts;
    std::vector<PacketBytes> output;
    SegmentCoalescer coalescer(
        [&](const OffloadHeader& header, ByteView packet, std::size_t count) {
          segment_counts.push_back(count);
          PacketBytes bytes(packet.begin(), packet.end());
          EXPECT_TRUE(finish_offloads(header, bytes, [&](ByteView segment) {
            output.emplace_back(segment.begin(), segment.end());
          }));
        },
        joins_udp);
    for (const PacketBytes& bytes : input_) coalescer.add_packet(bytes);
    coalescer.flush();
    EXPECT_TRUE(group_by_flow(output) == group_by_flow(input_));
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

TEST_F(OffloadTest, JoinsBulkSegmentsUpToTheMaximumPacketSize) {
  for (PacketSpec& flow : flows_) {
    for (int index = 0; index < 50; ++index) append_segment(flow, 1400);
    append_segment(flow, 333);
    append_segment(flow, 1400);
  }
  EXPECT_THAT(run_round_trip(), UnorderedElementsAre(46, 5, 1, 46, 5, 1));
}

TEST_F(OffloadTest, JoinsTheSegmentsOfInterleavedFlows) {
  for (int index = 0; index < 20; ++index) append_segment(flows_[index % 2], 1400);
  EXPECT_THAT(run_round_trip(), ElementsAre(10, 10));
}

TEST_F(OffloadTest, JoinsUdpDatagramsOnlyIfTheKernelCanSplitThem) {
  for (PacketSpec& flow : flows_) {
    flow.protocol = kUdp;
    for (int index = 0; index < 70; ++index) append_segment(flow, 36);
    append_segment(flow, 35);
  }
  EXPECT_THAT(run_round_trip(), ElementsAre(64, 7, 64, 7));
  EXPECT_THAT(run_round_trip(/*joins_udp=*/false), testing::Each(1));
}

TEST_F(OffloadTest, DoesNotJoinUdpDatagramsWithoutAChecksum) {
  flows_[0].protocol = kUdp;
  for (int index = 0; index < 3; ++index) {
    append_segment(flows_[0], 100);
    store_unaligned(&input_.back()[26], std::uint16_t{0});
  }
  EXPECT_THAT(run_round_trip(), ElementsAre(1, 1, 1));
}

TEST_F(OffloadTest, JoinsNoTcpSegmentsThatTheKernelWouldCutElsewhere) {
  for (const std::size_t byte_count : {2, 2, 7, 7, 8, 8}) append_segment(flows_[0], byte_count);
  EXPECT_THAT(run_round_trip(), ElementsAre(1, 1, 1, 1, 2));
}

TEST_F(OffloadTest, ReproducesAnySequenceOfPacketsExactly) {
  PacketSpec* flow = flows_.data();
  for (int index = 0; index < 30000; ++index) {
    if (random_() % 30 == 0) flow = &flows_[random_() % 2];
    if (random_() % 30 == 0) flow->tcp_sequence += 1;
    if (random_() % 30 == 0) flow->tcp_acknowledgement += 1;
    if (random_() % 30 == 0) flow->ip_id += 1;
    if (random_() % 30 == 0) flow->protocol = flow->protocol == kTcp ? kUdp : kTcp;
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

TEST(FinishOffloadsTest, KeepsEveryValidChecksumOfAPaddedFrame) {
  struct ExposedInterfaces : Interfaces {
    using Interfaces::deliver_finished_packets;
  };
  GatewayCounters counters;
  for (std::uint32_t value = 0; value <= 0xffff; ++value) {
    const std::string payload{static_cast<char>(value), static_cast<char>(value >> 8U)};
    const PacketBytes expected = build_packet({kSubscriber, kServer, kUdp, payload});
    PacketBytes frame = expected;
    frame.resize(46);
    ExposedInterfaces::deliver_finished_packets(
        Side::kInside, frame, 1500, [](Side, ByteView) {}, counters);
    frame.resize(expected.size());
    ASSERT_EQ(frame, expected);
  }
}

TEST(FinishOffloadsTest, RejectsHeadersThatDoNotFitThePacket) {
  PacketBytes bytes = build_packet({kSubscriber, kServer, kTcp, "abc"});
  for (const OffloadHeader& header : std::vector<OffloadHeader>{{1, 0, 0, 0, 20, 22},
                                                                {1, 1, 40, 0, 20, 16},
                                                                {1, 1, 40, 1, 24, 16},
                                                                {1, 1, 40, 1, 0, 16},
                                                                {1, 5, 28, 1, 35, 6}}) {
    EXPECT_FALSE(finish_offloads(header, bytes, [](ByteView) { ADD_FAILURE(); }));
  }
}

}  // namespace
}  // namespace chainkeeper

#include "gateway/forwarder.h"

#include <gmock/gmock.h>

#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using enum RecordKind;

const Endpoint kPublic = make_endpoint("198.18.0.5", 2000);
const Endpoint kNat64Server = make_endpoint("64:ff9b::192.0.2.1", 443);

class ForwarderTest : public testing::Test, public Interfaces {
 protected:
  struct Submitted {
    std::uint32_t partition;
    RecordKind kind;
    PacketBytes bytes;
  };

  std::size_t get_mtu(Side side) const override { return side == Side::kInside ? 1400 : 1500; }
  std::vector<int> get_descriptors() const override { return {}; }
  void receive_packets(int /*descriptor*/, const PacketHandler& /*handle_packet*/) override {}
  void flush() override {}
  void send_packet(Side side, ByteView packet) override {
    sent_[side].emplace_back(packet.begin(), packet.end());
  }

  void receive(Side side, const PacketSpec& spec) {
    forwarder_.handle_received_packet(side, build_packet(spec));
  }

  const AddressPlan plan_{16,
                          {*parse_prefix("100.64.0.0/10"), *parse_prefix("2001:db8::/48")},
                          {*parse_prefix("198.18.0.0/24")},
                          {kWellKnownNat64Prefix}};
  const std::string large_payload_ = std::string(1440, 'x');
  bool has_capacity_ = true;
  std::vector<Submitted> submitted_;
  BySide<std::vector<PacketBytes>> sent_;
  GatewayCounters counters_;
  Forwarder forwarder_{
      plan_, *this,
      [this](std::uint32_t partition, const Record& record) {
        submitted_.push_back({partition, record.kind, {record.body.begin(), record.body.end()}});
        return has_capacity_;
      },
      counters_};
};

TEST_F(ForwarderTest, SteersEachSideToItsLocalAddressWithoutPadding) {
  const PacketBytes outbound = build_packet({kSubscriber, kServer});
  PacketBytes padded = outbound;
  padded.resize(46);
  forwarder_.handle_received_packet(Side::kInside, padded);
  receive(Side::kOutside, {kServer, kPublic});
  EXPECT_THAT(
      submitted_,
      ElementsAre(FieldsAre(plan_.get_partition(kSubscriber.address), kOutboundPacket, outbound),
                  FieldsAre(5, kInboundPacket, build_packet({kServer, kPublic}))));
}

TEST_F(ForwarderTest, N13DropsAndCountsPacketsWithWrongAddresses) {
  receive(Side::kOutside, {kSubscriber, kPublic});
  receive(Side::kOutside, {kPublic, kPublic});
  receive(Side::kOutside, {kSubscriberV6, kSubscriberV6});
  forwarder_.handle_received_packet(
      Side::kOutside, build_error(kSubscriber, kPublic, build_packet({kPublic, kServer})));
  receive(Side::kOutside, {kServer, kServer});
  receive(Side::kInside, {kPublic, kServer});
  receive(Side::kInside, {kServerV6, kServerV6});
  forwarder_.handle_received_packet(Side::kInside, PacketBytes{0x45});
  EXPECT_THAT(submitted_, IsEmpty());
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kSpoofedSource), 4);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 1);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kNotFromSubscriber), 2);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kMalformed), 1);
}

TEST_F(ForwarderTest, AcceptsErrorsOfInsideRouters) {
  forwarder_.handle_received_packet(
      Side::kInside,
      build_error(make_endpoint("10.0.0.1"), kServer, build_packet({kServer, kSubscriber})));
  forwarder_.handle_received_packet(Side::kInside,
                                    build_error(make_endpoint("2001:db8:aaaa::1"), kServerV6,
                                                build_packet({kServerV6, kSubscriberV6})));
  EXPECT_EQ(submitted_.size(), 2);
}

TEST_F(ForwarderTest, N10SendsPacketsForLocalAddressesThroughTheChainAgain) {
  const PacketBytes to_pool = build_packet({make_endpoint("198.18.0.9", 3000), kPublic});
  const PacketBytes to_subscriber = build_packet({kSubscriberV6, kSubscriberV6});
  const PacketBytes to_server = build_packet({kPublic, kServer});
  forwarder_.handle_outcome({.kind = kOutboundPacket, .packet = to_pool, .reentry_partition = 5});
  forwarder_.handle_outcome({.kind = kOutboundPacket,
                             .packet = to_subscriber,
                             .reentry_partition = plan_.get_partition(kSubscriberV6.address)});
  forwarder_.handle_outcome({.kind = kOutboundPacket, .packet = to_server});
  forwarder_.handle_outcome({.kind = kHairpinPacket, .packet = to_subscriber});
  EXPECT_THAT(submitted_, ElementsAre(FieldsAre(5, kHairpinPacket, to_pool),
                                      FieldsAre(plan_.get_partition(kSubscriberV6.address),
                                                kHairpinPacket, to_subscriber)));
  EXPECT_THAT(sent_.outside, ElementsAre(to_server));
  EXPECT_THAT(sent_.inside, ElementsAre(to_subscriber));
}

// A reload has added 198.19.0.0/24 to the pool, and the gateway gets no plan with that prefix.
TEST_F(ForwarderTest, PacketForANewPoolPrefixIsNotSentToTheOutside) {
  forwarder_.set_plan(plan_, MonotonicTime::min());
  const PacketBytes bytes = build_packet({kPublic, make_endpoint("198.19.0.1", 2000)});
  forwarder_.handle_outcome({.kind = kOutboundPacket, .packet = bytes, .reentry_partition = 3});
  EXPECT_THAT(submitted_, ElementsAre(FieldsAre(3, kHairpinPacket, bytes)));
  EXPECT_THAT(sent_.outside, IsEmpty());
}

TEST_F(ForwarderTest, CountsDropsAndDeliversGeneratedPackets) {
  const PacketBytes error = build_error(kPublic, kSubscriber, build_packet({kSubscriber, kServer}));
  ByteWriter generated;
  generated.write(static_cast<std::uint16_t>(error.size()));
  generated.write(Direction::kInbound);
  generated.write_bytes(error);
  forwarder_.handle_outcome({.kind = kOutboundPacket,
                             .verdict = Verdict::kDrop,
                             .drop_stage = 1,
                             .drop_reason = 3,
                             .generated = generated.get_view()});
  forwarder_.handle_outcome({.verdict = Verdict::kLost});
  has_capacity_ = false;
  receive(Side::kInside, {kSubscriber, kServer});
  EXPECT_THAT(sent_.inside, ElementsAre(error));
  EXPECT_THAT(counters_.chain_drop_counts, ElementsAre(FieldsAre(FieldsAre(1, 3), 1)));
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kLostInCluster), 1);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kQueueFull), 1);
}

TEST_F(ForwarderTest, AnswersOversizedPacketsWithTheEgressMtu) {
  const auto make_spec = [&](const Endpoint& source, const Endpoint& destination) {
    return PacketSpec{.source = source,
                      .destination = destination,
                      .payload = large_payload_,
                      .has_dont_fragment = true};
  };
  receive(Side::kOutside, make_spec(kServer, kPublic));
  receive(Side::kOutside, make_spec(kServerV6, kSubscriberV6));
  receive(Side::kInside, make_spec(kSubscriber, kPublic));
  receive(Side::kInside, make_spec(kSubscriber, kServer));
  EXPECT_EQ(submitted_.size(), 1);
  ASSERT_EQ(sent_.outside.size(), 2);
  ASSERT_EQ(sent_.inside.size(), 1);

  const auto check_error = [](const PacketBytes& bytes, const Endpoint& sender, int type) {
    const Packet error = parse_valid(bytes, Direction::kInbound);
    EXPECT_TRUE(error.is_icmp_error && has_valid_checksum(error));
    EXPECT_EQ((Endpoint{error.flow.local_address, error.flow.local_port}), sender);
    EXPECT_EQ(error.icmp_type, type);
    EXPECT_EQ(load_big_endian32(error.payload.data() - 4), 1400);
    EXPECT_LE(bytes.size(), error.is_ipv4() ? 576 : 1280);
  };
  check_error(sent_.outside[0], kServer, 3);
  check_error(sent_.outside[1], kServerV6, 2);
  check_error(sent_.inside[0], kSubscriber, 3);
}

TEST_F(ForwarderTest, ChecksNat64PacketsByTheirEmbeddedAddressAndTranslatedSize) {
  receive(Side::kInside, {kSubscriberV6, kNat64Server, kUdp, std::string(1472, 'x')});
  receive(Side::kInside, {kSubscriberV6, kNat64Server, kUdp, std::string(1473, 'x')});
  receive(Side::kOutside, {kNat64Server, kSubscriberV6});
  EXPECT_EQ(submitted_.size(), 1);
  ASSERT_EQ(sent_.inside.size(), 1);
  EXPECT_EQ(load_big_endian32(&sent_.inside[0][44]), 1520);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kSpoofedSource), 1);
  const PacketBytes hairpin = build_packet({kSubscriberV6, make_endpoint("64:ff9b::198.18.0.5")});
  EXPECT_EQ(forwarder_.find_receiver_partition({kOutboundPacket, {}, hairpin}), 5);
}

TEST_F(ForwarderTest, FragmentsANat64PacketWithoutDontFragmentToTheMinimumMtu) {
  const PacketBytes whole =
      build_packet({kNat64Server, kSubscriberV6, kUdp, std::string(2592, 'x')});
  std::vector<PacketBytes> expected = fragment_packet(whole, 1232, 7);
  for (const PacketBytes& bytes : {whole, fragment_packet(whole, 2464, 7)[0]}) {
    forwarder_.handle_outcome(
        {.kind = kInboundPacket, .packet = bytes, .is_nat64 = true, .ip_id = 7});
    EXPECT_EQ(std::exchange(sent_.inside, {}), expected);
    expected.pop_back();
  }
}

TEST_F(ForwarderTest, ReportsANat64PacketThatOutgrewTheMtuThroughTheChain) {
  for (const std::size_t byte_count : {1400, 1401}) {
    const PacketBytes bytes =
        build_packet({kNat64Server, kSubscriberV6, kUdp, std::string(byte_count - 48, 'x')});
    forwarder_.handle_outcome(
        {.kind = kInboundPacket, .packet = bytes, .is_nat64 = true, .has_dont_fragment = true});
  }
  EXPECT_THAT(sent_.inside, ElementsAre(testing::SizeIs(1400)));
  ASSERT_THAT(submitted_, ElementsAre(FieldsAre(plan_.get_partition(kSubscriberV6.address),
                                                kOutboundPacket, testing::SizeIs(1280))));
  const Packet error = parse_valid(submitted_[0].bytes);
  EXPECT_TRUE(error.is_icmp_error && error.icmp_type == 2 && has_valid_checksum(error));
  EXPECT_EQ(load_big_endian32(error.payload.data() - 4), 1400);
  EXPECT_EQ(error.ttl, 255);
}

TEST_F(ForwarderTest, OnlyItsOwnTooBigErrorsKeepTheHopLimit255) {
  const PacketBytes quote = build_packet({kNat64Server, kSubscriberV6});
  for (const std::uint8_t icmp_type : {1, 2}) {
    PacketSpec error{.source = kSubscriberV6,
                     .destination = kNat64Server,
                     .protocol = kIcmpV6,
                     .payload = get_text(quote),
                     .icmp_type = icmp_type,
                     .ttl = 255};
    receive(Side::kInside, error);
    if (icmp_type == 2) error.ttl = 254;
    EXPECT_THAT(std::exchange(submitted_, {}),
                ElementsAre(FieldsAre(testing::_, kOutboundPacket, build_packet(error))));
  }
}

TEST_F(ForwarderTest, AddsAMissingUdpChecksumBeforeItFragments) {
  constexpr std::size_t kChecksumOffset = 26;
  const PacketBytes expected = build_packet({kServer, kPublic, kUdp, large_payload_});
  PacketBytes received = expected;
  store_big_endian16(&received[kChecksumOffset], 0);
  forwarder_.handle_received_packet(Side::kOutside, received);
  ASSERT_EQ(submitted_.size(), 2);
  EXPECT_EQ(load_big_endian16(&submitted_[0].bytes[kChecksumOffset]),
            load_big_endian16(&expected[kChecksumOffset]));
}

TEST_F(ForwarderTest, LimitsTheRateOfTooBigErrors) {
  for (const Duration now : {10'000ms, 10'050ms}) {
    forwarder_.advance_time(MonotonicTime(now));
    for (int index = 0; index < 500; ++index) {
      receive(Side::kOutside, {kServerV6, kSubscriberV6, kUdp, large_payload_});
    }
  }
  EXPECT_EQ(sent_.outside.size(), 150);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kTooBig), 1000);
}

TEST_F(ForwarderTest, N9RefragmentsAndOrdersFragmentsThatExceedTheMtu) {
  const std::string payload(3000, 'y');
  PacketBytes whole = add_ipv4_options(build_packet({kServer, kPublic, kUdp, payload}), 1);
  store_big_endian32(&whole[20], 0x07030400);  // Record route, which is not copied.
  const std::vector<PacketBytes> fragments = fragment_packet(whole, 1472, 9);
  for (const std::size_t index : {1, 0, 2}) {
    forwarder_.handle_received_packet(Side::kOutside, fragments[index]);
  }
  ASSERT_EQ(submitted_.size(), 5);
  EXPECT_EQ(parse_valid(submitted_[0].bytes).fragment_offset, 0);
  PacketBytes data(3008);
  for (const Submitted& record : submitted_) {
    const Packet fragment = parse_valid(record.bytes);
    EXPECT_LE(record.bytes.size(), 1400);
    EXPECT_EQ(record.bytes[20], fragment.fragment_offset == 0 ? 7 : 1);
    EXPECT_EQ(fragment.has_more_fragments, fragment.fragment_offset != 2944);
    std::ranges::copy(fragment.payload, data.begin() + fragment.fragment_offset);
  }
  EXPECT_EQ(data, PacketBytes(whole.begin() + 24, whole.end()));
}

class ForwarderPauseTest : public ForwarderTest {
 protected:
  ForwarderPauseTest() { forwarder_.advance_time(now_); }

  void simulate_pause(Duration duration) {
    forwarder_.record_pause(duration);
    now_ += duration;
    forwarder_.advance_time(now_);
  }

  void receive_fragment(std::size_t index, std::uint32_t ip_id) {
    const PacketBytes datagram = build_packet({kServer, kPublic, kUdp, large_payload_});
    forwarder_.handle_received_packet(Side::kOutside, fragment_packet(datagram, 800, ip_id)[index]);
  }

  const Duration hold_timeout_ = FragmentLimits().hold_timeout;
  MonotonicTime now_{100s};
};

TEST_F(ForwarderPauseTest, PausesExtendTheHoldAndTheRecordOfAFirstFragment) {
  receive_fragment(0, /*ip_id=*/1);
  receive_fragment(1, /*ip_id=*/2);
  simulate_pause(hold_timeout_ / 2);
  simulate_pause(hold_timeout_ / 2);
  EXPECT_EQ(submitted_.size(), 1);
  receive_fragment(1, /*ip_id=*/1);
  EXPECT_EQ(submitted_.size(), 2);
  forwarder_.advance_time(now_ + hold_timeout_);
  EXPECT_EQ(submitted_.size(), 3);
}

TEST_F(ForwarderPauseTest, FirstFragmentThatEndsAHoldIsRememberedAcrossAPause) {
  receive_fragment(1, /*ip_id=*/1);
  receive_fragment(0, /*ip_id=*/1);
  simulate_pause(2 * hold_timeout_);
  receive_fragment(1, /*ip_id=*/1);
  EXPECT_EQ(submitted_.size(), 3);
}

TEST_F(ForwarderPauseTest, FirstFragmentThatArrivesDuringAPausePrecedesAHeldOne) {
  receive_fragment(1, /*ip_id=*/1);
  simulate_pause(2 * hold_timeout_);
  receive_fragment(0, /*ip_id=*/1);
  ASSERT_EQ(submitted_.size(), 2);
  const std::size_t fragment_offset = parse_valid(submitted_[0].bytes).fragment_offset;
  EXPECT_EQ(fragment_offset, 0);
}

TEST_F(ForwarderTest, HoldsWhatAnExpiredPlanRefusesUntilAPlanIsCurrent) {
  const MonotonicTime now{100s};
  const PacketSpec reply{kServer, make_endpoint("198.19.0.5", 2000)};
  forwarder_.advance_time(now);
  forwarder_.set_plan(plan_, /*expiry=*/now);
  receive(Side::kOutside, reply);
  receive(Side::kOutside, {kServer, kServer});
  receive(Side::kOutside, {kServer, kPublic});
  forwarder_.set_plan(plan_, /*expiry=*/now);
  EXPECT_EQ(submitted_.size(), 1);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 0);

  AddressPlan next_plan = plan_;
  next_plan.public_prefixes.push_back(*parse_prefix("198.19.0.0/24"));
  forwarder_.set_plan(next_plan, now + 1s);
  ASSERT_EQ(submitted_.size(), 2);
  EXPECT_THAT(submitted_[1], FieldsAre(5, kInboundPacket, build_packet(reply)));
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 1);
  EXPECT_EQ(counters_.received.outside.packet_count, 3);
}

TEST_F(ForwarderTest, KeepsTheOrderOfAFlowWhenAnExpiredPlanAcceptsItsHeldPackets) {
  const Endpoint destination = make_endpoint("198.19.0.5", 2000);
  const PacketSpec first{kServer, destination, kUdp, "first"};
  const PacketSpec second{kServer, destination, kUdp, "second"};
  AddressPlan next_plan = plan_;
  next_plan.public_prefixes.push_back(*parse_prefix("198.19.0.0/24"));
  forwarder_.set_plan(plan_, MonotonicTime::min());
  receive(Side::kOutside, first);
  receive(Side::kOutside, {kServer, kServer});
  forwarder_.set_plan(next_plan, MonotonicTime::min());
  receive(Side::kOutside, second);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 0);
  forwarder_.set_plan(next_plan, MonotonicTime::max());

  EXPECT_THAT(submitted_, ElementsAre(FieldsAre(5, kInboundPacket, build_packet(first)),
                                      FieldsAre(5, kInboundPacket, build_packet(second))));
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 1);
}

TEST_F(ForwarderTest, BoundsThePacketsThatAwaitACurrentPlan) {
  forwarder_.set_plan(plan_, MonotonicTime::min());
  for (int index = 0; index < 12'000; ++index) {
    receive(Side::kOutside, {kServer, kServer, kUdp, large_payload_});
  }
  EXPECT_GT(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 0);
  forwarder_.set_plan(plan_, MonotonicTime::max());
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownDestination), 12'000);
}

TEST_F(ForwarderTest, PacketsThatAnExpiredPlanHasDroppedAreALossIfThePlanHasChanged) {
  AddressPlan next_plan = plan_;
  next_plan.public_prefixes.push_back(*parse_prefix("198.19.0.0/24"));
  for (const bool has_changed : {false, true}) {
    forwarder_.set_plan(plan_, MonotonicTime::min());
    for (int index = 0; index < 12'000; ++index) {
      forwarder_.set_arrival_time(MonotonicTime{1s + index * 1ms});
      receive(Side::kOutside, {kServer, make_endpoint("198.19.0.5", 2000), kUdp, large_payload_});
    }
    EXPECT_EQ(forwarder_.get_first_unplanned_time(), MonotonicTime{1s});
    forwarder_.set_plan(has_changed ? next_plan : plan_, MonotonicTime::max());
    EXPECT_EQ(forwarder_.get_first_unplanned_time(), MonotonicTime::max());
    EXPECT_EQ(forwarder_.get_plan_loss_count(), has_changed ? 1 : 0);
  }
}

TEST_F(ForwarderTest, PacketsThatAwaitAPlanAtAStopAreALoss) {
  forwarder_.set_plan(plan_, MonotonicTime::min());
  receive(Side::kOutside, {kServer, kServer});
  forwarder_.stop_holding_packets();
  EXPECT_EQ(forwarder_.get_plan_loss_count(), 1);
}

}  // namespace
}  // namespace chainkeeper

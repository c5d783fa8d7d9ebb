// TCP reassembly and IP defragmentation, with the inputs that evade other detectors.
#include <gtest/gtest.h>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using std::chrono::seconds;

const AlertCounts kNoAlert;

// Inserts a destination options header after the fixed IPv6 header.
PacketBytes add_extension_header(PacketBytes packet) {
  const std::array<std::uint8_t, 8> header{packet[6], 0, 1, 4, 0, 0, 0, 0};
  packet.insert(packet.begin() + 40, header.begin(), header.end());
  packet[6] = 60;
  store_big_endian16(&packet[4], packet.size() - 40);
  return packet;
}

class IdsReassemblyTest : public testing::Test {
 protected:
  void send(std::int64_t offset, std::string_view payload, std::uint8_t flags = kTcpAck) {
    EXPECT_TRUE(detector.send(connection.make_segment(kOut, offset, payload, flags)).is_forwarded);
  }

  Detector detector{make_evil_rule()};
  Connection connection;
};

TEST_F(IdsReassemblyTest, I7AlertsOnThePacketThatCompletesEachOccurrence) {
  connection.open(detector);
  send(0, "evil signature, evil signature, ev");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));
  send(36, " signature, evil sig");
  EXPECT_EQ(detector.take_alerts(), kNoAlert);
  send(56, "nature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  send(34, "il");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  send(0, "evil signature, evil signature, evil signature, evil signature");
  EXPECT_TRUE(detector.take_events().empty());
  EXPECT_EQ(detector.sum_counter("inspected_bytes"), 62);
  EXPECT_EQ(detector.sum_counter("payload_bytes"), 124);
}

TEST_F(IdsReassemblyTest, I7MatchesAcrossSequenceWrapAndFailover) {
  connection.initial_sequences[0] = 0xfffffff8;
  connection.open(detector);
  send(0, "evil sign");
  detector.fail_over();
  send(9, "ature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, I7MatchesInFragmentsInAnyOrder) {
  for (Connection flow : {Connection{}, Connection{kClientV6, kServerV6}}) {
    flow.open(detector);
    std::array order{0, 1, 2};
    do {
      const auto fragments = fragment_packet(
          flow.make_next_segment(kIn, ".....................evil signature").bytes, 24, 5);
      ASSERT_EQ(fragments.size(), order.size());
      for (const int index : order) {
        EXPECT_EQ(detector.take_alerts(), kNoAlert);
        EXPECT_TRUE(detector.send_packet(kIn, fragments[index]).is_forwarded);
        detector.fail_over();
      }
      EXPECT_EQ(detector.take_alerts(), kOneAlert);
    } while (std::ranges::next_permutation(order).found);
  }
  EXPECT_EQ(detector.count_rows("ids", "datagrams"), 0);
}

TEST_F(IdsReassemblyTest, I7MatchesBehindIpv6ExtensionHeaders) {
  connection = {kClientV6, kServerV6};
  connection.open(detector);
  detector.send_packet(kOut,
                       add_extension_header(connection.make_next_segment(kOut, "evil").bytes));
  const PacketBytes rest =
      add_extension_header(connection.make_next_segment(kOut, " signature").bytes);
  for (const PacketBytes& fragment : fragment_packet(rest, 32, 1))
    detector.send_packet(kOut, fragment);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, I8FirstBytesWinAndDifferingBytesRaiseAnEvent) {
  connection.open(detector);
  send(0, "good signature, and more than a tail");
  send(0, "evil signature, and more than a tail");
  send(40, "good sig");
  send(36, "....evil signature");
  const std::vector<Json> events = detector.take_events();
  ASSERT_EQ(events.size(), 2);
  for (const Json& event : events)
    EXPECT_EQ(event["anomaly"]["event"], "stream.overlap_different_data");

  send(60, "evil sig");
  send(54, "......good signature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, I8AKeepaliveIsNoOverlapConflict) {
  for (const bool has_handshake : {true, false}) {
    connection = {{kClient.address, has_handshake}};
    if (has_handshake) connection.open(detector);
    connection.write(detector, kOut, "evil sig");
    detector.send(connection.make_next_segment(kIn, ""));
    send(7, "?");
    EXPECT_TRUE(detector.take_events().empty()) << has_handshake;
    send(6, "?");
    send(6, "??");
    send(9, "a");
    send(9, "?");
    EXPECT_EQ(detector.take_events_of("anomaly").size(), 3);
    send(8, "nature");
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST_F(IdsReassemblyTest, I8OverlappingFragments) {
  const auto send_overlapping = [&](const Endpoint& source, const Endpoint& destination) {
    const auto make_fragments = [&](std::string_view payload, std::size_t data_byte_count) {
      return fragment_packet(
          build_packet({.source = source, .destination = destination, .payload = payload}),
          data_byte_count, 9);
    };
    const auto original = make_fragments("evil signature..........", 16);
    EXPECT_TRUE(detector.send_packet(kOut, original[0]).is_forwarded);
    EXPECT_TRUE(detector.send_packet(kOut, original[0]).is_forwarded);
    const HarnessResult overlap =
        detector.send_packet(kOut, make_fragments("good signature..........", 24)[0]);
    return std::pair(overlap.drop_reason, detector.send_packet(kOut, original[1]).drop_reason);
  };
  EXPECT_EQ(send_overlapping(kClient, kServer), std::pair(std::string(), std::string()));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  const std::string reason = "fragment_overlap";
  EXPECT_EQ(send_overlapping(kClientV6, kServerV6), std::pair(reason, reason));
  EXPECT_EQ(detector.take_alerts(), kNoAlert);
  EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 2);
}

TEST(IdsFragmentTest, I8StaleFragmentsDoNotHideADatagramWithTheSameIpId) {
  const auto make_fragments = [](const std::string& suffix) {
    return fragment_packet(
        build_packet(
            {.source = kClient, .destination = kServer, .payload = std::string(24, '.') + suffix}),
        16, 7);
  };
  // The stale fragment 2 either conflicts with the new one, or completes the datagram before it.
  // In the last case, the stale fragments are duplicates that follow a complete datagram.
  for (const std::vector<int>& stale_indexes :
       {std::vector{0, 1, 2}, std::vector{0, 2, 3}, std::vector{0, 1, 2, 3, 2, 3}}) {
    Detector detector(make_evil_rule(), {.earlier_functions = kNatFunction});
    const auto stale_fragments = make_fragments("good signature....");
    for (const int index : stale_indexes) detector.send_packet(kOut, stale_fragments[index]);
    detector.advance_time(seconds(5));
    for (const PacketBytes& fragment : make_fragments("evil signature...."))
      EXPECT_TRUE(detector.send_packet(kOut, fragment).is_forwarded);
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
    EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 0);
  }
}

TEST_F(IdsReassemblyTest, I8LastFragmentsThatDisagreeOnTheLengthRaiseAnEvent) {
  for (const std::size_t byte_count : {56, 56, 24}) {
    const PacketBytes datagram = build_packet(
        {.source = kClient, .destination = kServer, .payload = std::string(byte_count, '.')});
    detector.send_packet(kOut, fragment_packet(datagram, 16, 7).back());
    EXPECT_EQ(detector.take_events_of("anomaly").size(), byte_count == 24 ? 1 : 0);
  }
}

TEST(IdsHandshakeTest, I8OneEndpointCannotAcceptItsOwnSyn) {
  for (const Direction direction : {kOut, kIn}) {
    Detector detector(make_evil_rule());
    Connection connection = open_connection(detector);
    connection.write(detector, direction, "evil sig", 8);
    detector.send(connection.make_segment(direction, 50'000'000, "", kTcpSyn));
    detector.send(connection.make_segment(direction, 50'000'000, "", kTcpSyn | kTcpAck));
    connection.write(detector, direction, "nature", 6);
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST_F(IdsReassemblyTest, I8ResetOutsideTheWindowEndsNothing) {
  connection.open(detector);
  send(0, "evil sig");
  send(500000, "", kTcpRst);
  detector.advance_time(seconds(600));
  send(8, "nature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);

  // A flow that has matched stays for unanswered_timeout.
  send(14, "", kTcpRst);
  detector.advance_time(seconds(135));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST_F(IdsReassemblyTest, I8InjectedSynAndFarSegmentDoNotDesynchronize) {
  connection.open(detector);
  send(0, "evil sig");
  send(70000, "junk", kTcpSyn);
  send(5000000, "junk");
  send(8, "junk", kTcpRst);
  send(8, "nature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, I8DecoyInitialSequenceNumberDoesNotDesynchronize) {
  for (const std::int64_t decoy_offset : {-50'000'000, -1000, 1000, 50'000'000}) {
    ++connection.local.port;
    connection.sent_byte_counts = {};
    send(-1, "", kTcpSyn);
    detector.send(connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
    detector.send(connection.make_segment(kIn, decoy_offset, "", kTcpSyn | kTcpAck));
    send(0, "");
    connection.write(detector, kIn, "evil signature", 1);
    connection.write(detector, kOut, "evil signature", 1);
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}})) << decoy_offset;
  }
}

TEST_F(IdsReassemblyTest, I9InspectsBytesBeforeAFirstSegmentThatLooksLikeTls) {
  send(14, "\x16\3\3");
  send(0, "evil signature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, InspectsANewConnectionOnTheSameTuple) {
  for (const std::uint32_t initial_sequence : {100U, 2'000'000'000U, 50U}) {
    connection = {.initial_sequences = {initial_sequence, initial_sequence + 9}};
    connection.open(detector);
    connection.write(detector, kOut, "nature, evil signature, evil sig", 5);
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST_F(IdsReassemblyTest, I8ADelayedSegmentOfThePreviousConnectionDoesNotDesynchronize) {
  for (const Direction direction : {kIn, kOut}) {
    for (const std::string_view payload : {"", "delayed"}) {
      const Connection previous = open_connection(detector);
      if (direction == kIn) detector.send(previous.make_segment(kOut, 0, "", kTcpRst));
      const HarnessInput delayed = previous.make_segment(direction, 0, payload);
      connection = {.initial_sequences = {20'000'000, 30'000'000}};
      send(-1, "", kTcpSyn);
      if (direction == kIn) detector.send(delayed);
      detector.send(connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
      if (direction == kOut) detector.send(delayed);
      send(0, "");
      connection.write(detector, kOut, "evil signature", 5);
      connection.write(detector, kIn, "evil signature", 5);
      EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}))
          << "direction " << static_cast<int>(direction) << ", payload '" << payload << "'";
      detector.advance_time(std::chrono::hours(3));
    }
  }
}

TEST_F(IdsReassemblyTest, I8AResetAndASynThatTheServerIgnoresDoNotDesynchronize) {
  connection.open(detector);
  send(0, "", kTcpRst);
  send(20'000'000, "", kTcpSyn);
  detector.send(connection.make_next_segment(kIn, ""));
  connection.write(detector, kOut, "evil signature", 5);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, Failure15InspectsDataOnASyn) {
  send(-1, "evil signature", kTcpSyn);
  send(-1, "evil signature", kTcpSyn);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  // RFC 7413 section 4.2.2: a server that refuses the data makes the client send it again.
  detector.send(connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
  send(0, "evil signature");
  EXPECT_EQ(detector.take_alerts(), kNoAlert);
}

TEST_F(IdsReassemblyTest, Failure16InspectsDataThatFollowsItsAcknowledgement) {
  connection.open(detector);
  const HarnessInput first = connection.make_next_segment(kOut, "evil signature, evil");
  const HarnessInput second = connection.make_next_segment(kOut, " signature");
  detector.send(connection.make_next_segment(kIn, ""));
  detector.send(second);
  detector.send(connection.make_next_segment(kIn, ""));
  detector.send(first);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));
}

TEST_F(IdsReassemblyTest, I8SplitHandshakeKeepsTheFirstSenderAsClient) {
  detector.reload_rules(make_rule("tcp", R"(flow:established,to_client; content:"evil";)"));
  send(-1, "", kTcpSyn);
  detector.send(connection.make_segment(kIn, -1, ""));
  detector.send(connection.make_segment(kIn, -1, "", kTcpSyn));
  send(-1, "", kTcpSyn | kTcpAck);
  connection.write(detector, kOut, "evil");
  EXPECT_EQ(detector.take_alerts(), kNoAlert);
  connection.write(detector, kIn, "evil", 1);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, I8MatchingResumesAfterAGapAndNeverJoinsAcrossIt) {
  connection.open(detector);
  connection.write(detector, kOut, "evil sig");
  const HarnessInput lost = connection.make_next_segment(kOut, "..evil signature..");
  connection.write(detector, kOut, "nature, evil signature", 3);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);

  detector.send(connection.make_next_segment(kIn, ""));
  connection.write(detector, kOut, std::string(5000, '.') + "evil signature", 1001);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_EQ(detector.sum_counter("stream_gaps"), 1);
  EXPECT_EQ(detector.count_rows("ids", "pages"), 0);

  detector.send(lost);
  detector.send(lost);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST_F(IdsReassemblyTest, I9InspectsAFlowThatWasJoinedMidway) {
  detector.reload_rules(
      make_rule("tcp", R"(flow:established,to_client; content:"evil signature";)"));
  detector.send(connection.make_segment(kIn, 5008, "nature, evil"));
  detector.send(connection.make_segment(kIn, 5000, "evil sig"));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  connection.sent_byte_counts[1] = 5020;
  connection.write(detector, kIn, " signature" + std::string(9000, '.') + "evil signature", 1002);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));
  EXPECT_EQ(detector.count_rows("ids", "pages"), 0);
}

TEST(IdsChecksumTest, I7MatchesTranslatedFragmentsInBothDirections) {
  Detector detector(make_evil_rule(),
                    {.settings = "verify_checksums = true", .earlier_functions = kNatFunction});
  Connection inside;
  const PacketBytes syn = detector.send(inside.make_segment(kOut, -1, "", kTcpSyn)).bytes;
  Connection outside{
      {IpAddress::from_ipv4(load_big_endian32(&syn[12])), load_big_endian16(&syn[20])}};
  detector.send(outside.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
  for (const HarnessInput& segment : {inside.make_next_segment(kOut, "..evil signature"),
                                      outside.make_next_segment(kIn, "..evil signature")}) {
    for (const PacketBytes& fragment : fragment_packet(segment.bytes, 24, 3)) {
      EXPECT_TRUE(detector.send_packet(segment.direction, fragment).is_forwarded);
    }
  }
  const std::vector<Json> alerts = detector.take_events_of("alert");
  ASSERT_EQ(alerts.size(), 2);
  EXPECT_EQ(alerts[0]["flow_id"], alerts[1]["flow_id"]);
  EXPECT_EQ(alerts[1]["dest_port"], kClient.port);
  EXPECT_EQ(alerts[1]["public_port"], outside.local.port);
}

PacketBytes corrupt_checksum(HarnessInput segment) {
  constexpr std::size_t kChecksumOffset = 36;
  segment.bytes[kChecksumOffset] ^= 1U;
  return segment.bytes;
}

TEST(IdsChecksumTest, I9BadSegmentsHideNothingUnlessChecksumsAreIgnored) {
  for (const bool is_fragmented : {false, true}) {
    for (const std::string settings : {"", "verify_checksums = true", "verify_checksums = false"}) {
      const bool verifies = !settings.ends_with("false");
      Detector detector(
          make_evil_rule() + R"(pass tcp any any -> any any (content:"good"; sid:2;))",
          {.settings = settings});
      const Connection connection = open_connection(detector);
      for (const PacketBytes& packet :
           {corrupt_checksum(connection.make_segment(kOut, 0, "good signature.")),
            connection.make_segment(kOut, 0, "evil signature.").bytes}) {
        for (const PacketBytes& part :
             is_fragmented ? fragment_packet(packet, 24, 1) : std::vector<PacketBytes>{packet}) {
          EXPECT_TRUE(detector.send_packet(kOut, part).is_forwarded);
        }
      }
      EXPECT_EQ(detector.take_alerts(), verifies ? kOneAlert : kNoAlert) << settings;
      EXPECT_EQ(detector.sum_counter("bad_checksums"), verifies ? 1 : 0);
    }
  }
}

TEST(IdsChecksumTest, I9TheFirstValidSegmentUndoesTheBadOnesBeforeIt) {
  Detector detector(make_evil_rule());
  Connection connection;
  detector.send_packet(kOut, corrupt_checksum(connection.make_segment(kOut, -1, "", kTcpSyn)));
  detector.send_packet(kOut, corrupt_checksum(connection.make_segment(kOut, 0, "good signature.")));
  connection.open(detector);
  connection.write(detector, kOut, "evil signature.", 5);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsChecksumTest, I9InspectsBadSegmentsByDefault) {
  Detector detector(make_evil_rule());
  Connection offloaded{{kClient.address, 1}};
  detector.send_packet(kOut, corrupt_checksum(offloaded.make_segment(kOut, -1, "", kTcpSyn)));
  for (const std::string_view payload : {"evil sig", "nature"}) {
    detector.send_packet(kOut, corrupt_checksum(offloaded.make_next_segment(kOut, payload)));
  }
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  detector.send_packet(
      kOut, corrupt_checksum(open_connection(detector).make_segment(kOut, 0, "evil signature")));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

}  // namespace
}  // namespace chainkeeper::ids_testing

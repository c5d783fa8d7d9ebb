// The four functions treat a subscriber behind NAT64 as they treat one behind NAT44.
#include <gmock/gmock.h>

#include <fmt/format.h>

#include "functions/ids/ids.h"
#include "functions/nat/nat.h"
#include "functions/rate_limiter/rate_limiter.h"
#include "functions/scan_detector/scan_detector.h"
#include "nat_fixture.h"
#include "packet/family_translation.h"
#include "packet/parser.h"

namespace chainkeeper::nat_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::string_view kLaterFunctions = R"(nat64_prefixes = ["64:ff9b::/96"]
[[function]]
type = "scan_detector"
threshold = 20
[[function]]
type = "rate_limiter"
[[function]]
type = "ids"
rules = ["test.rules"]
stream_depth = "1kB"
)";

constexpr std::string_view kNat64Rules = R"(
alert tcp $HOME_NET any -> 203.0.113.0/24 443 (flow:established; content:"/etc/passwd"; sid:1;)
alert tcp 203.0.113.1 443 -> $HOME_NET any (flow:established; content:"root:x:0"; sid:2;)
alert icmp $HOME_NET any -> 203.0.113.1 any (itype:8; sid:3;)
rejectboth tcp any any <> 203.0.113.1 443 (content:"forbidden"; sid:4;)
reject udp any any <> 203.0.113.1 443 (content:"forbidden"; sid:5;)
alert udp any any -> 203.0.113.1 443 (content:"reassembled datagram"; sid:6;)
)";

// Plays one IPv4 client, directly or through a CLAT (RFC 6877), and logs what is observable.
class ClientSession {
 public:
  explicit ClientSession(bool uses_clat)
      : uses_clat_(uses_clat),
        harness_(
            {make_nat_type(), make_scan_detector_type(), make_rate_limiter_type(), make_ids_type()},
            make_config({std::string(kLaterFunctions)}),
            {{"test.rules", std::string(kNat64Rules)}}) {
    harness_.use_live_clock();
  }

  void send_outbound(const PacketBytes& bytes) {
    ByteWriter translated;
    if (uses_clat_) {
      translate_to_ipv6(bytes, Direction::kOutbound, {kClatAddress, kWellKnownNat64Prefix},
                        translated);
    }
    const HarnessResult result =
        harness_.send_packet(Direction::kOutbound, uses_clat_ ? translated.get_view() : bytes);
    if (result.is_forwarded && parse_bytes(bytes, Direction::kOutbound).has_ports) {
      public_end_ = get_local_endpoint(Direction::kOutbound, result.bytes);
    }
    log_result(Direction::kOutbound, result);
  }
  void send_inbound(const PacketBytes& bytes) {
    log_result(Direction::kInbound, harness_.send_packet(Direction::kInbound, bytes));
  }

  // Sends a segment of the one connection, with the next sequence number of its direction.
  void send_segment(Direction direction, std::string_view payload, std::uint8_t flags = kTcpAck,
                    bool is_fragmented = false) {
    const bool is_outbound = direction == Direction::kOutbound;
    std::uint32_t& sequence = sequences_[is_outbound ? 0 : 1];
    const PacketBytes bytes =
        build_packet({is_outbound ? kClient : kServer, is_outbound ? kServer : public_end_, kTcp,
                      payload, flags, sequence, sequences_[is_outbound ? 1 : 0]});
    sequence += payload.size() + ((flags & kTcpSyn) != 0 ? 1 : 0);
    for (const PacketBytes& part :
         is_fragmented ? fragment_packet(bytes, 24, sequence) : std::vector<PacketBytes>{bytes}) {
      is_outbound ? send_outbound(part) : send_inbound(part);
    }
  }
  void open_connection() {
    send_segment(Direction::kOutbound, "", kTcpSyn);
    send_segment(Direction::kInbound, "", kTcpSyn | kTcpAck);
    send_segment(Direction::kOutbound, "");
  }

  const Endpoint& get_public_end() const { return public_end_; }
  void advance_time(Duration duration) { harness_.advance_time(duration); }

  std::vector<std::string> take_log() {
    for (Json& event : harness_.take_events()) {
      if (event.at("event_type") == "nat_block") continue;
      event.erase("public_port");
      event.erase("flow_id");
      event.erase("community_id");  // A hash of the addresses, which differ.
      std::string text = event.dump();
      for (const std::string name : {"2001:db8:0:1::c1a7", "2001:db8:0:1::/64"}) {
        for (std::size_t offset = 0; (offset = text.find(name)) != std::string::npos;) {
          text.replace(offset, name.size(), to_string(kClient.address));
        }
      }
      log_.push_back(text);
    }
    return log_;
  }

 private:
  inline static const IpAddress kClatAddress = *parse_address("2001:db8:0:1::c1a7");

  static Packet parse_bytes(ByteView bytes, Direction direction) {
    Packet packet;
    EXPECT_EQ(parse_packet(bytes, direction, packet), ParseError::kNone);
    return packet;
  }

  // Describes the IPv4 packet that the client or the remote host receives.
  std::string describe_packet(Direction direction, ByteView bytes) const {
    ByteWriter translated;
    const bool is_outbound = direction == Direction::kOutbound;
    if (uses_clat_ && !is_outbound) {
      EXPECT_EQ(parse_bytes(bytes, direction).flow.local_address, kClatAddress);
      EXPECT_TRUE(
          translate_to_ipv4(bytes, direction, kClient.address.to_ipv4(), 96, 0, translated));
      bytes = translated.get_view();
    }
    const Packet packet = parse_bytes(bytes, direction);
    EXPECT_TRUE(packet.is_fragment() || has_valid_checksum(packet));
    const bool is_public_port = is_outbound && packet.flow.local_port == public_end_.port;
    return fmt::format("{}:{} {}:{} protocol {} icmp {}/{} flags {} sequence {} bytes {}",
                       to_string(packet.flow.local_address),
                       is_public_port ? 0 : packet.flow.local_port,
                       to_string(packet.flow.remote_address), packet.flow.remote_port,
                       packet.protocol, packet.icmp_type, packet.icmp_code, packet.tcp_flags,
                       packet.tcp_sequence, packet.ip_byte_count);
  }

  void log_result(Direction direction, const HarnessResult& result) {
    log_.push_back(result.is_forwarded ? describe_packet(direction, result.bytes)
                                       : result.drop_reason);
    if (result.was_payload_omitted) log_.emplace_back("omitted");
    for (const GeneratedPacket& packet : result.generated_packets) {
      log_.push_back("generated " + describe_packet(packet.direction, packet.bytes));
    }
  }

  bool uses_clat_;
  Harness harness_;
  Endpoint public_end_;
  std::array<std::uint32_t, 2> sequences_{1000, 5000};
  std::vector<std::string> log_;
};

// Expects that `run` has the same results behind both kinds of NAT, and returns them.
std::vector<std::string> compare_nats(const std::function<void(ClientSession&)>& run) {
  ClientSession nat44(/*uses_clat=*/false);
  ClientSession nat64(/*uses_clat=*/true);
  run(nat44);
  run(nat64);
  std::vector<std::string> log = nat64.take_log();
  EXPECT_THAT(log, testing::ContainerEq(nat44.take_log()));
  return log;
}

TEST(Nat64ChainTest, SplitSignaturesGiveTheSameAlerts) {
  for (const bool is_fragmented : {false, true}) {
    const std::vector<std::string> log = compare_nats([&](ClientSession& session) {
      session.open_connection();
      session.send_segment(Direction::kOutbound, "request /etc/", kTcpAck, is_fragmented);
      session.send_segment(Direction::kOutbound, "passwd", kTcpAck, is_fragmented);
      session.send_segment(Direction::kInbound, "reply root:", kTcpAck, is_fragmented);
      session.send_segment(Direction::kInbound, "x:0:0", kTcpAck, is_fragmented);
      session.send_outbound(build_message(Direction::kOutbound, kIcmp, kClient, kServer));
      session.send_inbound(
          build_message(Direction::kInbound, kIcmp, session.get_public_end(), kServer));
      for (const PacketBytes& fragment : fragment_packet(
               build_packet({kClient, kServer, kUdp, "a reassembled datagram"}), 16, 1)) {
        session.send_outbound(fragment);
      }
    });
    for (const int signature_id : {1, 2, 3, 6}) {
      EXPECT_THAT(log,
                  Contains(HasSubstr(fmt::format("\"signature_id\":{}", signature_id))).Times(1));
    }
  }
}

TEST(Nat64ChainTest, RejectionsReachBothEnds) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    const std::vector<std::string> log = compare_nats([&](ClientSession& session) {
      session.open_connection();
      session.send_segment(direction, "forbidden");
      const bool is_outbound = direction == Direction::kOutbound;
      session.send_outbound(build_packet({kClient, kServer, kUdp, is_outbound ? "forbidden" : ""}));
      if (is_outbound) return;
      session.send_inbound(build_packet({kServer, session.get_public_end(), kUdp, "forbidden"}));
    });
    EXPECT_THAT(log, Contains(HasSubstr("generated")).Times(3));
  }
}

TEST(Nat64ChainTest, PayloadIsWaivedUntilAConnectionReusesThePorts) {
  const std::vector<std::string> log = compare_nats([](ClientSession& session) {
    for (int round = 0; round < 2; ++round) {
      session.open_connection();
      for (int index = 0; index < 8; ++index) {
        session.send_segment(static_cast<Direction>(index % 2), std::string(600, 'x'));
      }
      session.send_segment(Direction::kOutbound, "", kTcpRst | kTcpAck);
    }
  });
  EXPECT_THAT(log, Contains("omitted").Times(testing::Ge(4)));
  EXPECT_THAT(log, testing::Not(Contains("payload_omitted")));
}

TEST(Nat64ChainTest, ScanningSubscriberIsBlockedAlike) {
  const std::vector<std::string> log = compare_nats([](ClientSession& session) {
    for (std::uint32_t index = 0; index < 30; ++index) {
      const Endpoint target{IpAddress::from_ipv4(kServer.address.to_ipv4() + index), 23};
      session.send_outbound(build_packet({kClient, target, kTcp, "", kTcpSyn}));
      session.send_inbound(
          build_packet({target, session.get_public_end(), kTcp, "", kTcpRst | kTcpAck, 0, 1}));
      session.advance_time(100ms);
    }
    session.advance_time(5s);
    session.send_segment(Direction::kOutbound, "", kTcpSyn);
  });
  EXPECT_THAT(log, Contains(HasSubstr(R"("event_type":"scan")")).Times(1));
  EXPECT_THAT(log, Contains("source_blocked"));
}

TEST(Nat64ChainTest, BlockedIpv4HostBlocksNoOther) {
  const Endpoint scanner = make_endpoint("203.0.113.66", 1000);
  const std::vector<std::string> log = compare_nats([&](ClientSession& session) {
    session.open_connection();
    const Endpoint public_end = session.get_public_end();
    for (std::uint16_t port = 1; port <= 30; ++port) {
      session.send_inbound(build_packet({scanner, {public_end.address, port}, kTcp, "", kTcpSyn}));
      session.advance_time(100ms);
    }
    session.advance_time(5s);
    session.send_inbound(build_packet({scanner, public_end, kTcp, "", kTcpSyn}));
    session.send_inbound(build_packet({kOtherServer, public_end, kTcp, "", kTcpSyn}));
  });
  EXPECT_THAT(log, Contains(HasSubstr(R"("src_ip":"203.0.113.66")")).Times(1));
  const auto refusal = std::ranges::find(log, "source_blocked");
  ASSERT_NE(refusal, log.end());
  EXPECT_THAT(refusal[1], HasSubstr("100.64.0.1:40000 203.0.113.2:443"));
}

}  // namespace
}  // namespace chainkeeper::nat_test

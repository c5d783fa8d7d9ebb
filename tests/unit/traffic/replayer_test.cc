#include "traffic/replayer.h"

#include <gmock/gmock.h>

#include <random>

#include "chainkeeper/harness.h"
#include "chainkeeper/program.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

using Status = PacketResult::Status;
using testing::ElementsAre;

constexpr Time kStartTime{1'700'000'000s};
constexpr std::string_view kNat =
    R"({type = "nat", public_prefixes = ["198.18.0.0/28"], udp_timeout = "2s"},)";
// Drops the packets of a subscriber beyond the first 3,000 bytes of a burst.
constexpr std::string_view kLimiter = R"({type = "rate_limiter", rate = "8kbit/s", burst = 3000},)";
constexpr std::string_view kScanDetector = R"({type = "scan_detector"},)";

struct SentRecord {
  RecordKind kind = RecordKind::kTick;
  Time time;
  PacketBytes bytes;  // The header, of which the replayer sets only the flags, and the body.

  MutableByteView get_body() { return std::span(bytes).subspan(kRecordHeaderBytes); }

  friend bool operator==(const SentRecord&, const SentRecord&) = default;
};

// A replayer and a cluster whose outcomes arrive when the test says so.
class ReplayFixture final : private RecordSink {
 public:
  explicit ReplayFixture(const std::string& functions)
      : config_(fmt::format(R"(cluster = {{partitions = 4}}
                               network = {{subscriber_prefixes = ["100.64.0.0/10", "2001:db8::/32"]}}
                               function = [{}])",
                            functions)),
        chain_(load_chain({"chain.toml", config_}, get_builtin_functions())) {
    for (Partition& partition : partitions_) {
      partition.harness.emplace(get_builtin_functions(), config_);
    }
  }

  void add_packet(Duration offset, PacketBytes bytes) {
    const PacketBytes& stored = packet_bytes_.emplace_back(std::move(bytes));
    capture_.end_time = kStartTime + offset;
    capture_.packets.push_back({stored.data(), capture_.end_time,
                                static_cast<std::uint32_t>(capture_.packets.size()),
                                static_cast<std::uint16_t>(stored.size())});
  }

  void add_udp(Duration offset, const Endpoint& source, const Endpoint& destination,
               std::size_t payload_byte_count = 10) {
    add_packet(offset,
               build_packet({source, destination, kUdp, std::string(payload_byte_count, 'x')}));
  }

  Replayer& start(const ReplayOptions& options = {}) {
    egress.clear();
    return replayer_.emplace(
        chain_, capture_, options, static_cast<RecordSink&>(*this),
        [this](std::uint32_t partition, const SentPacket& packet, const Outcome& /*outcome*/) {
          SentRecord sent{packet.kind, replayer_->get_capture().packets[packet.packet_index].time,
                          PacketBytes(kRecordHeaderBytes + packet.byte_count)};
          replayer_->write_body(packet, sent.get_body());
          EXPECT_EQ(sent, partitions_[partition].pending.front());
          observed[partition].push_back(sent);
        },
        [this](const Outcome& outcome) {
          egress.emplace_back(outcome.packet.begin(), outcome.packet.end());
        });
  }

  void poll() {
    while (replayer_->poll(now) == now) {
    }
  }

  void release_outcome(std::uint32_t index) {
    Partition& partition = partitions_[index];
    if (partition.pending.empty()) return;
    const SentRecord& record = partition.pending.front();
    EXPECT_GE(record.time, partition.harness->get_time());
    partition.harness->advance_time(record.time - partition.harness->get_time());
    HarnessResult result{.is_forwarded = true};
    if (is_packet(record.kind)) {
      result = partition.harness->send_batch(
          {{get_direction(record.kind),
            PacketBytes(record.bytes.begin() + kRecordHeaderBytes, record.bytes.end()),
            record.kind == RecordKind::kHairpinPacket}})[0];
    }
    replayer_->handle_outcome(index,
                              {.kind = record.kind,
                               .verdict = result.is_forwarded ? Verdict::kForward : Verdict::kDrop,
                               .time = record.time,
                               .sequence = observed[index].size(),
                               .packet = result.bytes},
                              now);
    partition.pending.pop_front();
  }

  // Releases outcomes in a seeded order until the replay ends, and calls `check` after each poll.
  std::vector<PacketResult> finish(
      std::uint64_t seed = 1, const std::function<void()>& check = [] {}) {
    std::mt19937_64 random(seed);
    for (int step = 0; !replayer_->is_finished(); ++step) {
      if (step == 1'000'000) throw std::runtime_error("the replay does not finish");
      poll();
      check();
      const std::uint32_t partition = random() % partitions_.size();
      for (std::uint64_t count = random() % 8; count > 0; --count) release_outcome(partition);
    }
    return replayer_->take_results();
  }

  std::vector<Status> run() {
    start();
    std::vector<Status> statuses;
    for (const PacketResult& result : finish()) statuses.push_back(result.status);
    return statuses;
  }

  Time get_partition_time(std::uint32_t index) const {
    return partitions_[index].harness->get_time();
  }
  const std::deque<SentRecord>& get_pending(std::uint32_t index) const {
    return partitions_[index].pending;
  }

  MonotonicTime now{1s};
  std::array<std::vector<SentRecord>, 4> observed;  // By partition.
  std::vector<PacketBytes> egress;

 private:
  struct Partition {
    std::optional<Harness> harness;
    std::deque<SentRecord> pending;
    std::uint64_t appended_count = 0;
  };

  bool has_capacity(std::uint32_t) const override { return true; }
  MutableByteView append_record(std::uint32_t partition, RecordKind kind, Time time,
                                std::size_t body_byte_count) override {
    ++partitions_[partition].appended_count;
    return partitions_[partition]
        .pending
        .emplace_back(SentRecord{kind, time, PacketBytes(kRecordHeaderBytes + body_byte_count)})
        .get_body();
  }
  std::uint64_t get_stamped_count(std::uint32_t partition) const override {
    return partitions_[partition].appended_count;
  }
  void flush() override {}

  std::string config_;
  LoadedChain chain_;
  std::array<Partition, 4> partitions_;
  std::deque<PacketBytes> packet_bytes_;
  Capture capture_;
  std::optional<Replayer> replayer_;
};

Endpoint make_subscriber(std::uint32_t index, std::uint16_t port = 5000) {
  return {IpAddress::from_ipv4(0x64400001 + index), port};
}

Endpoint make_server(std::uint16_t port = 80) { return make_endpoint("203.0.113.1", port); }

// Adds outbound packets from 16 subscribers, which cover every partition.
void add_outbound_traffic(ReplayFixture& fixture, int packet_count, Duration interval) {
  for (int index = 0; index < packet_count; ++index) {
    fixture.add_udp(index * interval, make_subscriber(index % 16), make_server());
  }
}

TEST(ReplayerTest, HoldsAReplyUntilItKnowsTheTranslation) {
  ReplayFixture fixture{std::string(kNat)};
  const PacketBytes reply = build_packet({make_server(), make_subscriber(0), kUdp, "reply"});
  fixture.add_udp(0ms, make_subscriber(0), make_server());
  fixture.add_packet(1ms, reply);
  fixture.add_udp(2ms, make_subscriber(0), make_server());
  Replayer& replayer = fixture.start();
  fixture.poll();
  EXPECT_EQ(replayer.get_handled_count(), 1);

  const std::vector<PacketResult> results = fixture.finish();
  EXPECT_EQ(fixture.egress[results[1].egress_index], reply);
  EXPECT_EQ(results[2].sequence, 2);
}

TEST(ReplayerTest, SendsTheReplyOfANat64FlowAsIpv4) {
  ReplayFixture fixture{
      R"({type = "nat", public_prefixes = ["198.18.0.0/30"], nat64_prefixes = ["64:ff9b::/96"]})"};
  const Endpoint handset = make_endpoint("2001:db8::7", 5000);
  const Endpoint server = make_endpoint("64:ff9b::203.0.113.1", 80);
  const PacketBytes reply = build_packet({server, handset, kUdp, "reply"});
  fixture.add_udp(0ms, handset, server);
  fixture.add_packet(1ms, reply);
  fixture.start();

  const std::vector<PacketResult> results = fixture.finish();
  ASSERT_EQ(results[1].status, Status::kForwarded);
  EXPECT_EQ(fixture.egress[results[1].egress_index], reply);
}

TEST(ReplayerTest, ReaddressesTheQuoteOfAnIcmpError) {
  ReplayFixture fixture{std::string(kNat)};
  const PacketBytes probe = build_packet({make_subscriber(0), make_server(), kUdp, "probe"});
  const PacketBytes error = build_packet({.source = make_endpoint("192.0.2.1"),
                                          .destination = make_subscriber(0),
                                          .protocol = kIcmp,
                                          .payload = get_text(probe),
                                          .icmp_type = 11});
  fixture.add_packet(0ms, probe);
  fixture.add_packet(1ms, error);
  fixture.run();
  EXPECT_EQ(fixture.egress.at(1), error);
}

TEST(ReplayerTest, SendsToASubscriberBehindANatOnlyThroughAMapping) {
  ReplayFixture fixture{std::string(kNat)};
  fixture.add_udp(0ms, make_server(), make_subscriber(0));
  fixture.add_udp(1ms, make_subscriber(0), make_server());
  fixture.add_udp(2ms, make_server(81), make_subscriber(0));
  fixture.add_udp(3ms, make_server(), make_subscriber(0, 5001));
  fixture.add_udp(4ms, make_server(), make_endpoint("198.18.0.1", 22));
  fixture.add_udp(5ms, make_endpoint("2001:db9::1", 1), make_endpoint("2001:db8::1", 1));
  EXPECT_THAT(fixture.run(), ElementsAre(Status::kUnsent, Status::kForwarded, Status::kForwarded,
                                         Status::kUnsent, Status::kDropped, Status::kForwarded));
}

TEST(ReplayerTest, LeavesTheReplyToADroppedFlowUnsent) {
  for (const std::string_view nat : {kNat, std::string_view()}) {
    ReplayFixture fixture(std::string(nat) + std::string(kLimiter));
    fixture.add_udp(0ms, make_subscriber(0), make_server(), 2900);
    fixture.add_udp(1ms, make_subscriber(0), make_server(81), 1000);
    fixture.add_udp(2ms, make_server(81), make_subscriber(0));
    fixture.add_udp(3ms, make_subscriber(0), make_server(81));
    fixture.add_udp(4ms, make_server(81), make_subscriber(0));
    EXPECT_THAT(fixture.run(), ElementsAre(Status::kForwarded, Status::kDropped, Status::kUnsent,
                                           Status::kForwarded, Status::kForwarded));
  }
}

TEST(ReplayerTest, UsesTheNewMappingAfterTheOldOneExpired) {
  ReplayFixture fixture{std::string(kNat)};
  for (const Duration offset : {0s, 3s}) {
    fixture.add_udp(offset, make_subscriber(0), make_server());
    fixture.add_udp(offset + 1ms, make_server(), make_subscriber(0));
  }
  EXPECT_THAT(fixture.run(), testing::Each(Status::kForwarded));
  EXPECT_NE(fixture.egress[0], fixture.egress[2]);
}

TEST(ReplayerTest, UsesTheNewMappingAfterAFinishedFlowWasReclaimed) {
  ReplayFixture fixture(
      R"({type = "nat", public_prefixes = ["198.18.0.0/28"], max_flows_per_subscriber = 2},)");
  constexpr int kLookupCount = 12;
  for (int index = 0; index < kLookupCount; ++index) {
    const Endpoint socket = make_subscriber(0, 5000 + index % 3);
    fixture.add_udp(index * 1s, socket, make_server(53));
    fixture.add_udp(index * 1s + 1ms, make_server(53), socket);
  }
  ASSERT_THAT(fixture.run(), testing::Each(Status::kForwarded));
  for (int index = 0; index < kLookupCount; ++index) {
    Packet reply;
    parse_packet(fixture.egress[2 * index + 1], Direction::kInbound, reply);
    EXPECT_EQ(reply.flow.local_port, 5000 + index % 3);
  }
}

TEST(ReplayerTest, UsesTheNewMappingOfASegmentAfterItsConnectionEnded) {
  for (const std::uint8_t end_flags : {std::uint8_t{kTcpFin | kTcpAck}, std::uint8_t{kTcpRst}}) {
    ReplayFixture fixture(
        R"({type = "nat", public_prefixes = ["198.18.0.0/28"], max_flows_per_subscriber = 1},)");
    Duration offset{};
    const auto add_exchange = [&](std::uint16_t port, std::uint8_t flags, std::uint8_t reply) {
      const Endpoint socket = make_subscriber(0, port);
      fixture.add_packet(offset += 1ms, build_packet({socket, make_server(), kTcp, "", flags}));
      fixture.add_packet(offset += 1ms, build_packet({make_server(), socket, kTcp, "", reply}));
    };
    for (const std::uint16_t port : {2000, 2001}) {
      add_exchange(port, kTcpSyn, kTcpSyn | kTcpAck);
      add_exchange(port, end_flags == kTcpRst ? kTcpAck : end_flags, end_flags);
      // The NAT keeps a connection until both FINs, with the sequence number 0, are acknowledged.
      if (end_flags != kTcpRst) {
        PacketSpec ack{make_subscriber(0, port), make_server(), kTcp, "", kTcpAck};
        ack.tcp_sequence = ack.tcp_acknowledgement = 1;
        fixture.add_packet(offset += 1ms, build_packet(ack));
        std::swap(ack.source, ack.destination);
        fixture.add_packet(offset += 1ms, build_packet(ack));
      }
      offset += 3s;
    }
    add_exchange(2000, kTcpAck, kTcpAck);
    EXPECT_THAT(fixture.run(), testing::Each(Status::kForwarded)) << int{end_flags};
  }
}

TEST(ReplayerTest, UsesTheMappingOfASocketsNewFlowForAnotherRemoteHost) {
  ReplayFixture fixture(
      R"({type = "nat", public_prefixes = ["198.18.0.0/28"], max_flows_per_subscriber = 1},)");
  const Endpoint resolver{make_server().address, 53};
  const Endpoint socket = make_subscriber(0, 2000);
  Duration offset{};
  for (const Endpoint& client : {socket, make_subscriber(0, 2001)}) {
    fixture.add_udp(offset += 1ms, client, resolver);
    fixture.add_udp(offset += 1ms, resolver, client);
    offset += 3s;
  }
  fixture.add_udp(offset += 1ms, socket, {resolver.address, 4000});
  fixture.add_udp(offset += 1ms, {resolver.address, 4001}, socket);

  EXPECT_THAT(fixture.run(), testing::Each(Status::kForwarded));
}

TEST(ReplayerTest, MovesOnlyTheFirstFragmentAhead) {
  const std::vector<PacketBytes> fragments = fragment_packet(
      build_packet({make_server(), make_subscriber(0), kUdp, std::string(200, 'x')}), 80, 7);
  ReplayFixture fixture{std::string(kNat)};
  fixture.add_udp(0ms, make_subscriber(0), make_server());
  fixture.add_packet(1ms, fragments[2]);
  fixture.add_udp(2ms, make_subscriber(0), make_server());
  fixture.add_packet(3ms, fragments[1]);
  fixture.add_packet(4ms, fragments[0]);
  fixture.start();
  std::vector<std::uint64_t> sequences;
  for (const PacketResult& result : fixture.finish()) {
    EXPECT_EQ(result.status, Status::kForwarded);
    sequences.push_back(*result.sequence);
  }
  EXPECT_THAT(sequences, ElementsAre(0, 2, 3, 4, 1));
}

TEST(ReplayerTest, PassesAHairpinnedPacketThroughTheChainTwice) {
  ReplayFixture first_run{std::string(kNat)};
  first_run.add_udp(0ms, make_subscriber(0), make_server());
  first_run.run();
  Packet translated;
  parse_packet(first_run.egress.at(0), Direction::kOutbound, translated);
  const Endpoint public_endpoint{translated.flow.local_address, translated.flow.local_port};

  ReplayFixture fixture{std::string(kNat)};
  fixture.add_udp(0ms, make_subscriber(0), make_server());
  fixture.add_udp(1ms, make_subscriber(1), public_endpoint);
  fixture.add_udp(2ms, make_subscriber(1), {public_endpoint.address, 22});
  fixture.add_udp(3ms, make_subscriber(1), make_subscriber(0));
  EXPECT_THAT(fixture.run(), ElementsAre(Status::kForwarded, Status::kForwarded, Status::kDropped,
                                         Status::kDropped));
  ASSERT_EQ(fixture.egress.size(), 2);
  Packet received;
  parse_packet(fixture.egress[1], Direction::kInbound, received);
  EXPECT_EQ((Endpoint{received.flow.local_address, received.flow.local_port}), make_subscriber(0));
  EXPECT_THAT(to_string(received.flow.remote_address), testing::StartsWith("198.18.0."));
}

TEST(ReplayerTest, SendsTheSameRecordsWhenOutcomesArriveInAnotherOrder) {
  for (const std::string_view nat : {kNat, std::string_view()}) {
    std::optional<std::array<std::vector<SentRecord>, 4>> expected;
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      ReplayFixture fixture(std::string(nat) + std::string(kLimiter));
      std::mt19937_64 random(99);
      Duration offset{};
      for (int index = 0; index < 1500; ++index) {
        offset += random() % 100 == 0 ? 2500ms : 1ms;
        Endpoint source = make_subscriber(random() % 8, 5000 + random() % 2);
        Endpoint destination =
            random() % 10 == 0 ? make_subscriber(random() % 8) : make_server(80 + random() % 3);
        if (random() % 2 == 0) std::swap(source, destination);
        fixture.add_udp(offset, source, destination, random() % 1200);
      }
      fixture.start({.max_skew = 1ms * (seed * seed * seed * seed * seed * seed)});
      fixture.finish(seed);
      if (!expected) expected = fixture.observed;
      EXPECT_TRUE(fixture.observed == *expected) << "seed " << seed;
    }
  }
}

TEST(ReplayerTest, BoundsTheSkewAndEndsEveryPartitionAtTheLastTimestamp) {
  ReplayFixture fixture{std::string(kScanDetector)};
  add_outbound_traffic(fixture, 400, 10ms);
  fixture.add_udp(3600s, make_subscriber(0), make_server());
  fixture.start({.max_skew = 50ms});
  fixture.finish(1, [&] {
    for (std::uint32_t index = 0; index < 4; ++index) {
      for (const SentRecord& record : fixture.get_pending(index)) {
        // Before its first packet, a partition has no timers and does not count.
        const Time other_time =
            std::max(fixture.get_partition_time((index + 1) % 4), kStartTime + 160ms);
        if (is_packet(record.kind)) ASSERT_LE(record.time, other_time + 50ms);
      }
    }
  });
  for (std::uint32_t index = 0; index < 4; ++index) {
    EXPECT_EQ(fixture.get_partition_time(index), kStartTime + 3600s);
  }
}

TEST(ReplayerTest, KeepsSendingWhileNoOutcomeArrives) {
  ReplayFixture fixture{std::string(kScanDetector)};
  add_outbound_traffic(fixture, 5000, 1ms);
  Replayer& replayer = fixture.start({.max_skew = 10ms});
  fixture.poll();
  EXPECT_LT(replayer.get_handled_count(), 30);

  fixture.now += 30ms;
  fixture.poll();
  EXPECT_NEAR(replayer.get_handled_count(), 1000, 30);

  replayer.expect_withheld_commits(fixture.now + 1s);
  fixture.poll();
  EXPECT_EQ(replayer.get_handled_count(), 5000);
}

TEST(ReplayerTest, MeasuresLatencyFromTheDueTime) {
  ReplayFixture fixture{std::string(kNat)};
  add_outbound_traffic(fixture, 3, 1us);
  Replayer& replayer = fixture.start({.packets_per_second = 1000});
  fixture.poll();
  EXPECT_EQ(replayer.get_handled_count(), 1);
  EXPECT_EQ(replayer.poll(fixture.now), fixture.now + 1ms);

  fixture.now += 10ms;
  const std::vector<PacketResult> results = fixture.finish();
  EXPECT_EQ(results[0].latency, 10ms);
  EXPECT_EQ(results[2].latency, 8ms);
}

TEST(ReplayerTest, StopsAtThePacketLimit) {
  ReplayFixture fixture{std::string(kNat)};
  add_outbound_traffic(fixture, 10, 1us);
  Replayer& replayer = fixture.start();
  replayer.set_packet_limit(4);
  fixture.poll();
  EXPECT_EQ(replayer.get_totals().offered_count, 4);
  EXPECT_FALSE(replayer.is_finished());
}

TEST(SkewLimitTest, ChoosesASkewThatBoundsTheRoundTrips) {
  const auto choose_skew = [](int packet_count, Duration interval) {
    std::vector<CapturedPacket> packets(packet_count);
    for (int index = 0; index < packet_count; ++index) packets[index].time += index * interval;
    return choose_max_skew(packets, std::nullopt);
  };
  EXPECT_EQ(choose_skew(200, 3600s), 1ms);
  EXPECT_EQ(choose_skew(1'000'000, 1us), 4ms);
  EXPECT_EQ(choose_skew(100'000, 10ms), 1024ms);
  EXPECT_EQ(choose_skew(100'000, 1s), 1024ms);
}

}  // namespace
}  // namespace chainkeeper

#include "runtime/loss_ledger.h"

#include <iterator>
#include <map>
#include <random>

#include <gmock/gmock.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

class LossLedgerTest : public testing::Test {
 protected:
  struct ShedPacket {
    Endpoint local;
    Endpoint remote;
    Direction direction = Direction::kOutbound;
    std::uint8_t tcp_flags = 0;  // 0 for UDP.

    std::uint8_t get_protocol() const { return tcp_flags == 0 ? kUdp : kTcp; }
  };

  void add_packet(const ShedPacket& packet, MonotonicTime start_time = {}) {
    const bool is_outbound = packet.direction == Direction::kOutbound;
    const PacketBytes bytes =
        build_packet({.source = is_outbound ? packet.local : packet.remote,
                      .destination = is_outbound ? packet.remote : packet.local,
                      .protocol = packet.get_protocol(),
                      .tcp_flags = packet.tcp_flags});
    ledger.add_packet(plan_, 0, {get_record_kind(packet.direction), {}, bytes}, start_time);
  }

  std::vector<LostReplies> take_report() {
    std::vector<LostReplies> entries;
    while (ledger.get_report_count() != 0) {
      ledger.submit_reports([&](std::uint32_t, ByteView body, MonotonicTime) {
        std::ranges::copy(decode_lost_replies(body), std::back_inserter(entries));
        return true;
      });
    }
    return entries;
  }

  static bool covers_packet(const LostReplies& entry, const ShedPacket& packet) {
    const FlowKey& flow = entry.flow;
    if (entry.direction != packet.direction || flow.protocol != packet.get_protocol() ||
        (entry.has_answer == 0) != (packet.tcp_flags == kTcpRst)) {
      return false;
    }
    if (entry.scope == LossScope::kPartition) return true;
    if (entry.scope == LossScope::kSender) {
      return packet.direction == Direction::kOutbound
                 ? Endpoint{flow.local_address, flow.local_port} == packet.local
                 : Endpoint{flow.remote_address, flow.remote_port} == packet.remote;
    }
    if (entry.scope == LossScope::kFlow) {
      return Endpoint{flow.local_address, flow.local_port} == packet.local &&
             Endpoint{flow.remote_address, flow.remote_port} == packet.remote;
    }
    return packet.direction == Direction::kOutbound
               ? flow.remote_address == packet.remote.address
               : flow.local_address == packet.local.address &&
                     flow.local_port == packet.local.port / 64 * 64;
  }

  static Endpoint make_local(std::uint32_t host, std::uint32_t port) {
    return {IpAddress::from_ipv4(0x64400000 + host), static_cast<std::uint16_t>(1024 + port)};
  }
  static Endpoint make_remote(std::uint32_t host) {
    return {IpAddress::from_ipv4(0x0b000000 + host), 443};
  }

  LossLedger ledger;

 private:
  AddressPlan plan_{1, {*parse_prefix("100.64.0.0/10")}};
};

TEST_F(LossLedgerTest, ReportCoversEveryPossibleReplyAndNothingElse) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const std::uint32_t host_count = 1U << (random() % 9);
    const std::uint32_t port_count = 1U << (random() % 9);
    std::vector<ShedPacket> replies;
    for (std::uint32_t count = 1U << (random() % 13); count > 0; --count) {
      const std::uint8_t flags =
          std::array{0, kTcpSyn | kTcpAck, +kTcpRst, +kTcpSyn, +kTcpAck}[random() % 5];
      const ShedPacket packet{make_local(random() % host_count, random() % port_count),
                              make_remote(random() % host_count),
                              static_cast<Direction>(random() % 2), flags};
      add_packet(packet);
      if (flags != kTcpSyn && flags != kTcpAck) replies.push_back(packet);
    }
    const std::vector<LostReplies> entries = take_report();
    for (const ShedPacket& packet : replies)
      ASSERT_EQ(std::ranges::count_if(
                    entries, [&](const auto& entry) { return covers_packet(entry, packet); }),
                1)
          << round;
    for (const LostReplies& entry : entries)
      ASSERT_TRUE(std::ranges::any_of(replies, [&](const auto& packet) {
        return covers_packet(entry, packet);
      })) << round;
  }
}

TEST_F(LossLedgerTest, FloodWidensOnlyItsOwnReceiverOrType) {
  for (const bool has_one_receiver : {true, false}) {
    for (std::uint32_t index = 0; index < 10'000; ++index)
      add_packet(
          {make_local(has_one_receiver ? 0 : index, 0), make_remote(index), Direction::kInbound});
    add_packet({make_local(1, 0), make_remote(1), Direction::kInbound,
                static_cast<std::uint8_t>(has_one_receiver ? 0 : kTcpSyn | kTcpAck)});
    EXPECT_THAT(take_report(),
                testing::UnorderedElementsAre(
                    testing::Field(&LostReplies::scope, LossScope::kFlow),
                    testing::Field(&LostReplies::scope, has_one_receiver ? LossScope::kReceiver
                                                                         : LossScope::kPartition)));
  }
}

TEST_F(LossLedgerTest, FloodOfAFewSendersToManyReceiversNamesThoseAndKeepsOtherFlows) {
  for (const Direction direction : {Direction::kInbound, Direction::kOutbound}) {
    for (const auto& [sender_count, flow_count] : {std::pair(1U, 5000U), {8U, 50'000U}}) {
      std::vector<ShedPacket> packets;
      for (std::uint32_t index = 0; index < flow_count; ++index) {
        const std::uint32_t sender = index % 1000 == 0 ? 100 + index : index % sender_count;
        const bool is_inbound = direction == Direction::kInbound;
        add_packet(
            packets.emplace_back(ShedPacket{make_local(is_inbound ? index : sender, 0),
                                            make_remote(is_inbound ? sender : index), direction}));
      }
      const std::vector<LostReplies> entries = take_report();
      for (const LostReplies& entry : entries) ASSERT_NE(entry.scope, LossScope::kPartition);
      for (std::size_t index = 0; index < packets.size(); index += index < 100 ? 1 : 25) {
        ASSERT_TRUE(std::ranges::any_of(entries, [&](const LostReplies& entry) {
          return covers_packet(entry, packets[index]);
        })) << index;
      }
    }
  }
}

// The model has the time of each flow's earliest loss that no report has named.
TEST_F(LossLedgerTest, SteadyFloodOfThousandsOfFlowsIsNamedExactlyAndHoldsItsStartTimeBack) {
  constexpr std::uint32_t kFlowCount = 4000;
  std::map<IpAddress, std::vector<MonotonicTime>> loss_times;
  std::mt19937 random(1);
  for (int round = 0; round < 80; ++round) {
    const MonotonicTime now{round * kProgressInterval};
    for (std::uint32_t count = 0; round < 50 && count < 2000; ++count) {
      const Endpoint local = make_local(random() % kFlowCount, 0);
      add_packet({local, make_remote(0), Direction::kInbound}, now);
      loss_times[local.address].push_back(now);
    }
    ledger.submit_reports([&](std::uint32_t, ByteView body, MonotonicTime start_time) {
      EXPECT_LE(now - start_time, 17 * kProgressInterval);
      for (const LostReplies& entry : decode_lost_replies(body)) {
        EXPECT_EQ(entry.scope, LossScope::kFlow);
        std::erase_if(loss_times[entry.flow.local_address],
                      [&](MonotonicTime time) { return time >= start_time; });
      }
      return true;
    });
    MonotonicTime held_time = MonotonicTime::max();
    ledger.visit_start_times([&](std::uint32_t, MonotonicTime time) { held_time = time; });
    for (const auto& [address, times] : loss_times)
      ASSERT_TRUE(times.empty() || times.front() >= held_time) << round;
  }
  EXPECT_EQ(ledger.get_report_count(), 0U);
}

TEST_F(LossLedgerTest, KeepsAReportAndItsStartTimeUntilItIsTaken) {
  for (const int seconds : {5, 3, 4})
    add_packet({make_local(0, 0), make_remote(0), Direction::kInbound, kTcpAck},
               MonotonicTime{std::chrono::seconds{seconds}});
  for (const bool is_taken : {false, true}) {
    ASSERT_EQ(ledger.get_report_count(), 1U);
    ledger.submit_reports([&](std::uint32_t, ByteView, MonotonicTime start_time) {
      EXPECT_EQ(start_time, MonotonicTime{std::chrono::seconds{3}});
      return is_taken;
    });
  }
  EXPECT_EQ(ledger.get_report_count(), 0U);
}

TEST(LossRecordTest, RefusesABadSizeOrScope) {
  const LostReplies entry{.scope = LossScope{4}};
  EXPECT_THROW(check_record(RecordKind::kLoss, get_bytes(entry)), DecodeError);
  EXPECT_THROW(check_record(RecordKind::kLoss, get_bytes(LostReplies{}).first(5)), DecodeError);
  EXPECT_NO_THROW(check_record(RecordKind::kLoss, get_bytes(LostReplies{})));
}

// Emits the loss time that each phase sees.
struct LossTimeProbe : Function {
  void process_packet(const Packet& /*packet*/, Context& context) override {
    emit_loss_time(context);
    context.defer();
  }
  void complete_packet(const Packet& /*packet*/, std::span<const OperationResult> /*results*/,
                       Context& context) override {
    emit_loss_time(context);
  }
  static void emit_loss_time(Context& context) {
    context.emit_event(
        "probe", {{"loss", context.get_progress().last_loss_time.time_since_epoch().count()}});
  }
};

TEST(LossRecordTest, FunctionThatReadsNoReportsSeesALossInItsProgress) {
  for (const bool reads_reports : {false, true}) {
    const FunctionType type{.name = "probe",
                            .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
                              return [](TableSetup&, std::uint32_t) {
                                return std::make_unique<LossTimeProbe>();
                              };
                            },
                            .reads_loss_reports = reads_reports};
    Harness harness({type},
                    "cluster.partitions = 1\nnetwork.subscriber_prefixes = "
                    "['100.64.0.0/10']\nfunction = [{type = 'probe'}]");
    harness.use_live_clock();
    const PacketBytes packet =
        build_packet({make_endpoint("100.64.0.1", 1), make_endpoint("192.0.2.1", 1)});
    harness.shed_packets({{Direction::kOutbound, packet}});
    const Time loss_time = reads_reports ? Time{} : harness.get_time();
    harness.advance_time(std::chrono::seconds{1});
    harness.send_packet(Direction::kOutbound, packet);
    const std::vector<Json> events = harness.take_events();
    ASSERT_EQ(events.size(), 2U);
    for (const Json& event : events)
      EXPECT_EQ(event.at("loss"), loss_time.time_since_epoch().count());
  }
}

}  // namespace
}  // namespace chainkeeper

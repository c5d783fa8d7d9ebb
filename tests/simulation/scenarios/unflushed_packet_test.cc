// A flush delays only the packets that depend on it, and those never leave without it (R1).
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "simulation/durability_oracle.h"
#include "simulation/require.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class UnflushedPacketTest : public Scenario {
 protected:
  static constexpr std::string_view kBystander = "100.64.1.1";
  static constexpr std::string_view kChanged = "100.64.1.2";

  UnflushedPacketTest() {
    settings.function_types = {"nat", "ledger"};
    settings.nat_keys = R"(public_prefixes = ["198.18.0.0/28"])";
    settings.partition_count = 1;
    settings.has_disks = true;
    settings.sends_commands = false;
    settings.edge_role = EdgeRole::kGateway;
  }

  // The bystander has a flushed lease, and no disk flushes from then on.
  void start_with_stalled_disks(bool gives_both_leases = false) {
    cluster = &start_cluster();
    cluster->set_sending(false);
    client = &cluster->get_network().add_process("operator");
    client
        ->start<ClusterClient>(*client, cluster->make_access(), EdgeOptions{.sends_commands = true})
        .get_edge()
        .set_outcome_handler([this](std::uint32_t, const Outcome&) { ++answer_count; });
    send_packet(kBystander, 1);
    if (gives_both_leases) send_packet(kChanged, 2);
    cluster->run_for(500ms);
    cluster->get_edge(0).set_departure_observer(
        [this](std::uint32_t, ByteView original, const Outcome&) {
          if (original.size() >= 24) departed_ports.push_back(load_big_endian16(&original[22]));
        });
    stall_disks(60s);
  }

  void stall_disks(Duration duration) {
    for (std::size_t index = 0; index < cluster->get_stores().size(); ++index)
      cluster->get_disks().get_disk(index).stall(duration);
  }

  void send_packet(std::string_view subscriber, std::uint16_t remote_port) {
    submit_packet(*cluster, kUdp, remote_port, "203.0.113.200", subscriber);
    cluster->run_for(20ms);
  }

  void send_record(RecordKind kind, ByteView body) {
    EdgeClient& edge = client->get_node<ClusterClient>().get_edge();
    ASSERT_TRUE(edge.submit_record(0, {kind, cluster->get_wall_time(), body}));
    edge.flush();
    client->wake();
    cluster->run_for(20ms);
  }

  void send_command(FunctionId function_id, const Json& command) {
    send_record(RecordKind::kCommand, make_command_body(function_id, command.dump()));
  }

  // Requires that only the changed subscriber's packets wait, and that they leave in order.
  void expect_hold_until_flush() {
    send_packet(kChanged, 10);
    send_packet(kBystander, 11);
    send_packet(kChanged, 12);
    send_packet(kBystander, 13);
    EXPECT_THAT(departed_ports, ElementsAre(11, 13));
    EXPECT_EQ(answer_count, 0);
    EXPECT_EQ(get_client().get_pending_count(), 2);
    EXPECT_GE(get_client().get_longest_flush_wait(), 60ms);
    stall_disks(0s);
    cluster->run_for(50ms);
    EXPECT_EQ(get_client().get_longest_flush_wait(), 0s);
    EXPECT_THAT(departed_ports, ElementsAre(11, 13, 10, 12));
    EXPECT_EQ(get_client().get_pending_count(), 0);
  }

  EdgeClient& get_client() { return cluster->get_edge(0).get_client(); }

  Cluster* cluster = nullptr;
  Process* client = nullptr;
  int answer_count = 0;
  std::vector<std::uint16_t> departed_ports;
};

TEST_F(UnflushedPacketTest, NewLeaseDelaysOnlyItsSubscriber) {
  start_with_stalled_disks();
  expect_hold_until_flush();
}

TEST_F(UnflushedPacketTest, SessionDelaysOnlyItsSubscriberAndItsAnswer) {
  start_with_stalled_disks(/*gives_both_leases=*/true);
  SessionReport report{.subscriber = *parse_address(kChanged), .status = SessionStatus::kInterim};
  report.session_name = "1";
  report.arrival_time = cluster->get_wall_time();
  send_record(RecordKind::kSession, encode_to_bytes(report).get_view());
  expect_hold_until_flush();
  EXPECT_EQ(answer_count, 1);
}

TEST_F(UnflushedPacketTest, PlanDelaysOnlyItsSubscriberAndItsAnswer) {
  start_with_stalled_disks(/*gives_both_leases=*/true);
  send_command(0, {{"action", "set_plan"}, {"address", kChanged}, {"plan", "gold"}});
  expect_hold_until_flush();
  EXPECT_EQ(answer_count, 1);
}

// The edge is idle meanwhile, so it needs many notices at once, which divide batches.
TEST_F(UnflushedPacketTest, TwentyThousandChangesDelayOnlyTheirSubscribers) {
  settings.window_byte_count = 64U << 20U;
  start_with_stalled_disks(/*gives_both_leases=*/true);
  EdgeClient& edge = client->get_node<ClusterClient>().get_edge();
  for (std::uint32_t index = 1; index <= 20'000; ++index) {
    const std::string address = index == 19'500
                                    ? std::string(kChanged)
                                    : to_string(IpAddress::from_ipv4(0x6441'0000 + index));
    const auto body = make_command_body(
        0, Json{{"action", "set_plan"}, {"address", address}, {"plan", "gold"}}.dump());
    if (index % 1000 == 0) {
      send_record(RecordKind::kCommand, body);
    } else {
      ASSERT_TRUE(edge.submit_record(0, {RecordKind::kCommand, cluster->get_wall_time(), body}));
    }
  }
  cluster->run_for(500ms);
  send_packet(kBystander, 9);
  cluster->run_for(100ms);
  EXPECT_THAT(std::exchange(departed_ports, {}), ElementsAre(9));
  expect_hold_until_flush();
}

TEST_F(UnflushedPacketTest, FunctionThatNamesNoHostsDelaysAllPackets) {
  start_with_stalled_disks();
  // It has only an audit record, so that no shard's disk delays the batch.
  send_record(RecordKind::kCommand, make_command_body(1, "", R"({"user": "test"})"));
  send_packet(kBystander, 11);
  EXPECT_THAT(departed_ports, IsEmpty());
  stall_disks(0s);
  cluster->run_for(50ms);
  EXPECT_THAT(departed_ports, ElementsAre(11));
}

TEST_F(UnflushedPacketTest, PreviousProtocolDelaysAllPackets) {
  settings.protocols = {kBaseProtocolVersion, kBaseProtocolVersion};
  start_with_stalled_disks();
  send_packet(kChanged, 10);
  send_packet(kBystander, 11);
  EXPECT_THAT(departed_ports, IsEmpty());
  stall_disks(0s);
  cluster->run_for(50ms);
  EXPECT_THAT(departed_ports, ElementsAre(10, 11));
}

TEST_F(UnflushedPacketTest, HeldPacketWaitsThroughALeaderChangeAndLeavesOnce) {
  start_with_stalled_disks();
  send_packet(kChanged, 10);
  cluster->get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster->run_for(1s);
  send_packet(kChanged, 12);
  EXPECT_THAT(departed_ports, IsEmpty());
  stall_disks(0s);
  cluster->run_for(500ms);
  EXPECT_THAT(departed_ports, ElementsAre(10, 12));
  EXPECT_EQ(get_client().get_counters().lost_record_count, 0);
}

TEST_F(UnflushedPacketTest, PacketsThatPassAHeldOneDoNotFillTheWindow) {
  start_with_stalled_disks();
  send_packet(kChanged, 10);
  constexpr std::size_t kPacketCount = 3000;  // Each run takes 1 KiB of the window.
  for (std::size_t index = 0; index < kPacketCount; ++index) {
    submit_packet(*cluster, kUdp, 11, "203.0.113.200", kBystander);
    cluster->run_for(5ms);
  }
  cluster->run_for(100ms);
  EXPECT_EQ(departed_ports, std::vector<std::uint16_t>(kPacketCount, 11));

  departed_ports.clear();
  cluster->get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster->run_for(1s);
  stall_disks(0s);
  cluster->run_for(500ms);
  EXPECT_THAT(departed_ports, ElementsAre(10));
  EXPECT_EQ(get_client().get_pending_count(), 0);
}

TEST_F(UnflushedPacketTest, HeldPacketCountsAsPendingAndDelayed) {
  start_with_stalled_disks();
  const MonotonicTime send_time = cluster->get_edges()[0]->get_time();
  send_packet(kChanged, 10);
  cluster->run_for(300ms);
  EXPECT_LE(get_client().collect_progress().get_progress(0).own.complete_until, send_time);
  bool is_delay_reported = false;
  observe<EventReply>([&](const Envelope&, const EventReply& reply) {
    for (const EventChunk& chunk : reply.chunks) {
      for (const auto& batch : chunk.batches) {
        visit_logged_events(batch.events.get_view(), [&](const LoggedEvent& event) {
          const std::string* json = find_event_json(event);
          is_delay_reported |=
              json != nullptr && json->find(kPacketsDelayedEvent) != std::string::npos;
        });
      }
    }
  });
  stall_disks(0s);
  cluster->run_for(500ms);
  EXPECT_TRUE(is_delay_reported);
}

TEST_F(UnflushedPacketTest, PowerCutLosesAHeldPacketOfAnIdleEdge) {
  settings.allows_lost_outcomes = true;
  start_with_stalled_disks();
  cluster->record_data_loss();
  send_packet(kChanged, 10);
  Random random(1);
  cut_all_power(*cluster, random);
  cluster->heal();
  cluster->wait_until("the end of the hold", [&] { return get_client().get_pending_count() == 0; });
  EXPECT_THAT(departed_ports, IsEmpty());
  EXPECT_EQ(get_client().get_counters().lost_record_count, 1);
}

TEST_F(UnflushedPacketTest, ExpiredEdgeSendsNoHeldPacket) {
  settings.timeouts.edge_timeout = 2s;
  settings.allows_lost_outcomes = true;
  start_with_stalled_disks();
  send_packet(kChanged, 10);
  cluster->get_network().isolate(*cluster->get_edges()[0], 3s);
  stall_disks(0s);
  cluster->run_for(5s);
  EXPECT_THAT(departed_ports, IsEmpty());
  EXPECT_EQ(get_client().get_pending_count(), 0);
}

TEST_F(UnflushedPacketTest, EdgeThatReceivesNothingSendsNoOldPacket) {
  settings.timeouts.edge_timeout = 2s;
  settings.allows_lost_outcomes = true;
  start_with_stalled_disks();
  stall_disks(0s);
  for (const auto& store : cluster->get_stores())
    cluster->get_network().cut(*store, *cluster->get_edges()[0], 5s);
  send_packet(kBystander, 10);
  cluster->run_for(8s);
  send_packet(kBystander, 11);
  EXPECT_THAT(departed_ports, ElementsAre(11));
  EXPECT_EQ(get_client().get_counters().lost_record_count, 1);
}

TEST_F(UnflushedPacketTest, LimitersPlanDelaysOnlyItsSubscriberAndItsAnswer) {
  settings.function_types = {"nat", "rate_limiter"};
  settings.rate_limiter_keys = "plan = [{name = 'gold', rate = '1Gbit/s', burst = '1MB'}]\n";
  start_with_stalled_disks(/*gives_both_leases=*/true);
  send_command(1, {{"action", "set_plan"}, {"address", kChanged}, {"plan", "gold"}});
  expect_hold_until_flush();
  EXPECT_EQ(answer_count, 1);
}

TEST_F(UnflushedPacketTest, PlanInAShardDelaysOnlyTheRepliesToItsPartition) {
  settings.clock_mode = ClockMode::kCapture;  // The limiter then writes the shard's disk at once.
  settings.function_types = {"rate_limiter"};
  settings.rate_limiter_keys = R"(rate = "1Gbit/s"
burst = "1MB"
[[function.plan]]
name = "gold"
prefixes = ["100.64.0.0/24"]
rate = "1Gbit/s"
burst = "1MB"
aggregate_rate = "1Gbit/s"
aggregate_burst = "1MB"
)";
  settings.partition_count = 2;
  start_with_stalled_disks();
  const AddressPlan plan =
      load_chain(make_config_bundle(settings, 0), settings.registry).config.plan;
  std::uint32_t address = 0x6440'0101;
  while (plan.get_partition(IpAddress::from_ipv4(address)) != 0) ++address;
  send_command(0, {{"action", "set_plan"},
                   {"address", to_string(IpAddress::from_ipv4(address))},
                   {"plan", "gold"}});
  std::array<int, 2> reply_counts{};
  observe<ShardReply>(
      [&](const Envelope&, const ShardReply& reply) { ++reply_counts.at(reply.id.partition); });

  cluster->set_sending(true);
  cluster->run_for(1s);  // The first partition's instance repeats its request meanwhile.

  EXPECT_EQ(reply_counts[0], 0);
  EXPECT_GT(reply_counts[1], 0);
  EXPECT_EQ(answer_count, 0);
  stall_disks(0s);
  cluster->run_for(100ms);
  EXPECT_EQ(answer_count, 1);
}

TEST_F(UnflushedPacketTest, OracleNoticesAPacketThatLeavesBeforeItsFlush) {
  settings.nat_keys.clear();
  settings.max_disk_latency = 30ms;
  cluster = &start_cluster();
  DurabilityOracle oracle(*cluster);
  oracle.set_sending(false);
  cluster->run_for(200ms);
  for (std::size_t index = 0; index < 3; ++index)
    cluster->get_disks().get_disk(index).stall(500ms, /*reports_success=*/true);
  cluster->run_for(1s);
  EXPECT_THAT([&] { oracle.finish(); },
              testing::ThrowsMessage<Violation>(testing::HasSubstr("R1: packet")));
}

}  // namespace
}  // namespace chainkeeper::simulation

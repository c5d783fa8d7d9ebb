// The contracts of Progress and Packet::arrival_time, checked against the edges' own record.
#include <map>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "chainkeeper/packet_builder.h"
#include "packet/parser.h"
#include "simulation/durability_oracle.h"
#include "simulation/scenarios/scenario.h"
#include "store/host_clocks.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint16_t kTrackedPort = 7;
// The trip to the store, and the rounding of an arrival time.
constexpr Duration kArrivalTolerance = 3ms;
// That rounding, the jitter of the trips, and a step of the SteadyClockLead.
constexpr Duration kMaxRoundingLoss = 1500us;

struct TrackedPacket {
  Time arrival_time;
  Time departure_time = kNever;
  std::optional<Time> seen_arrival_time;  // By the function.
  Time complete_until;                    // When the function saw it.
  Time steady_arrival_time;
};

struct ProgressLog {
  std::vector<TrackedPacket> packets;  // By local port.
  std::map<Time, Progress> records;    // Of partition 0.
};

class ProgressObserver final : public Function {
 public:
  ProgressObserver(TableSetup& setup, ProgressLog& log, std::uint32_t partition)
      : timer_(setup, "timer", {.expiry = Expiry::kDeferred}), log_(log), partition_(partition) {
    timer_.set_expiry_handler([](const auto& row, Context& context) {
      row.set_deadline(context.get_progress().complete_until + 1ms);
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    if (packet.flow.remote_port == kTrackedPort + 1) timer_.find_or_insert({}, packet.time);
    if (packet.flow.remote_port != kTrackedPort) return;
    TrackedPacket& tracked = log_.packets.at(packet.flow.local_port);
    tracked.seen_arrival_time = packet.arrival_time;
    tracked.steady_arrival_time = context.get_steady_clock().convert_time(packet.arrival_time);
    tracked.complete_until = context.get_progress().complete_until;
  }

  void process_progress(Context& context) override {
    if (partition_ == 0) log_.records[context.get_time()] = context.get_progress();
  }

 private:
  Table<bool, bool> timer_;
  ProgressLog& log_;
  std::uint32_t partition_;
};

class ClusterProgressTest : public Scenario {
 protected:
  Cluster& start_idle_cluster(EdgeRole role = EdgeRole::kGateway) {
    settings.registry.push_back(
        {.name = "observer", .load = [this](ConfigReader&, const AddressPlan&) -> FunctionFactory {
           return [this](TableSetup& setup, std::uint32_t partition) {
             return std::make_unique<ProgressObserver>(setup, log, partition);
           };
         }});
    settings.function_types = {"observer"};
    settings.edge_role = role;
    settings.sends_commands = false;
    settings.edge_count = 2;
    cluster = &start_cluster();
    cluster->set_sending(false);
    for (int index = 0; index < settings.edge_count; ++index) observe_departures(index);
    cluster->run_for(1s);
    return *cluster;
  }

  void observe_departures(int edge_index) {
    cluster->get_edge(edge_index).set_outcome_observer([this](auto, const Outcome& outcome) {
      Packet packet;
      if (parse_packet(outcome.packet, Direction::kOutbound, packet) == ParseError::kNone &&
          packet.flow.remote_port == kTrackedPort) {
        log.packets.at(packet.flow.local_port).departure_time = cluster->get_wall_time();
      }
    });
  }

  void send_tracked_packet(int edge_index) {
    const PacketBytes bytes = build_packet({make_endpoint("100.64.1.1", log.packets.size()),
                                            make_endpoint("203.0.113.200", kTrackedPort)});
    log.packets.push_back({cluster->get_wall_time()});
    cluster->get_edge(edge_index).submit_record(0, RecordKind::kOutboundPacket, bytes);
    cluster->get_edges()[edge_index]->wake();
  }

  // From now on a deferred timer of partition 0 always waits.
  void request_records() {
    submit_packet(*cluster, kUdp, kTrackedPort + 1);
    cluster->run_for(500ms);
  }

  const Progress& get_progress() const { return log.records.rbegin()->second; }
  Duration get_lag() const { return cluster->get_wall_time() - get_progress().complete_until; }
  void kill_leader() { cluster->get_network().kill(*wait_for_leader(kFirstPartition).process); }
  void kill_edge(int index) { cluster->get_network().kill(*cluster->get_edges()[index]); }

  void send_tracked_packets(Duration duration, Duration interval) {
    for (; duration > 0s; duration -= interval) {
      send_tracked_packet(log.packets.size() % 2);
      cluster->run_for(interval);
    }
  }

  // Compares each pair of packets from `first_exact_index` on with the time between their arrivals,
  // and all pairs with the bound that a rate limiter needs.
  void check_steady_times(std::size_t first_exact_index, Duration max_loss) const {
    for (const TrackedPacket& first : log.packets) {
      for (const TrackedPacket& last : log.packets) {
        if (last.arrival_time < first.arrival_time) continue;
        const Duration elapsed = last.steady_arrival_time - first.steady_arrival_time;
        ASSERT_LE(elapsed, last.departure_time - first.arrival_time + 1ms);
        if (&first < &log.packets[first_exact_index]) continue;
        // A new leader allows for the drift of its clock.
        const Duration interval = last.arrival_time - first.arrival_time;
        ASSERT_GE(elapsed, interval - interval / kMaxDriftDivisor - max_loss);
      }
    }
  }

  void expect_no_further_loss() {
    cluster->run_for(2s);
    const Time loss_time = get_progress().last_loss_time;
    cluster->run_for(3s);
    EXPECT_EQ(get_progress().last_loss_time, loss_time);
    EXPECT_LT(get_lag(), 500ms);
  }

  ProgressLog log;
  Cluster* cluster = nullptr;
};

class RandomDelayTest : public ClusterProgressTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDelayTest, testing::Range(1, 9));

TEST_P(RandomDelayTest, RecordsAndArrivalTimesMatchTheEdges) {
  settings.seed = GetParam();
  Random random(GetParam());
  start_idle_cluster();
  const Time start = cluster->get_wall_time();
  Network& network = cluster->get_network();
  for (int step = 0; step < 1000; ++step) {
    send_tracked_packet(random.draw_between(0, 1));
    const Duration duration = random.draw_between(10ms, 2500ms);
    switch (random.draw_between(0, 300)) {
      case 0:
        network.isolate(*cluster->get_edges()[random.draw_below(2)], duration);
        break;
      case 1:
        cluster->get_edges()[random.draw_below(2)]->pause(duration);
        break;
      case 2:
        cluster->get_stores()[random.draw_below(3)]->pause(duration);
        break;
      case 3:
        network.isolate(*cluster->get_stores()[random.draw_below(3)], duration);
        break;
      case 4:
        for (Process* instance : cluster->get_instances()) instance->pause(duration / 10);
        break;
      default:
        break;
    }
    cluster->run_for(random.draw_between(1ms, 30ms));
  }
  cluster->run_for(6s);

  EXPECT_GT(get_progress().complete_until, log.packets.back().arrival_time);
  EXPECT_LT(get_progress().last_loss_time, start);
  std::size_t exact_count = 0;
  for (const TrackedPacket& packet : log.packets) {
    const Time seen_time = packet.seen_arrival_time.value();
    ASSERT_GE(seen_time, packet.arrival_time - kArrivalTolerance);
    ASSERT_GE(seen_time, packet.complete_until);
    ASSERT_LE(packet.complete_until, packet.arrival_time + kArrivalTolerance);
    exact_count += seen_time <= packet.arrival_time + kArrivalTolerance ? 1 : 0;
    const auto first = std::ranges::find_if(log.records, [&](const auto& record) {
      return record.second.complete_until > packet.arrival_time + kArrivalTolerance;
    });
    ASSERT_TRUE(first == log.records.end() ||
                packet.departure_time <= first->first + kArrivalTolerance);
  }
  EXPECT_EQ(exact_count, log.packets.size());
  cluster->finish();
}

// The simulator's time is real time. It differs from the first wall clock by a constant.
TEST_P(RandomDelayTest, SteadyArrivalTimesNeverAdvanceFasterThanRealTime) {
  settings.seed = GetParam();
  settings.partition_count = 1;
  Random random(GetParam());
  start_idle_cluster();
  const auto step_clocks = [&](std::size_t count, Duration step) {
    for (std::size_t index = 0; index < count; ++index) cluster->step_host_clock(index, step);
  };
  // A store node follows a step of its clock 60 s later, or at its restart.
  const std::array<Duration, 6> steps{5ms, 20ms, 3s, std::chrono::days{40}, -8ms, -200ms};
  for (int step = 0; step < 900; ++step) {
    send_tracked_packet(random.draw_between(0, 1));
    if (step % 75 == 0) {
      if (step % 225 == 0) step_clocks(random.draw_between(2, 3), steps[random.draw_below(6)]);
      const std::size_t index = random.draw_below(3);
      if (random.draw_below(2) == 0) {
        cluster->start_store(index);
      } else {
        cluster->get_stores()[index]->pause(random.draw_between(10ms, 8s));
      }
    }
    cluster->run_for(random.draw_between(1ms, 300ms));
  }
  cluster->run_for(6s);

  ASSERT_GT(
      std::ranges::count_if(log.records,
                            [](const auto& record) { return abs(record.second.clock_step) > 1ms; }),
      0);
  check_steady_times(/*first_exact_index=*/0, /*max_loss=*/10ms);
  cluster->finish();
}

TEST_P(RandomDelayTest, SteadyArrivalTimesContinueAcrossSeveralLeaders) {
  settings.seed = GetParam();
  settings.partition_count = 1;
  settings.network.latency = 5ms;
  start_idle_cluster();
  for (int index = 0; index < 4; ++index) {
    send_tracked_packets(2s, 13ms);
    cluster->start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  }
  send_tracked_packets(2s, 13ms);
  cluster->run_for(1s);
  check_steady_times(/*first_exact_index=*/0, kMaxRoundingLoss);
  cluster->finish();
}

// The last leader's offsets include a delay that the first packets and the last ones do not have.
TEST_F(ClusterProgressTest, ContinuedOffsetOfACongestedEdgeDelaysCommitsUntilItHasDecayed) {
  settings.partition_count = 1;
  start_idle_cluster();
  Duration& latency = cluster->get_network().get_conditions().latency;
  send_tracked_packets(100ms, 10ms);
  const Duration short_latency = std::exchange(latency, 8ms);
  cluster->run_for(25s);
  const std::size_t first_exact_index = log.packets.size();
  send_tracked_packets(200ms, 10ms);
  kill_leader();
  latency = short_latency;
  send_tracked_packets(2s, 10ms);
  send_tracked_packets(40s, 500ms);
  check_steady_times(first_exact_index, kMaxRoundingLoss);
  EXPECT_LT(log.packets.back().departure_time - log.packets.back().arrival_time, 2ms);
  cluster->finish();
}

using CommitDelayKnownIssueTest = ClusterProgressTest;

// Only the first edge has sent a packet during the congestion, so only its offset needs a lead.
TEST_F(CommitDelayKnownIssueTest, OffsetOfACongestedEdgeDelaysNoOtherEdge) {
  settings.partition_count = 1;
  start_idle_cluster();
  send_tracked_packets(100ms, 10ms);
  Duration& latency = cluster->get_network().get_conditions().latency;
  const Duration short_latency = std::exchange(latency, 8ms);
  cluster->run_for(25s);
  send_tracked_packet(0);
  cluster->run_for(200ms);
  kill_leader();
  latency = short_latency;
  send_tracked_packets(2s, 100ms);
  send_tracked_packet(1);
  cluster->run_for(1s);
  const Duration delay = log.packets.back().departure_time - log.packets.back().arrival_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 2ms), "2ms");
  cluster->finish();
}

// A late time, and then exact ones, would join a subscriber's packets to a burst.
TEST_F(ClusterProgressTest, SlowStartOfANewLeaderDelaysNoArrivalTime) {
  start_idle_cluster();
  kill_leader();
  for (Process* store : cluster->get_stores()) store->set_max_input_delay(30ms);
  for (int index = 0; index < 20; ++index) {
    send_tracked_packet(index % 2);
    cluster->run_for(20ms);
  }
  cluster->run_for(3s);
  for (const TrackedPacket& packet : log.packets)
    EXPECT_LE(packet.seen_arrival_time.value(), packet.arrival_time + kArrivalTolerance);
}

// An earlier time could use the tokens of a rate limiter's row that has expired.
TEST_F(ClusterProgressTest, WaitBeyondTheEdgeTimeoutIsALossAndDelaysTheArrival) {
  start_idle_cluster();
  request_records();
  const Duration edge_timeout = Timeouts{}.edge_timeout;
  cluster->get_network().isolate(*cluster->get_edges()[0], edge_timeout + 5s);
  for (int index = 0; index < 2; ++index) {
    send_tracked_packet(0);
    cluster->run_for(2s);
  }
  cluster->run_for(edge_timeout + 5s);

  for (const TrackedPacket& packet : log.packets) {
    EXPECT_GT(packet.complete_until, packet.arrival_time + 1s);
    EXPECT_GE(packet.seen_arrival_time.value(), packet.complete_until);
    EXPECT_GT(get_progress().last_loss_time, packet.arrival_time);
  }
}

TEST_F(ClusterProgressTest, OutcomeNamesASecondPassOnlyForALocalDestination) {
  start_idle_cluster();
  std::vector<bool> has_second_pass;
  cluster->get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome& outcome) {
    has_second_pass.push_back(outcome.reentry_partition != UINT32_MAX);
  });
  for (const char* destination : {"100.64.1.2", "203.0.113.200"})
    submit_packet(*cluster, kUdp, 100, destination);
  cluster->run_for(1s);
  EXPECT_THAT(has_second_pass, testing::ElementsAre(true, false));
}

TEST_F(ClusterProgressTest, IdlePartitionLogsNoRecord) {
  start_idle_cluster();
  send_tracked_packet(0);
  cluster->run_for(1s);
  ASSERT_GT(get_progress().complete_until, log.packets.back().arrival_time);
  const std::size_t record_count = log.records.size();
  cluster->run_for(5s);
  EXPECT_EQ(log.records.size(), record_count);
}

TEST_F(ClusterProgressTest, StatusTrafficDoesNotGrowWithThePartitions) {
  settings.partition_count = 32;
  start_idle_cluster().run_for(2s);
  int datagram_count = 0;
  cluster->get_network().add_observer([&](const Envelope& envelope) {
    const Process* edge = cluster->get_edges()[0];
    if (envelope.kind == InputKind::kDatagram && (envelope.from == edge || envelope.to == edge))
      ++datagram_count;
  });
  cluster->run_for(1s);
  EXPECT_LE(datagram_count, settings.store_count * (1s / kEdgeStatusInterval + 1));
}

TEST_F(ClusterProgressTest, CrashedGatewayLosesPacketsUntilItIsForgotten) {
  settings.timeouts.edge_timeout = 5s;
  start_idle_cluster();
  request_records();
  const Time crash_time = cluster->get_wall_time();
  const std::uint64_t incarnation = cluster->get_edges()[1]->get_id().incarnation;
  kill_edge(1);
  cluster->run_for(4s);
  EXPECT_LE(get_progress().complete_until, crash_time);
  EXPECT_LT(get_progress().last_loss_time, crash_time - 1s);
  // A node that has never heard the gateway takes over.
  for (int index = 0; index < settings.store_count; ++index) {
    cluster->start_store(index);
    cluster->run_for(1s);
    cluster->wait_until("the repair", [&] { return cluster->is_fully_redundant(); });
  }
  cluster->run_for(10s);
  EXPECT_LT(get_lag(), 5500ms);
  EXPECT_GE(get_progress().last_loss_time, get_progress().complete_until);
  const PartitionReport report = get_partition_report(0);
  ASSERT_EQ(report.silent_gateways.size(), 1);
  EXPECT_EQ(report.silent_gateways[0].incarnation, incarnation);
  EXPECT_FALSE(report.lacks_gateway);

  const Time forget_time = cluster->get_wall_time();
  for (const Process* store : cluster->get_stores()) {
    cluster->get_edges()[0]->send_datagram(
        store->get_id().address, ForgetGateway{cluster->get_layout().cluster_id, incarnation});
  }
  expect_no_further_loss();
  EXPECT_GE(get_progress().last_loss_time, forget_time);
  EXPECT_THAT(get_partition_report(0).silent_gateways, testing::IsEmpty());
}

TEST_F(ClusterProgressTest, RestartFromDisksWaitsForGatewayThatStartsLate) {
  settings.has_disks = true;
  start_idle_cluster();
  const Time cut_time = cluster->get_wall_time();
  for (const int index : {0, 1}) kill_edge(index);
  Random random(1);
  cluster->record_data_loss();
  for (Process* store : cluster->get_stores()) cut_power(*cluster, *store, random);
  for (int index = 0; index < settings.store_count; ++index) cluster->start_store(index);
  cluster->start_edge(0);
  cluster->set_sending(false);
  cluster->run_for(3s);
  request_records();
  cluster->run_for(3s);
  EXPECT_LE(get_progress().complete_until, cut_time);
  EXPECT_EQ(get_partition_report(0).silent_gateways.size(), 1);

  const Time start_time = cluster->get_wall_time();
  cluster->start_edge(1);
  cluster->set_sending(false);
  expect_no_further_loss();
  EXPECT_GE(get_progress().last_loss_time, start_time);
  EXPECT_THAT(get_partition_report(0).silent_gateways, testing::IsEmpty());
}

TEST_F(ClusterProgressTest, OnlyASuccessorOfTheSameNameReplacesAGateway) {
  start_idle_cluster();
  request_records();
  kill_edge(1);
  cluster->start_edge(2);
  cluster->set_sending(false);
  cluster->run_for(3s);
  EXPECT_GE(get_lag(), 3s);
  const Time restart_time = cluster->get_wall_time();
  cluster->start_edge(1);
  cluster->set_sending(false);
  cluster->run_for(300ms);
  kill_leader();
  expect_no_further_loss();
  EXPECT_GE(get_progress().last_loss_time, restart_time);
}

TEST_F(ClusterProgressTest, AnnouncingGatewayIsForgottenAfterTheEdgeTimeout) {
  settings.timeouts.edge_timeout = 5s;
  start_idle_cluster(EdgeRole::kAnnouncingGateway);
  request_records();
  kill_edge(1);
  const Time crash_time = cluster->get_wall_time();
  cluster->run_for(3s);
  kill_leader();
  cluster->run_for(4s);
  const Time loss_time = get_progress().last_loss_time;
  EXPECT_GE(loss_time, crash_time + 4s);
  // It may have had packets until it withdrew its routes, and they may wait for another 5 s.
  EXPECT_GE(get_lag(), 5s);
  cluster->run_for(2s);
  expect_no_further_loss();
  EXPECT_EQ(get_progress().last_loss_time, loss_time);
}

TEST_F(ClusterProgressTest, PacketKeepsItsArrivalTimeAfterItsAnnouncingGatewayIsForgotten) {
  settings.timeouts.edge_timeout = 5s;
  start_idle_cluster(EdgeRole::kAnnouncingGateway);
  request_records();
  cluster->get_network().isolate(*cluster->get_edges()[1], 8s);
  cluster->run_for(4s);
  send_tracked_packet(1);
  cluster->run_for(6s);
  const TrackedPacket& packet = log.packets.at(0);
  ASSERT_TRUE(packet.seen_arrival_time);
  EXPECT_LT(*packet.seen_arrival_time - packet.arrival_time, 10ms);
}

TEST_F(ClusterProgressTest, StopOfAnAnnouncingGatewayIsNoLoss) {
  start_idle_cluster(EdgeRole::kAnnouncingGateway);
  request_records();
  const Time loss_time = get_progress().last_loss_time;
  cluster->get_network().isolate(*cluster->get_edges()[1], 30ms);
  cluster->get_edge(1).get_client().report_stop();
  cluster->get_edges()[1]->wake();
  cluster->run_for(200ms);
  EXPECT_FALSE(cluster->get_edge(1).get_client().get_status_sender().has_unconfirmed_stop());
  kill_edge(1);
  expect_no_further_loss();
  EXPECT_EQ(get_progress().last_loss_time, loss_time);
}

TEST_F(ClusterProgressTest, ExitOfAClientIsNoLoss) {
  start_idle_cluster(EdgeRole::kClient);
  request_records();
  send_tracked_packet(1);
  cluster->run_for(200ms);
  kill_edge(1);
  expect_no_further_loss();
  EXPECT_EQ(get_progress().last_loss_time, Time{});
}

TEST_F(ClusterProgressTest, LossInAnotherPartitionIsOnlyAHairpinLoss) {
  start_idle_cluster();
  request_records();
  // The group's clock is a median of measurements, and can be microseconds behind the wall clock.
  const Time loss_time = cluster->get_wall_time() - 100us;
  EdgeClient& edge = cluster->get_edge(1).get_client();
  edge.advance_time(cluster->get_edges()[1]->get_time());
  edge.record_loss(1, /*other_partition=*/0);
  kill_leader();
  cluster->run_for(1s);
  EXPECT_LT(get_progress().last_loss_time, loss_time);
  EXPECT_GE(get_progress().last_hairpin_loss_time, loss_time);
}

TEST_F(ClusterProgressTest, RecoveryIsALoss) {
  start_idle_cluster();
  request_records();
  cluster->record_data_loss();
  const Process* survivor = wait_for_leader(kFirstPartition).process;
  for (const HostedReplica& replica : cluster->list_replicas(kFirstPartition)) {
    if (replica.process != survivor) cluster->start_store(get_store_index(*replica.process));
  }
  const Time failure_time = cluster->get_wall_time();
  cluster->recover_lost_groups();
  expect_no_further_loss();
  EXPECT_GT(get_progress().last_loss_time, failure_time);
}

TEST_F(ClusterProgressTest, PartitionLacksAGatewayOnlyIfAllAreCutOff) {
  start_idle_cluster();
  cluster->get_network().isolate(*cluster->get_edges()[0], 20s);
  cluster->run_for(3s);
  EXPECT_FALSE(get_partition_report(0).lacks_gateway);
  // This one can still send, and has a packet.
  for (const Process* store : cluster->get_stores())
    cluster->get_network().cut(*store, *cluster->get_edges()[1], 10s);
  send_tracked_packet(1);
  cluster->run_for(3s);
  EXPECT_TRUE(get_partition_report(0).lacks_gateway);
  cluster->run_for(9s);
  EXPECT_FALSE(get_partition_report(0).lacks_gateway);
}

TEST_F(ClusterProgressTest, NewControllerLearnsOfGatewaysThatAreCutOff) {
  start_idle_cluster();
  for (Process* edge : cluster->get_edges()) cluster->get_network().isolate(*edge, 60s);
  cluster->get_control_plane().start_controller(0);
  cluster->wait_for_status("an outage", [](const ClusterStatus& status) {
    const std::optional<PartitionReport>& report = status.groups.at(0).partition;
    return report && report->lacks_gateway && report->silent_gateways.size() == 2;
  });
}

}  // namespace
}  // namespace chainkeeper::simulation

// A load that all nodes share moves no work, and one further fault is avoided within a second.
#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <tuple>

#include "chainkeeper/packet_builder.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

enum class LoadKind : std::uint8_t {
  kOwnCpus,    // Each level takes a tenth of the busiest process's CPU.
  kSharedCpu,  // Each level takes a tenth of the one CPU that all processes share.
  kCpuWaits,   // Other programs make each process wait for 2 ms per level, between turns of 2 ms.
};

using Load = std::tuple<LoadKind, int>;

class UniformLoadTest : public Scenario, public testing::WithParamInterface<Load> {
 protected:
  static constexpr Duration kObservationDuration = 3s;

  void SetUp() override {
    settings.store_count = settings.host_count = settings.instance_count = 6;
    settings.domain_count = 3;
    settings.partition_count = 12;
    settings.edge_role = EdgeRole::kGateway;
    settings.sends_commands = false;
    cluster = &start_cluster();
    cluster->set_sending(false);
    submit_packets(/*count=*/7500);
    cluster->get_edge(0).set_outcome_observer(
        [this](std::uint32_t, const Outcome&) { ++outcome_count; });
    cluster->get_network().add_delivery_observer(
        [this](const Envelope& envelope) { ++input_counts[envelope.to]; });
    cluster->run_for(1s);
    normal_rate = outcome_count;
    initial_move_count = count_moves();
    apply_load();
    cluster->run_for(3s);
  }

  // Unlike those of the edge's own source, these packets arrive whether or not the edge runs.
  void submit_packets(int count) {
    Random random(settings.seed);
    for (int index = 0; index < count; ++index) {
      cluster->get_scheduler().schedule_after(
          index * 1ms, [this, partition = random.draw_below(settings.partition_count)] {
            cluster->get_edge(0).submit_record(
                partition, RecordKind::kOutboundPacket,
                build_packet({.source = make_endpoint("100.64.1.1", 5000),
                              .destination = make_endpoint("203.0.113.200", 80),
                              .payload = std::string(600, 'x')}));
            cluster->get_edges()[0]->wake();
          });
    }
  }

  void apply_load() {
    const auto [kind, level] = GetParam();
    Network& network = cluster->get_network();
    if (kind == LoadKind::kCpuWaits) return schedule_cpu_waits(level * 2ms);
    int input_count = 0;
    for (const auto& [process, count] : input_counts)
      input_count = kind == LoadKind::kOwnCpus ? std::max(input_count, count) : input_count + count;
    network.share_cpus(kind == LoadKind::kOwnCpus ? network.get_processes().size() : 1);
    for (Process* process : network.get_processes())
      process->set_input_cost(level * Duration{100ms} / input_count);
  }

  void schedule_cpu_waits(Duration mean_wait) {
    Random random(settings.seed);
    for (Process* process : cluster->get_network().get_processes()) {
      for (Duration time = random.draw_between(0us, mean_wait); time < 6s + kObservationDuration;) {
        const Duration wait = random.draw_between(mean_wait / 2, mean_wait * 3 / 2);
        cluster->get_scheduler().schedule_after(time, [=] { process->pause(wait); });
        time += wait + 2ms;
      }
    }
  }

  // Counts each change of a leader, and each switch of an instance.
  std::uint64_t count_moves() {
    std::uint64_t count = sum_counter(&NodeCounters::instance_failover_count) +
                          sum_counter(&NodeCounters::slow_node_switch_count);
    for (const GroupId& group : cluster->get_layout().list_groups())
      count += wait_for_leader(group).report.term;
    return count;
  }

  // Returns milliseconds.
  std::int64_t measure_longest_wait(Duration duration) {
    Duration wait{};
    for (; duration > 0s; duration -= 5ms) {
      cluster->run_for(5ms);
      wait = std::max(wait, cluster->get_edge(0).get_longest_wait());
    }
    return wait / 1ms;
  }

  template <typename Fault>
  void check_fault(const Fault& inject_fault) {
    const std::int64_t normal_wait = measure_longest_wait(500ms);
    inject_fault(*wait_for_leader(kFirstPartition).process, get_active_instance(0));
    const std::int64_t wait = measure_longest_wait(kObservationDuration);
    EXPECT_LT(wait, normal_wait + 1000);
    cluster->finish();
  }

  // A lost segment stops its connection for the retransmission timeout of Linux.
  void drop_packets(const Process& first, const Process& second, double probability) {
    Network& network = cluster->get_network();
    network.set_filter([=, &first, &second, &network,
                        random = Random(settings.seed)](const Envelope& envelope) mutable {
      if (std::minmax<const Process*>(envelope.from, envelope.to) != std::minmax(&first, &second) ||
          !random.draw_chance(probability)) {
        return true;
      }
      if (envelope.kind == InputKind::kDatagram) return false;
      if (!envelope.to->get_stream_status(envelope.from->get_id()).has_unread_input)
        network.delay_messages(*envelope.from, *envelope.to, 200ms);
      return true;
    });
  }

  Cluster* cluster = nullptr;
  std::map<const Process*, int> input_counts;
  int outcome_count = 0;
  int normal_rate = 0;
  std::uint64_t initial_move_count = 0;
};

TEST_P(UniformLoadTest, MovesNothing) {
  outcome_count = 0;
  cluster->run_for(kObservationDuration);
  const int packet_percent = 100 * outcome_count / (kObservationDuration / 1s) / normal_rate;
  const auto [kind, level] = GetParam();
  const int capacity_percent = kind == LoadKind::kCpuWaits ? 100 : std::min(100, 1000 / level);
  EXPECT_EQ(count_moves(), initial_move_count);
  EXPECT_GE(packet_percent, capacity_percent * 4 / 5);
  cluster->finish();
}

TEST_P(UniformLoadTest, LeaderDies) {
  check_fault([&](Process& leader, Process&) { cluster->get_network().kill(leader, true); });
}

TEST_P(UniformLoadTest, ShardLeaderDies) {
  check_fault([&](Process&, Process&) {
    cluster->get_network().kill(*wait_for_leader(kFirstShard).process, true);
  });
}

TEST_P(UniformLoadTest, InstanceDies) {
  check_fault([&](Process&, Process& instance) { cluster->get_network().kill(instance, true); });
}

TEST_P(UniformLoadTest, GatewayLinkIsCut) {
  check_fault(
      [&](Process& leader, Process&) { drop_packets(leader, *cluster->get_edges()[0], 1); });
}

TEST_P(UniformLoadTest, GatewayLinkLosesHalf) {
  check_fault(
      [&](Process& leader, Process&) { drop_packets(leader, *cluster->get_edges()[0], 0.5); });
}

TEST_P(UniformLoadTest, GatewayLinkLosesMost) {
  check_fault(
      [&](Process& leader, Process&) { drop_packets(leader, *cluster->get_edges()[0], 0.75); });
}

TEST_P(UniformLoadTest, InstanceLinkLosesMost) {
  check_fault([&](Process& leader, Process& instance) { drop_packets(leader, instance, 0.7); });
}

TEST_P(UniformLoadTest, LeaderUplinkIsOverloaded) {
  check_fault([&](Process& leader, Process&) { leader.limit_send_rate(/*mbits_per_second=*/1); });
}

TEST_P(UniformLoadTest, LeaderRunsATenthOfTheTime) {
  check_fault([&](Process& leader, Process&) { leader.throttle(45ms, 50ms, 60s); });
}

std::string format_load(const testing::TestParamInfo<Load>& info) {
  constexpr std::array kKindNames{"OwnCpus", "SharedCpu", "CpuWaits"};
  const auto [kind, level] = info.param;
  return kKindNames.at(static_cast<std::size_t>(kind)) + std::to_string(level);
}

INSTANTIATE_TEST_SUITE_P(, UniformLoadTest,
                         testing::Values(Load{LoadKind::kOwnCpus, 10},
                                         Load{LoadKind::kSharedCpu, 20},
                                         Load{LoadKind::kCpuWaits, 5}),
                         format_load);

// These take minutes; run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_AllLevels, UniformLoadTest,
                         testing::Combine(testing::Values(LoadKind::kOwnCpus, LoadKind::kSharedCpu,
                                                          LoadKind::kCpuWaits),
                                          testing::Values(1, 5, 10, 20)),
                         format_load);

}  // namespace
}  // namespace chainkeeper::simulation

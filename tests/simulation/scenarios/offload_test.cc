// A busy instance offloads batches to its standby.
#include <map>
#include <set>

#include "instance/utilization_meter.h"
#include "simulation/random_run.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class OffloadTest : public Scenario {
 protected:
  struct Cpu {
    Duration record_cost{};
    Duration work_time{};  // Of all batches so far.
    MonotonicTime work_end;
    UtilizationMeter meter;

    Duration get_busy_time(MonotonicTime now) const {
      return work_time - std::max<Duration>(work_end - now, 0s);
    }
  };

  // Three instances with two partitions each. Returns once a packet's cost can be set.
  Cluster& start_busy_cluster(bool has_dedicated_cpus = true) {
    settings.partition_count = 6;
    settings.instance_count = 3;
    settings.mean_burst_interval = 200us;
    settings.max_burst_packet_count = 1;
    if (has_dedicated_cpus) {
      settings.measure_utilization = [this](const Process& process, MonotonicTime now) {
        Cpu& cpu = cpus[&process];
        return cpu.meter.measure_percent(cpu.get_busy_time(now), now);
      };
    }
    Cluster& cluster = start_cluster();
    // The controller would move whole partitions.
    cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
    // The work delays only the results, since a busy instance answers heartbeats.
    cluster.get_network().add_delivery_observer([this, &cluster](const Envelope& envelope) {
      envelope.visit<ProcessBatch>([&](const ProcessBatch& batch) {
        const std::size_t count = count_records(batch.input.get_view());
        record_count += count;
        Cpu& cpu = cpus[envelope.to];
        const MonotonicTime now = envelope.to->get_time();
        cpu.work_time += cpu.record_cost * count;
        cpu.work_end = std::max(cpu.work_end, now) + cpu.record_cost * count;
        cluster.get_network().delay_messages(*envelope.to, *envelope.from, cpu.work_end - now);
      });
    });
    cluster.run_for(1s);
    unit_cost = Duration{1s} * settings.instance_count / record_count;
    return cluster;
  }

  // Gives each instance the utilization that its own partitions would cause.
  void set_loads(Cluster& cluster, const std::vector<int>& percents) {
    for (std::size_t index = 0; index < percents.size(); ++index)
      cpus[cluster.get_instances()[index]].record_cost = unit_cost * percents[index] / 100;
  }

  double measure_max_utilization(Cluster& cluster) {
    const std::map<const Process*, Cpu> earlier_cpus = cpus;
    cluster.run_for(1s);
    Duration busy_time{};
    for (const auto& [process, cpu] : earlier_cpus)
      busy_time = std::max(busy_time, cpus[process].work_time - cpu.work_time);
    return to_seconds(busy_time);
  }

  std::uint64_t count_offloaded_batches() {
    return sum_counter(&NodeCounters::offloaded_batch_count);
  }

  static void finish_run(Cluster& cluster) {
    cluster.get_control_plane().start_controller(0);
    cluster.finish();
  }

  std::map<const Process*, Cpu> cpus;
  std::int64_t record_count = 0;
  Duration unit_cost{};  // With it, the mean instance is always busy.
};

// Equal utilizations would be 3 / (1/120 + 2/50) = 62%.
TEST_F(OffloadTest, StandbysTakeTheExcessOfASlowInstanceAndReturnIt) {
  Cluster& cluster = start_busy_cluster();
  const NodeId owner = get_partition_report(0).segments[0].active_instance;
  const std::uint64_t move_count = sum_counter(&NodeCounters::instance_move_count);
  set_loads(cluster, {120, 50, 50});
  cluster.run_for(1s);
  EXPECT_LT(measure_max_utilization(cluster), 0.72);
  EXPECT_LT(cluster.get_edge(0).get_longest_wait(), 100ms);
  EXPECT_EQ(get_partition_report(0).segments[0].active_instance, owner);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_move_count), move_count);

  set_loads(cluster, {20, 20, 20});
  cluster.run_for(1s);
  const std::uint64_t offloaded_count = count_offloaded_batches();
  cluster.run_for(1s);
  EXPECT_EQ(count_offloaded_batches(), offloaded_count);
  finish_run(cluster);
}

TEST_F(OffloadTest, OffloadingRepeatsNoBatch) {
  settings.mean_burst_interval = 1ms;
  settings.network.latency = 300us;  // Several batches are then in flight.
  settings.measure_utilization = draw_utilization;
  Cluster& cluster = start_cluster();
  cluster.run_for(100ms);
  std::set<std::pair<std::uint32_t, BatchIndex>> batches;
  std::size_t dispatch_count = 0;
  observe<ProcessBatch>([&](const Envelope&, const ProcessBatch& batch) {
    batches.emplace(batch.header.partition, batch.batch);
    ++dispatch_count;
  });
  cluster.run_for(2s);
  EXPECT_GT(count_offloaded_batches(), dispatch_count / 10);
  EXPECT_EQ(dispatch_count, batches.size());
  cluster.finish();
}

TEST_F(OffloadTest, InstanceWithoutADedicatedCpuKeepsItsBatches) {
  Cluster& cluster = start_busy_cluster(/*has_dedicated_cpus=*/false);
  set_loads(cluster, {85, 30, 30});
  EXPECT_GT(measure_max_utilization(cluster), 0.75);
  EXPECT_EQ(count_offloaded_batches(), 0);
  finish_run(cluster);
}

// The partitions of one leader share its connection to an instance, so a batch and its probe wait
// behind the batches of the others for longer than the stall timeout.
TEST_F(OffloadTest, SaturatedInstanceThatReturnsResultsKeepsItsPartitions) {
  Cluster& cluster = start_busy_cluster();
  set_loads(cluster, {250, 250, 250});
  cluster.run_for(1s);
  EXPECT_GT(cluster.get_edge(0).get_longest_wait(), 2 * settings.timeouts.stall_timeout);
  set_loads(cluster, {0, 0, 0});
  cluster.run_for(1s);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_failover_count), 0);
  finish_run(cluster);
}

TEST_F(OffloadTest, OwnerThatDiesWhileItsStandbyHasTheBatchesFailsOver) {
  settings.partition_count = 1;
  const Process* owner = nullptr;
  settings.measure_utilization = [&](const Process& process, MonotonicTime /*now*/) {
    return &process == owner ? 100 : 0;
  };
  Cluster& cluster = start_cluster();
  cluster.run_for(100ms);
  Process& instance = get_active_instance(0);
  owner = &instance;
  cluster.run_for(1s);
  ASSERT_GT(count_offloaded_batches(), 0);
  ASSERT_EQ(&get_active_instance(0), owner);
  cluster.get_network().kill(instance);
  cluster.run_for(200ms);
  EXPECT_NE(&get_active_instance(0), owner);
  EXPECT_EQ(sum_counter(&NodeCounters::instance_failover_count), 1);
  EXPECT_EQ(sum_counter(&NodeCounters::replayed_record_count), 0);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation

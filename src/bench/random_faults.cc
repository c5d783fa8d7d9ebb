#include "bench/random_faults.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "control/controller_client.h"
#include "launcher/fault_injector.h"
#include "raft/membership.h"

namespace chainkeeper::bench {
namespace {

using TargetKind = FaultTarget::Kind;

constexpr Duration kRepairTimeout = 120s;
// Latencies are recorded by the second in which a packet was due. A fault in the middle of a second
// delays no packet of the second before.
constexpr Duration kFaultPhase = 500ms;
// The generator discards a backlog that is left after the end, which would count as loss.
constexpr Duration kQuietDuration = 4s;
constexpr std::uint32_t kMinGapSeconds = 2;
constexpr std::uint32_t kMaxGapSeconds = 4;

enum class TargetClass : std::uint8_t {
  kInstance,
  kStore,
  kShardLeader,
  kHost,
  kController,
  kEtcd,
  kSegment,
  kAllStores,
};

struct FaultType {
  FaultAction action;
  TargetClass target;
  std::string_view kind;
  std::uint32_t weight = 0;
};

constexpr auto kFaultTypes = std::to_array<FaultType>({
    {FaultAction::kRestart, TargetClass::kInstance, "restart instance", 6},
    {FaultAction::kRestart, TargetClass::kStore, "restart store", 5},
    {FaultAction::kRestart, TargetClass::kController, "restart controller", 1},
    {FaultAction::kRestart, TargetClass::kEtcd, "restart etcd", 1},
    {FaultAction::kPause, TargetClass::kInstance, "pause instance", 3},
    {FaultAction::kPause, TargetClass::kStore, "pause store", 3},
    {FaultAction::kPause, TargetClass::kShardLeader, "pause shard leader", 1},
    {FaultAction::kPause, TargetClass::kHost, "pause host", 1},
    {FaultAction::kIsolate, TargetClass::kInstance, "isolate instance", 3},
    {FaultAction::kIsolate, TargetClass::kStore, "isolate store", 3},
    {FaultAction::kIsolate, TargetClass::kShardLeader, "isolate shard leader", 1},
    {FaultAction::kMove, TargetClass::kSegment, "move", 3},
    {FaultAction::kWithholdCommits, TargetClass::kAllStores, "withhold commits", 1},
});

const FaultType& draw_fault_type(Random& random) {
  std::uint32_t total_weight = 0;
  for (const FaultType& type : kFaultTypes) total_weight += type.weight;
  std::uint32_t position = random.generate_below(total_weight);
  const auto* type = kFaultTypes.begin();
  for (; position >= type->weight; ++type) position -= type->weight;
  return *type;
}

// Returns nothing if the cluster has no such target.
std::optional<FaultTarget> draw_target(Random& random, const FaultType& type,
                                       const ChainConfig& config,
                                       std::vector<LocalProcess> processes) {
  switch (type.target) {
    case TargetClass::kController:
      return FaultTarget{TargetKind::kActiveController, "controller"};
    case TargetClass::kEtcd:
      return FaultTarget{TargetKind::kProcess, "etcd"};
    case TargetClass::kAllStores:
      return FaultTarget{TargetKind::kAllStores, "store"};
    case TargetClass::kShardLeader:
      if (std::ranges::max(config.functions, {}, &FunctionConfig::shard_count).shard_count == 0) {
        return std::nullopt;
      }
      return FaultTarget{TargetKind::kShardLeader, "store:shared-leader"};
    case TargetClass::kHost: {
      const std::uint32_t host = random.generate_below(config.cluster.host_count);
      return FaultTarget{TargetKind::kHost, fmt::format("host:{}", host), host};
    }
    case TargetClass::kSegment: {
      const std::uint32_t index = random.generate_below(config.segments.size());
      if (config.segments[index].instance_count < 2) return std::nullopt;
      return FaultTarget{TargetKind::kSegment, config.segments[index].name, index};
    }
    default:
      break;
  }
  const bool is_store = type.target == TargetClass::kStore;
  const bool is_restart = type.action == FaultAction::kRestart;
  if (is_store && is_restart && config.cluster.replica_count < 3) return std::nullopt;
  std::erase_if(processes, [&](const LocalProcess& process) {
    return process.kind != (is_store ? ProcessKind::kStore : ProcessKind::kInstance) ||
           (is_restart && process.host == 0U);
  });
  if (processes.empty()) return std::nullopt;
  return FaultTarget{TargetKind::kProcess,
                     processes[random.generate_below(processes.size())].spec.name};
}

// Returns whether each partition has the segment's planned instances warm. The standby may be the
// active one: after a failover, a leader keeps it for up to 32 s.
bool has_warm_instances(const ClusterStatus& status, std::size_t segment_index) {
  const SegmentStatus& segment = status.segments[segment_index];
  const auto is_warm = [&](const GroupStatus& group) {
    if (!group.group.is_partition()) return true;
    if (!group.partition || segment_index >= group.partition->segments.size()) return false;
    const SegmentReport& segment_report = group.partition->segments[segment_index];
    const InstancePair& plan = segment.placement.partitions[group.group.index];
    return !segment_report.active_instance.is_empty() &&
           contains_node(segment_report.warm_instances, plan.active) &&
           (plan.standby.is_empty() || contains_node(segment_report.warm_instances, plan.standby));
  };
  return segment.placement.instances.size() >= segment.instance_count &&
         std::ranges::all_of(status.groups, is_warm);
}

// The controller's status can be older than the last restart, so it must know the current
// processes. A replica move that balances the load is no repair, and a restart may hit it.
bool is_repaired(const ClusterStatus& status, const std::vector<LocalProcess>& processes) {
  const auto is_current = [&](const NodeId& id) {
    return std::ranges::find(processes, id, &LocalProcess::id) != processes.end();
  };
  const auto is_known = [&](const LocalProcess& process) {
    const NodeStatus* node = status.find_node(process.id);
    return !process.host || (node != nullptr && node->state != NodeState::kDead);
  };
  const auto has_current_voters = [&](const GroupStatus& group) {
    return std::ranges::all_of(group.voters, is_current);
  };
  for (std::size_t index = 0; index < status.segments.size(); ++index) {
    const std::vector<NodeId> instances = status.segments[index].placement.list_instance_nodes();
    if (!std::ranges::all_of(instances, is_current) || !has_warm_instances(status, index)) {
      return false;
    }
  }
  return status.layout && status.is_redundant() && std::ranges::all_of(processes, is_known) &&
         std::ranges::all_of(status.groups, has_current_voters);
}

}  // namespace

RandomFault draw_fault(Random& random, const ChainConfig& config,
                       std::vector<LocalProcess> processes) {
  std::ranges::sort(processes, {}, [](const LocalProcess& process) { return process.spec.name; });
  while (true) {
    const FaultType& type = draw_fault_type(random);
    const std::optional<FaultTarget> target = draw_target(random, type, config, processes);
    if (!target) continue;
    // The durations start below the failure timeout. Withheld commits stop all traffic.
    const std::uint32_t max_milliseconds = type.action == FaultAction::kWithholdCommits ? 100 : 800;
    return {{.action = type.action,
             .target = *target,
             .duration = std::chrono::milliseconds{random.generate_between(20, max_milliseconds)},
             .direction = static_cast<IsolationDirection>(random.generate_below(3)),
             .fraction = 0.2},
            std::string(type.kind)};
  }
}

RandomFaultInjector::RandomFaultInjector(LocalCluster& cluster, const ChainConfig& config,
                                         std::uint64_t seed, Duration duration)
    : cluster_(cluster),
      config_(config),
      random_(seed, kFaultStream),
      start_time_(get_monotonic_time()),
      duration_(duration),
      is_cancelled_(cancellation_.get_future()),
      log_(std::async(std::launch::async, [this] { return run_faults(); })) {}

RandomFaultInjector::~RandomFaultInjector() { cancellation_.set_value(); }

RandomFaultLog RandomFaultInjector::run_faults() {
  RandomFaultLog log;
  try {
    for (Duration offset = kFaultPhase;;) {
      const RandomFault drawn = draw_fault(random_, config_, cluster_.list_processes());
      if (drawn.fault.action == FaultAction::kRestart)
        wait_for_repair(log, /*requires_convergence=*/false);
      offset += std::chrono::seconds{random_.generate_between(kMinGapSeconds, kMaxGapSeconds)};
      while (start_time_ + offset < get_monotonic_time()) offset += 1s;
      if (offset + kQuietDuration > duration_ || is_cancelled_at(start_time_ + offset)) break;
      fmt::print(stderr, "{:>12.1f} s: {}\n", to_seconds(offset), format_fault(drawn.fault));
      log.faults.push_back({drawn, offset});
      FaultInjector(cluster_, {drawn.fault}).finish();
    }
    wait_for_repair(log, /*requires_convergence=*/true);
  } catch (const std::exception& error) {
    log.error = error.what();
    fmt::print(stderr, "No more faults: {}\n", error.what());
  }
  return log;
}

void RandomFaultInjector::wait_for_repair(RandomFaultLog& log, bool requires_convergence) {
  ControllerClient client(cluster_.get_etcd_endpoints(), kRepairTimeout, [this] {
    if (is_cancelled_at({})) throw std::runtime_error("the run has ended");
  });
  const MonotonicTime start_time = get_monotonic_time();
  client.wait_for_status(
      [&](const ClusterStatus& status) {
        return is_repaired(status, cluster_.list_processes()) &&
               (!requires_convergence ||
                std::ranges::all_of(status.segments, &SegmentStatus::is_converged));
      },
      "the cluster was repaired");
  log.max_repair_wait = std::max(log.max_repair_wait, get_monotonic_time() - start_time);
}

bool RandomFaultInjector::is_cancelled_at(MonotonicTime time) const {
  return is_cancelled_.wait_for(time - get_monotonic_time()) == std::future_status::ready;
}

}  // namespace chainkeeper::bench

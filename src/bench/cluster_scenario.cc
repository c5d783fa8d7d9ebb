#include "bench/cluster_scenario.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

#include "control/controller_client.h"
#include "control/convergence_tracker.h"

namespace chainkeeper::bench {
namespace {

constexpr Duration kDeliveryTime = 200ms;
constexpr Duration kIsolationDuration = std::chrono::hours{24};

// Returns the uncommitted packets that `instances` have received, or all if it is empty.
std::uint64_t count_pending_packets(const ClusterStatus& status, std::size_t segment,
                                    const std::set<NodeId>& instances = {}) {
  std::uint64_t count = 0;
  for (const GroupStatus& group : status.groups) {
    if (!group.partition || segment >= group.partition->segments.size()) continue;
    const SegmentReport& segment_report = group.partition->segments[segment];
    if (instances.empty() || instances.contains(segment_report.active_instance)) {
      count += segment_report.pending_record_count;
    }
  }
  return count;
}

std::uint64_t count_replayed_packets(const ClusterStatus& status) {
  std::uint64_t count = 0;
  for (const NodeStatus& node : status.nodes) count += node.counters.replayed_record_count;
  return count;
}

class ScenarioRunner {
 public:
  ScenarioRunner(const EtcdEndpoints& etcd, Duration timeout)
      : client_(etcd, timeout),
        transport_(find_source_address(etcd.front().address)),
        status_(client_.fetch_status()) {}

  void scale_out(std::uint64_t packet_count) {
    const std::uint8_t segment = get_segment_index(*status_.layout, "ids");
    const std::uint32_t old_count = status_.segments[segment].instance_count;
    const std::uint32_t added_count = (old_count + 3) / 4;
    // The partitions that move can be lighter than the mean, so it waits for a quarter more.
    const std::uint64_t total_count =
        packet_count * (old_count + added_count) / added_count * 5 / 4;
    client_.wait_for_status(
        [&](const ClusterStatus& status) {
          return count_pending_packets(status, segment) >= total_count;
        },
        fmt::format("{} packets were in flight", total_count));
    spdlog::info("scaling the IDS from {} to {} instances", old_count, old_count + added_count);
    client_.send_request(
        ScaleRequest{status_.layout->segments[segment].name, old_count + added_count});
    SegmentConvergenceTracker tracker;
    client_.wait_for_status(
        [&](const ClusterStatus& status) {
          const SegmentStatus& ids = status.segments[segment];
          return ids.placement.instances.size() == old_count + added_count &&
                 tracker.record_status(ids);
        },
        fmt::format("{} spare instances had taken their partitions", added_count));
  }

  void isolate_instances(std::uint64_t packet_count) {
    const std::uint8_t segment = get_segment_index(*status_.layout, "scan_detector");
    const std::set<NodeId> instances = select_instances(status_.segments[segment]);
    client_.wait_for_status(
        [&](const ClusterStatus& status) {
          return count_pending_packets(status, segment, instances) >= packet_count;
        },
        fmt::format("{} packets were in flight at {} of the instances", packet_count,
                    instances.size()));
    spdlog::info("cutting off {} of the scan detector's instances", instances.size());
    for (const NodeId& instance : instances) {
      transport_.send_message(instance, InjectIsolation{kIsolationDuration});
    }
    client_.wait_for_status(
        [&](const ClusterStatus& status) {
          deliver_messages();
          return count_pending_packets(status, segment, instances) == 0 &&
                 count_replayed_packets(status) >= count_replayed_packets(status_) + packet_count;
        },
        "the standbys had replayed the packets");
  }

 private:
  // Returns active instances of one failure domain, so that their standbys remain.
  std::set<NodeId> select_instances(const SegmentStatus& segment) const {
    const auto get_domain = [&](const NodeId& id) {
      const NodeStatus* node = status_.find_node(id);
      return node == nullptr ? std::string() : node->failure_domain;
    };
    const std::string domain = get_domain(segment.placement.partitions.front().active);
    std::set<NodeId> instances;
    for (const auto& partition : segment.placement.partitions) {
      if (get_domain(partition.active) == domain) instances.insert(partition.active);
      if (instances.size() * 10 >= segment.instance_count) break;
    }
    return instances;
  }

  void deliver_messages() {
    MessageReceiver receiver([](const NodeId&, ByteView) {});
    const MonotonicTime end_time = get_monotonic_time() + kDeliveryTime;
    while (get_monotonic_time() < end_time) transport_.run_once(receiver, 10ms);
  }

  ControllerClient client_;
  SocketTransport transport_;
  ClusterStatus status_;  // From before the scenario.
};

}  // namespace

Scenario parse_scenario(std::string_view name) {
  if (name.empty()) return Scenario::kNone;
  if (name == "scale-out") return Scenario::kScaleOut;
  if (name == "long-replay") return Scenario::kLongReplay;
  if (name == "power-cut") return Scenario::kPowerCut;
  throw InputError(
      fmt::format("--scenario: expected scale-out, long-replay or power-cut, got \"{}\"", name));
}

void run_scenario(Scenario scenario, std::uint64_t packet_count, const EtcdEndpoints& etcd,
                  Duration timeout, const std::function<void(Duration)>& withhold_commits) {
  ScenarioRunner runner(etcd, timeout);
  withhold_commits(timeout);
  if (scenario == Scenario::kScaleOut) runner.scale_out(packet_count);
  if (scenario == Scenario::kLongReplay) runner.isolate_instances(packet_count);
  withhold_commits(0s);
}

std::string check_scenario(Scenario scenario, std::uint64_t packet_count,
                           const NodeCounters& counters, std::uint64_t suppressed_operation_count) {
  if (scenario == Scenario::kScaleOut && counters.moved_record_count < packet_count) {
    return fmt::format("{} packets were in flight during the move, expected at least {}",
                       counters.moved_record_count, packet_count);
  }
  if (scenario == Scenario::kLongReplay &&
      (counters.replayed_record_count < packet_count || suppressed_operation_count == 0)) {
    return fmt::format(
        "{} packets were replayed and {} operations suppressed, expected at least {} and 1",
        counters.replayed_record_count, suppressed_operation_count, packet_count);
  }
  return {};
}

}  // namespace chainkeeper::bench

#include "cli/status_problems.h"

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <utility>

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "cli/operator_options.h"

namespace chainkeeper {
namespace {

using GroupPredicate = std::function<bool(const GroupStatus&)>;

constexpr std::size_t kMaxListedAddressCount = 8;
constexpr std::size_t kMaxListedLinkCount = 8;
// Every failover that needs no controller ends sooner.
constexpr Duration kMinOutageDuration = 1s;
constexpr Duration kMinReportedStallDuration = 300ms;

bool has_no_instance(const GroupStatus& group, std::size_t segment) {
  return group.partition && segment < group.partition->segments.size() &&
         group.partition->segments[segment].is_in_chain &&
         group.partition->segments[segment].active_instance.is_empty();
}

bool is_lost(const GroupStatus& group) { return group.health == GroupHealth::kLost; }

bool is_stalled(const GroupStatus& group) { return group.stall_duration >= kMinOutageDuration; }

// A gateway completes no packets of a stalled partition either.
bool lacks_gateway(const GroupStatus& group) {
  return group.partition && group.partition->lacks_gateway && !is_stalled(group);
}

class ProblemList {
 public:
  explicit ProblemList(const ClusterStatus& status) : status_(status) {}

  std::vector<std::string> list_problems() {
    if (status_.is_prepared()) {
      problems_.emplace_back(kPreparedClusterProblem);
    } else if (is_paused(status_.pause_revision)) {
      problems_.emplace_back(
          "paused by `save` or `down`; `chainkeeper resume` lets it take packets again");
    }
    add_group_problem(is_lost,
                      "stopped, because a majority of the replicas is dead or cut off. If those "
                      "nodes will not return, `chainkeeper recover` says what a restart loses");
    add_restart_obstacles();
    if (!is_paused(status_.pause_revision))
      add_group_problem(lacks_gateway, "no packets arrive, and every gateway is cut off or down");
    add_alarms();
    if (!is_paused(status_.pause_revision)) add_stalls();
    for (std::size_t segment = 0; segment < status_.segments.size(); ++segment) {
      add_segment_problems(segment);
    }
    add_group_problem([](auto& group) { return group.health == GroupHealth::kLeaderless; },
                      "electing a leader");
    add_affected_subscribers();
    add_failed_links();
    add_unreported_nodes();
    if (!status_.has_elected_controller) {
      problems_.emplace_back(
          "the controller is cut off from etcd, and no other is elected; changes must wait");
    }
    for (const SocketAddress& member : status_.failed_etcd_members.value) {
      problems_.push_back(fmt::format(
          "etcd at {} does not answer the controller; changes need a majority of the members",
          to_string(member)));
    }
    add_gateway_problems();
    add_group_problem([](auto& group) { return group.health == GroupHealth::kDegraded; },
                      fmt::format("fewer than {} replicas. A spare or restarted store node "
                                  "restores them",
                                  status_.replica_count));
    add_group_problem([](auto& group) { return group.shares_failure_domain; },
                      "two replicas share a failure domain");
    add_group_problem(
        [&](const GroupStatus& group) {
          return group.partition && group.partition->unacknowledged_event_byte_count > kMaxEventLag;
        },
        "events are accumulating: alerts will be discarded, and NAT records will stop traffic. "
        "Check that a collector is running");
    add_collector_problems();
    add_unused_builds();
    for (const NodeStatus& node : status_.nodes) {
      for (const std::string& error : {node.error, node.disk.alarm}) {
        if (error.empty() || node.state == NodeState::kDead) continue;
        problems_.push_back(fmt::format("{}: {}", node.name, error));
      }
    }
    return std::move(problems_);
  }

 private:
  static constexpr std::uint64_t kMaxEventLag = std::uint64_t{4} << 20U;

  void add_unused_builds() {
    std::set<BuildId> builds;
    for (const NodeStatus& node : status_.nodes) {
      if (node.lacks_second_domain) builds.insert(node.version.build);
    }
    for (const BuildId build : builds) {
      problems_.push_back(fmt::format(
          "the instances of build {} stay idle until a second failure domain has that program; "
          "install it there, and run `upgrade --prepare` with the nodes' --program-dir",
          to_string(build)));
    }
  }

  void add_collector_problems() {
    std::set<std::string> texts;
    for (const GroupStatus& group : status_.groups) {
      if (!group.partition) continue;
      const std::vector<std::string>& problems = group.partition->collector_problems;
      texts.insert(problems.begin(), problems.end());
    }
    problems_.insert(problems_.end(), texts.begin(), texts.end());
  }

  void add_group_problem(const GroupPredicate& has_problem, std::string_view description) {
    std::vector<std::uint32_t> partitions;
    std::vector<std::string> names;
    for (const GroupStatus& group : status_.groups) {
      if (!has_problem(group)) continue;
      if (group.group.is_partition()) {
        partitions.push_back(group.group.index);
      } else {
        names.push_back(status_.layout->format_group(group.group));
      }
    }
    if (!partitions.empty()) names.insert(names.begin(), format_partitions(partitions));
    if (!names.empty())
      problems_.push_back(fmt::format("{}: {}", fmt::join(names, ", "), description));
  }

  static std::string format_partitions(const std::vector<std::uint32_t>& partitions) {
    return fmt::format("partition{} {}", partitions.size() == 1 ? "" : "s",
                       format_ranges(partitions));
  }

  template <typename Range>
  std::string format_nodes(const Range& ids) const {
    std::vector<std::string> names;
    names.reserve(ids.size());
    for (const NodeId& id : ids) names.push_back(get_node_name(status_, id));
    std::ranges::sort(names, is_name_less);
    return fmt::format("{}", fmt::join(names, ", "));
  }

  void add_restart_obstacles() {
    std::set<std::string> obstacles;
    for (const GroupStatus& group : status_.groups) obstacles.insert(group.restart_obstacle);
    obstacles.erase("");
    for (const std::string& obstacle : obstacles) {
      add_group_problem(
          [&](const GroupStatus& group) { return group.restart_obstacle == obstacle; },
          "no automatic restart, because " + obstacle);
    }
  }

  void add_stalls() {
    using Cause = std::pair<NodeId, std::set<NodeId>>;  // A leader, and what it cannot reach.
    const auto get_cause = [](const GroupStatus& group) {
      return group.missing_peers.empty() ? Cause{} : Cause{group.leader, group.missing_peers};
    };
    std::set<Cause, std::greater<>> causes;
    for (const GroupStatus& group : status_.groups) {
      if (is_stalled(group)) causes.insert(get_cause(group));
    }
    for (const Cause& cause : causes) {
      add_group_problem(
          [&](const GroupStatus& group) { return is_stalled(group) && get_cause(group) == cause; },
          cause.second.empty()
              ? fmt::format("stalled: packets have waited for over {} s", kMinOutageDuration / 1s)
              : fmt::format("stalled, because {} cannot reach {}",
                            get_node_name(status_, cause.first), format_nodes(cause.second)));
    }
    add_group_problem(
        [](const GroupStatus& group) {
          return group.stall_duration >= kMinReportedStallDuration && !is_stalled(group);
        },
        fmt::format("packets have waited for over {} ms", kMinReportedStallDuration / 1ms));
  }

  void add_failed_links() {
    // In the order of LinkFault.
    constexpr std::array kDescriptions{"is cut", "carries no TCP, or no full-size packets",
                                       "carries no UDP"};
    const std::size_t count = std::min(status_.failed_links.size(), kMaxListedLinkCount);
    for (const LinkStatus& link : std::span(status_.failed_links).first(count)) {
      problems_.push_back(fmt::format("the link between {} and {} {}",
                                      get_node_name(status_, link.node),
                                      get_node_name(status_, link.peer),
                                      kDescriptions.at(static_cast<std::size_t>(link.fault))));
    }
    if (count == status_.failed_links.size()) return;
    problems_.push_back(fmt::format("{} more links have failed (--json lists all)",
                                    status_.failed_links.size() - count));
  }

  void add_unreported_nodes() {
    if (status_.unreported_nodes.empty()) {
      return add_group_problem(
          [](auto& group) { return group.health == GroupHealth::kUnreported; },
          "the controller is cut off from the leader, which other nodes reach");
    }
    problems_.push_back(fmt::format("the controller is cut off from {}, which other nodes reach",
                                    format_nodes(status_.unreported_nodes)));
  }

  void add_gateway_problems() {
    std::set<std::string> silent_names;
    for (const GroupStatus& group : status_.groups) {
      if (!group.partition) continue;
      for (const SilentGateway& gateway : group.partition->silent_gateways)
        silent_names.insert(gateway.name);
    }
    for (const std::string& name : silent_names) {
      add_group_problem(
          [&](const GroupStatus& group) {
            return group.partition && std::ranges::count(group.partition->silent_gateways, name,
                                                         &SilentGateway::name) > 0;
          },
          fmt::format("{0} is silent, so timers wait, and timeouts block no scanner. If no route "
                      "leads to it any more, run `chainkeeper gateway forget {0}`",
                      name));
    }
    for (const NodeStatus& node : status_.nodes) {
      if (node.role != NodeRole::kGateway) continue;
      if (node.is_silent) {
        problems_.push_back(
            fmt::format("{} is cut off from the controller, or its host is down", node.name));
      } else if (node.state == NodeState::kInUse && node.gateway.max_delay >= kMinOutageDuration) {
        problems_.push_back(fmt::format("{}: packets are delayed by up to {} ms", node.name,
                                        node.gateway.max_delay / 1ms));
      }
      if (!node.is_silent && node.state == NodeState::kInUse) add_wait_problems(node);
    }
  }

  void add_wait_problems(const NodeStatus& gateway) {
    const Json counters = Json::parse(gateway.gateway.counters_json);
    if (const std::chrono::milliseconds wait{counters.value("flush_wait_ms", 0)};
        wait >= kMinReportedStallDuration) {
      problems_.push_back(fmt::format("{}: packets wait for the store nodes' disks for up to {} ms",
                                      gateway.name, wait.count()));
    }
    const std::chrono::milliseconds wait{counters.value("queue_wait_ms", 0)};
    const bool is_shedding = counters.value("shedding", false);
    if (wait < kMinReportedStallDuration && !is_shedding) return;
    problems_.push_back(fmt::format("{}: packets wait in its queues for up to {} ms{}",
                                    gateway.name, wait.count(),
                                    is_shedding ? ", and it sheds packets" : ""));
  }

  void add_alarms() {
    add_group_problem(
        [](const GroupStatus& group) { return group.partition && group.partition->awaits_build(); },
        "uncommitted packets wait for an instance of the build that first ran them. If no host "
        "has kept that program, start one, or run `recover`");
    for (const GroupStatus& group : status_.groups) {
      if (!group.partition || group.partition->alarm.empty()) continue;
      problems_.push_back(
          fmt::format("partition {}: {}", group.group.index, group.partition->alarm));
    }
  }

  void add_segment_problems(std::size_t index) {
    const std::string& name = status_.layout->segments[index].name;
    const SegmentStatus& segment = status_.segments[index];
    add_group_problem([&](const GroupStatus& group) { return has_no_instance(group, index); },
                      fmt::format("waiting for an instance of {}", name));
    const std::size_t running_count = segment.placement.instances.size();
    if (running_count < segment.instance_count) {
      problems_.push_back(fmt::format("{}: {} of {} instances are running", name, running_count,
                                      segment.instance_count));
    }
    if (running_count < 2) return;
    add_group_problem(
        [&](const GroupStatus& group) {
          return group.partition && index < group.partition->segments.size() &&
                 group.partition->segments[index].warm_instances.size() == 1;
        },
        fmt::format("no warm standby of {}", name));
  }

  void add_affected_subscribers() {
    const std::vector<std::uint32_t> partitions = list_stopped_partitions(status_);
    if (partitions.empty()) return;
    const AddressPlan& plan = status_.config.plan;
    std::vector<std::string> addresses;
    for (const std::uint32_t partition : partitions) {
      if (addresses.size() > kMaxListedAddressCount) break;
      std::ranges::move(list_public_addresses(plan, partition), std::back_inserter(addresses));
    }
    if (addresses.size() > kMaxListedAddressCount) {
      addresses.resize(kMaxListedAddressCount);
      addresses.emplace_back("and more (--json lists all)");
    }
    problems_.push_back(fmt::format(
        "affected: the subscribers of {}, about {:.3g}% of all{}{}. `chainkeeper status --address "
        "ADDRESS` shows a subscriber's partition",
        format_partitions(partitions), 100.0 * partitions.size() / plan.partition_count,
        addresses.empty() ? "" : ", with the public addresses ", fmt::join(addresses, ", ")));
  }

  const ClusterStatus& status_;
  std::vector<std::string> problems_;
};

}  // namespace

std::vector<std::uint32_t> list_stopped_partitions(const ClusterStatus& status) {
  const bool has_lost_shard = std::ranges::any_of(status.groups, [](const GroupStatus& group) {
    return !group.group.is_partition() && is_lost(group);
  });
  const bool are_all_stopped = has_lost_shard || is_paused(status.pause_revision);
  std::vector<std::uint32_t> partitions;
  for (const GroupStatus& group : status.groups) {
    if (!group.group.is_partition()) continue;
    const bool is_stopped =
        are_all_stopped || lacks_gateway(group) || is_stalled(group) || is_lost(group) ||
        (group.outage_duration >= kMinOutageDuration && group.health != GroupHealth::kUnreported) ||
        (group.partition && !group.partition->alarm.empty());
    if (is_stopped) partitions.push_back(group.group.index);
  }
  return partitions;
}

std::vector<std::string> list_problems(const ClusterStatus& status) {
  return ProblemList(status).list_problems();
}

ClusterHealth get_cluster_health(const ClusterStatus& status) {
  if (!status.layout) return ClusterHealth::kUninitialized;
  if (!list_stopped_partitions(status).empty()) return ClusterHealth::kUnavailable;
  return list_problems(status).empty() ? ClusterHealth::kHealthy : ClusterHealth::kDegraded;
}

bool is_healthy_for_restart(ClusterStatus status) {
  // Matches "collector NAME: " and the text of Exporter::find_problem, without another problem.
  const auto is_export_hole = [](std::string_view problem) {
    const std::size_t offset = problem.find(": the export to ");
    return offset != std::string_view::npos && offset == problem.find(": ") &&
           problem.find(" may lack events: ") != std::string_view::npos;
  };
  for (GroupStatus& group : status.groups) {
    if (group.partition) std::erase_if(group.partition->collector_problems, is_export_hole);
  }
  return get_cluster_health(status) == ClusterHealth::kHealthy;
}

std::vector<std::string> list_public_addresses(const AddressPlan& plan, std::uint32_t partition) {
  std::vector<std::string> addresses;
  for (const std::uint32_t address : plan.get_public_addresses(partition)) {
    addresses.push_back(to_string(IpAddress::from_ipv4(address)));
  }
  return addresses;
}

std::string format_ranges(const std::vector<std::uint32_t>& numbers) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::format("{}", numbers[first])
                                   : fmt::format("{}-{}", numbers[first], numbers[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

}  // namespace chainkeeper

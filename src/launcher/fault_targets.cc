#include "launcher/fault_targets.h"

#include "control/etcd_schema.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

using Kind = FaultTarget::Kind;

constexpr Duration kLocateTimeout = 50ms;

bool names_leader(const FaultTarget& target) {
  return target.kind == Kind::kPartitionLeader || target.kind == Kind::kShardLeader;
}

NodeId find_leader(const LocalCluster& cluster, const FaultTarget& target) {
  const ClusterAccess access = cluster.get_access();
  const GroupId group = target.kind == Kind::kPartitionLeader
                            ? GroupId::for_partition(target.index)
                            : access.layout.list_groups().at(access.layout.partition_count);
  SocketTransport transport(kAnyLoopbackPort);
  ClusterClient client(transport, access);
  GroupLocator& locator = client.get_locator();
  const MonotonicTime deadline = get_monotonic_time() + kLocateTimeout;
  while (locator.get_location(group).leader.is_empty() && get_monotonic_time() < deadline) {
    locator.refresh(group, get_monotonic_time());
    transport.run_once(client, 1ms);
  }
  return locator.get_location(group).leader;
}

// Returns any running controller if etcd names none of them, and a dead one if all are dead.
LocalProcess find_active_controller(const LocalCluster& cluster) {
  std::vector<LocalProcess> controllers = cluster.list_processes();
  std::erase_if(controllers,
                [](auto& process) { return process.kind != ProcessKind::kController; });
  NodeId elected;
  try {
    if (controllers.size() > 1) {
      EtcdClient etcd(cluster.get_etcd_endpoints());
      elected = decode_etcd_value<NodeId>(etcd.read_key(kControllerKey)).value_or(NodeId{});
    }
  } catch (const EtcdError&) {
    elected = {};
  }
  return std::ranges::max(controllers, {}, [&](const LocalProcess& process) {
    return std::pair(cluster.is_running(process), process.id == elected);
  });
}

}  // namespace

std::vector<LocalProcess> find_target_processes(const LocalCluster& cluster,
                                                const FaultTarget& target) {
  if (target.kind == Kind::kActiveController) return {find_active_controller(cluster)};
  const bool is_leader = names_leader(target);
  const NodeId leader = is_leader ? find_leader(cluster, target) : NodeId{};
  const auto is_target = [&](const LocalProcess& process) {
    if (is_leader) return process.kind == ProcessKind::kStore && process.id == leader;
    if (target.kind == Kind::kHost) return process.host == target.index;
    if (target.kind == Kind::kAllStores) return process.kind == ProcessKind::kStore;
    if (target.kind == Kind::kAllNodes) {
      return process.kind == ProcessKind::kStore || process.kind == ProcessKind::kInstance;
    }
    return process.spec.name == target.name;
  };
  std::vector<LocalProcess> processes = cluster.list_processes();
  std::erase_if(processes, std::not_fn(is_target));
  return processes;
}

bool needs_lookup(const LocalCluster& cluster, const FaultTarget& target) {
  if (target.kind != Kind::kActiveController) return names_leader(target);
  const std::vector<LocalProcess> processes = cluster.list_processes();
  return std::ranges::count(processes, ProcessKind::kController, &LocalProcess::kind) > 1;
}

}  // namespace chainkeeper

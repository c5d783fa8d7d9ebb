#include "simulation/control_oracle.h"

#include "raft/membership.h"
#include "simulation/require.h"

namespace chainkeeper::simulation {
namespace {

template <typename GetKey>
auto count_by_key(const std::vector<NodeId>& nodes, GetKey get_key) {
  std::map<decltype(get_key(NodeId{})), std::size_t> counts;
  for (const NodeId& node : nodes) ++counts[get_key(node)];
  return counts;
}

std::size_t get_largest_count(const auto& counts) {
  std::size_t largest = 0;
  for (const auto& [key, count] : counts) largest = std::max(largest, count);
  return largest;
}

std::size_t count_on_one_host(const std::vector<NodeId>& nodes) {
  return get_largest_count(count_by_key(nodes, [](const NodeId& id) { return id.get_host(); }));
}

std::string format_addresses(const std::vector<NodeId>& nodes) {
  std::string text;
  for (const NodeId& node : nodes) text += (text.empty() ? "" : "+") + to_string(node.address);
  return text;
}

// Returns how many replicas fit if no key may have more than `limit`.
std::size_t get_capacity(const auto& counts, std::size_t limit) {
  std::size_t capacity = 0;
  for (const auto& [key, count] : counts) capacity += std::min(count, limit);
  return capacity;
}

bool descends_from(const SpecWrite* write, const SpecWrite* ancestor) {
  while (write != nullptr && write != ancestor) write = write->parent;
  return write != nullptr;
}

}  // namespace

ControlOracle::ControlOracle(Network& network, const ControlPlane& control_plane,
                             const Settings& settings)
    : control_plane_(control_plane),
      settings_(settings),
      minority_count_((settings.replica_count - 1) / 2) {
  network.add_delivery_observer([this](const Envelope& envelope) {
    envelope.visit<NodeReport>([&](const NodeReport& report) { record_report(envelope, report); });
  });
  network.add_observer([this](const Envelope& envelope) {
    envelope.visit<SetVoters>([&](const SetVoters& command) { check_command(envelope, command); });
    envelope.visit<ControlRequest>([&](const ControlRequest& message) {
      if (const auto* drain = std::get_if<DrainRequest>(&message.request)) {
        drained_nodes_.insert(drain->nodes.begin(), drain->nodes.end());
      }
    });
    envelope.visit<ControlReply>([&](const ControlReply& reply) {
      if (!reply.status || !reply.status->layout) return;
      if (reply.status->is_converged) check_placement(*reply.status);
      if (reply.status->is_spec_published) check_ancestry(*envelope.from, *reply.status);
    });
  });
}

void ControlOracle::record_report(const Envelope& envelope, const NodeReport& report) {
  domains_[envelope.from->get_id()] = report.failure_domain;
  for (const ReplicaReport& replica : report.replicas) {
    reports_[{envelope.to, envelope.from, replica.group}] = replica;
    if (replica.partition) check_config(report.cluster_id, replica);
  }
}

void ControlOracle::check_config(std::uint64_t cluster_id, const ReplicaReport& replica) {
  const PartitionReport& partition = *replica.partition;
  ConfigHistory& history = configs_[{cluster_id, replica.group}];
  if (has_lost_data_ || settings_.allows_undone_changes ||
      partition.committed_record_count < history.record_count) {
    return;
  }
  history.record_count = partition.committed_record_count;
  if (!history.versions.empty() && history.versions.back() == partition.config_version) return;
  require(std::ranges::count(history.versions, partition.config_version) == 0,
          "partition {} has returned to an earlier configuration", replica.group.index);
  history.versions.push_back(partition.config_version);
}

void ControlOracle::check_command(const Envelope& envelope, const SetVoters& command) const {
  const auto found = reports_.find({envelope.from, envelope.to, command.group});
  if (found == reports_.end() || minority_count_ == 0) return;
  const ReplicaReport& leader = found->second;
  const bool replaces_only_working_voters =
      std::ranges::all_of(leader.voters, [&](const NodeId& id) {
        return contains_node(command.voters, id) ||
               (contains_node(leader.caught_up_voters, id) && !drained_nodes_.contains(id));
      });
  if (!replaces_only_working_voters) return;
  require(count_on_one_host(command.voters) <=
              std::max(minority_count_, count_on_one_host(leader.voters)),
          "{} moves a majority onto one host, from the working voters {} to {}",
          envelope.from->get_name(), format_addresses(leader.voters),
          format_addresses(command.voters));
}

void ControlOracle::check_placement(const ClusterStatus& status) const {
  std::vector<NodeId> stores;
  for (const NodeStatus& node : status.nodes) {
    if (node.role == NodeRole::kStore && node.error.empty() &&
        (node.state == NodeState::kInUse || node.state == NodeState::kSpare)) {
      stores.push_back(node.id);
    }
  }
  const auto check_majorities = [&](std::string_view unit, const auto& get_key) {
    if (get_capacity(count_by_key(stores, get_key), minority_count_) < status.replica_count) return;
    for (const GroupStatus& group : status.groups) {
      require(get_largest_count(count_by_key(group.voters, get_key)) <= minority_count_,
              "C4: one {} has a majority of {}, although a placement without one exists", unit,
              status.layout->format_group(group.group));
    }
  };
  check_majorities("host", [](const NodeId& id) { return id.get_host(); });
  check_majorities("domain", [&](const NodeId& id) {
    return domains_.contains(id) ? domains_.at(id) : to_string(id);
  });
}

void ControlOracle::check_ancestry(const Process& controller, const ClusterStatus& status) {
  if (has_lost_data_ || settings_.allows_undone_changes) return;
  const SpecWrite* write = control_plane_.find_write(controller, status.revision);
  require(write != nullptr && write->spec.layout.cluster_id == status.layout->cluster_id,
          "{} acts on a spec that etcd never stored", controller.get_name());
  const SpecWrite*& newest = published_writes_[status.layout->cluster_id];
  // A controller that has just been deposed can still show an earlier one.
  if (newest != nullptr && descends_from(newest, write)) return;
  require(newest == nullptr || descends_from(write, newest),
          "K2: {} has published revision {}, which undoes the published revision {}",
          controller.get_name(), format_revision(status.revision),
          format_revision(newest == nullptr ? 0 : newest->spec.revision));
  newest = write;
}

}  // namespace chainkeeper::simulation

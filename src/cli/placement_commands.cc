// `scale`, `move` and `drain`. Each waits until the change is complete.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "control/convergence_tracker.h"
#include "control/spec_changes.h"
#include "launcher/restart_lock.h"
#include "launcher/supervisor.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

struct PlacementOptions : OperatorOptions {
  std::string segment;
  std::uint32_t instance_count = 0;
  std::optional<double> fraction;
  std::vector<std::uint16_t> partitions;
  std::string target;
  std::vector<std::string> node_names;
  bool is_cancelled = false;
};

// Returns the segment's placement once every partition has run as planned.
SegmentPlacement wait_for_segment(ControllerClient& client, const std::string& segment) {
  SegmentConvergenceTracker tracker;
  const auto is_done = [&](const ClusterStatus& status) {
    return tracker.record_status(status.get_segment(segment));
  };
  return client
      .wait_for_status(is_done, "every partition ran on its instance; the change continues")
      .get_segment(segment)
      .placement;
}

std::vector<std::size_t> list_moved_partitions(const SegmentPlacement& before,
                                               const SegmentPlacement& after) {
  std::vector<std::size_t> moved;
  for (std::size_t index = 0; index < after.partitions.size(); ++index) {
    if (before.partitions[index].active != after.partitions[index].active) moved.push_back(index);
  }
  return moved;
}

int run_scale(const PlacementOptions& options) {
  // A `restart` has counted the instances that it replaces.
  if (const auto directory = find_local_directory(options.cluster))
    exclude_restart(*directory, options.get_timeout());
  OperatorSession session(options);
  const std::uint8_t segment = get_segment_index(*session.status.layout, options.segment);
  const ScaleRequest request{options.segment, options.instance_count};
  check_scale_request(request, *session.status.layout, session.status.config);
  if (const auto local = find_local_endpoints(options.cluster)) {
    const std::uint32_t drained_count = session.status.count_drained_instances(segment);
    start_local_instances(session.client, local->supervisor,
                          session.status.layout->segments[segment].name,
                          options.instance_count + drained_count);
  }
  session.client.send_request(request);
  const SegmentPlacement after = wait_for_segment(session.client, options.segment);
  if (after.instances.size() < options.instance_count) {
    throw std::runtime_error(
        fmt::format("{} runs on {} of {} instances; it will use the next ones that start",
                    options.segment, after.instances.size(), options.instance_count));
  }
  const auto moved = list_moved_partitions(session.status.segments[segment].placement, after);
  return print_result(
      options,
      {{"function", options.segment},
       {"instances", after.instances.size()},
       {"moved_partitions", moved}},
      fmt::format("{} runs on {} instances; {} of {} partitions moved.", options.segment,
                  after.instances.size(), moved.size(), after.partitions.size()));
}

int run_move(const PlacementOptions& options) {
  if (options.fraction.has_value() == !options.partitions.empty()) {
    throw InputError("give either --fraction or --partition");
  }
  if (options.fraction && (*options.fraction == 0 || *options.fraction > 1)) {
    throw InputError(
        fmt::format("--fraction is {}, expected above 0 and at most 1", *options.fraction));
  }
  OperatorSession session(options);
  const ClusterStatus& status = session.status;
  const std::uint8_t segment = get_segment_index(*status.layout, options.segment);
  const std::vector<NodeId> targets =
      options.target.empty() ? std::vector<NodeId>(1) : find_nodes(status, options.target);
  if (targets.size() > 1) {
    throw InputError(fmt::format("--to: \"{}\" names {} nodes, expected one instance",
                                 options.target, targets.size()));
  }
  const SegmentPlacement& before = status.segments[segment].placement;
  const std::vector<std::uint16_t> partitions =
      options.fraction ? choose_partitions(before, *options.fraction, targets[0])
                       : options.partitions;
  session.client.send_request(make_move_request(status, segment, partitions, targets[0]));

  const SegmentPlacement after = wait_for_segment(session.client, options.segment);
  Json moves = Json::array();
  std::string text;
  for (const std::size_t partition : list_moved_partitions(before, after)) {
    const std::string from = get_node_name(status, before.partitions[partition].active);
    const std::string to = get_node_name(status, after.partitions[partition].active);
    moves.push_back({{"partition", partition}, {"from", from}, {"to", to}});
    text += fmt::format("partition {}: {} -> {}\n", partition, from, to);
  }
  text += fmt::format("{} of {} partitions moved.", moves.size(), after.partitions.size());
  return print_result(options, {{"function", options.segment}, {"moves", moves}}, text);
}

// The nodes that the names of a `drain` have stood for since it started. A silent one counts,
// because it may return at any time.
struct DrainTargets {
  // Returns whether `status` has a further one.
  bool add_nodes(const ClusterStatus& status, const std::vector<std::string>& node_names) {
    const std::size_t previous_count = ids.size();
    for (const std::string& name : node_names) {
      for (const NodeId& id : list_named_nodes(status, name)) {
        if (contains_node(ids, id)) continue;
        ids.push_back(id);
        const std::string node_name = get_node_name(status, id);
        if (std::ranges::count(names, node_name) == 0) names.push_back(node_name);
      }
    }
    return ids.size() > previous_count;
  }

  void check_drain_continues(const ClusterStatus& status) const {
    for (const NodeId& id : ids) {
      const NodeStatus* node = status.find_node(id);
      if (node == nullptr || contains_node(status.drained_nodes, id)) continue;
      throw std::runtime_error(
          fmt::format("the drain of {} was cancelled; it is in service", node->name));
    }
  }

  std::vector<NodeId> ids;
  std::vector<std::string> names;
};

int run_drain(const PlacementOptions& options) {
  OperatorSession session(options);
  for (const std::string& name : options.node_names) {
    if (list_named_nodes(session.status, name).empty())
      find_nodes(session.status, name);  // Throws.
  }
  DrainTargets targets;
  targets.add_nodes(session.status, options.node_names);
  if (options.is_cancelled) {
    session.client.send_request(DrainRequest{targets.ids, /*is_cancelled=*/true});
    session.client.wait_for_status(&ClusterStatus::is_spec_published,
                                   "the store nodes had the cancellation; it continues");
    return print_result(options, {{"in_service", targets.names}},
                        fmt::format("Back in service: {}.", fmt::join(targets.names, ", ")));
  }
  std::vector<std::string> domains = options.node_names;
  std::erase_if(domains, [&](const std::string& name) {
    return std::ranges::count(session.status.nodes, name, &NodeStatus::failure_domain) == 0;
  });
  for (bool has_new_target = true; has_new_target;) {
    session.client.send_request(DrainRequest{.nodes = targets.ids, .failure_domains = domains});
    const auto is_done = [&](const ClusterStatus& status) {
      targets.check_drain_continues(status);
      has_new_target = targets.add_nodes(status, options.node_names);
      return has_new_target || status.are_drained(targets.ids);
    };
    session.client.wait_for_status(
        is_done, "the nodes were unused and every group was redundant; the drain continues");
  }
  return print_result(
      options, {{"drained", targets.names}},
      fmt::format("Drained, and safe to stop: {}.", fmt::join(targets.names, ", ")));
}

}  // namespace

void add_placement_commands(Command& program) {
  Command& scale = program.add_subcommand("scale", "Change the number of instances of a function");
  auto& options = scale.create_options<PlacementOptions>();
  scale.add_required_option("NAME", options.segment, "A function or its segment");
  scale.add_required_option("COUNT", options.instance_count, "The new number of instances");
  add_operator_options(
      scale, options, 300s,
      "Uses spare instances; a local cluster starts more. Moves only the partitions "
      "that balance requires.");
  scale.set_action([&] { return run_scale(options); });

  Command& move =
      program.add_subcommand("move", "Give partitions to other instances of a function");
  move.add_required_option("NAME", options.segment, "A function or its segment");
  move.add_option("--fraction SHARE", options.fraction, "The share of the partitions, such as 0.2");
  move.add_option("--partition N", options.partitions, "One partition; may be repeated");
  move.add_option("--to INSTANCE", options.target, "The target (default: each one's standby)");
  add_operator_options(move, options, 300s,
                       "The result holds until the next `scale`, or until the function's instances "
                       "change.");
  move.set_action([&] { return run_move(options); });

  Command& drain =
      program.add_subcommand("drain", "Move all work off nodes, so that they can stop");
  drain.add_required_option("NODE", options.node_names,
                            "Names, addresses, hosts or failure domains");
  drain.add_flag("--cancel", options.is_cancelled, "Put the nodes back in service");
  add_operator_options(drain, options, 300s,
                       "Waits until every group has all its replicas on other nodes. A restarted "
                       "node is a new one, and is not drained.");
  drain.set_action([&] { return run_drain(options); });
}

}  // namespace chainkeeper

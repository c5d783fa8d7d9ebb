#include "simulation/partial_fault.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include <fmt/format.h>

#include "instance/instance_node.h"
#include "raft/membership.h"

namespace chainkeeper::simulation {
namespace {

using Processes = std::vector<Process*>;

std::string format_processes(const Processes& processes) {
  std::vector<std::string> names;
  for (const Process* process : processes) names.push_back(process->get_name());
  return fmt::format("{}", fmt::join(names, " "));
}

// Moves one, some or all of `processes` to the result.
Processes take_subset(Processes& processes, Random& random) {
  const int size = static_cast<int>(processes.size());
  Processes subset;
  for (int count = random.draw_element({1, 1, random.draw_between(0, size), size});
       count > 0 && !processes.empty(); --count) {
    const auto drawn = processes.begin() + random.draw_below(processes.size());
    subset.push_back(*drawn);
    processes.erase(drawn);
  }
  return subset;
}

// Returns nothing for a spare that may run any segment.
std::optional<std::size_t> find_segment(const Cluster& cluster, const Process& instance) {
  const NodeReport report = instance.get_node<InstanceNode>().make_report();
  const std::string& name =
      report.requested_segment.empty() ? report.segment : report.requested_segment;
  if (name.empty()) return std::nullopt;
  // An instance of a segment that a reload has removed serves none.
  const ClusterLayout& layout = cluster.get_layout();
  return chainkeeper::find_segment(layout.segments, layout.functions, name)
      .value_or(layout.segments.size());
}

// Processes on one side of a fault have equal links, so a search tries one of each side.
enum class Side : std::uint8_t { kNeither, kSender, kReceiver };
using Sides = std::set<Side>;

class PlacementSearch {
 public:
  // The digits of `spare_choice`, in the base of the segment count, are the segments of the spares.
  PlacementSearch(Cluster& cluster, const PartialFault& fault, bool uses_controller,
                  std::size_t spare_choice = 0)
      : cluster_(cluster), fault_(fault), uses_controller_(uses_controller) {
    const std::size_t segment_count = cluster.get_layout().segments.size();
    for (const Process* instance : cluster.get_instances()) {
      const std::optional<std::size_t> segment = find_segment(cluster, *instance);
      instance_segments_[instance] = segment.value_or(spare_choice % segment_count);
      if (!segment) spare_choice /= segment_count;
    }
    for (const GroupId& group : cluster.get_layout().list_groups()) {
      const ReplicaReport report = cluster.find_leader(group)->report;
      leader_sides_[group] = list_leader_sides(report.voters);
      if (!group.is_partition()) {
        shards_.push_back(group);
        continue;
      }
      // The assignment also lists segments that are not in the partition's chain, at its end.
      const InstanceAssignment& assignment = report.partition->assignment;
      for (std::size_t segment = 0; segment < std::min(assignment.size(), segment_count);
           ++segment) {
        std::vector<NodeId> instances = assignment[segment];
        // Only the logged build may replay a batch, and a stand-in needs the controller.
        const BuildId build = report.partition->segments.at(segment).build;
        std::erase_if(instances, [&](const NodeId& id) {
          const Process* instance = cluster.get_network().find_process(id);
          return build != BuildId{} && instance != nullptr && instance->is_alive() &&
                 instance->get_node<InstanceNode>().make_report().version.build != build;
        });
        instance_sides_[group].push_back(list_instance_sides(instances, segment));
      }
    }
  }

  bool has_placement() {
    if (chosen_sides_.size() == shards_.size()) {
      return std::ranges::all_of(instance_sides_, [&](const auto& partition) {
        return std::ranges::any_of(leader_sides_[partition.first],
                                   [&](Side leader) { return can_lead(leader, partition.second); });
      });
    }
    return std::ranges::any_of(leader_sides_[shards_[chosen_sides_.size()]], [&](Side leader) {
      chosen_sides_.push_back(leader);
      const bool is_found = has_placement();
      chosen_sides_.pop_back();
      return is_found;
    });
  }

 private:
  Side get_side(const NodeId& id) const {
    const auto is_in = [&](const Processes& side) {
      return std::ranges::count(side, id, &Process::get_id) > 0;
    };
    if (is_in(fault_.senders)) return Side::kSender;
    return is_in(fault_.receivers) ? Side::kReceiver : Side::kNeither;
  }

  bool has_link(Side first, Side second, Channel channel = Channel::kStream) const {
    if (first == second || first == Side::kNeither || second == Side::kNeither) return true;
    // An edge can use smaller datagrams.
    return fault_.packets != PacketClass::kAll &&
           (fault_.packets == PacketClass::kUdp) == (channel == Channel::kStream);
  }

  Sides list_leader_sides(const std::vector<NodeId>& voters) const {
    Sides sides;
    for (const Process* store : cluster_.get_stores()) {
      const Side side = get_side(store->get_id());
      const auto is_reachable = [&](const NodeId& id) { return has_link(side, get_side(id)); };
      if ((uses_controller_ || contains_node(voters, store->get_id())) &&
          has_majority(voters, is_reachable)) {
        sides.insert(side);
      }
    }
    return sides;
  }

  Sides list_instance_sides(const std::vector<NodeId>& assigned, std::size_t segment) const {
    Sides sides;
    if (uses_controller_) {
      for (const auto& [instance, instance_segment] : instance_segments_) {
        if (instance_segment == segment) sides.insert(get_side(instance->get_id()));
      }
      return sides;
    }
    for (const NodeId& id : assigned) {
      const Process* instance = cluster_.get_network().find_process(id);
      if (instance != nullptr && instance->is_alive()) sides.insert(get_side(id));
    }
    return sides;
  }

  bool reaches_shards(Side instance, std::size_t segment) const {
    const ClusterLayout& layout = cluster_.get_layout();
    const std::vector<GroupId> used_shards = layout.list_shards(layout.segments[segment]);
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      if (std::ranges::count(used_shards, shards_[index]) > 0 &&
          !has_link(instance, chosen_sides_[index])) {
        return false;
      }
    }
    return true;
  }

  bool can_lead(Side leader, const std::vector<Sides>& segments) const {
    for (std::size_t segment = 0; segment < segments.size(); ++segment) {
      const auto can_serve = [&](Side instance) {
        return has_link(leader, instance) && reaches_shards(instance, segment);
      };
      if (std::ranges::none_of(segments[segment], can_serve)) return false;
    }
    return std::ranges::all_of(cluster_.get_edges(), [&](const Process* edge) {
      return has_link(leader, get_side(edge->get_id()), Channel::kDatagrams);
    });
  }

  Cluster& cluster_;
  const PartialFault& fault_;
  bool uses_controller_;
  std::map<const Process*, std::size_t> instance_segments_;
  std::map<GroupId, Sides> leader_sides_;
  std::map<GroupId, std::vector<Sides>> instance_sides_;  // By partition and segment.
  std::vector<GroupId> shards_;
  std::vector<Side> chosen_sides_;  // For the leaders of the first of shards_.
};

}  // namespace

std::string to_string(const PartialFault& fault) {
  constexpr std::array kClassNames{"all", "TCP", "UDP", "large"};
  return fmt::format("{} packets are dropped from [{}] to [{}]{}",
                     kClassNames.at(static_cast<std::size_t>(fault.packets)),
                     format_processes(fault.senders), format_processes(fault.receivers),
                     fault.is_one_way ? "" : " and back");
}

PartialFault draw_partial_fault(Cluster& cluster, Random& random) {
  PartialFault fault{
      .packets = random.draw_element({PacketClass::kAll, PacketClass::kAll, PacketClass::kTcp,
                                      PacketClass::kUdp, PacketClass::kLarge}),
      .is_one_way = random.draw_chance(0.5)};
  Processes stores = cluster.get_stores();
  if (random.draw_chance(0.25)) {
    constexpr std::size_t kRackCount = 3;
    for (const Processes& role : {stores, cluster.get_instances(), cluster.get_edges()}) {
      std::size_t rack = random.draw_below(kRackCount);
      for (Process* process : role) {
        rack = (rack + 1) % kRackCount;
        if (rack > 0) (rack == 1 ? fault.senders : fault.receivers).push_back(process);
      }
    }
    return fault;
  }
  fault.senders = take_subset(stores, random);
  Processes peers =
      random.draw_element({stores, cluster.get_instances(), cluster.get_instances(),
                           cluster.get_edges(), cluster.get_control_plane().get_controllers()});
  fault.receivers = take_subset(peers, random);
  if (random.draw_chance(0.5)) std::swap(fault.senders, fault.receivers);
  return fault;
}

Remedy find_remedy(Cluster& cluster, const PartialFault& fault) {
  if (PlacementSearch(cluster, fault, /*uses_controller=*/false).has_placement()) {
    return Remedy::kFailover;
  }
  std::size_t choice_count = 1;
  for (const Process* instance : cluster.get_instances()) {
    if (!find_segment(cluster, *instance)) choice_count *= cluster.get_layout().segments.size();
  }
  for (std::size_t choice = 0; choice < choice_count; ++choice) {
    if (PlacementSearch(cluster, fault, /*uses_controller=*/true, choice).has_placement()) {
      return Remedy::kController;
    }
  }
  return Remedy::kNone;
}

}  // namespace chainkeeper::simulation

#include "control/build_reserves.h"

#include <map>
#include <set>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

using DomainsByBuild = std::map<BuildId, std::set<std::string_view>>;
using Instances = std::vector<const KnownNode*>;
using InstancePredicate = std::function<bool(const KnownNode&)>;

class ReserveSelector {
 public:
  ReserveSelector(ClusterView& view, const Placement& placement)
      : view_(view), placement_(placement) {}

  // Returns whether its reserves are ready.
  bool cover_segment(std::size_t segment) {
    std::map<BuildId, Instances> builds = list_used_builds(segment);
    if (builds.size() < 2) return true;
    bool is_ready = true;
    for (auto& [build, instances] : builds) {
      is_ready &= cover_domain_loss(segment, build, instances);
      is_ready &= cover_cut(segment, build, instances);
    }
    return is_ready;
  }

  void send_commands(CommandSender& sender) {
    for (const KnownNode* instance : view_.instances) {
      if (!instance->is_stand_in() || !may_be_assigned(*instance)) continue;
      stand_ins_[instance->report.stand_in_parent].insert(
          {instance->report.requested_segment, instance->report.version.build});
    }
    for (const KnownNode* instance : view_.instances) {
      const auto found = stand_ins_.find(instance->id);
      if (found == stand_ins_.end() && instance->report.stand_ins.empty()) continue;
      if (stand_ins_[instance->id] == instance->report.stand_ins) continue;
      sender.send_command(instance->id,
                          RunStandIns{view_.get_cluster_id(), stand_ins_[instance->id]});
    }
  }

 private:
  // These three append the reserve to `instances`, which have `build`, and return false until it
  // is ready. In a cluster with one domain, a second process is the best that is possible.
  bool cover_domain_loss(std::size_t segment, BuildId build, Instances& instances) {
    std::set<std::string_view> domains;
    for (const KnownNode* node : instances) domains.insert(node->report.failure_domain);
    const bool has_one_domain = std::ranges::all_of(view_.instances, [&](const KnownNode* node) {
      return node->report.failure_domain == view_.instances.front()->report.failure_domain;
    });
    if ((has_one_domain ? instances.size() : domains.size()) >= 2) return true;
    // A drained node serves only as the last resort, so that its drain can end.
    return add_reserve(segment, build, instances, [&](const KnownNode& node) {
      return (has_one_domain || !domains.contains(node.report.failure_domain)) &&
             (domains.empty() || !view_.is_drained(node.id));
    });
  }

  // An instance that is cut off still reports to the controller, but can replay nothing.
  bool cover_cut(std::size_t segment, BuildId build, Instances& instances) {
    if (!view_.links.has_failed_links() || instances.empty()) return true;
    for (std::size_t partition = 0; partition < view_.spec.layout.partition_count; ++partition) {
      const PartitionReport* report = view_.groups[partition].find_partition_report();
      const auto is_cut_off = [&](const KnownNode* node) {
        return view_.is_cut_off(node->id, segment, partition);
      };
      if (report == nullptr || segment >= report->segments.size() ||
          report->segments[segment].build != build || !std::ranges::all_of(instances, is_cut_off)) {
        continue;
      }
      return add_reserve(segment, build, instances, [&](const KnownNode& node) {
        return !is_cut_off(&node) &&
               !has_child(node, [&](const KnownNode& child) { return is_cut_off(&child); });
      });
    }
    return true;
  }

  // `is_eligible` applies to the reserve, or to the parent of a new stand-in.
  bool add_reserve(std::size_t segment, BuildId build, Instances& instances,
                   const InstancePredicate& is_eligible) {
    const StandIn stand_in{view_.spec.layout.segments[segment].name, build};
    if (const KnownNode* reserve = find_reserve(segment, build, is_eligible)) {
      view_.reserve_instances.emplace_back(segment, reserve);
      instances.push_back(reserve);
      if (reserve->is_stand_in()) stand_ins_[reserve->report.stand_in_parent].insert(stand_in);
      return !reserve->report.loaded_versions.empty();
    }
    const KnownNode* parent = find_parent(stand_in, is_eligible);
    if (parent != nullptr) stand_ins_[parent->id].insert(stand_in);
    return parent == nullptr;
  }

  // Returns the builds that are placed or logged, each with its placed instances.
  std::map<BuildId, Instances> list_used_builds(std::size_t segment) const {
    std::map<BuildId, Instances> builds;
    for (const Candidate& instance : placement_.segments[segment].instances) {
      const KnownNode* node = view_.registry.find_live_node(instance.id);
      if (node != nullptr) builds[node->report.version.build].push_back(node);
    }
    for (const GroupView& group : view_.groups) {
      const PartitionReport* report = group.find_partition_report();
      if (report != nullptr && segment < report->segments.size()) {
        builds.try_emplace(report->segments[segment].build);
      }
    }
    builds.erase(BuildId{});
    return builds;
  }

  bool has_child(const KnownNode& parent, const InstancePredicate& predicate) const {
    return std::ranges::any_of(view_.instances, [&](const KnownNode* node) {
      return node->report.stand_in_parent == parent.id && predicate(*node);
    });
  }

  bool is_taken(const KnownNode* node) const {
    const auto has_node = [&](const SegmentPlacement& segment) {
      return std::ranges::count(segment.instances, node->id, &Candidate::id) > 0;
    };
    return std::ranges::any_of(placement_.segments, has_node) ||
           std::ranges::any_of(view_.reserve_instances,
                               [&](const auto& reserve) { return reserve.second == node; });
  }

  // Returns the oldest eligible instance that is not drained and is preferred, as far as possible.
  // So the choice stays until the instance has reported its new work.
  const KnownNode* find_instance(const InstancePredicate& is_eligible,
                                 const InstancePredicate& is_preferred) const {
    const auto get_rank = [&](const KnownNode* node) {
      return std::tuple(view_.is_drained(node->id), !is_preferred(*node), node->first_report_time);
    };
    const KnownNode* best = nullptr;
    for (const KnownNode* node : view_.instances) {
      if (is_eligible(*node) && (best == nullptr || get_rank(node) < get_rank(best))) best = node;
    }
    return best;
  }

  // A stand-in that its parent has stopped still counts as alive until its timeout. As a reserve it
  // would be restarted, and a running one stopped, in turns.
  bool is_stopped_stand_in(const KnownNode& node) const {
    if (!node.is_stand_in()) return false;
    const KnownNode* parent = view_.registry.find_live_node(node.report.stand_in_parent);
    return parent != nullptr && !parent->report.stand_ins.contains(
                                    {node.report.requested_segment, node.report.version.build});
  }

  const KnownNode* find_reserve(std::size_t segment, BuildId build,
                                const InstancePredicate& is_eligible) const {
    return find_instance(
        [&](const KnownNode& node) {
          return node.report.version.build == build && is_eligible(node) &&
                 view_.get_segment_index(node.report).value_or(segment) == segment &&
                 !view_.has_failed_to_load(node.report) && !is_taken(&node) &&
                 !is_stopped_stand_in(node);
        },
        [](const KnownNode& node) { return !node.report.segment.empty(); });
  }

  const KnownNode* find_parent(const StandIn& stand_in,
                               const InstancePredicate& is_eligible) const {
    const auto has_failed = [&](const KnownNode& node) {
      return view_.has_failed_to_load(node.report);
    };
    return find_instance(
        [&](const KnownNode& node) {
          return node.report.kept_builds.contains(stand_in.build) && is_eligible(node) &&
                 !has_child(node, has_failed);
        },
        [&](const KnownNode& node) { return node.report.stand_ins.contains(stand_in); });
  }

  // One that has failed to load stays too, so that `status` shows why, and it is not tried again.
  bool may_be_assigned(const KnownNode& stand_in) const {
    return std::ranges::any_of(
        std::span(view_.groups).first(view_.spec.layout.partition_count),
        [&](const GroupView& group) {
          const PartitionReport* report = group.find_partition_report();
          if (report == nullptr) return true;
          if (view_.has_failed_to_load(stand_in.report)) {
            return std::ranges::count(report->segments, stand_in.report.version.build,
                                      &SegmentReport::build) > 0;
          }
          return std::ranges::any_of(report->assignment, [&](const std::vector<NodeId>& ids) {
            return contains_node(ids, stand_in.id);
          });
        });
  }

  ClusterView& view_;
  const Placement& placement_;
  std::map<NodeId, std::set<StandIn>> stand_ins_;  // By parent.
};

}  // namespace

bool select_reserve_instances(ClusterView& view, const Placement& placement,
                              CommandSender& sender) {
  ReserveSelector selector(view, placement);
  bool is_ready = true;
  for (std::size_t segment = 0; segment < placement.segments.size(); ++segment) {
    is_ready &= selector.cover_segment(segment);
  }
  selector.send_commands(sender);
  return is_ready;
}

std::vector<const KnownNode*> list_placeable_instances(const ClusterView& view) {
  DomainsByBuild domains;
  std::vector<const KnownNode*> instances;
  for (const KnownNode* instance : view.instances) {
    const NodeReport& report = instance->report;
    if (view.has_failed_to_load(report) || instance->is_stand_in()) continue;
    if (!view.is_drained(instance->id)) instances.push_back(instance);
    for (const BuildId build : report.kept_builds) domains[build].insert(report.failure_domain);
    domains[report.version.build].insert(report.failure_domain);
  }
  const auto is_in_two_domains = [&](const KnownNode* instance) {
    return domains[instance->report.version.build].size() >= 2;
  };
  std::set<std::optional<std::uint8_t>> served_segments;
  for (const KnownNode* instance : instances) {
    if (is_in_two_domains(instance))
      served_segments.insert(view.get_segment_index(instance->report));
  }
  served_segments.erase(std::nullopt);
  served_segments.erase(kUnknownSegment);
  std::erase_if(instances, [&](const KnownNode* instance) {
    if (is_in_two_domains(instance)) return false;
    const std::optional<std::uint8_t> segment = view.get_segment_index(instance->report);
    return segment ? served_segments.contains(segment)
                   : served_segments.size() == view.spec.segments.size();
  });
  return instances;
}

}  // namespace chainkeeper

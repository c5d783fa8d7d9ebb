#include "control/build_reserves.h"

#include <map>
#include <set>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

using DomainsByBuild = std::map<BuildId, std::set<std::string_view>>;

class ReserveSelector {
 public:
  ReserveSelector(ClusterView& view, const Placement& placement)
      : view_(view), placement_(placement) {}

  // Returns whether its reserves are ready.
  bool cover_segment(std::size_t segment) {
    const DomainsByBuild builds = list_used_builds(segment);
    if (builds.size() < 2) return true;
    bool is_ready = true;
    for (const auto& [build, domains] : builds) {
      if (domains.size() >= 2) continue;
      const StandIn stand_in{view_.spec.layout.segments[segment].name, build};
      if (const KnownNode* reserve = find_reserve(segment, build, domains)) {
        view_.reserve_instances.emplace_back(segment, reserve);
        if (reserve->is_stand_in()) stand_ins_[reserve->report.stand_in_parent].insert(stand_in);
        is_ready &= !reserve->report.loaded_versions.empty();
      } else if (const KnownNode* parent = find_parent(stand_in, domains)) {
        stand_ins_[parent->id].insert(stand_in);
        is_ready = false;
      }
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
  // Returns the builds that are placed or logged, each with the domains of its placed instances.
  DomainsByBuild list_used_builds(std::size_t segment) const {
    DomainsByBuild builds;
    for (const Candidate& instance : placement_.segments[segment].instances) {
      const KnownNode* node = view_.registry.find_live_node(instance.id);
      if (node != nullptr) builds[node->report.version.build].insert(node->report.failure_domain);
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

  // A drained node serves only as the last resort, so that its drain can end.
  bool adds_domain(const KnownNode& node, const std::set<std::string_view>& domains) const {
    return !domains.contains(node.report.failure_domain) &&
           (domains.empty() || !view_.is_drained(node.id));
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
  const KnownNode* find_instance(const std::function<bool(const KnownNode&)>& is_eligible,
                                 const std::function<bool(const KnownNode&)>& is_preferred) const {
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
                                const std::set<std::string_view>& domains) const {
    return find_instance(
        [&](const KnownNode& node) {
          return node.report.version.build == build && adds_domain(node, domains) &&
                 view_.get_segment_index(node.report).value_or(segment) == segment &&
                 !view_.has_failed_to_load(node.report) && !is_taken(&node) &&
                 !is_stopped_stand_in(node);
        },
        [](const KnownNode& node) { return !node.report.segment.empty(); });
  }

  const KnownNode* find_parent(const StandIn& stand_in,
                               const std::set<std::string_view>& domains) const {
    const auto has_failed_child = [&](const KnownNode& parent) {
      return std::ranges::any_of(view_.instances, [&](const KnownNode* node) {
        return node->report.stand_in_parent == parent.id && view_.has_failed_to_load(node->report);
      });
    };
    return find_instance(
        [&](const KnownNode& node) {
          return node.report.kept_builds.contains(stand_in.build) && adds_domain(node, domains) &&
                 !has_failed_child(node);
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

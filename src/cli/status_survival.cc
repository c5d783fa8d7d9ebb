#include "cli/status_survival.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/status_failure_load.h"
#include "control/power_cut_survival.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

using NodePredicate = std::function<bool(const NodeStatus&)>;

// Returns whether the voters for which `remains` holds can confirm a change: one of them must reach
// a majority whose disks work.
bool has_durable_quorum(const ClusterStatus& status, const GroupStatus& group,
                        const NodePredicate& remains) {
  const auto is_running = [&](const NodeId& id) {
    const NodeStatus* node = status.find_node(id);
    return node != nullptr && node->state != NodeState::kDead && remains(*node);
  };
  const auto is_linked = [&](const NodeId& first, const NodeId& second) {
    return std::ranges::none_of(status.failed_links, [&](const LinkStatus& link) {
      return link.is_cut() && std::minmax(link.node, link.peer) == std::minmax(first, second);
    });
  };
  return std::ranges::any_of(group.voters, [&](const NodeId& leader) {
    return is_running(leader) && has_majority(group.voters, [&](const NodeId& voter) {
             return is_running(voter) && status.find_node(voter)->disk.is_working() &&
                    is_linked(leader, voter);
           });
  });
}

std::optional<std::string> find_group_obstacle(const ClusterStatus& status,
                                               const SiteGetter& get_site) {
  for (const GroupStatus& group : status.groups) {
    const std::string name = status.layout->format_group(group.group);
    if (!has_durable_quorum(status, group, [](const NodeStatus&) { return true; }))
      return name + " has no majority";
    for (const NodeId& voter : group.voters) {
      const NodeStatus* lost_node = status.find_node(voter);
      if (lost_node == nullptr) continue;
      const std::string site = get_site(*lost_node);
      const auto remains = [&](const NodeStatus& node) { return get_site(node) != site; };
      if (!has_durable_quorum(status, group, remains))
        return fmt::format("{} needs {}", name, site);
    }
  }
  return std::nullopt;
}

bool is_usable_instance(const NodeStatus& node) {
  return node.role == NodeRole::kInstance && node.state <= NodeState::kInUse &&
         (node.state == NodeState::kInUse || node.error.empty());
}

// Each segment whose instances are all at the lost site needs a spare from elsewhere.
std::optional<std::string> find_segment_obstacle(const ClusterStatus& status,
                                                 const SiteGetter& get_site) {
  std::vector<std::map<std::string, std::size_t>> segment_sites(status.segments.size());
  std::map<std::string, std::size_t> spare_counts;
  std::size_t spare_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (!is_usable_instance(node)) continue;
    if (!node.segment_index) {
      ++spare_counts[get_site(node)];
      ++spare_count;
    } else if (*node.segment_index < segment_sites.size()) {
      ++segment_sites[*node.segment_index][get_site(node)];
    }
  }
  for (std::size_t index = 0; index < segment_sites.size(); ++index) {
    const std::string& name = status.layout->segments.at(index).name;
    if (segment_sites[index].empty()) return name + " has no instance";
    if (segment_sites[index].size() > 1) continue;
    const std::string& site = segment_sites[index].begin()->first;
    if (++spare_counts[site] > spare_count) return fmt::format("{} needs {}", name, site);
  }
  return std::nullopt;
}

// After the loss of a site, each group needs a link from a voter to an instance of each segment
// that uses the group, or to a spare.
std::optional<std::string> find_link_obstacle(const ClusterStatus& status,
                                              const SiteGetter& get_site) {
  std::set<std::pair<NodeId, NodeId>> cut_links;
  for (const LinkStatus& link : status.failed_links) {
    if (link.is_cut()) cut_links.insert({{link.node, link.peer}, {link.peer, link.node}});
  }
  if (cut_links.empty()) return std::nullopt;
  std::map<NodeId, std::string> sites;  // Of the live nodes.
  for (const NodeStatus& node : status.nodes) {
    if (node.state != NodeState::kDead) sites[node.id] = get_site(node);
  }
  // Returns the sites without which no such link remains, or nothing if there is none now.
  const auto list_needed_sites = [&](const GroupStatus& group, std::size_t segment) {
    std::optional<std::set<std::string>> needed;
    for (const NodeStatus& node : status.nodes) {
      if (needed && needed->empty()) break;
      if (!is_usable_instance(node) || node.segment_index.value_or(segment) != segment) continue;
      for (const NodeId& voter : group.voters) {
        if (!sites.contains(voter) || cut_links.contains({voter, node.id})) continue;
        const std::set<std::string> ends{sites.at(voter), sites.at(node.id)};
        if (!needed) needed = ends;
        std::erase_if(*needed, [&](const std::string& site) { return !ends.contains(site); });
      }
    }
    return needed;
  };
  for (std::size_t index = 0; index < status.segments.size(); ++index) {
    const SegmentConfig& segment = status.layout->segments.at(index);
    const std::vector<GroupId> shards = status.layout->list_shards(segment);
    for (const GroupStatus& group : status.groups) {
      if (!group.group.is_partition() && std::ranges::count(shards, group.group) == 0) continue;
      const auto needed = list_needed_sites(group, index);
      if (needed && needed->empty()) continue;
      return fmt::format("{} reaches {} {}", status.layout->format_group(group.group), segment.name,
                         needed ? "only with " + *needed->begin() : "on no link");
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_site_obstacle(const ClusterStatus& status,
                                              const SiteGetter& get_site, const FailureLoad& load) {
  if (auto obstacle = find_group_obstacle(status, get_site)) return obstacle;
  if (auto obstacle = find_segment_obstacle(status, get_site)) return obstacle;
  if (auto obstacle = find_link_obstacle(status, get_site)) return obstacle;
  if (load.percent < 100) return std::nullopt;
  return fmt::format("without {}, {} would need {:.0f}% of a CPU", load.lost_site, load.node_name,
                     load.percent);
}

std::string describe_node_host(const NodeStatus& node) {
  const std::string address = to_string(node.id.address);
  return "host " + address.substr(0, address.rfind(':'));
}

std::string describe_node_domain(const NodeStatus& node) { return "domain " + node.failure_domain; }

}  // namespace

Json make_survival_json(const ClusterStatus& status) {
  const FailureLoad host_load = predict_failure_load(status, describe_node_host);
  const FailureLoad domain_load = predict_failure_load(status, describe_node_domain);
  Json survival{{"obstacles", Json::object()},
                {"load_percent",
                 {{"any_host", std::lround(host_load.percent)},
                  {"any_domain", std::lround(domain_load.percent)}}}};
  for (const auto& [failure, obstacle] :
       {std::pair("any_host", find_site_obstacle(status, describe_node_host, host_load)),
        std::pair("any_domain", find_site_obstacle(status, describe_node_domain, domain_load)),
        std::pair("power_cut", find_power_cut_obstacle(status))}) {
    survival[failure] = !obstacle;
    if (obstacle) survival["obstacles"][failure] = *obstacle;
  }
  return survival;
}

std::string format_survival(const Json& survival) {
  constexpr std::array kFailures{std::pair("any_host", "any host"),
                                 std::pair("any_domain", "any domain"),
                                 std::pair("power_cut", "a power cut")};
  std::vector<std::string> parts;
  for (const auto& [key, name] : kFailures) {
    const std::string obstacle = survival.at("obstacles").value(key, "");
    parts.push_back(obstacle.empty() ? fmt::format("{}: yes", name)
                                     : fmt::format("{}: no ({})", name, obstacle));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace chainkeeper

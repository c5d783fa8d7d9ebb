#include "cli/status_survival.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/status_failure_load.h"

namespace chainkeeper {
namespace {

std::vector<const NodeStatus*> list_live_voters(const ClusterStatus& status,
                                                const GroupStatus& group) {
  std::vector<const NodeStatus*> voters;
  for (const NodeId& id : group.voters) {
    const NodeStatus* node = status.find_node(id);
    if (node != nullptr && node->state != NodeState::kDead) voters.push_back(node);
  }
  return voters;
}

std::optional<std::string> find_group_obstacle(const ClusterStatus& status,
                                               const SiteGetter& get_site) {
  for (const GroupStatus& group : status.groups) {
    const std::vector<const NodeStatus*> voters = list_live_voters(status, group);
    const std::size_t majority_count = group.voters.size() / 2 + 1;
    const std::string name = status.layout->format_group(group.group);
    if (voters.size() < majority_count) return name + " has no majority";
    std::map<std::string, std::size_t> counts;
    for (const NodeStatus* voter : voters) {
      const std::string site = get_site(*voter);
      if (voters.size() - ++counts[site] < majority_count)
        return fmt::format("{} needs {}", name, site);
    }
  }
  return std::nullopt;
}

// Each segment whose instances are all at the lost site needs a spare from elsewhere.
std::optional<std::string> find_segment_obstacle(const ClusterStatus& status,
                                                 const SiteGetter& get_site) {
  std::vector<std::map<std::string, std::size_t>> segment_sites(status.segments.size());
  std::map<std::string, std::size_t> spare_counts;
  std::size_t spare_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (node.role != NodeRole::kInstance || node.state > NodeState::kInUse) continue;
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

std::optional<std::string> find_site_obstacle(const ClusterStatus& status,
                                              const SiteGetter& get_site, const FailureLoad& load) {
  if (auto obstacle = find_group_obstacle(status, get_site)) return obstacle;
  if (auto obstacle = find_segment_obstacle(status, get_site)) return obstacle;
  if (load.percent < 100) return std::nullopt;
  return fmt::format("without {}, {} would need {:.0f}% of a CPU", load.lost_site, load.node_name,
                     load.percent);
}

std::optional<std::string> find_power_cut_obstacle(const ClusterStatus& status) {
  const auto has_disk = [](const NodeStatus* node) {
    return node->disk.flush_count > 0 && !node->disk.has_failed;
  };
  for (const GroupStatus& group : status.groups) {
    const std::size_t disk_count = std::ranges::count_if(list_live_voters(status, group), has_disk);
    if (disk_count > group.voters.size() / 2) continue;
    return fmt::format("{} has {} working disks for {} replicas",
                       status.layout->format_group(group.group), disk_count, group.voters.size());
  }
  return std::nullopt;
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

#include "control/link_view.h"

#include <algorithm>

#include "protocol/report_schedule.h"

namespace chainkeeper {
namespace {

// Returns the live node that has the transport `id`, or nullptr.
const KnownNode* find_owner(const NodeRegistry& registry,
                            const std::map<NodeId, NodeId>& gateways_by_worker, const NodeId& id) {
  const auto gateway = gateways_by_worker.find(id);
  return registry.find_live_node(gateway == gateways_by_worker.end() ? id : gateway->second);
}

}  // namespace

LinkView::LinkView(const NodeRegistry& registry) {
  constexpr Duration kMinFaultDuration = 500ms;
  bool has_dead_node = false;
  std::map<NodeId, NodeId> gateways_by_worker;
  for (const auto& [id, node] : registry.get_nodes()) {
    has_dead_node |= !node.is_alive;
    for (const NodeId& worker : node.report.gateway.worker_ids) gateways_by_worker[worker] = id;
  }
  for (const auto& [id, node] : registry.get_nodes()) {
    if (!node.is_alive) continue;
    if (has_dead_node) add_unreported_nodes(registry, node);
    for (const FailedLink& link : node.report.failed_links) {
      const KnownNode* peer = find_owner(registry, gateways_by_worker, link.peer);
      // A peer that has not reported since the link failed may be dead.
      if (peer == nullptr || link.duration < kMinFaultDuration ||
          peer->report_time < node.report_time - link.duration / 2) {
        continue;
      }
      failed_links_.try_emplace(std::minmax(id, peer->id), LinkStatus{id, peer->id, link.fault});
    }
  }
}

std::vector<LinkStatus> LinkView::list_failed_links() const {
  std::vector<LinkStatus> links;
  links.reserve(failed_links_.size());
  for (const auto& [ends, link] : failed_links_) links.push_back(link);
  return links;
}

bool LinkView::is_cut(const NodeId& first, const NodeId& second) const {
  const auto found = failed_links_.find(std::minmax(first, second));
  return found != failed_links_.end() && found->second.is_cut();
}

void LinkView::add_unreported_nodes(const NodeRegistry& registry, const KnownNode& witness) {
  for (const auto& [id, silence] : witness.report.peer_silences) {
    const auto found = registry.get_nodes().find(id);
    if (found != registry.get_nodes().end() && !found->second.is_alive &&
        witness.report_time - silence > found->second.report_time + kMaxReportInterval) {
      unreported_nodes_.insert(id);
    }
  }
}

}  // namespace chainkeeper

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

// Returns whether `witness` has heard `node` since that would have had to report.
bool was_heard_later(const KnownNode& node, const KnownNode& witness, Duration silence) {
  return !node.is_alive && witness.report_time - silence > node.report_time + kMaxReportInterval;
}

}  // namespace

LinkView::LinkView(const NodeRegistry& registry) {
  constexpr Duration kMinFaultDuration = 500ms;
  bool has_dead_node = false;
  bool has_live_store = false;
  std::map<NodeId, NodeId> gateways_by_worker;
  for (const auto& [id, node] : registry.get_nodes()) {
    has_dead_node |= !node.is_alive;
    has_live_store |= node.is_alive && node.report.role == NodeRole::kStore;
    for (const NodeId& worker : node.report.gateway.worker_ids) gateways_by_worker[worker] = id;
  }
  if (has_dead_node || !has_live_store) add_stores_of_gateways(registry);
  for (const auto& [id, node] : registry.get_nodes()) {
    if (!node.is_alive) continue;
    if (has_dead_node && node.report.role != NodeRole::kGateway)
      add_unreported_nodes(registry, node);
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
    if (found != registry.get_nodes().end() && was_heard_later(found->second, witness, silence))
      unreported_nodes_.insert(id);
  }
}

// A gateway knows store nodes only by their addresses, where it hears the latest process.
void LinkView::add_stores_of_gateways(const NodeRegistry& registry) {
  std::map<SocketAddress, const KnownNode*> latest_nodes;
  for (const auto& [id, node] : registry.get_nodes()) {
    const KnownNode*& latest = latest_nodes[id.address];
    if (latest == nullptr || node.report_time > latest->report_time) latest = &node;
  }
  for (const auto& [id, gateway] : registry.get_nodes()) {
    if (!gateway.is_alive || gateway.report.role != NodeRole::kGateway) continue;
    for (const auto& [store, silence] : gateway.report.peer_silences) {
      const auto found = latest_nodes.find(store.address);
      if (found == latest_nodes.end()) {
        has_unknown_store_ = true;
      } else if (!found->second->has_exited && was_heard_later(*found->second, gateway, silence)) {
        unreported_nodes_.insert(found->second->id);
      }
    }
  }
}

}  // namespace chainkeeper

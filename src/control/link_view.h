#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "control/node_registry.h"

namespace chainkeeper {

struct LinkStatus {
  NodeId node;  // The end that reports it.
  NodeId peer;
  LinkFault fault = LinkFault::kSilent;

  // Returns whether the failure keeps messages from passing.
  bool is_cut() const { return fault != LinkFault::kDatagramsBlocked; }
};

// What the live nodes report about their links.
class LinkView {
 public:
  explicit LinkView(const NodeRegistry& registry);

  // Returns each link between live nodes that has been failed for longer than a failover takes.
  std::vector<LinkStatus> list_failed_links() const;
  // Returns whether such a failure keeps messages from passing.
  bool is_cut(const NodeId& first, const NodeId& second) const;
  bool has_failed_links() const { return !failed_links_.empty(); }

  // Returns whether `node` sends the controller no reports, although another node hears it.
  bool is_unreported(const NodeId& node) const { return unreported_nodes_.contains(node); }
  const std::set<NodeId>& get_unreported_nodes() const { return unreported_nodes_; }
  // Returns whether a gateway hears a store node at an address that the controller does not know.
  bool has_unknown_store() const { return has_unknown_store_; }

 private:
  void add_stores_of_gateways(const NodeRegistry& registry);
  void add_unreported_nodes(const NodeRegistry& registry, const KnownNode& witness);

  std::map<std::pair<NodeId, NodeId>, LinkStatus> failed_links_;  // The lower ID comes first.
  std::set<NodeId> unreported_nodes_;
  bool has_unknown_store_ = false;
};

}  // namespace chainkeeper

#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "control/cluster_view.h"
#include "control/command_sender.h"
#include "protocol/remote_links.h"

namespace chainkeeper {

// Gives a stalled group a replica on another store node if none of its own reaches the peers that
// the traffic needs. The group's LeaderSelector then moves the leadership there, and refuses to
// move it back until the links work again. No state is copied before the node has verified its
// links.
class FallbackReplicas {
 public:
  explicit FallbackReplicas(Transport& transport);

  // Returns the node for each such group, by its position in ClusterView::groups.
  std::map<std::size_t, NodeId> select_nodes(const ClusterView& view, MonotonicTime now);
  RemoteLinks& get_remote_links() { return remote_links_; }

 private:
  struct Fallback {
    NodeId node;
    MonotonicTime need_time;  // When the group last stalled, or was led by `node`.
  };

  // Returns a result of find_node once the leader has stayed cut off in a later report.
  std::optional<NodeId> confirm_node(const ClusterView& view, const GroupView& group,
                                     MonotonicTime now);
  std::optional<NodeId> find_node(const ClusterView& view, const GroupView& group,
                                  MonotonicTime now);

  RemoteLinks remote_links_;
  std::optional<std::size_t> search_width_;  // Of the current round.
  std::map<GroupId, Fallback> fallbacks_;
  std::map<GroupId, Fallback> proposals_;  // Not yet confirmed.
};

// Tells the members of each group about the clients that report waiting for it, because such a
// client may reach none of them.
void relay_waiting_clients(const ClusterView& view, CommandSender& sender);

}  // namespace chainkeeper

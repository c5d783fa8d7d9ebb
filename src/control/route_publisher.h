#pragma once

#include <vector>

#include "control/cluster_view.h"
#include "control/command_sender.h"

namespace chainkeeper {

// Tells store nodes where every group is, and instances where their segment's shards are.
class RoutePublisher {
 public:
  // Returns whether every node has the current routes.
  bool publish_routes(const ClusterView& view, CommandSender& sender, MonotonicTime now);

 private:
  struct RouteMessage {
    std::uint64_t revision = 0;
    SharedBytes bytes;
  };

  static RouteMessage make_message(const ClusterView& view, std::vector<GroupRoute> routes,
                                   std::uint32_t instance_count = 0);
  std::vector<GroupRoute> observe_routes(const ClusterView& view) const;
  void encode_routes(const ClusterView& view);

  std::vector<GroupRoute> routes_;              // Parallel to ClusterView::groups.
  std::vector<std::uint32_t> instance_counts_;  // By segment.
  RouteMessage store_message_;
  RouteMessage change_message_;  // For the store nodes that are at `base_revision_`.
  std::uint64_t base_revision_ = 0;
  std::vector<RouteMessage> instance_messages_;  // By segment.
  MonotonicTime next_change_time_;
};

}  // namespace chainkeeper

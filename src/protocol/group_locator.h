#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "net/node.h"
#include "protocol/types.h"

namespace chainkeeper {

// To any store node of the cluster.
struct LocateGroup {
  static constexpr DatagramType kType = DatagramType::kLocateGroup;
  std::uint64_t cluster_id = 0;
  GroupId group;
};

struct GroupLocation {
  static constexpr DatagramType kType = DatagramType::kGroupLocation;
  std::uint64_t cluster_id = 0;
  GroupId group;
  Generation generation = 0;
  std::uint64_t term = 0;  // 0 if the sender is not a member, and `members` is only a hint.
  NodeId leader;           // Set only by the leader itself, once it is ready.
  std::vector<NodeId> members;
  bool is_following = false;  // The sender is a follower, and has a live leader in `term`.
};

// Finds the leaders of groups by asking store nodes, so it works while the controller is down.
class GroupLocator {
 public:
  GroupLocator(Transport& transport, std::uint64_t cluster_id)
      : transport_(transport), cluster_id_(cluster_id) {}

  // Adds store nodes to ask.
  void add_seeds(const std::vector<SocketAddress>& seeds);
  void add_routes(const std::vector<GroupRoute>& routes);

  // Returns the newest location that a leader has announced. Its `leader` is empty if none has.
  const GroupLocation& get_location(const GroupId& group) { return groups_[group].location; }

  // Asks for the leader of `group`, at a limited rate. Call it for as long as a reply is overdue.
  void refresh(const GroupId& group, MonotonicTime now);

  // Returns true if the group has a new leader, or the same one in a new term.
  bool handle_location(const GroupLocation& location);

 private:
  struct Group {
    GroupLocation location;
    std::vector<NodeId> hinted_members;
    MonotonicTime first_query_time;  // Of the current series.
    MonotonicTime next_query_time;
    Duration confirmed_interval{};  // Grows while the answers confirm the known leader.
    bool is_confirmed = false;      // Since the last query.
    std::size_t next_member = 0;
    std::optional<MonotonicTime> unresolved_time;  // Of the first query since a leader was named.
  };

  static void confirm_leader(Group& group);
  bool query_next_follower(Group& group);

  Transport& transport_;
  std::uint64_t cluster_id_;
  std::map<GroupId, Group> groups_;
  std::vector<SocketAddress> seeds_;
  std::size_t next_seed_ = 0;
};

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "net/node.h"
#include "protocol/link_health.h"
#include "protocol/probe_queue.h"

namespace chainkeeper {

// To any store node of the cluster.
struct LocateGroup {
  static constexpr DatagramType kType = DatagramType::kLocateGroup;
  static constexpr bool kMaySharePacket = true;
  std::uint64_t cluster_id = 0;
  GroupId group;
};

// The new leader of a shard also sends it, unasked, to the shard's clients.
struct GroupLocation {
  static constexpr DatagramType kType = DatagramType::kGroupLocation;
  static constexpr bool kMaySharePacket = true;
  std::uint64_t cluster_id = 0;
  GroupId group;
  Generation generation = 0;
  std::uint64_t term = 0;  // 0 if the sender is not a member, and `members` is only a hint.
  NodeId leader;           // Set only by the leader itself, once it is ready.
  std::vector<NodeId> members;
  bool is_following = false;  // The sender is a follower, and has a live leader in `term`.
};

// The same exchange for a client whose data takes the stream, if datagrams do not pass.
struct StreamLocateGroup {
  static constexpr MessageType kType = MessageType::kStreamLocateGroup;
  LocateGroup query;
};

struct StreamGroupLocation {
  static constexpr MessageType kType = MessageType::kStreamGroupLocation;
  GroupLocation location;
  bool is_leader_late = false;  // The sender's own messages to its leader wait in a queue.
};

// To the members of a group whose answer is long overdue. They then check their links to the
// client.
struct ClientWaiting {
  static constexpr DatagramType kType = DatagramType::kClientWaiting;
  static constexpr bool kMaySharePacket = true;
  std::uint64_t cluster_id = 0;
  GroupId group;
  std::uint64_t client_incarnation = 0;
  Channel channel = Channel::kStream;
};

// A ClientWaiting that a follower or the controller passes on to a member which the client may be
// unable to reach.
struct RelayedClientWaiting {
  static constexpr MessageType kType = MessageType::kRelayedClientWaiting;
  GroupId group;
  PeerLink client;
};

// Finds the leaders of groups by asking store nodes, so it works while the controller is down.
class GroupLocator {
 public:
  GroupLocator(Transport& transport, std::uint64_t cluster_id)
      : transport_(transport), cluster_id_(cluster_id) {}

  // Lengthens the intervals of queries and notices, so that `client_count` clients of one group
  // together send it a bounded number per second. Otherwise an overloaded group would get more
  // queries the later it answers, and never recover.
  void set_client_count(std::size_t client_count);
  Duration get_min_interval() const { return min_interval_; }

  // Adds store nodes to ask.
  void add_seeds(const std::vector<SocketAddress>& seeds);
  // Replaces them, unless `seeds` is empty. Each dead one would delay the search for a leader.
  void set_seeds(const std::vector<SocketAddress>& seeds);
  void add_routes(const std::vector<GroupRoute>& routes);

  // Returns the newest location that a leader has announced. Its `leader` is empty if none has.
  const GroupLocation& get_location(const GroupId& group) { return groups_[group].location; }
  // Returns the members that the leader or any hint has named.
  std::set<NodeId> list_members(const GroupId& group) { return groups_[group].list_members(); }

  // The caller must limit the rate of these.
  void send_stream_query(const NodeId& member, const GroupId& group) {
    transport_.send_message(member, StreamLocateGroup{{cluster_id_, group}});
  }

  // Asks for the leader of `group`, at a limited rate. Call it for as long as a reply is overdue.
  void refresh(const GroupId& group, MonotonicTime now);

  // Call it with `refresh` if traffic waits for `group`, whose last answer came on `channel` at
  // `progress_time`. A leader that cannot reach this client then hands over to one that can.
  void record_wait(const GroupId& group, Channel channel, MonotonicTime progress_time,
                   MonotonicTime now);
  // The same for a failed link that traffic will need, but may not be waiting for yet.
  void notify_members(const GroupId& group, Channel channel, MonotonicTime progress_time,
                      MonotonicTime now);
  bool is_stalled(const GroupId& group, MonotonicTime now) const;
  std::vector<StalledGroup> list_stalled_groups(MonotonicTime now) const;

  // Returns true if the group has a new leader, or the same one in a new term.
  bool handle_location(const GroupLocation& location);

  // Sends the queries and notices that the budget allows. Returns the next deadline.
  MonotonicTime poll(MonotonicTime now);

 private:
  static constexpr Duration kMinQueryInterval = 4ms;

  struct Group {
    GroupLocation location;
    std::vector<NodeId> hinted_members;
    MonotonicTime first_query_time;  // Of the current series.
    MonotonicTime query_time;
    MonotonicTime next_query_time;
    Duration confirmed_interval{};  // Grows while the answers confirm the known leader.
    bool is_confirmed = false;      // Since the last query.
    std::size_t next_member = 0;
    int queued_query_count = 0;
    std::optional<MonotonicTime> unresolved_time;  // Of the first query since a leader was named.
    Channel channel = Channel::kStream;
    MonotonicTime stall_start;
    MonotonicTime stall_end;  // Unless record_wait is called again.
    MonotonicTime next_notice_time;
    Channel notice_channel = Channel::kStream;

    std::set<NodeId> list_members() const;
  };

  static void confirm_leader(Group& group);
  bool query_next_follower(Group& group);
  void send_notice(const SocketAddress& peer, const GroupId& group_id, MonotonicTime now);

  Transport& transport_;
  std::uint64_t cluster_id_;
  Duration min_interval_ = kMinQueryInterval;
  std::map<GroupId, Group> groups_;
  std::vector<SocketAddress> seeds_;
  std::size_t next_seed_ = 0;
  ProbeQueue queries_{{.turn_interval = 2ms}};
  ProbeQueue notices_{{.turn_interval = 2ms}};
};

}  // namespace chainkeeper

#include <gtest/gtest.h>

#include "protocol/group_locator.h"

namespace chainkeeper {
namespace {

constexpr std::uint64_t kClusterId = 7;

class QueryRecorder : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override {}
  void send_encoded_datagram(const SocketAddress& to, ByteView) override { queries.push_back(to); }
  void disconnect(const NodeId&) override {}

  std::vector<SocketAddress> queries;

 private:
  NodeId id_{1};
};

class GroupLocatorBackoffTest : public testing::Test {
 protected:
  GroupLocatorBackoffTest() { locator.add_routes({{group, members}}); }

  // Refreshes every millisecond, and returns the addresses that were asked. As in a store node,
  // only the leader names itself.
  std::vector<SocketAddress> run(Duration duration, const std::optional<NodeId>& answered_leader) {
    transport.queries.clear();
    std::size_t answer_count = 0;
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      locator.refresh(group, now);
      locator.poll(now);
      for (; answered_leader && answer_count < transport.queries.size(); ++answer_count) {
        const bool is_leader = transport.queries[answer_count] == answered_leader->address;
        locator.handle_location({.cluster_id = kClusterId,
                                 .group = group,
                                 .term = 1,
                                 .leader = is_leader ? *answered_leader : NodeId{},
                                 .members = members,
                                 .is_following = !is_leader && !answered_leader->is_empty()});
      }
    }
    return transport.queries;
  }

  const GroupId group = GroupId::for_partition(0);
  const std::vector<NodeId> members{{2, {1, 2}}, {3, {1, 3}}, {4, {1, 4}}};
  QueryRecorder transport;
  GroupLocator locator{transport, kClusterId};
  MonotonicTime now{100s};
};

TEST_F(GroupLocatorBackoffTest, RarelyAsksAboutASlowLeaderAndNeverAsksThatLeader) {
  run(2s, members[0]);
  const std::vector<SocketAddress> queries = run(1s, members[0]);
  EXPECT_EQ(queries.size(), 25);
  EXPECT_EQ(std::ranges::count(queries, members[0].address), 0);
}

TEST_F(GroupLocatorBackoffTest, AsksTwiceASecondDuringALongWait) {
  const MonotonicTime progress_time = now - 10s;
  int round_count = 0;
  while (now < progress_time + 12s) {
    locator.record_wait(group, Channel::kDatagrams, progress_time, now);
    locator.poll(now);  // Sends the notices.
    round_count += run(1ms, std::nullopt).empty() ? 0 : 1;
  }
  EXPECT_EQ(round_count, 4);
}

TEST_F(GroupLocatorBackoffTest, AsksOftenIfRepliesAreRarelyOverdue) {
  for (int count = 0; count < 100; ++count) {
    run(10ms, members[0]);
    now += 200ms;
  }
  EXPECT_GE(run(20ms, std::nullopt).size(), 4 * members.size());
}

TEST_F(GroupLocatorBackoffTest, AsksEveryMemberAfterAnUnansweredQuery) {
  run(2s, members[0]);
  EXPECT_GT(std::ranges::count(run(100ms, std::nullopt), members[0].address), 0);
}

TEST_F(GroupLocatorBackoffTest, AsksOftenDuringAnElection) {
  run(2s, members[0]);
  run(40ms, NodeId{});
  EXPECT_GE(run(20ms, NodeId{}).size(), 4 * members.size());
}

TEST_F(GroupLocatorBackoffTest, AsksOtherStoreNodesOnlyWhenTheMembersNameNoLeader) {
  const SocketAddress seed{1, 9};
  locator.add_seeds({seed});
  EXPECT_EQ(std::ranges::count(run(2s, members[0]), seed), 0);
  EXPECT_GT(std::ranges::count(run(1s, std::nullopt), seed), 0);
}

TEST_F(GroupLocatorBackoffTest, AsksNoStoreNodeThatALaterListOmits) {
  const SocketAddress dead_seed{1, 9};
  const SocketAddress live_seed{1, 10};
  locator.set_seeds({dead_seed});
  locator.set_seeds({live_seed});
  const auto addresses = run(3s, std::nullopt);
  EXPECT_EQ(std::ranges::count(addresses, dead_seed), 0);
  EXPECT_GT(std::ranges::count(addresses, live_seed), 0);
}

}  // namespace
}  // namespace chainkeeper

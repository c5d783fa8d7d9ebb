#include "protocol/probe_queue.h"

#include <algorithm>
#include <map>
#include <random>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(ProbeQueueTest, SendsRequestsOfOnePeerInOneTurnAndEachOnce) {
  ProbeQueue queue({.turn_interval = 1ms});
  for (const int partition : {2, 0, 2, 1})
    queue.request_probe({1, 1}, GroupId::for_partition(partition));

  std::vector<std::vector<GroupId>> turns;
  const MonotonicTime deadline =
      queue.poll(MonotonicTime{}, [&](const SocketAddress&, std::span<const GroupId> groups) {
        turns.emplace_back(groups.begin(), groups.end());
      });

  const std::vector<std::vector<GroupId>> expected_turns{
      {GroupId::for_partition(2), GroupId::for_partition(0), GroupId::for_partition(1)}};
  EXPECT_EQ(turns, expected_turns);
  EXPECT_EQ(deadline, MonotonicTime::max());
}

TEST(ProbeQueueTest, RequestsThatAreNoLongerNeededTakeNoTurn) {
  ProbeQueue queue({.turn_interval = 1ms, .burst_turn_count = 1});
  for (std::uint32_t peer = 0; peer < 800; ++peer)
    queue.request_probe({peer, 1}, GroupId::for_partition(peer));

  std::vector<std::uint32_t> peers;
  queue.poll(
      MonotonicTime{},
      [&](const SocketAddress& peer, std::span<const GroupId>) { peers.push_back(peer.ip); },
      [](const GroupId& group) { return group.index >= 798; });

  EXPECT_EQ(peers, std::vector<std::uint32_t>{798});
}

TEST(ProbeQueueTest, BoundsRateAndWaitForRandomRequests) {
  constexpr ProbeBudget kBudget{.turn_interval = 1ms, .burst_turn_count = 16, .groups_per_turn = 4};
  for (int seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const int peer_count = 1 + static_cast<int>(random() % 100);
    const int groups_per_peer = 1 + static_cast<int>(random() % 20);
    const Duration max_wait = (peer_count * ((groups_per_peer + 3) / 4 + 1)) * 1ms;
    ProbeQueue queue(kBudget);
    std::map<std::pair<SocketAddress, GroupId>, MonotonicTime> request_times;
    std::vector<MonotonicTime> turn_times;
    for (MonotonicTime now{}; now < MonotonicTime{2s}; now += 1ms) {
      const bool is_quiet = now.time_since_epoch() % 1s >= 300ms;
      for (std::size_t count = is_quiet ? 0 : random() % 50; count > 0; --count) {
        const SocketAddress peer{static_cast<std::uint32_t>(random() % peer_count), 1};
        const GroupId group = GroupId::for_partition(random() % groups_per_peer);
        queue.request_probe(peer, group);
        request_times.try_emplace({peer, group}, now);
      }
      queue.poll(now, [&](const SocketAddress& peer, std::span<const GroupId> groups) {
        turn_times.push_back(now);
        EXPECT_LE(groups.size(), kBudget.groups_per_turn);
        for (const GroupId& group : groups) {
          EXPECT_LE(now - request_times.at({peer, group}), max_wait) << "seed " << seed;
          request_times.erase({peer, group});
        }
      });
    }
    EXPECT_TRUE(request_times.empty()) << "seed " << seed;
    for (const Duration period : {0ms, 10ms, 200ms}) {
      for (auto first = turn_times.begin(); first != turn_times.end(); ++first) {
        ASSERT_LE(std::ranges::upper_bound(turn_times, *first + period) - first,
                  kBudget.burst_turn_count + period / kBudget.turn_interval);
      }
    }
  }
}

}  // namespace
}  // namespace chainkeeper

// A repair shares each store node's slow link with the traffic.
#include <algorithm>
#include <array>
#include <optional>
#include <random>
#include <set>
#include <tuple>

#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

// Its first packets give each partition 1.5 MB of state.
class LargeStateFunction final : public Function {
 public:
  explicit LargeStateFunction(TableSetup& setup) : rows_(setup, "rows") {}

  void process_packet(const Packet& packet, Context& /*context*/) override {
    constexpr std::uint64_t kPacketCount = 200;
    constexpr std::uint64_t kRowsPerPacket = 30;
    if (packet.sequence >= kPacketCount) return;
    for (std::uint64_t index = 0; index < kRowsPerPacket; ++index) {
      rows_.find_or_insert(packet.sequence * kRowsPerPacket + index)->front() = 1;
    }
  }

 private:
  Table<std::uint64_t, std::array<std::uint64_t, 30>> rows_;
};

class SlowLinkTest : public Scenario {
 protected:
  struct RepairResult {
    Duration duration{};
    Duration median_delay{};
    Duration max_delay{};
    std::size_t repeated_part_count = 0;
  };

  SlowLinkTest() {
    settings.registry.push_back(
        {.name = "large_state", .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
           return [](TableSetup& setup, std::uint32_t) {
             return std::make_unique<LargeStateFunction>(setup);
           };
         }});
    settings.function_types = {"large_state", "digest"};
    settings.partition_count = 6;
    settings.clock_mode = ClockMode::kCapture;  // An outcome then has the time of its submission.
  }

  // Replaces a store node, and measures until every group is redundant again.
  RepairResult measure_repair(int mbits_per_second) {
    Cluster& cluster = start_cluster();
    cluster.run_for(4s);
    for (Process* store : cluster.get_stores()) store->limit_send_rate(mbits_per_second);
    observe<Pieces>([this](const Envelope& envelope, const Pieces& pieces) {
      if (pieces.probed_attempt != 0) return;  // The answer to a probe has no pieces.
      distinct_parts_.emplace(envelope.from->get_id(), pieces.snapshot_id, pieces.first_piece);
      ++part_count_;
    });
    cluster.start_store(0);
    cluster.wait_until("the first part of a snapshot", [&] { return part_count_ > 0; });

    const Time start_time = cluster.get_wall_time();
    cluster.get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome& outcome) {
      delays_.push_back(cluster.get_wall_time() - outcome.time);
    });
    cluster.wait_until("the repair", [&] { return cluster.is_fully_redundant(); });
    std::ranges::sort(delays_);
    const RepairResult result{cluster.get_wall_time() - start_time, delays_.at(delays_.size() / 2),
                              delays_.back(), part_count_ - distinct_parts_.size()};
    cluster.finish();
    return result;
  }

 private:
  std::set<std::tuple<NodeId, std::uint64_t, std::uint32_t>> distinct_parts_;
  std::size_t part_count_ = 0;
  std::vector<Duration> delays_;
};

TEST_F(SlowLinkTest, RepairLeavesTheLinkToTraffic) {
  const RepairResult result = measure_repair(/*mbits_per_second=*/25);
  ASSERT_GT(result.duration / 1ms, 1000);
  EXPECT_EQ(result.repeated_part_count, 0);
  EXPECT_LT(result.median_delay / 1ms, 100);
  EXPECT_LT(result.max_delay / 1ms, 1000);
}

TEST_F(SlowLinkTest, RepairEndsDespiteALongQueue) {
  EXPECT_LT(measure_repair(/*mbits_per_second=*/10).duration / 1s, 15);
}

TEST_F(SlowLinkTest, StandbyEndsItsPauseWhenTheActiveInstanceDies) {
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  cluster.run_for(4s);
  for (Process* store : cluster.get_stores()) store->limit_send_rate(/*mbits_per_second=*/20);
  const Process* standby = nullptr;
  int request_count = 0;
  observe<FetchPieces>([&](const Envelope& envelope, const FetchPieces&) {
    if (envelope.from == standby) ++request_count;
  });
  const std::vector<Process*>& instances = cluster.get_instances();
  standby = &cluster.start_instance(std::ranges::find(instances, &get_active_instance(0)) -
                                    instances.begin());
  cluster.wait_until("the first request", [&] { return request_count > 0; });
  // The first part takes about 100 ms, and the pause after it 300 ms.
  cluster.run_for(200ms);
  ASSERT_EQ(request_count, 1);
  cluster.get_network().kill(get_active_instance(0));
  cluster.run_for(50ms);
  EXPECT_EQ(request_count, 2);
  cluster.finish();
}

// The link carries less than the traffic, but delivers bytes, so no peer counts it as failed.
class OverloadedLinkTest : public Scenario {
 protected:
  OverloadedLinkTest() {
    settings.partition_count = 1;
    settings.mean_burst_interval = 3ms;
    settings.max_payload_byte_count = 1200;
  }
};

TEST_F(OverloadedLinkTest, LeaderIsReplacedOnceWithinOneSecond) {
  Cluster& cluster = start_cluster();
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  leader.process->limit_send_rate(/*mbits_per_second=*/5);
  Duration longest_delay{};
  std::set<const Process*> leaders;
  for (int step = 0; step < 500; ++step) {
    cluster.run_for(20ms);
    longest_delay = std::max(longest_delay, cluster.get_edge(0).get_longest_wait());
    if (step >= 50) leaders.insert(wait_for_leader(kFirstPartition).process);
  }
  EXPECT_LE(longest_delay / 1ms, 1000);
  EXPECT_EQ(leaders.size(), 1);
  EXPECT_FALSE(leaders.contains(leader.process));
  cluster.finish();
}

TEST_F(OverloadedLinkTest, SecondOverloadedLeaderIsReplacedToo) {
  Cluster& cluster = start_cluster();
  for (int count = 0; count < 2; ++count) {
    Process* leader = wait_for_leader(kFirstPartition).process;
    leader->limit_send_rate(/*mbits_per_second=*/5);
    cluster.run_for(1s);
    EXPECT_NE(wait_for_leader(kFirstPartition).process, leader);
    leader->limit_send_rate(/*mbits_per_second=*/1000);
    cluster.run_for(5s);
  }
  cluster.finish();
}

TEST_F(OverloadedLinkTest, LeadershipReturnsEverMoreRarelyToALinkThatStaysOverloaded) {
  Cluster& cluster = start_cluster();
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  leader.process->limit_send_rate(/*mbits_per_second=*/5);
  cluster.run_for(45s);
  // One election, and one return with its election.
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.term, leader.report.term + 3);
  cluster.finish();
}

// A link with a short queue drops datagrams, and delays only the connections that lose segments.
class PartlyCongestedLinkTest : public OverloadedLinkTest {
 protected:
  // Returns whether the leader is replaced within 1 s, if at most one follower sees its congestion.
  bool run_until_replacement(std::optional<std::size_t> follower_index, bool has_datagram_loss) {
    Cluster& cluster = start_cluster();
    Network& network = cluster.get_network();
    const HostedReplica leader = wait_for_leader(kFirstPartition);
    std::vector<NodeId> followers = leader.report.voters;
    std::erase(followers, leader.process->get_id());
    network.set_filter([=, random = std::mt19937{1}](const Envelope& envelope) mutable {
      return !has_datagram_loss || envelope.from != leader.process ||
             envelope.kind != InputKind::kDatagram || random() % 4 != 0;
    });
    for (int step = 0; step < 100; ++step) {
      if (follower_index) {
        network.delay_messages(*leader.process, *network.find_process(followers[*follower_index]),
                               std::min(step, 20) * 20ms);
      }
      cluster.run_for(10ms);
    }
    const bool is_replaced = wait_for_leader(kFirstPartition).process != leader.process;
    cluster.finish();
    return is_replaced;
  }
};

TEST_F(PartlyCongestedLinkTest, LossMakesTheSecondFollowerJoinTheFirst) {
  EXPECT_TRUE(run_until_replacement(0, /*has_datagram_loss=*/true));
}

TEST_F(PartlyCongestedLinkTest, LossMakesTheFirstFollowerJoinTheSecond) {
  EXPECT_TRUE(run_until_replacement(1, /*has_datagram_loss=*/true));
}

TEST_F(PartlyCongestedLinkTest, LossReplacesTheLeaderWithoutALateConnection) {
  EXPECT_TRUE(run_until_replacement(std::nullopt, /*has_datagram_loss=*/true));
}

TEST_F(PartlyCongestedLinkTest, OneSlowConnectionDeposesNoLeader) {
  EXPECT_FALSE(run_until_replacement(1, /*has_datagram_loss=*/false));
}

TEST_F(OverloadedLinkTest, OverloadOfEveryLinkChangesTheLeaderAtMostOnce) {
  Cluster& cluster = start_cluster();
  const Process* leader = wait_for_leader(kFirstPartition).process;
  for (Process* store : cluster.get_stores()) store->limit_send_rate(/*mbits_per_second=*/5);
  int change_count = 0;
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(100ms);
    const Process* current = wait_for_leader(kFirstPartition).process;
    change_count += std::exchange(leader, current) != current ? 1 : 0;
  }
  EXPECT_LE(change_count, 1);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation

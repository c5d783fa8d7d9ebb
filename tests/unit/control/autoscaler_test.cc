#include <gmock/gmock.h>

#include "chainkeeper/program.h"
#include "memory_cluster.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint32_t kScaledPartitionCount = 24;

class AutoscalerTest : public testing::Test {
 protected:
  // The scan detector takes four of the instances.
  void start_cluster(std::size_t instance_count) {
    cluster.add_stores(3);
    instances = cluster.add_instances(instance_count);
    cluster.run_for(50ms);
    cluster.send_request(make_init_request(chain, ClockMode::kLive, 1, 1));
    cluster.wait_until_converged();
  }

  // Spreads `total_load` over the NAT's partitions, and records each new instance count.
  void apply_load(double total_load, Duration duration) {
    for (; duration > 0s; duration -= 250ms) {
      const SegmentStatus nat = cluster.fetch_status().segments[0];
      if (counts.back() != nat.instance_count) counts.push_back(nat.instance_count);
      for (const NodeId& id : instances) {
        const double share =
            std::ranges::count(nat.placement.partitions, id, &InstancePair::active);
        cluster.set_load(id, std::min(1.0, total_load * share / kScaledPartitionCount));
      }
      cluster.run_for(250ms);
    }
  }

  LoadedChain chain = load_test_chain(kScaledPartitionCount, /*instance_count=*/4,
                                      "max_instances = 12\nscale_in_delay = '10s'");
  MemoryCluster cluster{10ms};
  std::vector<NodeId> instances;
  std::vector<std::uint32_t> counts{4};
};

TEST_F(AutoscalerTest, FollowsARampFromFourToTwelveInstancesAndBack) {
  start_cluster(20);
  for (const double total_load : {1.0, 3.3, 6.3, 11.0, 2.9, 0.4, 0.4}) apply_load(total_load, 14s);
  EXPECT_THAT(counts, ElementsAre(4, 9, 12, 8, 5, 4));
  EXPECT_EQ(cluster.wait_until_converged().segments[0].placement.instances.size(), 4);
}

TEST_F(AutoscalerTest, ScalesInOnceEachPartitionHasConvergedAtSomeTime) {
  start_cluster(20);
  apply_load(3.3, 14s);
  const std::vector<GroupStatus> groups = cluster.wait_until_converged().groups;
  const auto other =
      std::ranges::find(groups.begin() + 1, groups.end(), groups[0].leader, &GroupStatus::leader);
  cluster.hide_leaders_in_turn({0});
  cluster.run_for(1s);
  apply_load(0.4, 25s);
  EXPECT_THAT(counts, ElementsAre(4, 9));
  cluster.hide_leaders_in_turn({0, other->group.index});
  apply_load(0.4, 14s);
  EXPECT_EQ(counts.back(), 4);
}

TEST_F(AutoscalerTest, KeepsSlackForTheLossOfADomainBelowScaleOutPercent) {
  constexpr double kTotalLoad = 2.4;  // 60% of four instances, of which one domain has two.
  start_cluster(20);
  apply_load(kTotalLoad, 30s);

  const std::vector<Candidate> selected = cluster.fetch_status().segments[0].placement.instances;
  EXPECT_EQ(counts.size(), 2);
  for (const Candidate& lost : selected) {
    EXPECT_LT(kTotalLoad,
              selected.size() - std::ranges::count(selected, lost.domain, &Candidate::domain));
  }
}

// While etcd stores the change of `first`, the reload's last step and the scale-in of `second` both
// become due.
TEST_F(AutoscalerTest, ChangesNoOtherSegmentWhileAReloadRemovesOne) {
  const FunctionRegistry registry = get_builtin_functions();
  const auto load_limiters = [&](const std::vector<std::pair<std::string, std::string>>& limiters) {
    std::string text = "cluster.partitions = 4\nnetwork.subscriber_prefixes = ['100.64.0.0/10']\n";
    for (const auto& [name, keys] : limiters) {
      text += fmt::format("[[function]]\ntype = 'rate_limiter'\nname = '{}'\n{}\n", name, keys);
    }
    return load_chain({"chain.toml", text}, registry);
  };
  const LoadedChain before = load_limiters({{"old", "instances = 1"},
                                            {"first", "instances = 3"},
                                            {"second", "instances = 2"},
                                            {"fixed", "instances = 3"}});
  const LoadedChain after =
      load_limiters({{"first", "min_instances = 1\nmax_instances = 2"},
                     {"second", "min_instances = 1\nmax_instances = 2\nscale_in_delay = '2s'"},
                     {"fixed", "instances = 3"}});
  cluster.add_stores(3);
  cluster.add_instances(9);
  cluster.send_request(make_init_request(before, ClockMode::kLive, 1, 1));
  cluster.wait_until_converged();
  ASSERT_EQ(cluster.send_request(make_reload_request(after, before.version)).code,
            ReplyCode::kAccepted);
  while (cluster.stored_spec->config.version != after.version) cluster.run_for(1ms);
  cluster.is_storage_available = false;
  cluster.run_for(6s);
  cluster.is_storage_available = true;
  cluster.run_for(3s);

  const ClusterStatus status = cluster.wait_until_converged();
  EXPECT_EQ(status.get_segment("second").instance_count, 1);
  EXPECT_EQ(status.get_segment("fixed").instance_count, 3);
}

TEST_F(AutoscalerTest, IgnoresBurstsAndDips) {
  start_cluster(20);
  cluster.send_request(ScaleRequest{"nat", 8});
  for (int round = 0; round < 3; ++round) {
    apply_load(8, 1500ms);
    apply_load(0, 7s);
  }
  EXPECT_THAT(counts, ElementsAre(4, 8));
}

TEST_F(AutoscalerTest, TakesOnlyTheSparesThatExistAndSurvivesAnElection) {
  start_cluster(10);
  apply_load(12, 10s);
  cluster.replace_controller();
  apply_load(12, 6s);
  EXPECT_THAT(counts, ElementsAre(4, 6));
  std::ranges::copy(cluster.add_instances(2), std::back_inserter(instances));
  apply_load(12, 2s);
  EXPECT_THAT(counts, ElementsAre(4, 6, 8));
}

TEST_F(AutoscalerTest, KeepsTheCountWithinTheConfiguredRange) {
  start_cluster(20);
  EXPECT_THAT(cluster.send_request(ScaleRequest{"nat", 13}).reason,
              HasSubstr("max_instances (12)"));
  cluster.send_request(ScaleRequest{"nat", 10});
  const LoadedChain next = load_test_chain(kScaledPartitionCount, 4, "max_instances = 5");
  cluster.send_request(
      ReloadRequest{chain.version, make_config_revision(next), pack_bundle(next.bundle)});
  EXPECT_EQ(cluster.wait_until_converged().segments[0].instance_count, 5);

  for (const char* key : {"max_instances = 3", "min_instances = 5", "scale_in_percent = 36"}) {
    EXPECT_THAT([&] { load_test_chain(kScaledPartitionCount, 4, key); },
                ThrowsMessage<InputError>(HasSubstr(std::string(key, 13))));
  }
}

}  // namespace
}  // namespace chainkeeper

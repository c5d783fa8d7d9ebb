#include "control/replica_reconciler.h"

#include <gmock/gmock.h>

namespace chainkeeper {
namespace {

TEST(TargetVotersTest, GroupThatMovesToAnIncompleteSetGetsNoMajorityOnOneHost) {
  NodeRegistry registry(/*node_timeout=*/2s);
  std::uint16_t store_count = 0;
  const auto add_store = [&](std::uint32_t host) {
    ++store_count;
    const NodeId id{store_count, {host, store_count}};
    registry.record_report(id, {.failure_domain = std::to_string(host % 2)}, MonotonicTime{100s});
    return id;
  };
  const std::vector<NodeId> voters{add_store(1), add_store(2), add_store(3)};
  const std::vector<NodeId> planned{add_store(1), add_store(2)};
  const NodeId other_store = add_store(4);
  ClusterSpec spec;
  spec.replica_count = 3;
  spec.drained_nodes = {voters[2]};
  const ClusterView view(spec, registry);
  const ReplicaReport leader{.voters = voters, .caught_up_voters = voters};

  EXPECT_THAT(get_target_voters(view, {.leader = {voters[0], &leader}}, planned),
              testing::ElementsAre(planned[0], planned[1], other_store));
}

}  // namespace
}  // namespace chainkeeper

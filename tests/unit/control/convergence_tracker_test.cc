#include "control/convergence_tracker.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

SegmentStatus make_converging_segment(std::uint64_t instance_count,
                                      std::set<std::uint16_t> unconverged_partitions) {
  SegmentStatus segment{.unconverged_partitions = std::move(unconverged_partitions)};
  for (std::uint64_t index = 1; index <= instance_count; ++index) {
    segment.placement.instances.push_back({.id = NodeId{index}});
  }
  return segment;
}

TEST(ConvergenceTrackerTest, SegmentConvergesAlthoughSomePartitionAlwaysDeviates) {
  SegmentConvergenceTracker tracker;
  EXPECT_FALSE(tracker.record_status(make_converging_segment(2, {0, 1})));
  EXPECT_FALSE(tracker.record_status(make_converging_segment(2, {1, 2})));
  EXPECT_TRUE(tracker.record_status(make_converging_segment(2, {0, 2})));
}

TEST(ConvergenceTrackerTest, NeitherAnUnplannedChangeNorEarlierInstancesCount) {
  SegmentConvergenceTracker tracker;
  SegmentStatus unplanned = make_converging_segment(2, {});
  unplanned.unconverged_partitions.reset();
  EXPECT_FALSE(tracker.record_status(unplanned));
  EXPECT_FALSE(tracker.record_status(make_converging_segment(2, {0})));
  EXPECT_FALSE(tracker.record_status(make_converging_segment(3, {1})));
  EXPECT_TRUE(tracker.record_status(make_converging_segment(3, {})));
}

TEST(ConvergenceTrackerTest, StartCompletesOnceEachGroupHasBeenRedundantAndConverged) {
  ConvergenceTracker tracker;
  const auto record_status = [&](std::size_t degraded_partition,
                                 std::set<std::uint16_t> unconverged_partitions) {
    ClusterStatus status;
    status.layout.emplace();
    for (std::size_t partition = 0; partition < 3; ++partition) {
      status.groups.push_back({.group = GroupId::for_partition(partition),
                               .health = partition == degraded_partition
                                             ? GroupHealth::kDegraded
                                             : GroupHealth::kRedundant});
    }
    status.segments = {make_converging_segment(2, std::move(unconverged_partitions))};
    return tracker.record_status(status);
  };
  EXPECT_FALSE(record_status(0, {1}));
  EXPECT_FALSE(record_status(2, {1}));
  EXPECT_TRUE(record_status(0, {2}));
  tracker = {};
  EXPECT_FALSE(record_status(0, {}));
  EXPECT_FALSE(record_status(0, {}));
  EXPECT_TRUE(record_status(1, {}));
}

TEST(RestartGateTest, OpensLaterIfSomePartitionAlwaysDeviates) {
  const MonotonicTime start_time{100s};
  const MonotonicTime end_time = start_time + RestartGate::kMaxPlacementWait;
  RestartGate gate;
  ClusterStatus status{.is_config_settled = true};
  status.layout.emplace();
  status.groups = {{.group = GroupId::for_partition(0), .health = GroupHealth::kRedundant}};
  const auto record_status = [&](std::uint16_t unconverged_partition, MonotonicTime now) {
    status.segments = {make_converging_segment(2, {unconverged_partition})};
    return gate.record_status(status, now);
  };
  EXPECT_FALSE(record_status(0, start_time));
  EXPECT_FALSE(record_status(1, end_time - 1ms));
  EXPECT_TRUE(record_status(0, end_time));
  status.is_config_settled = false;
  EXPECT_FALSE(record_status(1, end_time));

  gate = {};
  status.is_config_settled = true;
  EXPECT_FALSE(record_status(0, start_time));
  EXPECT_FALSE(record_status(0, end_time));
  gate = {};
  status.is_converged = true;
  EXPECT_TRUE(gate.record_status(status, start_time));
}

}  // namespace
}  // namespace chainkeeper

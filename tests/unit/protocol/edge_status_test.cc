#include "protocol/edge_status.h"

#include <random>

#include <gtest/gtest.h>

#include "base/codec.h"

namespace chainkeeper {
namespace {

TEST(EdgeStatusTest, HeldPacketsDelayOnlyPartitionsThatRunAnotherPlan) {
  const auto make_progress = [](Duration arrival_time, ConfigVersion version) {
    EdgeProgress progress;
    progress.held_packets.value = {MonotonicTime{arrival_time}, version};
    return progress;
  };
  const ConfigVersion version{1};
  const ConfigVersion other_version{2};
  EdgeProgress progress;
  for (const EdgeProgress& added :
       {make_progress(5s, version), EdgeProgress{}, make_progress(3s, version)})
    progress.merge_progress(added);
  EXPECT_EQ(progress.get_progress(0, version).own.complete_until, MonotonicTime::max());
  EXPECT_EQ(progress.get_progress(0, other_version).own.complete_until, MonotonicTime{3s});
  progress.merge_progress(make_progress(4s, other_version));
  EXPECT_EQ(progress.get_progress(0, version).own.complete_until, MonotonicTime{4s});
}

TEST(EdgeStatusTest, CompactionFitsOnePacketAndErrsOnTheSafeSide) {
  const MonotonicTime now{1000s};
  std::mt19937 random(1);
  EdgeStatus status{.identity = {std::string(kMaxGatewayNameBytes, 'x')}};
  for (std::uint16_t partition = 0; partition < 1024; ++partition) {
    status.progress.partitions[partition] = {
        {now - random() % 5000 * 1ms, now - random() % 99 * 1s},
        {now - random() % 5000 * 1ms, now - random() % 99 * 1s}};
  }
  const EdgeProgress exact = status.progress;
  status.progress.compact_partitions(now);
  EXPECT_LE(encode_to_bytes(status).size(), 1200);
  for (const auto& [partition, expected] : exact.partitions) {
    const PartitionProgress compact = status.progress.get_progress(partition);
    for (const auto packets : {&PartitionProgress::own, &PartitionProgress::hairpin}) {
      ASSERT_LE((compact.*packets).complete_until, (expected.*packets).complete_until);
      ASSERT_GE((compact.*packets).loss_time, (expected.*packets).loss_time);
    }
  }
}

TEST(EdgeStatusTest, OneStalledOrLossyPartitionAffectsNoOther) {
  const MonotonicTime now{1000s};
  EdgeProgress progress;
  for (std::uint16_t partition = 0; partition < 1024; ++partition)
    progress.partitions[partition].own.add_pending_packet(now - 5ms);
  progress.partitions[7].own.add_pending_packet(now - 20s);
  progress.partitions[8].own.loss_time = now;
  progress.compact_partitions(now);
  EXPECT_EQ(progress.partitions.size(), 2);
  EXPECT_EQ(progress.get_progress(9).own.complete_until, now - 5ms);
  EXPECT_EQ(progress.get_progress(9).own.loss_time, MonotonicTime::min());
}

}  // namespace
}  // namespace chainkeeper

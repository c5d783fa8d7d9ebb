#include "store/partition/partition_state.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

void stamp_next_record(PartitionState& state, EdgeId edge, EdgeSequence edge_sequence = 0) {
  const PartitionSummary stamped = state.get_stamped();
  const RecordRun run{.edge = edge,
                      .first_edge_sequence = edge_sequence,
                      .record_count = 1,
                      .sequence_count = 1,
                      .end_time = stamped.time + 1ms};
  const StampEntry entry{
      .record_count = 1, .sequence_count = 1, .end_time = run.end_time, .runs = {run}};
  state.apply_entry(stamped.batch + 1, encode_to_bytes(PartitionEntry{entry}));
}

TEST(PartitionStateTest, RemembersTheMostRecentlyActiveEdges) {
  constexpr EdgeId kEdgeCount = 4096;
  PartitionState leader({.functions = {{}}, .segments = {{.end_function = 1}}}, {});
  for (EdgeId edge = 1; edge <= kEdgeCount; ++edge) stamp_next_record(leader, edge);
  stamp_next_record(leader, 1, 1);
  ASSERT_EQ(leader.get_sessions().size(), kEdgeCount);

  PartitionState new_replica({.functions = {{}}, .segments = {{.end_function = 1}}}, {});
  for (SnapshotPiece& piece : leader.take_snapshot(/*is_for_replica=*/true)) {
    new_replica.load_piece(std::move(piece));
  }
  for (PartitionState* state : {&leader, &new_replica}) {
    stamp_next_record(*state, kEdgeCount + 1);
    EXPECT_EQ(state->get_sessions().size(), kEdgeCount);
    EXPECT_FALSE(state->get_sessions().contains(2));
    for (const auto& [edge, session] : state->get_sessions()) {
      EXPECT_EQ(session.stamped, edge == 1 ? 2 : 1) << edge;
    }
  }
}

}  // namespace
}  // namespace chainkeeper

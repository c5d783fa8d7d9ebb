#include "store/partition/partition_state.h"

#include <gtest/gtest.h>

#include "protocol/data_messages.h"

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

TEST(PartitionStateTest, ForgetsAnEdgeWithoutOutstandingOutcomesFirst) {
  constexpr EdgeId kEdgeCount = 4096;
  PartitionState state({.functions = {{}}, .segments = {{.end_function = 1}}}, {});
  for (EdgeId edge = 1; edge <= kEdgeCount; ++edge) stamp_next_record(state, edge);
  state.apply_entry(0, encode_to_bytes(PartitionEntry{AcknowledgeEntry{7, 1}}));
  stamp_next_record(state, kEdgeCount + 1);
  EXPECT_TRUE(state.get_sessions().contains(1));
  EXPECT_FALSE(state.get_sessions().contains(7));
}

TEST(PartitionStateTest, DigestCoversEventsAndOutcomes) {
  PartitionState state({.functions = {{}}, .segments = {{.end_function = 1}}}, {});
  stamp_next_record(state, 1);
  const SharedBytes events = encode_to_bytes(LoggedEvent{FunctionEvent{.json = "{}"}});
  const Action drop;
  const FunctionResult result{.actions = get_bytes(drop), .events = events.get_view()};
  state.apply_entry(2, encode_to_bytes(PartitionEntry{
                           CommitEntry{.batch = 1, .results = {encode_to_bytes(result)}}}));
  const auto compute_digest = [&] {
    PageDigest digest(0);
    state.add_to_digest(digest);
    return digest.get_hash();
  };
  for (const SharedBytes& buffer : {state.get_event_log().batches.at(0).events,
                                    state.get_sessions().at(1).frames.at(0).actions}) {
    const std::uint64_t digest = compute_digest();
    buffer.get_mutable_data()[0] ^= 1U;
    EXPECT_NE(compute_digest(), digest);
  }
}

}  // namespace
}  // namespace chainkeeper

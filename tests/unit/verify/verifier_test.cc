#include "verify/verifier.h"

#include <gmock/gmock.h>

#include "unit/verify/model_cluster.h"
#include "verify/outcome_digests.h"

namespace chainkeeper {
namespace {

using testing::AllOf;
using testing::HasSubstr;

std::string get_violation(const ModelHistory& history, std::size_t thread_count = 1) {
  return history.verify(thread_count).violation.value_or("");
}

TEST(VerifierTest, AcceptsEveryInterleaving) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const ModelHistory history = run_model_cluster({.seed = seed,
                                                    .delays_last_function = seed % 3 == 0,
                                                    .ticks_after_snapshots = seed % 2 == 0});
    const VerificationResult result = history.verify(/*thread_count=*/1 + seed % 4);
    ASSERT_EQ(result.violation, std::nullopt) << "seed " << seed;
    EXPECT_EQ(result.record_count, 601);
    EXPECT_GT(result.operation_count, 700);
    EXPECT_GT(result.event_count, 50);
    EXPECT_EQ(result.row_counts.at({0, "mappings"}), 40);
    EXPECT_EQ(get_text(encode_to_bytes(history.verify_with_workers(1 + seed % 3)).get_view()),
              get_text(encode_to_bytes(result).get_view()))
        << "seed " << seed;
  }
}

TEST(VerifierTest, AcceptsAFunctionThatRanFarAheadOfTheNext) {
  const ModelHistory history =
      run_model_cluster({.packet_count = 30'000, .delays_last_function = true});
  EXPECT_EQ(get_violation(history), "");
  EXPECT_EQ(get_violation(history, /*thread_count=*/3), "");
  EXPECT_EQ(history.verify_with_workers(2).violation, std::nullopt);
}

TEST(VerifierTest, PassesOnAnExceptionFromTheProgressCallback) {
  struct EmptySource final : PartitionSource {
    void read_records(ByteWriter&, std::size_t) override {}
    void check_outcome(const Outcome&) override {}
    void check_end() override {}
  } source;
  const ModelHistory history = run_model_cluster({.packet_count = 0});
  const std::array chains{&history.chains[0]};
  const std::array<PartitionSource*, 3> sources{&source, &source, &source};
  const VerifierOptions options{3, [](std::uint64_t) { throw std::range_error("stop"); }};
  EXPECT_THROW(verify_history(history.layout, chains, sources, history.store, options),
               std::range_error);
}

class AlteredHistoryTest : public testing::Test {
 protected:
  std::vector<ModelEntry>& get_entries() { return history_.entries[1]; }
  std::vector<LoggedEvent>& get_log() { return history_.logs[1]; }

  ModelEntry& find_entry(Verdict verdict) {
    return *std::ranges::find_if(get_entries().begin() + 10, get_entries().end(),
                                 [&](const ModelEntry& entry) {
                                   return is_packet(entry.kind) && entry.outcome.verdict == verdict;
                                 });
  }

  // Returns the first or last log entry of type `Event` that comes from the function "first".
  template <typename Event>
  std::vector<LoggedEvent>::iterator find_event(bool is_last = false) {
    const auto is_match = [](const LoggedEvent& event) {
      return std::holds_alternative<Event>(event) && std::get<Event>(event).function_id == 1;
    };
    if (!is_last) return std::ranges::find_if(get_log(), is_match);
    return std::find_if(get_log().rbegin(), get_log().rend(), is_match).base() - 1;
  }

  // Adds 1 to the value of the first row of one table, whose keys have 8 bytes.
  void increment_row(const GroupId& group, std::size_t function_id, std::size_t table_index) {
    for (SnapshotPiece& piece : history_.store.final_snapshots.at(group)) {
      if (piece.kind == PieceKind::kPage && piece.function_id == function_id &&
          piece.table_index == table_index) {
        ++piece.bytes.get_mutable_data()[16];
        return;
      }
    }
    FAIL() << "the table has no page";
  }

  void expect_violation(std::string_view location, std::string_view cause) const {
    EXPECT_THAT(get_violation(history_), AllOf(HasSubstr(location), HasSubstr(cause)));
    EXPECT_NE(get_violation(history_, /*thread_count=*/3), "");
    EXPECT_NE(history_.verify_with_workers(2).violation, std::nullopt);
  }

  ModelHistory history_ = run_model_cluster();
};

TEST_F(AlteredHistoryTest, RejectsADoubleCountInAShard) {
  increment_row(GroupId::for_shard(2, 0), 2, 0);
  expect_violation("second shard 0", "table 'tickets', slot 0");
}

TEST_F(AlteredHistoryTest, RejectsADoubleCountInAPartition) {
  increment_row(GroupId::for_partition(1), 1, 3);
  expect_violation("partition 1: final state of first", "table 'totals', slot 0");
}

TEST_F(AlteredHistoryTest, RejectsAShardThatExecutedAnOperationTwice) {
  SnapshotPiece& piece = history_.store.final_snapshots.at(GroupId::for_shard(2, 0)).front();
  auto summary = decode_from_bytes<ShardSummary>(piece.bytes);
  ++summary.operation_count;
  piece.bytes = encode_to_bytes(summary);
  expect_violation("second shard 0", "but the partitions logged");
}

TEST_F(AlteredHistoryTest, RejectsMissingRows) {
  history_.store.final_snapshots.at(GroupId::for_partition(1)).resize(1);
  expect_violation("partition 1: final state of nat", "the store has no row");
}

TEST_F(AlteredHistoryTest, RejectsASwappedPair) {
  std::swap(get_entries()[20], get_entries()[21]);
  expect_violation("partition 1: sequence 20", "out of order");
}

TEST_F(AlteredHistoryTest, RejectsASwappedPairWithStampsInOrder) {
  ModelEntry& first = find_entry(Verdict::kForward);
  std::swap(first.packet, get_entries().back().packet);
  expect_violation(fmt::format("partition 1: sequence {}:", first.outcome.sequence), "differs");
}

TEST_F(AlteredHistoryTest, RejectsALostPacket) {
  get_entries().erase(get_entries().begin() + 20);
  expect_violation("partition 1: sequence 20", "missing");
}

TEST_F(AlteredHistoryTest, RejectsALostLastPacket) {
  get_entries().pop_back();
  expect_violation(fmt::format("partition 1: sequence {}", get_entries().size()), "no outcome");
}

TEST_F(AlteredHistoryTest, RejectsAnOutcomeThatTheEdgeLost) {
  get_entries()[20].outcome = {.verdict = Verdict::kLost};
  expect_violation("partition 1: sequence 20", "lost");
}

TEST_F(AlteredHistoryTest, RejectsADuplicate) {
  get_entries().insert(get_entries().begin() + 20, ModelEntry(get_entries()[20]));
  expect_violation("partition 1: sequence 21", "repeated");
}

TEST_F(AlteredHistoryTest, RejectsAnOutcomeThatTheStoreDidNotCommit) {
  get_entries().push_back(ModelEntry(get_entries().back()));
  ++get_entries().back().outcome.sequence;
  expect_violation("partition 1", "the store ends before it");
}

TEST_F(AlteredHistoryTest, RejectsAnAlteredRewrite) {
  ModelEntry& entry = find_entry(Verdict::kForward);
  entry.packet[21] ^= 1U;  // The source port.
  expect_violation(fmt::format("partition 1: sequence {}:", entry.outcome.sequence),
                   "forwarded packet");
}

TEST_F(AlteredHistoryTest, RejectsAnAlteredGeneratedPacket) {
  find_entry(Verdict::kDrop).generated.back() ^= 1U;
  expect_violation("partition 1", "generated packets");
}

TEST_F(AlteredHistoryTest, RejectsAnAlteredDropReason) {
  ++find_entry(Verdict::kDrop).outcome.drop_reason;
  expect_violation("partition 1", "with reason 1, expected drop");
}

TEST_F(AlteredHistoryTest, RejectsATimeThatStepsBack) {
  get_entries()[20].time -= 1000s;
  expect_violation("partition 1: sequence 20", "does not follow");
}

TEST_F(AlteredHistoryTest, RejectsALostEvent) {
  get_log().erase(find_event<FunctionEvent>());
  expect_violation("partition 1", "the log has the event");
}

TEST_F(AlteredHistoryTest, RejectsALostLastEvent) {
  get_log().erase(find_event<FunctionEvent>(/*is_last=*/true));
  expect_violation("partition 1", "the log lacks the event");
}

TEST_F(AlteredHistoryTest, RejectsAWrongCountOfDiscardedEvents) {
  auto& event = std::get<FunctionEvent>(*find_event<FunctionEvent>(/*is_last=*/true));
  event = format_discard_notice({event.function_id, event.phase, /*count=*/2, {}, 1, 0});
  expect_violation("partition 1", "unexpected event");
}

TEST_F(AlteredHistoryTest, RejectsARepeatedEvent) {
  get_log().push_back(LoggedEvent(*find_event<FunctionEvent>(/*is_last=*/true)));
  expect_violation("partition 1", "unexpected event");
}

TEST_F(AlteredHistoryTest, RejectsAGapInTheSharedOrder) {
  get_log().erase(find_event<SharedOrder>());
  expect_violation("first shard", "a gap");
}

TEST_F(AlteredHistoryTest, RejectsAnOverlapInTheSharedOrder) {
  const auto event = find_event<SharedOrder>();
  get_log().insert(event, LoggedEvent(*event));
  expect_violation("first shard", "an overlap");
}

TEST_F(AlteredHistoryTest, RejectsAnOverlapAtTheEndOfTheLog) {
  get_log().push_back(LoggedEvent(*find_event<SharedOrder>()));
  expect_violation("first shard", "an overlap");
}

TEST_F(AlteredHistoryTest, RejectsOperationsCreditedToTheEndOfAnotherLog) {
  const auto event = find_event<SharedOrder>();
  history_.logs[2].push_back(*event);
  get_log().erase(event);
  EXPECT_NE(get_violation(history_), "");
}

TEST_F(AlteredHistoryTest, RejectsOperationsCreditedToAnotherPartition) {
  const auto event = find_event<SharedOrder>();
  history_.logs[2].insert(history_.logs[2].begin(), *event);
  get_log().erase(event);
  EXPECT_NE(get_violation(history_), "");
}

TEST_F(AlteredHistoryTest, RejectsAnOperationThatNoPacketIssued) {
  const auto summary =
      read_summary<ShardSummary>(history_.store.final_snapshots.at(GroupId::for_shard(2, 0)));
  get_log().emplace_back(SharedOrder{2, Phase::kProcess, 0, 1, summary.operation_count});
  expect_violation("second shard 0", "that re-execution does not issue");
}

TEST_F(AlteredHistoryTest, RejectsAnotherSharedOrder) {
  const ModelHistory other = run_model_cluster({.delays_last_function = true});
  history_.logs = other.logs;
  history_.store = other.store;
  EXPECT_NE(get_violation(history_), "");
}

TEST_F(AlteredHistoryTest, RejectsAReloadToAnUnknownConfiguration) {
  history_.chains.pop_back();
  expect_violation("partition", "is not available");
}

class OutcomeDigestsTest : public testing::Test {
 protected:
  // Returns the message of the first violation.
  std::string compare(const std::vector<ModelEntry>& received) const {
    OutcomeDigests digests;
    digests.add_outcome(Outcome{});  // A tick.
    for (const ModelEntry& entry : received) digests.add_outcome(entry.get_outcome());
    try {
      for (const ModelEntry& entry : entries_) digests.check_outcome(entry.get_outcome());
      digests.check_end();
    } catch (const Violation& violation) {
      return violation.what();
    }
    return "";
  }

  std::vector<ModelEntry> entries_ = run_model_cluster({.packet_count = 3000}).entries[0];
};

TEST_F(OutcomeDigestsTest, AcceptsEqualOutcomes) { EXPECT_EQ(compare(entries_), ""); }

TEST_F(OutcomeDigestsTest, NamesTheRunOfASwappedPair) {
  std::vector<ModelEntry> received = entries_;
  std::swap(received[300], received[301]);
  EXPECT_THAT(compare(received), HasSubstr("sequence 256 to 511"));
}

TEST_F(OutcomeDigestsTest, RejectsAChangeInTheLastRun) {
  std::vector<ModelEntry> received = entries_;
  received.back().packet.push_back(0);
  EXPECT_THAT(compare(received), HasSubstr("differ"));
  received.pop_back();
  EXPECT_THAT(compare(received), HasSubstr("no outcome"));
  received = entries_;
  received.push_back(entries_.back());
  EXPECT_NE(compare(received), "");
}

}  // namespace
}  // namespace chainkeeper

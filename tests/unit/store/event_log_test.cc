#include <gmock/gmock.h>

#include "protocol/data_messages.h"
#include "store/partition/partition_state.h"

namespace chainkeeper {
namespace {

class PartitionEventsTest : public testing::Test {
 protected:
  void apply_entry(const PartitionEntry& entry) { state.apply_entry(1, encode_to_bytes(entry)); }

  void stamp_tick() {
    apply_entry(StampEntry{.end_time = state.get_stamped().time + 1s, .runs = {{}}});
  }

  void commit_batch(const std::string& json) {
    const SharedBytes events = encode_to_bytes(LoggedEvent{FunctionEvent{.json = json}});
    apply_entry(
        CommitEntry{.batch = state.get_checkpoint().batch + 1,
                    .results = {encode_to_bytes(FunctionResult{.events = events.get_view()})}});
  }

  std::vector<std::string> list_last_events() const {
    std::vector<std::string> events;
    visit_logged_events(
        state.get_event_log().batches.back().events.get_view(),
        [&](const LoggedEvent& event) { events.push_back(*find_event_json(event)); });
    return events;
  }

  void acknowledge_events() {
    apply_entry(AcknowledgeEventsEntry{state.get_event_position(), {{.id = 1}}});
  }

  PartitionState state{{.functions = {{.type = "nat"}}, .segments = {{.end_function = 1}}}, {}};
};

TEST_F(PartitionEventsTest, SurvivorsUncommittedBatchesGetTheNewGeneration) {
  for (int count = 0; count < 3; ++count) stamp_tick();
  commit_batch("kept");
  const EventPosition kept = state.get_event_position();
  commit_batch("from the log");
  apply_entry(RecoveryEntry{1, {}, kept});
  commit_batch("executed again");
  EXPECT_EQ(state.get_event_position(), kept);
  EXPECT_TRUE(state.needs_batch_for_events());

  stamp_tick();
  commit_batch("new");
  EXPECT_EQ(state.get_event_log().batches.size(), 2);
  EXPECT_THAT(list_last_events(), testing::ElementsAre(testing::HasSubstr(format_time(kept.time)),
                                                       "from the log", "executed again", "new"));
  acknowledge_events();
  EXPECT_TRUE(state.is_flushed());
}

TEST_F(PartitionEventsTest, RecoveryOntoAnotherChainNamesTheRemovedFunctions) {
  Chain chain = state.get_chain();
  ++chain.functions.front().id;
  apply_entry(RecoveryEntry{1, ChainEntry{{}, chain}});
  stamp_tick();
  commit_batch("new");
  EXPECT_THAT(list_last_events(),
              testing::Contains(testing::HasSubstr(R"("removed_types":["nat"])")));
}

TEST_F(PartitionEventsTest, SaveWaitsForTheCountOfDiscardedEvents) {
  for (const std::size_t size : {std::size_t{EventLog::kMaxBytesForNotices}, std::size_t{1}}) {
    stamp_tick();
    commit_batch(std::string(size, 'x'));
  }
  apply_entry(PauseEntry{1});
  acknowledge_events();
  EXPECT_FALSE(state.is_flushed());
  EXPECT_TRUE(state.needs_batch_for_events());
  stamp_tick();
  commit_batch("new");
  EXPECT_THAT(list_last_events().front(), testing::HasSubstr("events_discarded"));
  acknowledge_events();
  EXPECT_TRUE(state.is_flushed());
}

}  // namespace
}  // namespace chainkeeper

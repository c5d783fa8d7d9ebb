#include <gmock/gmock.h>

#include <random>
#include <set>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

constexpr const char* kNobody = "nobody";
constexpr const char* kUnknown = "unknown";

// One port block in partition 1 of successive clusters, and their collector. Each operation takes
// one second.
class BlockModel {
 public:
  struct State {
    std::uint64_t cluster_id = 0;
    SavedPartition position;
    std::string holder = kNobody;
  };

  explicit BlockModel(ClockMode clock_mode = ClockMode::kLive) {
    layout_.clock_mode = clock_mode;
    start_empty_cluster();
  }

  const State& get_state() const { return state_; }
  Time get_time() const { return state_.position.time; }
  // With capture time, several clusters can have a holder at one time.
  const std::map<Time, std::set<std::string>>& get_holders() const { return holders_; }

  void start_empty_cluster() { restore_cluster(State(), /*is_outdated=*/false); }

  void restore_cluster(State saved, bool is_outdated = true, Duration collector_delay = 0s) {
    flush_events();
    wall_time_ += 1s;
    layout_.restored_cluster_id = saved.cluster_id;
    layout_.restore_point = {wall_time_, is_outdated, {{}, saved.position}};
    state_ = std::move(saved);
    state_.cluster_id = ++layout_.cluster_id;
    state_.position.generation = 0;
    if (layout_.clock_mode == ClockMode::kLive) state_.position.time = wall_time_;
    set_holder(state_.holder);
    const EventArchive archive(directory_.get_path(), layout_, wall_time_ + collector_delay);
  }

  void advance_time() { change_holder(state_.holder); }

  void allocate_block(const std::string& subscriber) {
    change_holder(subscriber);
    emit_block_event("allocate", subscriber, state_.position.next_sequence++, get_time());
  }

  // A timer takes no sequence number, and its timestamp is its deadline.
  void expire_block(Duration overdue_time = 0s) {
    const std::string subscriber = change_holder(kNobody);
    emit_block_event("release", subscriber, state_.position.next_sequence,
                     get_time() - overdue_time);
  }

  void release_block_by_packet() {
    expire_block();
    ++state_.position.next_sequence;
  }

  void allocate_other_block() {
    advance_time();
    emit_block_event("allocate", "other", state_.position.next_sequence++, get_time(), 2048);
  }

  void recover_partition(bool has_survivor) {
    change_holder(has_survivor ? state_.holder : kNobody);
    if (!has_survivor) state_.position.next_sequence = 0;
    lines_ += fmt::format(
        R"({{"timestamp":"{}","event_type":"partition_recovered","partition":1,"sequence":{},)"
        R"("generation":{}}}{})",
        format_time(get_time()), state_.position.next_sequence, ++state_.position.generation, '\n');
  }

  void start_next_file() {
    flush_events();
    flush_events(/*max_file_byte_count=*/0);
  }

  void lose_checkpoint() {
    flush_events();
    std::filesystem::remove(directory_.get_path() / "checkpoint");
    advance_time();
    flush_events();
  }

  std::vector<std::filesystem::path> list_files() {
    if (!lines_.empty()) flush_events();
    return list_event_files(directory_.get_path());
  }

  PortHistory read_history() {
    if (!lines_.empty()) flush_events();
    return find_port_history(directory_.get_path(), *parse_address("198.18.0.1"), 1024);
  }

 private:
  // Returns the previous holder.
  std::string change_holder(const std::string& holder) {
    wall_time_ += 1s;
    state_.position.time += 1s;
    std::string previous = state_.holder;
    set_holder(holder);
    return previous;
  }

  void set_holder(const std::string& holder) {
    state_.holder = holder;
    std::set<std::string>& holders = holders_[get_time()];
    if (holder != kNobody) holders.insert(holder);
  }

  void emit_block_event(std::string_view action, std::string_view subscriber,
                        std::uint64_t sequence, Time time, int first_port = 1024) {
    lines_ += fmt::format(
        R"({{"timestamp":"{}","event_type":"nat_block","partition":1,"sequence":{},"action":"{}",)"
        R"("first_port":{},"last_port":{},"public_ip":"198.18.0.1","subscriber_ip":"{}"}}{})",
        format_time(time), sequence, action, first_port, first_port + 511, subscriber, '\n');
  }

  void flush_events(std::uint64_t max_file_byte_count = EventArchive::kDefaultMaxFileBytes) {
    EventArchive(directory_.get_path(), layout_, wall_time_, max_file_byte_count)
        .append_lines(std::exchange(lines_, {}), {{}, {state_.position.generation}});
  }

  TemporaryDirectory directory_;
  ClusterLayout layout_;
  State state_;
  Time wall_time_{1000s};
  std::string lines_;
  std::map<Time, std::set<std::string>> holders_;
};

std::string find_holder(PortHistory history, Time time) {
  history.restrict_to_time(time);
  if (!history.leases.empty()) return history.leases.front().subscriber;
  return history.unknown_intervals.empty() ? kNobody : kUnknown;
}

std::string find_current_holder(BlockModel& model) {
  return find_holder(model.read_history(), model.get_time());
}

TEST(LeaseHistoryTest, OutdatedSetReturnsAReassignedBlockEachTimeItIsRestored) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  // A copy of a set escapes the mark.
  for (const bool is_marked_outdated : {false, true}) {
    model.expire_block();
    model.allocate_block("second");
    const Time reassignment_time = model.get_time();
    model.restore_cluster(saved, is_marked_outdated, /*collector_delay=*/60s);
    EXPECT_EQ(find_holder(model.read_history(), reassignment_time), "second");
    EXPECT_EQ(find_current_holder(model), "first");
  }
}

TEST(LeaseHistoryTest, PlannedStopKeepsOneLease) {
  BlockModel model;
  model.allocate_block("first");
  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  EXPECT_EQ(model.read_history().leases.size(), 1);
  EXPECT_EQ(find_current_holder(model), "first");
}

TEST(LeaseHistoryTest, RepeatedClusterStartNeitherEndsNorRestoresALease) {
  BlockModel model;
  model.allocate_block("first");
  model.lose_checkpoint();
  ASSERT_EQ(model.list_files().size(), 2);
  EXPECT_EQ(find_current_holder(model), "first");

  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  model.expire_block();
  model.allocate_block("second");
  model.lose_checkpoint();
  EXPECT_EQ(find_current_holder(model), "second");
  EXPECT_EQ(model.read_history().leases.size(), 2);

  std::filesystem::remove(model.list_files().at(2));
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

TEST(LeaseHistoryTest, OverdueTimerOfAnOutdatedSetDoesNotShortenTheEarlierLease) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  for (int second = 0; second < 10; ++second) model.advance_time();
  const Time crash_time = model.get_time();
  model.restore_cluster(saved);
  model.expire_block(/*overdue_time=*/8s);
  EXPECT_EQ(find_holder(model.read_history(), crash_time), "first");
  EXPECT_EQ(find_current_holder(model), kNobody);
  EXPECT_EQ(model.read_history().leases.size(), 1);
}

TEST(LeaseHistoryTest, RestoreNeedsOnlyTheFilesFromTheAllocationToTheSave) {
  BlockModel model;
  model.recover_partition(/*has_survivor=*/false);
  model.start_next_file();
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  model.allocate_other_block();
  model.start_next_file();
  model.restore_cluster(saved);
  const std::vector<std::filesystem::path> paths = model.list_files();
  std::filesystem::remove(paths.at(0));
  std::filesystem::remove(paths.at(2));
  EXPECT_EQ(find_current_holder(model), "first");
  std::filesystem::remove(paths.at(1));
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

TEST(LeaseHistoryTest, MissingFileMakesTheHolderUnknownUntilTheNextEventOfTheBlock) {
  BlockModel model;
  model.allocate_block("first");
  const Time allocation_time = model.get_time();
  model.allocate_other_block();
  model.start_next_file();
  model.expire_block();
  model.allocate_block("second");
  model.start_next_file();
  std::filesystem::remove(model.list_files().at(1));
  EXPECT_EQ(find_holder(model.read_history(), allocation_time), "first");
  EXPECT_EQ(find_current_holder(model), kUnknown);
  EXPECT_TRUE(model.read_history().leases.at(0).is_end_missing);
  EXPECT_EQ(model.read_history().unknown_intervals.at(0).cause, "event file 2 is missing");
  model.expire_block();
  EXPECT_EQ(find_current_holder(model), kNobody);
}

TEST(LeaseHistoryTest, OrdersEventsByTimeIfNoFileHasTheirGeneration) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  model.start_next_file();
  model.recover_partition(/*has_survivor=*/false);
  model.lose_checkpoint();
  model.allocate_block("second");
  model.advance_time();
  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  std::filesystem::remove(model.list_files().at(1));
  EXPECT_EQ(find_current_holder(model), "second");
  model.restore_cluster(saved);
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

TEST(LeaseHistoryTest, ReleaseAtThePositionOfTheSaveMakesTheRestoredHolderUnknown) {
  BlockModel model;
  model.allocate_block("first");
  model.expire_block();
  model.restore_cluster(model.get_state());
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

void run_random_operations(BlockModel& model, std::mt19937& random) {
  std::vector<BlockModel::State> sets;
  const auto save_state = [&] {
    model.advance_time();
    return sets.emplace_back(model.get_state());
  };
  save_state();
  for (int step = 0; step < 50; ++step) {
    const std::uint32_t choice = random() % 20;
    if (choice < 3) {
      save_state();
    } else if (choice < 5) {
      model.restore_cluster(
          sets[sets.size() - 1 - random() % std::min<std::size_t>(sets.size(), 4)]);
    } else if (choice == 5) {
      model.restore_cluster(save_state(), /*is_outdated=*/false);
    } else if (choice == 6) {
      random() % 2 == 0 ? model.start_empty_cluster() : model.lose_checkpoint();
    } else if (choice == 7) {
      model.recover_partition(/*has_survivor=*/random() % 3 == 0);
    } else if (choice < 10) {
      model.start_next_file();
    } else if (choice < 12) {
      model.allocate_other_block();
    } else if (model.get_state().holder == kNobody) {
      model.allocate_block(fmt::format("subscriber {}", random() % 4));
    } else {
      random() % 2 == 0 ? model.expire_block() : model.release_block_by_packet();
    }
  }
}

TEST(LeaseHistoryTest, AgreesWithAModelOrReportsAnUnknownHolder) {
  for (std::uint32_t seed = 1; seed <= 60; ++seed) {
    std::mt19937 random(seed);
    const bool is_live = seed % 4 != 0;
    BlockModel model(is_live ? ClockMode::kLive : ClockMode::kCapture);
    run_random_operations(model, random);
    std::vector<std::filesystem::path> paths = model.list_files();
    std::shuffle(paths.begin(), paths.end() - 1, random);  // The newest file must stay.
    for (std::size_t removed_count = 0; removed_count < paths.size(); ++removed_count) {
      const PortHistory history = model.read_history();
      for (const auto& [time, holders] : model.get_holders()) {
        const std::string actual = find_holder(history, time);
        if (actual == kUnknown && (removed_count > 0 || !is_live)) continue;
        // No event records the last capture time of a cluster, so its last lease has no end.
        if (holders.empty() && !is_live) continue;
        ASSERT_EQ(actual == kNobody ? std::set<std::string>() : std::set{actual}, holders)
            << "seed " << seed << ", removed_count " << removed_count << ", " << format_time(time);
      }
      std::filesystem::remove(paths[removed_count]);
    }
  }
}

}  // namespace
}  // namespace chainkeeper

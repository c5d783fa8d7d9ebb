// Port look-ups against an independent record of who had a port, with the store's own event log.
#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <random>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/port_lookup.h"
#include "launcher/interrupt.h"
#include "protocol/data_messages.h"
#include "store/partition/partition_state.h"
#include "support/seed_count.h"
#include "unit/collector/exchange_network.h"

namespace chainkeeper {
namespace {

namespace fs = std::filesystem;

// A partition whose NAT has one port of interest.
class ModelReplica {
 public:
  std::string holder;  // Empty for nobody.
  Time deadline;       // Of the holder's block.
  std::unique_ptr<PartitionState> state = std::make_unique<PartitionState>(
      Chain{{{.name = "nat", .type = "nat"}}, {{.end_function = 1}}}, ConfigVersion{});

  ModelReplica copy_replica(bool has_log) const {
    ModelReplica copy{holder, deadline};
    for (SnapshotPiece& piece : state->take_snapshot(has_log))
      copy.state->load_piece(std::move(piece));
    return copy;
  }

  void apply_entry(const PartitionEntry& entry) const {
    state->apply_entry(1, encode_to_bytes(entry));
  }

  // Commits a batch, in which `subscriber`, if any, takes the port. Returns whether it has an
  // event of the port.
  bool commit_batch(Time time, const std::string& subscriber, Duration lease_duration) {
    const PartitionSummary start = state->get_checkpoint();
    ByteWriter events;
    const auto emit_event = [&](Time event_time, const char* action, const std::string& name) {
      Json fields{{"first_port", 1024},
                  {"last_port", 1535},
                  {"public_ip", "198.18.0.1"},
                  {"subscriber_ip", name}};
      if (action != nullptr) fields["action"] = action;
      const char* type = action != nullptr ? "nat_block" : "held_nat_block";
      encode(events, LoggedEvent{FunctionEvent{
                         .json = format_event(event_time, type, 0, start.next_sequence, fields),
                         .kind = EventKind::kRecord}});
    };
    if (!holder.empty() && (deadline <= time || !subscriber.empty())) {
      emit_event(std::min(deadline, time), "release", std::exchange(holder, {}));
    }
    if (!holder.empty() && start.batch % 5 == 0) emit_event(time, nullptr, holder);
    if (!subscriber.empty()) {
      emit_event(time, "allocate", holder = subscriber);
      deadline = time + lease_duration;
    }
    const std::uint32_t count = subscriber.empty() ? 0 : 1;
    const RecordRun run{.record_count = count, .sequence_count = count, .end_time = time};
    apply_entry(StampEntry{
        .record_count = count, .sequence_count = count, .end_time = time, .runs = {run}});
    apply_entry(
        CommitEntry{.batch = start.batch + 1,
                    .results = {encode_to_bytes(FunctionResult{.events = events.get_view()})}});
    return !events.empty();
  }
};

// Who had the port at the time of one batch, or sent a packet that left later.
struct Observation {
  Time time;
  std::string holder;
  bool is_exact = true;  // Otherwise a delay or a wrong clock may leave the holder unknown.
  EventPosition position;
  // The index of the batch with the port's last event, if that was in the same generation.
  std::optional<std::size_t> event_index;
  std::vector<fs::path> files;  // That have the batch.
};

class ModelDeployment {
 public:
  // The cluster is sometimes idle for `idle_duration`.
  explicit ModelDeployment(std::uint32_t seed, Duration idle_duration = 0s)
      : random_(seed), idle_duration_(idle_duration) {
    commit_batch("first");
    for (int step = 0; step < 40; ++step) run_operation();
    // A report of a delay is open until the files are past it.
    commit_batch("");
    commit_batch("");
    collect_events(/*acknowledges=*/true);
  }

  const std::vector<Observation>& get_observations() const { return observations_; }

  std::vector<fs::path> list_directories() {
    std::vector<fs::path> paths{fs::directory_iterator(root_.get_path()), {}};
    std::ranges::sort(paths);
    std::ranges::shuffle(paths, random_);
    return paths;
  }

  // Each collector reads the end of the log, and copies what it has missed. Returns their
  // directories.
  std::vector<fs::path> exchange_files() {
    commit_batch("");
    ExchangeNetwork network;
    std::vector<fs::path> directories;
    for (collector_ = 0; collector_ < archives_.size(); ++collector_) {
      collect_events(/*acknowledges=*/false);
      directories.push_back(get_directory());
      network.add_collector(get_directory(), *archives_[collector_]);
    }
    network.run_until_caught_up(random_);
    return directories;
  }

  // Deletes or truncates a file. Returns the event file that this affects.
  fs::path damage_file() {
    std::vector<fs::path> paths;
    for (const fs::path& directory : list_directories()) {
      std::ranges::copy(list_event_files(directory), std::back_inserter(paths));
    }
    if (paths.empty()) return {};
    fs::path path = paths[random_() % paths.size()];
    const std::uint32_t choice = random_() % 4;
    if (choice < 2) fs::remove(path);
    if (choice == 1 || choice == 2) {
      fs::remove(path.parent_path() / ("coverage" + path.stem().string().substr(6) + ".json"));
    }
    if (choice == 3) resize_file(path, random_() % (file_size(path) + 1));
    return path;
  }

 private:
  void run_operation() {
    const std::uint32_t choice = random_() % 24;
    if (choice < 8) {
      if (choice < 5) time_ += idle_duration_;
      commit_random_batch();
    } else if (choice < 14) {
      collect_events(/*acknowledges=*/choice < 12);
    } else if (choice < 16) {
      change_collector();
    } else if (choice == 16 && exists(get_directory())) {
      fs::copy(get_directory(), root_.get_path() / fmt::format("backup-{}", ++name_count_));
    } else if (choice < 20) {
      recover_partition();
    } else if (choice < 22) {
      restore_cluster();
    } else if (choice == 22) {
      delay_packet();
    } else {
      offset_clock();
    }
  }

  std::string choose_subscriber() {
    return random_() % 3 == 0 ? fmt::format("subscriber {}", ++name_count_) : "";
  }
  void commit_random_batch() { commit_batch(choose_subscriber()); }

  void commit_batch(const std::string& subscriber) {
    time_ += 1s;
    if (leader_.commit_batch(time_, subscriber, lease_duration_))
      event_index_ = observations_.size();
    observations_.push_back({time_, leader_.holder, time_ > inexact_until_,
                             leader_.state->get_event_position(), event_index_});
  }

  fs::path get_directory() const {
    return root_.get_path() / fmt::format("collector-{}", collector_);
  }

  void change_collector() {
    collector_ = (collector_ + 1 + random_() % 2) % archives_.size();
    if (random_() % 2 == 0) archives_[collector_].reset();
  }

  // As EventServer and the collector do.
  void collect_events(bool acknowledges) {
    std::optional<EventArchive>& archive = archives_[collector_];
    if (!archive) archive.emplace(get_directory(), layout_, Time{}, 600 + random_() % 2000);
    const EventLog& log = leader_.state->get_event_log();
    const EventPosition start =
        std::max({log.start, log.acknowledged, archive->get_cursors()[0].value_or(log.start)});
    const EventPosition end = leader_.state->get_event_position();
    if (start < end) {
      std::string lines;
      for (const LoggedBatch& batch : log.batches) {
        if (batch.position <= start) continue;
        visit_logged_events(batch.events.get_view(), [&](const LoggedEvent& event) {
          lines += *find_event_json(event) + '\n';
        });
      }
      archive->add_events(0, {start, end}, lines, {});
      archive->commit_events({});
      const fs::path file = list_event_files(get_directory()).back();
      for (const std::size_t index : list_logged_indexes()) {
        Observation& observation = observations_[index];
        if (observation.position > start) observation.files.push_back(file);
      }
    }
    if (acknowledges) leader_.apply_entry(AcknowledgeEventsEntry{end, {{.id = 1}}});
  }

  // Returns the observations whose batches the leader's log has.
  std::vector<std::size_t> list_logged_indexes() const {
    std::vector<std::size_t> indexes = kept_indexes_;
    for (std::size_t index = first_index_; index < observations_.size(); ++index)
      indexes.push_back(index);
    return indexes;
  }

  void start_generation(ModelReplica replica, std::vector<std::size_t> kept_indexes) {
    leader_ = std::move(replica);
    kept_indexes_ = std::move(kept_indexes);
    first_index_ = observations_.size();
    event_index_.reset();
    // If the files of the previous generation end in a delay, that lasts for the edge timeout.
    inexact_until_ = std::max(inexact_until_, last_delay_end_ + 1s + Timeouts{}.edge_timeout);
    time_ += 1s;
    commit_random_batch();
  }

  // The survivor is empty, behind, or a deposed leader with batches that nobody else has.
  void recover_partition() {
    const bool is_empty = random_() % 4 == 0;
    ModelReplica survivor = is_empty ? ModelReplica() : leader_.copy_replica(/*has_log=*/true);
    const EventPosition kept = survivor.state->get_event_position();
    std::vector<std::size_t> kept_indexes =
        is_empty ? std::vector<std::size_t>() : list_logged_indexes();
    Time survivor_time = time_;
    for (std::uint32_t count = random_() % 4; count > 0; --count) {
      commit_random_batch();
      if (random_() % 2 == 0) collect_events(/*acknowledges=*/random_() % 2 == 0);
    }
    for (std::uint32_t count = is_empty ? 0 : random_() % 3; count > 0; --count) {
      survivor_time = std::max(survivor_time + 1ms, random_() % 2 == 0 ? time_ + 1ms : Time{});
      survivor.commit_batch(survivor_time, choose_subscriber(), lease_duration_);
    }
    if (random_() % 2 == 0) change_collector();
    survivor.apply_entry(RecoveryEntry{++generation_, {}, kept});
    start_generation(std::move(survivor), std::move(kept_indexes));
  }

  // The host that runs `init` has a wrong clock. The cluster may have run on after the save.
  void restore_cluster() {
    collect_events(/*acknowledges=*/true);
    ModelReplica saved = leader_.copy_replica(/*has_log=*/false);
    const PartitionSummary position = saved.state->get_checkpoint();
    const bool is_outdated = random_() % 2 == 0;
    for (std::uint32_t count = is_outdated ? random_() % 9 : 0; count > 0; --count) {
      commit_random_batch();
      if (random_() % 4 == 0) collect_events(/*acknowledges=*/true);
    }
    layout_.restored_cluster_id = layout_.cluster_id++;
    layout_.restore_point = {
        time_ - 60s + random_() % 120 * 1s,
        is_outdated,
        {{std::exchange(generation_, 0), position.next_sequence, position.time}}};
    for (std::optional<EventArchive>& archive : archives_) archive.reset();
    start_generation(std::move(saved), {});
    collect_events(/*acknowledges=*/false);
  }

  // A packet of the current holder leaves 2.5 s after its stamp.
  void delay_packet() {
    commit_random_batch();
    Observation packet{time_ + 2500ms, leader_.holder, /*is_exact=*/false};
    if (packet.holder.empty()) return;
    const Time stamp_time = time_;
    inexact_until_ = std::max(inexact_until_, packet.time);
    last_delay_end_ = packet.time;
    for (int count = 0; count < 3; ++count) {
      leader_.apply_entry(DelayEntry{stamp_time, std::min(time_ + 1s, packet.time)});
      commit_random_batch();
      if (random_() % 3 == 0) collect_events(/*acknowledges=*/true);
    }
    packet.position = observations_.back().position;
    observations_.push_back(packet);
  }

  // The hosts' clocks are 2 s behind the stamps.
  void offset_clock() {
    leader_.apply_entry(ClockOffsetEntry{2s});
    inexact_until_ = std::max(inexact_until_, time_ + 1s + kClockOffsetInterval + 1s);
    for (Observation& observation : observations_)
      observation.is_exact &= observation.time < time_ - 2s;
    for (int count = 0; count < 3; ++count) commit_random_batch();
    Observation by_wall_clock = observations_.back();
    by_wall_clock.time -= 2s;
    observations_.push_back(by_wall_clock);
  }

  std::mt19937 random_;
  Duration idle_duration_;
  Duration lease_duration_ = 6500ms + 3 * idle_duration_;
  TemporaryDirectory root_;
  std::array<std::optional<EventArchive>, 3> archives_;
  std::size_t collector_ = 0;
  ClusterLayout layout_{.cluster_id = 1, .partition_count = 1};
  ModelReplica leader_;
  Generation generation_ = 0;
  Time time_{1000s};
  Time inexact_until_;
  Time last_delay_end_;
  int name_count_ = 0;
  std::vector<Observation> observations_;
  // The leader's log has these of earlier generations, and all from `first_index_` on.
  std::vector<std::size_t> kept_indexes_;
  std::size_t first_index_ = 0;
  std::optional<std::size_t> event_index_;
};

// Without damage, every collected batch has an answer. With it, one whose files are intact since
// the port's last event.
bool is_covered(const std::vector<Observation>& observations, std::size_t index,
                const std::set<fs::path>& damaged_files) {
  const Observation& observation = observations[index];
  if (!observation.is_exact || observation.files.empty()) return false;
  if (damaged_files.empty()) return true;
  return observation.event_index &&
         std::all_of(&observations[*observation.event_index], &observation + 1,
                     [&](const Observation& batch) {
                       return std::ranges::any_of(batch.files, [&](const fs::path& file) {
                         return !damaged_files.contains(file);
                       });
                     });
}

constexpr int kDefaultSeedCount = 30;

// Returns the holder at the time of each observation, or "unknown".
std::vector<std::string> look_up_holders(const std::vector<fs::path>& directories,
                                         const std::vector<Observation>& observations) {
  const ArchiveCatalog catalog(directories);
  std::vector<std::string> holders;
  for (const Observation& observation : observations) {
    const PortHistory answer =
        find_port_history(catalog, {*parse_address("198.18.0.1"), 1024, observation.time});
    if (!answer.unknown_intervals.empty()) {
      holders.emplace_back("unknown");
    } else {
      holders.push_back(answer.leases.empty() ? "" : answer.leases.front().subscriber);
    }
  }
  return holders;
}

std::vector<std::string> list_lines(const std::vector<fs::path>& directories) {
  std::vector<std::string> lines;
  visit_events(directories, {}, [&](std::string_view line) { lines.emplace_back(line); });
  return lines;
}

void seal_closed_files(const fs::path& directory) {
  ClosedFiles files(directory);
  while (files.seal_next_file(find_last_file_number(directory))) {
  }
  ASSERT_TRUE(files.list_damage().empty());
}

TEST(PortLookupPropertyTest, SealingChangesNoAnswerAndRetentionMakesNoneWrong) {
  std::size_t expired_count = 0;
  std::size_t kept_count = 0;
  for (int seed = 1; seed <= get_seed_count(kDefaultSeedCount) / 3; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ModelDeployment deployment(seed);
    const std::vector<Observation>& observations = deployment.get_observations();
    const std::vector<fs::path> directories = deployment.list_directories();
    const std::vector<std::string> expected_holders = look_up_holders(directories, observations);
    const std::vector<std::string> expected_lines = list_lines(directories);
    for (const fs::path& directory : directories) seal_closed_files(directory);
    ASSERT_EQ(look_up_holders(directories, observations), expected_holders);
    ASSERT_EQ(list_lines(directories), expected_lines);
    for (std::size_t first = 5; first < observations.size(); first += 15) {
      const Time cutoff = observations[first].time;
      for (const fs::path& directory : directories) {
        ClosedFiles(directory).remove_expired_files(find_last_file_number(directory), cutoff);
      }
      const std::vector<std::string> holders = look_up_holders(directories, observations);
      for (std::size_t index = 0; index < holders.size(); ++index) {
        const Observation& expected = observations[index];
        if (holders[index] != "unknown") {
          ASSERT_EQ(holders[index], expected.holder) << index;
          ++kept_count;
        } else if (expected_holders[index] != "unknown") {
          // At an allocation, packets of a holder in a removed file may still leave.
          ASSERT_TRUE(!expected.is_exact || expected.event_index.value_or(index) == index ||
                      observations[*expected.event_index].time <= cutoff)
              << index;
          ++expired_count;
        }
      }
    }
  }
  EXPECT_GT(expired_count, 100);
  EXPECT_GT(kept_count, 100);
}

// A query without bounds reads every file.
TEST(PortLookupPropertyTest, FilesNearATimeGiveTheAnswerOfAllFiles) {
  const IpAddress address = *parse_address("198.18.0.1");
  std::size_t lease_count = 0;
  for (int seed = 1; seed <= get_seed_count(kDefaultSeedCount); ++seed) {
    ModelDeployment deployment(seed, /*idle_duration=*/std::chrono::hours(seed % 2 == 0 ? 3 : 30));
    const std::vector<fs::path> directories = deployment.list_directories();
    for (const fs::path& directory : directories) seal_closed_files(directory);
    const ArchiveCatalog catalog(directories);
    const PortHistory history = find_port_history(catalog, {address, 1024});
    for (const Observation& observation : deployment.get_observations()) {
      const Time time = observation.time + 100ms;  // The margin after a lease has ended by then.
      SCOPED_TRACE(fmt::format("seed {}, {}", seed, format_time(time)));
      PortHistory expected = history;
      expected.restrict_to_time(time);
      const PortHistory answer = find_port_history(catalog, {address, 1024, time});
      ASSERT_EQ(answer.unknown_intervals.empty(), expected.unknown_intervals.empty())
          << (answer.unknown_intervals.empty() ? expected : answer).unknown_intervals[0].cause;
      const auto describe_leases = [](const PortHistory& source) {
        std::string text;
        for (const PortLease& lease : source.leases) {
          text += fmt::format("{} {} {} {} {}\n", lease.subscriber, format_time(lease.start),
                              format_time(lease.end), lease.is_open,
                              fmt::join(*lease.cluster_ids, ","));
        }
        return text;
      };
      ASSERT_EQ(describe_leases(answer), describe_leases(expected));
      lease_count += answer.leases.size();
    }
  }
  EXPECT_GT(lease_count, 300);
}

TEST(PortLookupPropertyTest, EachDirectoryAnswersAfterItHasCaughtUp) {
  std::size_t answer_count = 0;
  for (int seed = 1; seed <= get_seed_count(kDefaultSeedCount) / 3; ++seed) {
    ModelDeployment deployment(seed);
    const std::vector<fs::path> directories = deployment.exchange_files();
    const std::vector<Observation>& observations = deployment.get_observations();
    const std::vector<std::string> joint_holders = look_up_holders(directories, observations);
    for (const fs::path& directory : directories) {
      const std::vector<std::string> holders = look_up_holders({directory}, observations);
      for (std::size_t index = 0; index < holders.size(); ++index) {
        if (holders[index] == "unknown" && joint_holders[index] == "unknown") continue;
        ASSERT_EQ(holders[index], observations[index].holder)
            << "seed " << seed << ", index " << index << ", " << directory.filename();
        ++answer_count;
      }
    }
  }
  EXPECT_GT(answer_count, 500);
}

TEST(PortLookupPropertyTest, NoAnswerIsWrongAndEachCoveredTimeIsAnswered) {
  std::size_t covered_count = 0;
  std::size_t unknown_count = 0;
  for (int seed = 1; seed <= get_seed_count(kDefaultSeedCount); ++seed) {
    ModelDeployment deployment(seed);
    const std::vector<Observation>& observations = deployment.get_observations();
    std::set<fs::path> damaged_files;
    for (int damage_count = 0; damage_count < 8; ++damage_count) {
      const PortHistory history =
          find_port_history(deployment.list_directories(), {*parse_address("198.18.0.1"), 1024});
      for (std::size_t index = 0; index < observations.size(); ++index) {
        const Observation& expected = observations[index];
        SCOPED_TRACE(fmt::format("seed {}, damage_count {}, {}", seed, damage_count,
                                 format_time(expected.time)));
        PortHistory answer = history;
        answer.restrict_to_time(expected.time);
        if (is_covered(observations, index, damaged_files)) {
          ++covered_count;
          ASSERT_TRUE(answer.unknown_intervals.empty()) << answer.unknown_intervals.front().cause;
        }
        if (answer.unknown_intervals.empty()) {
          ASSERT_EQ(answer.leases.empty() ? "" : answer.leases.front().subscriber, expected.holder);
        } else {
          ++unknown_count;
        }
      }
      damaged_files.insert(deployment.damage_file());
    }
  }
  EXPECT_GT(covered_count, 1000);
  EXPECT_GT(unknown_count, 100);
}

}  // namespace
}  // namespace chainkeeper

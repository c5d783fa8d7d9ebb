#include <sys/stat.h>

#include <csignal>
#include <set>
#include <sstream>
#include <thread>

#include <absl/cleanup/cleanup.h>

#include "control/state_directory.h"
#include "launcher/supervisor.h"
#include "operations_fixture.h"

namespace chainkeeper {
namespace {

using testing::HasSubstr;

class SavedStateTest : public OperationsTest {
 protected:
  void start_with_block() {
    EXPECT_EQ(run_json(up)["restored"], false);
    run_json({"block", "100.64.0.7"});
  }

  bool is_blocked(const std::string& address) const {
    return run_command({"state", "--table=blocks", "--json"}).standard_output.find(address) !=
           std::string::npos;
  }

  std::filesystem::path find_snapshot(const std::filesystem::path& set,
                                      const std::string& group) const {
    for (const std::filesystem::path& path :
         std::filesystem::directory_iterator(directory.get_path() / set)) {
      if (path.string().ends_with(group + ".cksnapshot")) return path;
    }
    throw std::runtime_error("no snapshot of " + group);
  }

  void kill_cluster(const Json& up_result) const {
    kill(up_result["pid"], SIGKILL);
    ASSERT_TRUE(wait_until([&] { return !is_process_running(up_result["pid"]); }));
  }

  void expect_refusal_of_content(const std::filesystem::path& path, const std::string& content,
                                 const std::string& cause) const {
    const std::string original = read_file(path);
    std::ofstream(path, std::ios::binary) << content;
    expect_refusal(up, path.string() + cause);
    std::ofstream(path, std::ios::binary) << original;
  }

  std::vector<std::string> up{"up", "--config", write_config()};
  std::filesystem::path state_path = directory.get_path() / "state";
  std::filesystem::path backup_path = directory.get_path() / "backup";
};

TEST_F(SavedStateTest, RestoresStateAndAppliesACompatibleConfiguration) {
  start_with_block();
  EXPECT_EQ(run_json({"down"})["saved"], true);
  write_config(R"("198.19.0.0/29")");
  expect_refusal(up, "list it in drained_prefixes");

  write_config(R"("198.18.0.0/29", "198.19.0.0/29")");
  EXPECT_EQ(run_json(up)["restored"], true);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
  EXPECT_EQ(run_json({"status", "--address=198.19.0.1"})["partition"], 1);
  run_json({"unblock", "100.64.0.7"});
  EXPECT_FALSE(is_blocked("100.64.0.7"));

  run_json({"down", "--discard-state"});
  EXPECT_EQ(run_json(up)["restored"], false);
}

TEST_F(SavedStateTest, RestoresEveryRowAndContinuesVerifiably) {
  const std::string capture = directory.get_path() / "traffic.pcap";
  const std::string output = directory.get_path() / "output";
  ASSERT_EQ(
      run_program({"generate", "--packets=20000", "--output", capture, "--write-config", up[2]})
          .exit_status,
      0);
  up.emplace_back("--capture-time");
  const auto replay_and_verify = [&] {
    run_json({"replay", "--input", capture, "--output-dir", output});
    EXPECT_EQ(run_program({"verify", output}).exit_status, 0);
  };
  const auto read_rows = [&] {
    std::multiset<std::string> rows;
    std::istringstream lines(run_command({"state", "--json"}).standard_output);
    for (std::string line; std::getline(lines, line);) rows.insert(line);
    return rows;
  };
  run_json(up);
  replay_and_verify();
  const std::multiset<std::string> rows = read_rows();
  ASSERT_GT(rows.size(), 500);
  run_json({"down"});
  run_json(up);
  EXPECT_TRUE(read_rows() == rows);
  replay_and_verify();
}

TEST_F(SavedStateTest, RefusesADamagedMixedOrOutdatedSetByName) {
  start_with_block();
  run_json({"down"});
  std::filesystem::copy(state_path, backup_path);
  run_json(up);
  run_json({"block", "100.64.0.8"});
  run_json({"down"});

  const std::filesystem::path path = find_snapshot("state", "partition-2");
  std::string content = read_file(path);
  expect_refusal_of_content(path, content.substr(0, content.size() - 1), " is damaged");
  expect_refusal_of_content(path, "", " is damaged");
  expect_refusal_of_content(path, read_file(find_snapshot("backup", "partition-2")),
                            " belongs to set");
  expect_refusal_of_content(path, read_file(find_snapshot("state", "partition-1")),
                            " holds another group");
  content[content.size() / 2] ^= 1;
  expect_refusal_of_content(path, content, " is damaged");
  content[8] = 9;
  expect_refusal_of_content(path, content, " has format version 9");
  std::filesystem::remove(path);
  expect_refusal(up, path.string() + " is missing");

  const StateDirectory state(state_path);
  Manifest manifest = state.read_manifest();
  manifest.bundle.back() ^= 1;
  state.write_manifest(manifest);
  expect_refusal(up, "the manifest of set");

  std::filesystem::remove_all(state_path);
  std::filesystem::rename(backup_path, state_path);
  expect_refusal(up, "is outdated");
  up.emplace_back("--accept-outdated-state");
  run_json(up);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
  EXPECT_FALSE(is_blocked("100.64.0.8"));
}

TEST_F(SavedStateTest, RefusesASetAfterTheClusterRanPastItAndLostItsDisks) {
  const auto remove_disks = [&] {
    std::filesystem::remove_all(state_path.parent_path() / "stores");
  };
  const Json first = run_json(up);
  run_json({"save"});
  EXPECT_THAT(run_command({"status"}).standard_output, HasSubstr("paused"));
  EXPECT_EQ(run_json({"resume"})["resumed"], true);
  run_json({"block", "100.64.0.7"});
  kill_cluster(first);
  remove_disks();
  expect_refusal(up, "is outdated");

  EXPECT_EQ(run_json({"up", "--config", write_config(), "--discard-state"})["restored"], false);
  run_json({"down"});
  kill_cluster(run_json(up));
  remove_disks();
  expect_refusal(up, "is outdated");
}

TEST_F(SavedStateTest, ResumeAlsoMarksADirectoryThatTheClusterDoesNotKnow) {
  run_json(up);
  run_json({"save"});
  const TemporaryDirectory parent;
  const StateDirectory copy(parent.get_path() / "state");
  std::filesystem::copy(state_path, copy.get_path());
  const SavedSetId id = copy.read_manifest().id;
  ASSERT_FALSE(copy.is_consumed(id));
  run_json({"resume", "--state-dir", copy.get_path()});
  EXPECT_TRUE(copy.is_consumed(id));
  EXPECT_TRUE(StateDirectory(state_path).is_consumed(id));
}

TEST_F(SavedStateTest, SavesOnARepeatedInterruptWhileTheCollectorIsDead) {
  up.emplace_back("--foreground");
  std::vector<std::string> addresses;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    RunningProgram supervisor(add_directory(up));
    ASSERT_TRUE(wait_for_output({"status"}, "healthy"));
    kill(read_pids().at("collector"), SIGKILL);
    run_json({"block", addresses.emplace_back(fmt::format("100.64.{}.1", signal))});
    supervisor.send_signal(signal);
    std::this_thread::sleep_for(5ms);
    supervisor.send_signal(signal);
    EXPECT_EQ(supervisor.wait_for_exit().exit_status, 0);
  }
  EXPECT_EQ(
      std::ranges::count(run_command({"events", "--type=scan_command"}).standard_output, '\n'), 3);
  up.pop_back();
  EXPECT_EQ(run_json(up)["restored"], true);
  for (const std::string& address : addresses) EXPECT_TRUE(is_blocked(address)) << address;
}

TEST_F(SavedStateTest, KeepsRunningIfSavingOnAnInterruptFails) {
  const pid_t supervisor = run_json(up)["pid"];
  std::filesystem::create_directories(state_path / "manifest.partial");
  kill(supervisor, SIGTERM);
  ASSERT_TRUE(wait_until([&] {
    return read_file(directory.get_path() / "logs/supervisor.log").find("still up") !=
           std::string::npos;
  }));
  run_json({"block", "100.64.0.7"});

  std::filesystem::remove(state_path / "manifest.partial");
  kill(supervisor, SIGTERM);
  ASSERT_TRUE(wait_until([&] { return !is_process_running(supervisor); }));
  run_json(up);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

TEST_F(SavedStateTest, SetStaysValidIfTheRestoreIsInterrupted) {
  start_with_block();
  run_json({"down"});
  const std::filesystem::path log_path = directory.get_path() / "logs/controller.log";
  std::filesystem::remove(log_path);
  RunningProgram supervisor(add_directory({"up", "--foreground", "--config", up[2]}));
  ASSERT_TRUE(
      wait_until([&] { return read_file(log_path).find("is at revision") != std::string::npos; }));
  supervisor.send_signal(SIGINT);
  supervisor.wait_for_exit();
  EXPECT_EQ(run_json(up)["restored"], true);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

TEST_F(SavedStateTest, RefusesADirectoryWhoseSetCouldNotBeMarkedAsConsumed) {
  run_json(up);
  std::filesystem::create_directories(backup_path.string() + ".consumed");
  const ProgramResult result = run_command({"save", "--state-dir", backup_path});
  ASSERT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("backup.consumed"));
  run_json({"block", "100.64.0.8"});
}

TEST_F(SavedStateTest, DownKeepsTheSetThatSaveConfirmedEvenWithoutAMajority) {
  start_with_block();
  run_json({"save"});
  for (const char* name : {"controller", "store:0", "store:1"}) kill(read_pids().at(name), SIGKILL);
  EXPECT_EQ(run_json({"down"})["saved"], true);
  run_json(up);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

// A `down` can be suspended between its save and its stop.
TEST_F(SavedStateTest, LateStopLeavesTheNextClusterRunning) {
  const pid_t first_supervisor = run_json(up)["pid"];
  run_json({"down"});
  const pid_t next_supervisor = run_json(up)["pid"];
  const ClusterDirectory cluster_directory(directory.get_path());
  stop_supervisor(cluster_directory, first_supervisor);
  EXPECT_EQ(cluster_directory.find_supervisor(), next_supervisor);
}

TEST_F(SavedStateTest, FailedDownDoesNotAdviseDeletingAnEarlierSet) {
  start_with_block();
  run_json({"down"});
  const pid_t supervisor = run_json(up)["pid"];
  std::filesystem::create_directories(state_path / "manifest.partial");
  const std::string message = run_command({"down"}).standard_error;
  EXPECT_THAT(message, HasSubstr(fmt::format("kill -QUIT {}", supervisor)));
  EXPECT_THAT(message, testing::Not(HasSubstr("--discard-state")));
}

TEST_F(SavedStateTest, SavesOnAnInterruptAfterTheTemporaryDirectoryAndEtcdAreGone) {
  const std::filesystem::path temporary_path = directory.get_path() / "tmp";
  std::filesystem::create_directory(temporary_path);
  const std::filesystem::path original_path = std::filesystem::temp_directory_path();
  RunningProgram supervisor = [&] {
    const absl::Cleanup restore = [&] { setenv("TMPDIR", original_path.c_str(), 1); };
    setenv("TMPDIR", temporary_path.c_str(), 1);
    return RunningProgram(add_directory({"up", "--foreground", "--config", up[2]}));
  }();
  ASSERT_TRUE(wait_for_output({"status"}, "healthy"));
  run_json({"block", "100.64.0.7"});
  kill(read_pids().at("etcd"), SIGKILL);  // It exits within 30 s of losing its files.
  ASSERT_TRUE(wait_until([&] { return !read_pids().contains("etcd"); }));
  std::filesystem::remove_all(temporary_path);
  const std::map<std::string, pid_t> pids = read_pids();
  supervisor.send_signal(SIGTERM);
  ASSERT_TRUE(wait_until([&] { return !is_process_running(pids.at("store:0")); }));
  EXPECT_EQ(supervisor.wait_for_exit().exit_status, 0);
  run_json(up);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

TEST_F(SavedStateTest, ResumeTakesNoCopyForTheDirectoryOfTheSave) {
  run_json(up);
  run_json({"save"});
  // This is what another host with a copy at the same path has.
  std::filesystem::rename(state_path, backup_path);
  std::filesystem::copy(backup_path, state_path);
  expect_refusal({"resume"}, "run it on the host that ran `save`");
  EXPECT_THAT(run_command({"status"}).standard_output, HasSubstr("paused"));

  run_json({"resume", "--state-dir", backup_path});
  const StateDirectory original(backup_path);
  EXPECT_TRUE(original.is_consumed(original.read_manifest().id));
}

TEST_F(SavedStateTest, SecondSaveOfOnePauseReplacesNoFile) {
  start_with_block();
  run_json({"save"});
  const std::filesystem::path path = find_snapshot("state", "partition-2");
  std::filesystem::create_hard_link(path, backup_path);
  run_json({"save"});
  EXPECT_TRUE(std::filesystem::equivalent(path, backup_path));

  std::filesystem::resize_file(path, 10);
  run_json({"down"});
  run_json(up);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

TEST_F(SavedStateTest, DownAfterAnInterruptedResumeSavesASetThatIsNotOutdated) {
  start_with_block();
  run_json({"save"});
  const StateDirectory state(state_path);
  state.mark_consumed(state.read_manifest().id);  // The first step of `resume`.
  run_json({"down"});
  EXPECT_EQ(run_json(up)["restored"], true);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

TEST_F(SavedStateTest, InterruptedDownResumes) {
  run_json(up);
  const pid_t collector = read_pids().at("collector");
  kill(collector, SIGSTOP);  // An uncollected event keeps `down` waiting.
  ASSERT_TRUE(wait_until([&] { return is_process_stopped(collector); }));
  run_json({"block", "100.64.0.7"});
  RunningProgram down(add_directory({"down"}));
  ASSERT_TRUE(wait_for_output({"status"}, "paused"));
  down.send_signal(SIGINT);
  const ProgramResult result = down.wait_for_exit();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("interrupted"));
  run_json({"block", "100.64.0.8"});
}

TEST_F(SavedStateTest, SetStaysValidIfUpCannotPublishItsEndpoints) {
  start_with_block();
  run_json({"down"});
  const std::array names{"endpoints.partial", "endpoints.next.partial"};
  for (const char* name : names) std::filesystem::create_directory(directory.get_path() / name);
  ASSERT_EQ(run_command(up).exit_status, 1);
  for (const char* name : names) std::filesystem::remove(directory.get_path() / name);
  EXPECT_EQ(run_json(up)["restored"], true);
}

TEST_F(SavedStateTest, SavedStateIsPrivateAndHasSpaceForItsMark) {
  run_json(up);
  const mode_t mask = umask(0);
  run_json({"down"});
  umask(mask);
  EXPECT_EQ(std::filesystem::status(state_path).permissions(), std::filesystem::perms::owner_all);
  for (const char* name : {"state/consumed", "state.consumed"}) {
    struct stat status {};
    ASSERT_EQ(stat((directory.get_path() / name).c_str(), &status), 0);
    EXPECT_GT(status.st_blocks, 0) << name;
  }
}

TEST_F(SavedStateTest, RestoresASetWhoseChainFileNoLongerLoads) {
  start_with_block();
  run_json({"down"});
  const StateDirectory state(state_path);
  Manifest manifest = state.read_manifest();
  ConfigBundle bundle = unpack_bundle(manifest.bundle);
  bundle.text.insert(bundle.text.rfind('}'), ", key_of_an_earlier_build = 1");
  manifest.bundle = pack_bundle(bundle);
  state.write_manifest(manifest);
  for (FunctionId id = 0; auto& function : manifest.layout.functions) function.id = id++;
  for (const GroupId& group : manifest.layout.list_groups()) {
    if (!group.is_partition()) continue;
    Snapshot snapshot = state.read_snapshot(manifest, group);
    auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
    summary.config_version = ConfigVersion{1};  // Like that of `bundle`, no instance can load it.
    snapshot.front().bytes = encode_to_bytes(summary);
    state.write_snapshot(manifest, group, snapshot);
  }

  write_config(R"("198.19.0.0/29")");
  expect_refusal(up, "list it in drained_prefixes");
  write_config();
  EXPECT_EQ(run_json(up)["restored"], true);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
}

TEST_F(SavedStateTest, KeepsRunningIfSavingFails) {
  start_with_block();
  std::filesystem::create_directories(backup_path);
  std::ofstream(backup_path / "manifest") << "a file that is not ours";
  expect_refusal({"save", "--state-dir", backup_path}, "manifest is damaged");

  {
    const FileDescriptor lock = StateDirectory(state_path).acquire_lock();
    expect_refusal({"save"}, "another `save` or `down` is writing");
  }

  std::filesystem::create_directories(state_path / "manifest.partial");
  const ProgramResult result = run_command({"down"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("still up"));
  run_json({"block", "100.64.0.8"});

  std::filesystem::remove(state_path / "manifest.partial");
  kill(read_pids().at("store:0"), SIGKILL);
  run_json({"down"});
  run_json(up);
  EXPECT_TRUE(is_blocked("100.64.0.7"));
  EXPECT_TRUE(is_blocked("100.64.0.8"));
}

}  // namespace
}  // namespace chainkeeper

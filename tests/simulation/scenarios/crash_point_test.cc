// Cuts the power at each write, flush, rename and etcd transaction of an operation that starts a
// generation or a cluster. Every confirmed change must return, and if the last status has predicted
// that the cluster survives a power cut, it must restart without an operator.
#include <cstdlib>

#include "control/power_cut_survival.h"
#include "control/restore_activation.h"
#include "simulation/durability_oracle.h"
#include "simulation/planned_stop.h"
#include "simulation/require.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

enum class InterruptedOperation : std::uint8_t { kRestart, kRecover, kSave, kRestore, kInit };
// What else is wrong when the power returns.
enum class AddedFault : std::uint8_t { kNone, kFullDisk, kAbsentHost, kEmptyEtcd, kSecondCut };

class CrashPointRun {
 public:
  CrashPointRun(InterruptedOperation operation, AddedFault fault, int point)
      : operation_(operation), fault_(fault), point_(point), random_(point) {}

  // Returns false if the operation has fewer crash points.
  bool check_point() {
    cluster_.get_network().add_observer([this](const Envelope& envelope) {
      envelope.visit<ControlRequest>([this](const ControlRequest& message) {
        const auto* init = std::get_if<InitRequest>(&message.request);
        if (init != nullptr && operation_ == InterruptedOperation::kInit) init_ = *init;
      });
    });
    cluster_.start();
    if (operation_ != InterruptedOperation::kInit) start_oracle();
    prepare_operation();
    poll_prediction();
    try {
      set_observers([this] { pass_crash_point(); });
      run_operation();
      return false;
    } catch (const Crash&) {
      set_observers({});
    }
    has_crashed_ = true;
    cut_power_and_return();
    if (predicts_restart_) check_restart();
    complete_operation();
    if (operation_ == InterruptedOperation::kInit) start_oracle();
    operation_ >= InterruptedOperation::kRestore ? oracle_->check_tables() : oracle_->finish();
    return true;
  }

  bool has_predicted_restart() const { return predicts_restart_; }

 private:
  struct Crash {};

  void start_oracle() { oracle_.emplace(cluster_).wait_for_confirmations(10); }

  void poll_prediction() {
    cluster_.get_operator().send_request(StatusRequest{}, [this](const ControlReply& reply) {
      if (has_crashed_) return;
      const ClusterStatus& status = *reply.status;
      // The loss of etcd is more than a power cut, and needs the description on the disks.
      predicts_restart_ = status.layout && !find_power_cut_obstacle(status) &&
                          (fault_ != AddedFault::kEmptyEtcd || status.is_spec_published);
      poll_prediction();
    });
  }

  void check_restart() {
    cluster_.heal();
    cluster_.wait_for_status("the predicted restart", [](const ClusterStatus& status) {
      return status.layout && status.is_redundant();
    });
  }

  void pass_crash_point() {
    if (passed_point_count_++ == point_) throw Crash{};
  }

  void set_observers(const std::function<void()>& observer) {
    cluster_.get_control_plane().observe_write = observer;
    for (std::size_t index = 0; index < 3; ++index)
      cluster_.get_disks().get_files(index).observe_change = observer;
  }

  void prepare_operation() {
    if (operation_ == InterruptedOperation::kRestart) return cut_all_power(cluster_, random_);
    if (operation_ == InterruptedOperation::kInit) return cluster_.record_data_loss();
    if (operation_ == InterruptedOperation::kSave) return;
    oracle_->set_sending(false);
    cluster_.run_for(200ms);
    if (operation_ == InterruptedOperation::kRecover) {
      cut_all_power(cluster_, random_);
      for (const std::size_t index : {0, 1})
        cluster_.get_disks().get_files(index) = SimulatedFiles(100 + index);
      return;
    }
    require(stop_.emplace(cluster_).finish_save(), "the save has failed");
    cluster_.run_for(200ms);
    source_ = &stop_->start_source();
    init_ = cluster_.replace_processes(stop_->get_saved_version(), source_->get_id());
  }

  void run_operation() {
    if (operation_ == InterruptedOperation::kSave) stop_.emplace(cluster_).finish_save();
    complete_operation();
  }

  // Does what the manual tells an operator to do.
  void complete_operation() {
    cluster_.heal();
    if (operation_ == InterruptedOperation::kRecover) cluster_.recover_lost_groups();
    if (operation_ == InterruptedOperation::kRestore) run_init();
    if (operation_ == InterruptedOperation::kInit && !has_cluster()) {
      init_.layout.cluster_id += 2;
      cluster_.initialize(init_, {});
    }
    if (operation_ == InterruptedOperation::kSave) {
      cluster_.wait_for_convergence();
      const ClusterStatus status = *cluster_.call_controller(StatusRequest{}).status;
      cluster_.call_controller(ResumeRequest{status.pause_revision, status.state_directories});
    }
    cluster_.wait_for_convergence();
  }

  bool has_cluster() {
    return cluster_.call_controller(StatusRequest{}).status->layout.has_value();
  }

  void run_init() {
    if (!has_cluster()) {
      require(!is_set_marked_, "the set is marked, and the disks show no cluster");
      init_.layout.cluster_id += 2;
      cluster_.initialize(init_, stop_->get_snapshots());
    }
    const auto mark_set = [&] {
      if (std::exchange(is_set_marked_, true)) return;
      cluster_.get_network().kill(*source_);
      init_.snapshot_sources.clear();
      pass_crash_point();
    };
    cluster_.wait_for_status("the restore", [&](const ClusterStatus& status) {
      require(is_set_marked_ || status.is_prepared(),
              "the cluster runs, and its set is not marked");
      return advance_restore(
          status, init_, [&](const OperatorRequest& request) { cluster_.call_controller(request); },
          mark_set);
    });
  }

  void cut_power_and_return() {
    cut_all_power(cluster_, random_);
    cluster_.run_for(1s);
    const std::size_t index = random_.draw_below(3);
    if (fault_ == AddedFault::kEmptyEtcd) {
      cluster_.get_control_plane().roll_back_etcd(0);
      cluster_.get_control_plane().restarts_paused_cluster =
          operation_ == InterruptedOperation::kSave;
    }
    cluster_.get_disks().get_files(index).is_full = fault_ == AddedFault::kFullDisk;
    cluster_.heal();
    if (fault_ == AddedFault::kAbsentHost)
      cut_power(cluster_, *cluster_.get_stores()[index], random_);
    if (fault_ == AddedFault::kFullDisk || fault_ == AddedFault::kAbsentHost) cluster_.run_for(1s);
    cluster_.get_disks().get_files(index).is_full = false;
    if (fault_ != AddedFault::kSecondCut) return;
    cluster_.run_for(random_.draw_between(200ms, 700ms));
    cut_all_power(cluster_, random_);
  }

  InterruptedOperation operation_;
  AddedFault fault_;
  int point_;
  int passed_point_count_ = 0;
  Random random_;
  Cluster cluster_{{.function_types = {"ledger"},
                    .partition_count = 1,
                    .shard_count = 1,
                    .waits_for_convergence = operation_ != InterruptedOperation::kInit,
                    .has_disks = true,
                    .sends_commands = false,
                    .mean_burst_interval = 50ms}};
  std::optional<DurabilityOracle> oracle_;
  std::optional<PlannedStop> stop_;
  Process* source_ = nullptr;
  InitRequest init_;
  bool is_set_marked_ = false;
  bool has_crashed_ = false;
  bool predicts_restart_ = false;
};

class CrashPointTest : public Scenario, public testing::WithParamInterface<std::tuple<int, int>> {};

INSTANTIATE_TEST_SUITE_P(Operations, CrashPointTest,
                         testing::Combine(testing::Range(0, 5), testing::Range(0, 5)));

// CHAINKEEPER_CRASH_POINT_STRIDE=1 checks every point.
TEST_P(CrashPointTest, LosesNoConfirmedChange) {
  const auto operation = static_cast<InterruptedOperation>(std::get<0>(GetParam()));
  const auto fault = static_cast<AddedFault>(std::get<1>(GetParam()));
  const char* variable = std::getenv("CHAINKEEPER_CRASH_POINT_STRIDE");
  const int stride = variable == nullptr ? 17 : std::stoi(variable);
  int checked_count = 0;
  int predicted_count = 0;
  for (int point = 8 * static_cast<int>(fault) % stride;; point += stride, ++checked_count) {
    try {
      CrashPointRun run(operation, fault, point);
      if (!run.check_point()) break;
      predicted_count += run.has_predicted_restart() ? 1 : 0;
    } catch (const Violation& violation) {
      ADD_FAILURE() << "at crash point " << point << ": " << violation.what();
    }
    ASSERT_LT(point, 5000);
  }
  EXPECT_GT(checked_count, 0);
  RecordProperty("crash_point_count", checked_count);
  RecordProperty("predicted_restart_count", predicted_count);
}

}  // namespace
}  // namespace chainkeeper::simulation

// The reconciler: it compares the desired state with the nodes' reports, and issues the commands
// that close the difference. It performs no I/O and reads no clock. Traffic and failover do not
// depend on it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "control/autoscaler.h"
#include "control/config_reconciler.h"
#include "control/controller_messages.h"
#include "control/fallback_replicas.h"
#include "control/library_adoption.h"
#include "control/planner.h"
#include "control/repair_monitor.h"
#include "control/route_publisher.h"
#include "control/spec_recovery.h"
#include "control/survivors.h"
#include "net/node.h"

namespace chainkeeper {

// The election and the durable storage of a controller. Neither method blocks or calls back. A
// write takes effect only while this controller holds the election.
class ControllerStorage {
 public:
  virtual ~ControllerStorage() = default;

  // Retries until Controller::handle_saved_spec, handle_election or handle_deposition is due.
  virtual void save_spec(const ClusterSpec& spec) = 0;

  // The latest summary replaces any that has not been written yet.
  virtual void publish_summary(const ClusterSummary& summary) = 0;
};

struct ControllerOptions {
  // A node that sends no report for this long is replaced. Leaders fail over much sooner.
  Duration node_timeout = 2s;
  // A new controller collects reports for this long before it acts.
  Duration settling_time = 1s;
  // How long a replica set without a spare waits for its dead member to restart, and a new
  // controller for the reports of a group without a quorum before it changes the spec.
  Duration restart_timeout = 30s;
  // Without it, every node of a role keeps an equal number of partitions, however busy it is.
  bool balances_load = true;
  // Makes an empty etcd adopt a paused cluster from the disks. It is off because a planned stop
  // leaves just that, and `init` follows. Turn it on if the power failed before the set was saved.
  bool restarts_paused_cluster = false;
  ProgramVersion version;
  // If set, it decides between store nodes whose clocks disagree as a group starts, and gives
  // the numbers of new generations.
  std::function<Time()> read_wall_clock;
  std::function<std::vector<SocketAddress>()> list_failed_etcd_members;  // Optional.
};

class Controller final : public Node {
 public:
  Controller(Transport& transport, ControllerStorage& storage, const ControllerOptions& options);

  // This controller has won the election, possibly again because the storage lost its data.
  // `stored` is what the storage holds now.
  void handle_election(std::optional<ClusterSpec> stored, MonotonicTime now);
  // Another controller holds the election.
  void handle_deposition();
  void handle_saved_spec();

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override;
  MonotonicTime poll(MonotonicTime now) override;

 private:
  struct PendingRequest {
    NodeId client;
    ControlRequest request;
  };

  struct GroupHistory {
    MonotonicTime quorum_time;                  // The last round in which it showed a quorum.
    std::optional<MonotonicTime> service_time;  // The last round in which it could serve packets.
    MonotonicTime last_leader_time;             // As in GroupView.
  };

  void reset_election_state();
  void handle_collector_report(const NodeId& collector, const CollectorReport& report,
                               MonotonicTime now);
  void detect_stall(MonotonicTime now);
  void run_round(MonotonicTime now);
  void limit_reports();
  void add_group_histories(ClusterView& view, MonotonicTime now);
  void poll_unreported_nodes(const ClusterView& view);
  bool review_spec(MonotonicTime now);
  bool confirm_spec(const ClusterView& view, MonotonicTime now);
  void reconcile(ClusterView& view, MonotonicTime now);
  bool publish_spec(const ClusterView& view);
  void restart_groups(const ClusterView& view, MonotonicTime now);
  void erase_started_origins(const ClusterView& view, MonotonicTime now,
                             std::optional<ClusterSpec>& next);
  void advance_spec(const ClusterView& view, MonotonicTime now);
  void save_spec(ClusterSpec spec);
  void set_spec(ClusterSpec spec);

  void answer_requests(const ClusterView* view, bool is_ready);
  std::optional<ControlReply> answer_request(const OperatorRequest& request,
                                             const ClusterView* view, bool is_ready);
  ClusterStatus describe_cluster(const ClusterView* view) const;

  Transport& transport_;
  ControllerStorage& storage_;
  ControllerOptions options_;
  NodeRegistry registry_;
  CommandSender sender_;

  bool is_elected_ = false;
  bool is_spec_current_ = false;  // As in SpecRecovery::Decision.
  // Whether enough store nodes have reported since the election to rule out a newer spec. A change
  // before that could give an old spec a revision that hides the newer one.
  bool is_spec_confirmed_ = false;
  bool has_started_epoch_ = false;
  bool is_spec_only_for_recovery_ = false;  // As in SpecRecovery::Decision.
  // The revision that its epoch started from, until a quorum refuses the commands of that one.
  std::optional<std::uint64_t> base_revision_;
  bool is_spec_published_ = false;
  SpecRecovery spec_recovery_{options_.restart_timeout, options_.restarts_paused_cluster};
  std::optional<ClusterSpec> spec_;  // Durable. Commands follow only from this one.
  std::optional<ClusterSpec> unsaved_spec_;
  SharedBytes document_message_;  // Encodes spec_.
  std::uint64_t summary_hash_ = 0;

  std::optional<Planner> planner_;
  // It outlasts a deposition, because partitions remember the sequence numbers of its edge.
  std::optional<ConfigReconciler> config_reconciler_;
  std::uint64_t reconciled_cluster_id_ = 0;  // That of config_reconciler_.
  RoutePublisher route_publisher_;
  Autoscaler autoscaler_;
  RepairMonitor repair_monitor_;
  FallbackReplicas fallback_replicas_{transport_};
  ReplacementTracker replacement_tracker_;
  LibraryAdoption library_adoption_;
  std::map<GroupId, GroupHistory> group_histories_;
  Convergence convergence_;

  std::vector<PendingRequest> requests_;
  std::optional<PendingRequest> saving_request_;  // Answered once unsaved_spec_ is durable.

  bool has_input_ = false;
  MonotonicTime settling_end_;
  std::optional<MonotonicTime> confirmation_deadline_;
  MonotonicTime origin_deadline_;
  MonotonicTime collector_expiry_time_;
  MonotonicTime last_round_time_;
  std::optional<MonotonicTime> last_poll_time_;
};

}  // namespace chainkeeper

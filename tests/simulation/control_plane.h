// The production controllers, on a model of etcd.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "control/controller.h"
#include "simulation/settings.h"

namespace chainkeeper::simulation {

// What etcd holds when it returns from an outage.
enum class EtcdDisk : std::uint8_t { kIntact, kOld, kEmpty };

// A spec that etcd has stored at some time.
struct SpecWrite {
  ClusterSpec spec;
  std::string bytes;
  const SpecWrite* parent = nullptr;  // The one that its controller changed.
};

// A controller that loses its lease learns of that only when it reaches etcd again, and each node
// learns of a new controller at its own time, so two controllers can be active at once.
class ControlPlane {
 public:
  ControlPlane(Scheduler& scheduler, Network& network, const Settings& settings,
               std::function<Time()> read_wall_clock);

  // Kills the controller at `index`, if there is one, and starts a new incarnation.
  Process& start_controller(std::size_t index);
  const std::vector<Process*>& get_controllers() const { return processes_; }
  // Returns null while no controller holds the lease.
  Process* find_elected_controller() const;

  // Makes a store node or an instance watch the election.
  template <typename NodeType>
  void register_node(Process& process) {
    watchers_.push_back({&process, [&process](const NodeId& id) {
                           process.get_node<NodeType>().set_controller(id);
                         }});
  }

  void stop_etcd(Duration duration, EtcdDisk disk);
  std::size_t get_etcd_write_count() const { return stored_specs_.size(); }
  // Makes etcd forget the election, and all but its first `write_count` writes.
  void roll_back_etcd(std::size_t write_count);
  void cut_from_etcd(std::size_t controller_index, Duration duration);
  // Keeps a node or a controller from learning of elections.
  void cut_node_from_etcd(const Process& node, Duration duration);
  // Returns the last spec of `revision` that `controller` has read or written, or null.
  const SpecWrite* find_write(const Process& controller, std::uint64_t revision) const;
  // Ends the outage and the cuts.
  void heal();

  bool restarts_paused_cluster = false;  // As in ControllerOptions, for later controllers.
  std::function<void()> observe_write;   // Runs after each write to etcd, and may throw.

 private:
  struct Client final : ControllerStorage {
    void save_spec(const ClusterSpec& spec) override { unsaved_spec = {announced_election, spec}; }
    void publish_summary(const ClusterSummary& /*summary*/) override {}

    Process* process = nullptr;
    Duration cut_end{};
    std::uint64_t election = 0;            // 0 unless it has seen itself elected.
    std::uint64_t announced_election = 0;  // The last that its Controller has handled.
    std::optional<std::pair<std::uint64_t, ClusterSpec>> unsaved_spec;
    std::vector<const SpecWrite*> known_writes;  // The last is its current spec.
  };

  struct Watcher {
    Process* process = nullptr;
    std::function<void(const NodeId&)> set_controller;
    const Process* controller = nullptr;
    Duration cut_end{};
  };

  void poll_etcd();
  bool reaches_etcd(const Client& client) const;
  void update_election();
  void poll_client(Client& client);
  void notify_watchers();

  Scheduler& scheduler_;
  Network& network_;
  Random random_;
  std::function<Time()> read_wall_clock_;
  std::deque<Client> clients_;  // Of every incarnation.
  std::vector<Process*> processes_;
  std::vector<Watcher> watchers_;

  Duration outage_end_{};
  Client* lease_holder_ = nullptr;
  Duration lease_end_{};
  std::uint64_t election_count_ = 0;
  std::deque<SpecWrite> writes_;                // Each distinct one.
  std::vector<const SpecWrite*> stored_specs_;  // The last is the current one.
};

}  // namespace chainkeeper::simulation

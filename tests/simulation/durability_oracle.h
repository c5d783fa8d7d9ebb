#pragma once

#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "disk/image.h"
#include "simulation/cluster.h"
#include "simulation/lease_oracle.h"

namespace chainkeeper::simulation {

// A client that sends commands to the function "ledger", remembers which were confirmed, and checks
// the promises of docs/durability.md against that. It throws Violation.
//
// R1: at its confirmation, a change is in the flushed files of a majority of the disks.
// R2: a group starts a generation only when no earlier one has a live quorum, and no two
//     histories share a number.
// R3: the tables and the collected records have every confirmed change, and no port block has two
//     holders.
// Its LeaseOracle checks the packets.
class DurabilityOracle {
 public:
  // The cluster must have started, and must not run after this object's end.
  explicit DurabilityOracle(Cluster& cluster);

  void set_sending(bool is_sending) { is_sending_ = is_sending; }
  // Leaves R1 unchecked, to show that R3 fails by itself, or because a disk was replaced.
  void skip_disk_checks() {
    checks_disks_ = false;
    leases_.skip_disk_checks();
  }
  // From now on no new controller learns what the collector has seen.
  void withhold_collector_reports() { sends_collector_reports_ = false; }
  void resume_collector_reports() { sends_collector_reports_ = true; }
  // Makes the partitions know that collector.
  void register_collector();
  std::size_t get_confirmed_count() const { return confirmed_count_; }
  // Runs until `count` more commands are confirmed.
  void wait_for_confirmations(std::size_t count);

  // Heals the cluster, requires progress without an operator, and checks R3.
  void finish();
  // Checks only the tables of R3, which a restored cluster must have too.
  void check_tables();

 private:
  struct Command {
    std::uint64_t id = 0;
    bool is_present = false;
  };

  // Whether an entry must exist; nothing if its last command got no confirmation.
  using Expectation = std::optional<bool>;

  void send_command();
  void handle_outcome(std::uint32_t partition, const Outcome& outcome);
  std::vector<GroupId> list_groups(std::uint64_t id) const;
  void check_disks(std::uint64_t id);
  void check_new_generation(const GroupId& group, Generation generation) const;
  void check_records();

  Cluster& cluster_;
  LeaseOracle leases_{cluster_};
  Process& process_;
  Random random_;
  FunctionConfig ledger_;
  CollectorReport collector_report_{cluster_.get_layout().cluster_id};  // It sends this too.
  std::vector<std::deque<Command>> pending_commands_;                   // By partition.
  std::map<std::uint64_t, Expectation> entries_;                        // By ID.
  std::set<std::uint64_t> confirmed_insertions_;
  std::set<std::uint64_t> stored_ids_;  // In the partitions at the end, confirmed or not.
  // The node that each generation starts from, by the cluster's ID.
  std::map<std::tuple<std::uint64_t, GroupId, Generation>, const Process*> origins_;
  std::size_t confirmed_count_ = 0;
  bool is_sending_ = true;
  bool checks_disks_ = true;
  bool sends_collector_reports_ = true;
};

struct FlushedImages {
  std::vector<disk::Image> images;
  std::size_t quorum_size = 0;  // The least that a confirmation needs.
};

// Returns what all disks would have of `group` after a power cut.
FlushedImages read_flushed_images(Cluster& cluster, const GroupId& group);

// Kills `process`, without notice to its peers. A store node's disk loses what it has not flushed.
void cut_power(Cluster& cluster, Process& process, Random& random);
// The same for all store nodes, instances and controllers.
void cut_all_power(Cluster& cluster, Random& random);

}  // namespace chainkeeper::simulation

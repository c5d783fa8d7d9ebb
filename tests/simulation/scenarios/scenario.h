// What the scripted scenarios share.
#pragma once

#include <map>
#include <optional>
#include <set>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

inline const GroupId kFirstPartition = GroupId::for_partition(0);
inline const GroupId kFirstShard = GroupId::for_shard(0, 0);

// Submits a packet from the subscriber 100.64.1.1 to partition 0.
void submit_packet(Cluster& cluster, std::uint8_t protocol, std::uint16_t remote_port,
                   std::string_view remote_address = "203.0.113.200",
                   std::string_view subscriber_address = "100.64.1.1");

// A test changes `settings`, calls start_cluster, creates its condition, asserts that it arose, and
// ends with Cluster::finish, which throws unless the whole history is verified.
class Scenario : public testing::Test {
 protected:
  Scenario() { spdlog::set_level(spdlog::level::off); }

  Cluster& start_cluster();

  HostedReplica wait_for_leader(const GroupId& group);
  PartitionReport get_partition_report(std::uint32_t partition);
  Process& get_active_instance(std::uint32_t partition, std::size_t segment_index = 0);
  std::size_t get_store_index(const Process& store) const;

  // Returns the number of generations that the controller has ordered `group` to start.
  std::size_t count_recoveries(const GroupId& group) { return recovery_generations_[group].size(); }
  // Returns the sum of a counter over the live store nodes.
  std::uint64_t sum_counter(std::uint64_t NodeCounters::*counter) const;
  // Returns the number of packets of all partitions that the first function dropped for `reason`.
  std::uint64_t count_drops(std::string_view reason);
  // Returns the number of collected events that contain `text`.
  std::size_t count_events(std::string_view text);
  // Returns the messages of the first partition's uncollected `function_error` events.
  std::vector<std::string> list_function_errors();

  void withhold_commits(Duration duration);
  // Starts a reload, and returns its version.
  ConfigVersion start_reload();
  // Runs until `partition` has committed more records.
  void wait_for_commits(std::uint32_t partition);

  // Calls `handler(envelope, decoded)` whenever a `Type` is sent.
  template <typename Type, typename Handler>
  void observe(Handler handler) {
    cluster_->get_network().add_observer([handler](const Envelope& envelope) {
      envelope.visit<Type>([&](const Type& decoded) { handler(envelope, decoded); });
    });
  }

  // Drops each `Type` for which `predicate(envelope, decoded)` holds, until the cluster is healed.
  template <typename Type, typename Predicate>
  void drop_if(Predicate predicate) {
    cluster_->get_network().set_filter([predicate](const Envelope& envelope) {
      bool is_dropped = false;
      envelope.visit<Type>([&](const Type& decoded) { is_dropped = predicate(envelope, decoded); });
      return !is_dropped;
    });
  }

  Settings settings{.shard_count = 1};

 private:
  std::map<GroupId, std::set<Generation>> recovery_generations_;
  std::optional<Cluster> cluster_;
};

}  // namespace chainkeeper::simulation

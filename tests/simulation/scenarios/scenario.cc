#include "simulation/scenarios/scenario.h"

#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {

void submit_packet(Cluster& cluster, std::uint8_t protocol, std::uint16_t remote_port,
                   std::string_view remote_address, std::string_view subscriber_address) {
  cluster.get_edge(0).submit_record(
      0, RecordKind::kOutboundPacket,
      build_packet({.source = make_endpoint(subscriber_address, 5000),
                    .destination = make_endpoint(remote_address, remote_port),
                    .protocol = protocol,
                    .tcp_flags = kTcpSyn}));
  cluster.get_edges()[0]->wake();
}

Cluster& Scenario::start_cluster() {
  cluster_.emplace(settings).start();
  recovery_generations_.clear();
  const auto record_generation = [this](const Envelope&, const auto& command) {
    if (command.generation > 0) recovery_generations_[command.group].insert(command.generation);
  };
  observe<RecoverGroup>(record_generation);
  observe<BootstrapGroup>(record_generation);  // For a group without a survivor.
  cluster_->run_for(100ms);
  return *cluster_;
}

HostedReplica Scenario::wait_for_leader(const GroupId& group) {
  cluster_->wait_until("a leader", [&] { return cluster_->find_leader(group).has_value(); });
  return *cluster_->find_leader(group);
}

PartitionReport Scenario::get_partition_report(std::uint32_t partition) {
  return *wait_for_leader(GroupId::for_partition(partition)).report.partition;
}

Process& Scenario::get_active_instance(std::uint32_t partition, std::size_t segment_index) {
  Process* instance = nullptr;
  cluster_->wait_until("an active instance", [&] {
    const SegmentReport segment = get_partition_report(partition).segments.at(segment_index);
    instance = cluster_->get_network().find_process(segment.active_instance);
    return instance != nullptr;
  });
  return *instance;
}

std::size_t Scenario::get_store_index(const Process& store) const {
  return std::ranges::find(cluster_->get_stores(), &store) - cluster_->get_stores().begin();
}

std::uint64_t Scenario::sum_counter(std::uint64_t NodeCounters::*counter) const {
  std::uint64_t sum = 0;
  for (const Process* store : cluster_->get_stores()) {
    if (store->is_alive()) sum += store->get_node<StoreNode>().make_report().counters.*counter;
  }
  return sum;
}

std::uint64_t Scenario::count_drops(std::string_view reason) {
  const FunctionType& type = get_function_type(settings.registry, settings.function_types.front());
  std::uint64_t count = 0;
  for (int partition = 0; partition < settings.partition_count; ++partition) {
    for (const DropCount& drops : get_partition_report(partition).drop_counts) {
      const bool is_declared = drops.stage == 1 && drops.reason < type.drop_reasons.size();
      if (is_declared && type.drop_reasons[drops.reason] == reason) count += drops.packet_count;
    }
  }
  return count;
}

std::size_t Scenario::count_events(std::string_view text) {
  std::size_t count = 0;
  const StoreHistory history = cluster_->get_history();
  for (const PartitionEvents& partition : history.partitions) {
    count += std::ranges::count_if(partition.events, [&](const FunctionEvent& event) {
      return event.json.find(text) != std::string::npos;
    });
  }
  return count;
}

std::vector<std::string> Scenario::list_function_errors() {
  std::vector<std::string> messages;
  StateMachine* state = wait_for_leader(kFirstPartition)
                            .process->get_node<StoreNode>()
                            .find_replica(kFirstPartition)
                            ->get_state();
  for (const LoggedBatch& batch : dynamic_cast<PartitionState&>(*state).get_event_log().batches) {
    visit_logged_events(batch.events.get_view(), [&](const LoggedEvent& event) {
      const std::string* json = find_event_json(event);
      if (json == nullptr || json->find(kFunctionErrorEvent) == std::string::npos) return;
      messages.push_back(Json::parse(*json).at("message"));
    });
  }
  return messages;
}

void Scenario::withhold_commits(Duration duration) {
  cluster_->withhold_commits(duration);
  cluster_->run_for(1ms);
}

ConfigVersion Scenario::start_reload() {
  const ReloadRequest request = cluster_->make_reload_request(
      cluster_->call_controller(StatusRequest{}).status->config.version);
  EXPECT_EQ(cluster_->call_controller(request).code, ReplyCode::kAccepted);
  return request.config.version;
}

void Scenario::wait_for_commits(std::uint32_t partition) {
  const std::uint64_t count = get_partition_report(partition).committed_record_count;
  cluster_->wait_until(
      "a commit", [&] { return get_partition_report(partition).committed_record_count > count; });
}

}  // namespace chainkeeper::simulation

#include "simulation/durability_oracle.h"

#include <nlohmann/json.hpp>

#include "simulation/ledger_function.h"
#include "simulation/require.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::size_t kMaxPendingCommandCount = 4;  // Of one partition.

void add_ledger_ids(const RowStore& rows, std::set<std::uint64_t>& ids) {
  for (std::uint32_t slot = 0; slot < rows.get_slot_count(); ++slot) {
    const std::uint8_t* row = rows.get_row(slot);
    if ((load_unaligned<std::uint64_t>(row) & detail::kUsedFlag) != 0) {
      ids.insert(load_unaligned<std::uint64_t>(row + detail::kWordBytes));
    }
  }
}

std::set<std::uint64_t> list_ledger_ids(const disk::Image& image, FunctionId function_id) {
  std::set<std::uint64_t> ids;
  for (const auto& [key, rows] : image.tables) {
    if (key.first == function_id) add_ledger_ids(rows, ids);
  }
  return ids;
}

std::string get_file_suffix(const GroupId& group) {
  return group.is_partition()
             ? fmt::format("-partition-{}", group.index)
             : fmt::format("-function-{}-shard-{}", group.function_id, group.index);
}

// The events of one block alternate, and each release names the holder.
void check_block_event(const Json& event, std::map<std::string, Json>& holders) {
  const std::string block =
      fmt::format("{}:{}", event.at("public_ip").dump(), event.at("first_port").dump());
  Json& holder = holders[block];
  if (event.at("action") == "allocate") {
    require(holder.is_null(), "R3: {} is allocated while {} holds it", block, holder.dump());
    holder = event.at("subscriber_ip");
  } else if (event.at("action") == "release") {
    require(holder == event.at("subscriber_ip"), "R3: {} is released by {}, and held by {}", block,
            event.at("subscriber_ip").dump(), holder.dump());
    holder = nullptr;
  }
}

}  // namespace

DurabilityOracle::DurabilityOracle(Cluster& cluster)
    : cluster_(cluster),
      process_(cluster.get_network().add_process("client")),
      random_(process_.get_id().incarnation),
      ledger_(*std::ranges::find(cluster.get_layout().functions, "ledger", &FunctionConfig::type)),
      pending_commands_(cluster.get_layout().partition_count) {
  collector_report_.flushed_positions.resize(pending_commands_.size());
  cluster.record_data_loss();
  process_
      .start<ClusterClient>(process_, cluster.make_access(), EdgeOptions{.sends_commands = true})
      .get_edge()
      .set_outcome_handler(std::bind_front(&DurabilityOracle::handle_outcome, this));
  cluster.get_network().add_observer([this](const Envelope& envelope) {
    const auto check = [this](const auto& command) {
      check_new_generation(command.group, command.generation);
    };
    envelope.visit<RecoverGroup>(check);
    envelope.visit<BootstrapGroup>(check);
    envelope.visit<RecoverGroup>([&](const RecoverGroup& command) {
      const auto origin = origins_.try_emplace(
          {command.cluster_id, command.group, command.generation}, envelope.to);
      require(origin.first->second == envelope.to, "R2: {} has two generations {}",
              cluster_.get_layout().format_group(command.group), command.generation);
    });
    envelope.visit<CollectorReport>(
        [this](const CollectorReport& report) { collector_report_.merge_positions(report); });
    envelope.visit<EventReply>([this](const EventReply& reply) {
      for (const EventChunk& chunk : reply.chunks) {
        ImagePosition& position = collector_report_.flushed_positions.at(chunk.partition);
        position = std::max(position, chunk.flushed_position);
      }
    });
  });
  send_command();
}

void DurabilityOracle::wait_for_confirmations(std::size_t count) {
  const std::size_t expected_count = confirmed_count_ + count;
  cluster_.wait_until("confirmed commands", [&] { return confirmed_count_ >= expected_count; });
}

void DurabilityOracle::register_collector() {
  collector_report_.collector_id = 1;
  EventReader& reader = process_.get_node<ClusterClient>().get_event_reader();
  reader.set_collector({collector_report_.collector_id, "oracle"}, {});
  reader.start([](std::uint32_t, LoggedEvent&&) {});
  process_.wake();
  cluster_.run_for(200ms);
}

void DurabilityOracle::send_command() {
  cluster_.get_scheduler().schedule_after(random_.draw_between(100us, 16ms),
                                          [this] { send_command(); });
  const Process* controller = cluster_.get_control_plane().find_elected_controller();
  if (const std::uint64_t id = cluster_.get_layout().cluster_id; id != collector_report_.cluster_id)
    collector_report_ = {id, std::vector<ImagePosition>(pending_commands_.size())};
  if (controller != nullptr && sends_collector_reports_) {
    process_.send_message(controller->get_id(), collector_report_);
  }
  const std::uint64_t next_id = entries_.size();
  Command command{next_id, true};
  if (const std::uint64_t id = random_.draw_below(2 * next_id + 1);
      id < next_id && entries_[id] == true) {
    command = {id, false};
  }
  const std::uint32_t partition = list_groups(command.id).front().index;
  if (!is_sending_ || pending_commands_[partition].size() >= kMaxPendingCommandCount) return;
  const std::vector<std::uint8_t> body = make_command_body(
      ledger_.id, Json{{"id", command.id}, {"is_present", command.is_present}}.dump());
  EdgeClient& edge = process_.get_node<ClusterClient>().get_edge();
  if (!edge.submit_record(partition, {RecordKind::kCommand, cluster_.get_wall_time(), body}))
    return;
  edge.flush();
  process_.wake();
  entries_[command.id].reset();
  pending_commands_[partition].push_back(command);
}

void DurabilityOracle::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  const Command command = pending_commands_[partition].front();
  pending_commands_[partition].pop_front();
  if (outcome.verdict == Verdict::kLost) return;
  require(outcome.verdict == Verdict::kForward, "the command for entry {} has failed", command.id);
  ++confirmed_count_;
  entries_[command.id] = command.is_present;
  if (!command.is_present) return;
  confirmed_insertions_.insert(command.id);
  if (checks_disks_) check_disks(command.id);
}

// The partition has another period than the shard, so that all pairs occur.
std::vector<GroupId> DurabilityOracle::list_groups(std::uint64_t id) const {
  return {GroupId::for_partition(id / ledger_.shard_count % pending_commands_.size()),
          GroupId::for_shard(ledger_.id, id % ledger_.shard_count)};
}

void DurabilityOracle::check_disks(std::uint64_t id) {
  for (const GroupId& group : list_groups(id)) {
    const FlushedImages flushed = read_flushed_images(cluster_, group);
    const auto disk_count = std::ranges::count_if(flushed.images, [&](const disk::Image& image) {
      return list_ledger_ids(image, ledger_.id).contains(id);
    });
    require(std::cmp_greater_equal(disk_count, flushed.quorum_size),
            "R1: entry {} is confirmed, and {} has it on {} disks", id,
            cluster_.get_layout().format_group(group), disk_count);
  }
}

// A replica that the group has left behind knows an old membership, so only the newest counts.
void DurabilityOracle::check_new_generation(const GroupId& group, Generation generation) const {
  std::vector<HostedReplica> replicas = cluster_.list_replicas(group);
  // A replica with fewer than `min_voter_count` voters has never opened its release gate.
  std::erase_if(replicas, [&](const HostedReplica& replica) {
    return replica.report.generation >= generation ||
           replica.report.voters.size() < replica.report.min_voter_count;
  });
  Generation previous = 0;
  for (const auto& replica : replicas) previous = std::max(previous, replica.report.generation);
  std::erase_if(replicas,
                [&](const auto& replica) { return replica.report.generation != previous; });
  if (replicas.empty()) return;
  const ReplicaReport newest = std::ranges::max(replicas, {}, [](const HostedReplica& replica) {
                                 return replica.report.membership_index;
                               }).report;
  const bool has_quorum =
      Membership{newest.voters, newest.outgoing_voters}.has_quorum([&](const NodeId& id) {
        return std::ranges::any_of(
            replicas, [&](const auto& replica) { return replica.process->get_id() == id; });
      });
  require(!has_quorum, "R2: {} starts generation {}, while the previous one has a live quorum",
          cluster_.get_layout().format_group(group), generation);
}

void DurabilityOracle::finish() {
  cluster_.heal();
  set_sending(true);
  wait_for_confirmations(4 * pending_commands_.size() * ledger_.shard_count);
  set_sending(false);
  cluster_.require_progress();
  cluster_.wait_until("the outcomes of all commands", [&] {
    return std::ranges::all_of(pending_commands_, &std::deque<Command>::empty);
  });
  check_tables();
  cluster_.wait_until("the collection of all events", [&] {
    for (std::uint32_t partition = 0; partition < pending_commands_.size(); ++partition) {
      const auto leader = cluster_.find_leader(GroupId::for_partition(partition));
      if (!leader || leader->report.partition->unacknowledged_record_byte_count > 0) return false;
    }
    return true;
  });
  check_records();
  leases_.check_packets();
}

// It reads the pages of a snapshot, so it does not depend on the code that writes images.
void DurabilityOracle::check_tables() {
  std::map<GroupId, std::set<std::uint64_t>> ids;
  for (const GroupId& group : cluster_.get_layout().list_groups()) {
    if (!group.is_partition() && group.function_id != ledger_.id) continue;
    cluster_.wait_until("a leader", [&] { return cluster_.find_leader(group).has_value(); });
    Replica& leader =
        *cluster_.find_leader(group)->process->get_node<StoreNode>().find_replica(group);
    const Snapshot snapshot = leader.get_state()->take_snapshot(/*is_for_replica=*/false);
    RowStore rows(kLedgerRowBytes);
    for (const SnapshotPiece& piece : snapshot) {
      if (piece.kind == PieceKind::kPage && piece.function_id == ledger_.id &&
          piece.bytes.size() == kLedgerRowBytes * RowStore::kPageRowCount) {
        rows.append_page(piece.bytes);
      }
    }
    add_ledger_ids(rows, ids[group]);
    if (group.is_partition()) add_ledger_ids(rows, stored_ids_);
  }
  for (const auto& [id, is_expected] : entries_) {
    for (const GroupId& group : list_groups(id)) {
      require(!is_expected || ids[group].contains(id) == *is_expected,
              "R3: {} has undone the confirmed {} of entry {}",
              cluster_.get_layout().format_group(group),
              is_expected == true ? "insertion" : "erasure", id);
    }
  }
}

void DurabilityOracle::check_records() {
  std::set<std::uint64_t> recorded_ids;
  std::map<std::string, Json> holders;
  for (const PartitionEvents& partition : cluster_.get_history().partitions) {
    for (const FunctionEvent& logged : partition.events) {
      const Json event = Json::parse(logged.json);
      const std::string type = event.at("event_type");
      require(type != kFunctionErrorEvent || logged.function_id != ledger_.id, "R3: {}",
              logged.json);
      if (type == "nat_block") check_block_event(event, holders);
      if (type != kLedgerRecord) continue;
      require(recorded_ids.insert(event.at("id").get<std::uint64_t>()).second,
              "R3: a record repeats: {}", logged.json);
    }
  }
  for (const std::uint64_t id : stored_ids_) {
    require(recorded_ids.contains(id), "R3: entry {} exists, and its record is lost", id);
  }
  for (const std::uint64_t id : confirmed_insertions_) {
    require(recorded_ids.contains(id), "R3: the record of the confirmed entry {} is lost", id);
  }
}

FlushedImages read_flushed_images(Cluster& cluster, const GroupId& group) {
  FlushedImages flushed;
  const int replica_count = cluster.get_settings().replica_count;
  int voter_count = replica_count;
  for (std::size_t index = 0; index < cluster.get_stores().size(); ++index) {
    const SimulatedFiles files = cluster.get_disks().get_files(index).copy_flushed_files();
    for (const std::string& name : files.list_files()) {
      if (!name.ends_with(get_file_suffix(group))) continue;
      flushed.images.push_back(disk::decode_image(disk::read_frames(files.read_file(name))));
      // A restarted group runs as soon as it has a majority of its replicas.
      if (flushed.images.back().header.generation > 0) voter_count = replica_count / 2 + 1;
    }
  }
  flushed.quorum_size = voter_count / 2 + 1;
  return flushed;
}

void cut_power(Cluster& cluster, Process& process, Random& random) {
  if (process.is_alive()) cluster.get_network().kill(process, /*is_silent=*/true);
  const std::vector<Process*>& stores = cluster.get_stores();
  const std::size_t index = std::ranges::find(stores, &process) - stores.begin();
  if (index == stores.size()) return;
  cluster.get_disks().get_disk(index).stop();
  cluster.get_disks().get_files(index).cut_power(random);
}

void cut_all_power(Cluster& cluster, Random& random) {
  for (const auto* processes : {&cluster.get_stores(), &cluster.get_instances(),
                                &cluster.get_control_plane().get_controllers()}) {
    for (Process* process : *processes) cut_power(cluster, *process, random);
  }
}

}  // namespace chainkeeper::simulation

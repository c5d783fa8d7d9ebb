#include "simulation/cluster.h"

#include "chainkeeper/program.h"
#include "control/restore_activation.h"
#include "instance/instance_node.h"
#include "simulation/cache_checker.h"
#include "simulation/digest_function.h"
#include "simulation/require.h"
#include "simulation/state_description.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

constexpr Duration kProgressTimeout = 30s;
constexpr Duration kReportInterval = 100ms;
constexpr Duration kCollectorInterval = 10ms;
constexpr Duration kStandInStartDelay = 50ms;
constexpr Duration kCacheCheckInterval = 5ms;

bool has_renumbered_batch(const Cluster& cluster) {
  for (std::uint32_t partition = 0; partition < cluster.get_layout().partition_count; ++partition) {
    const auto leader = cluster.find_leader(GroupId::for_partition(partition));
    const PartitionLeader* active =
        leader ? leader->process->get_node<StoreNode>().find_leader(partition) : nullptr;
    if (active == nullptr) continue;
    const PartitionState& state = active->get_state();
    const BatchIndex batch = state.get_checkpoint().batch + 1;
    if (batch <= state.get_stamped().batch && state.get_pending_batch(batch).is_renumbered.value)
      return true;
  }
  return false;
}

}  // namespace

Cluster::Cluster(Settings settings)
    : settings_(std::move(settings)),
      chains_{load_chain(make_config_bundle(settings_, 0), get_registry({}))},
      network_(scheduler_, settings_.seed),
      control_plane_(scheduler_, network_, settings_, [this] { return get_wall_time(); }) {
  network_.get_conditions() = settings_.network;
  for (int index = 0; index < settings_.store_count; ++index) start_store(index);
  const std::size_t instance_count =
      settings_.count_segments() * settings_.instance_count + settings_.spare_count;
  for (std::size_t index = 0; index < instance_count; ++index) start_instance(index);
  reader_ = &network_.add_process("reader");
  Process& operator_process = network_.add_process("operator");
  operator_ = &operator_process.start<OperatorClient>(operator_process, control_plane_);
}

void Cluster::start() {
  const InitRequest init = make_init_request(chains_.front(), settings_.clock_mode,
                                             mix_hash(settings_.seed, 2) | 1U, settings_.seed);
  oracle_.emplace(network_, init.layout);
  network_.add_observer([this](const Envelope& envelope) {
    envelope.visit<JoinCluster>([&](const JoinCluster& command) {
      if (command.spec_revision > layout_revision_) record_layout(command);
    });
  });
  wire_monitor_.emplace(network_, init.layout.partition_count, settings_.replica_count);
  initialize(init, {});
  poll_collector();
  start_traffic();
}

void Cluster::restore(const SnapshotMap& snapshots, ConfigVersion version, const NodeId& source) {
  const InitRequest init = replace_processes(version, source);
  initialize(init, snapshots);
  if (!source.is_empty()) {
    wait_for_status("the restore", [&](const ClusterStatus& status) {
      return advance_restore(
          status, init, [&](const OperatorRequest& request) { call_controller(request); }, [] {});
    });
  }
  start_traffic();
}

InitRequest Cluster::replace_processes(ConfigVersion version, const NodeId& source) {
  InitRequest init =
      make_init_request(*std::ranges::find(chains_, version, &LoadedChain::version),
                        settings_.clock_mode, layout_.cluster_id + 2, settings_.seed);
  init.layout.restored_cluster_id = layout_.cluster_id;
  init.layout.protocol_version = get_program_protocols().newest;
  if (!source.is_empty()) init.snapshot_sources = {source};
  saved_history_ = get_history();
  for (Process* edge : edges_) network_.kill(*edge);
  collector_.reset();
  network_.kill(*reader_);
  reader_ = &network_.add_process("reader");
  control_plane_.roll_back_etcd(0);
  for (int index = 0; index < settings_.controller_count; ++index) {
    control_plane_.start_controller(index);
  }
  for (std::size_t index = 0; index < stores_.size(); ++index) start_store(index);
  for (std::size_t index = 0; index < instances_.size(); ++index) start_instance(index);
  return init;
}

void Cluster::record_fault(Duration duration) {
  fault_end_time_ = std::max(fault_end_time_, scheduler_.get_time() + duration);
}

void Cluster::heal() {
  fault_end_time_ = {};
  network_.heal();
  control_plane_.heal();
  const auto restart = [](const std::vector<Process*>& processes, const auto& start_process) {
    for (std::size_t index = 0; index < processes.size(); ++index) {
      if (!processes[index]->is_alive()) start_process(index);
    }
  };
  restart(stores_, std::bind_front(&Cluster::start_store, this));
  restart(instances_, std::bind_front(&Cluster::start_instance, this));
  restart(edges_, std::bind_front(&Cluster::start_edge, this));
  restart(control_plane_.get_controllers(),
          std::bind_front(&ControlPlane::start_controller, &control_plane_));
  // A store node that was paused reads the relative duration of that fault only now.
  withhold_commits({});
}

void Cluster::require_progress() {
  const Duration start_time = scheduler_.get_time();
  heal();
  set_sending(false);
  wait_until("the replies to all requests", [&] { return operator_->is_idle(); });
  wait_for_convergence();
  wait_for_outcomes();
  // The ticks also bring every partition's capture time to the end.
  for (std::uint32_t partition = 0; partition < layout_.partition_count; ++partition) {
    get_edge(0).submit_record(partition, RecordKind::kTick);
  }
  set_sending(true);
  run_for(10ms);
  set_sending(false);
  wait_for_outcomes();
  const Duration elapsed = scheduler_.get_time() - start_time;
  require(elapsed <= kProgressTimeout,
          "progress took {} s after the last fault, expected at most {} s", elapsed / 1s,
          kProgressTimeout / 1s);
  std::set<CacheId> compared;
  wait_until("every warm cache to reach the checkpoint",
             [&] { return compare_caches(*this, compared); });
}

VerificationResult Cluster::finish() {
  require_progress();
  // Nothing has waited for the stamped records of an edge that has restarted.
  wait_until("the renumbered batches", [&] { return !has_renumbered_batch(*this); });
  for (const Process* store : stores_) {
    require(settings_.allows_divergence ||
                store->get_node<StoreNode>().make_report().counters.divergence_count == 0,
            "P2: {} found that the replicas of a group differ", store->get_name());
  }
  // A delayed copy of a reload request can still extend layout_.
  const ClusterLayout layout = layout_;
  collector_->set_layout(layout);
  collector_->read_final_state(oracle_->get_positions());
  reader_->wake();
  wait_until("the history", [&] { return collector_->poll(); });
  std::vector<const LoadedChain*> chains;
  chains.reserve(chains_.size());
  for (const LoadedChain& chain : chains_) chains.push_back(&chain);
  std::vector<FunctionConfig> functions;
  VerifierOptions options;
  for (std::size_t index = 0; index < settings_.function_types.size(); ++index) {
    for (const auto& [id, function] : functions_) {
      if (function.name != get_function_name(settings_, index)) continue;
      functions.push_back(function);
      if (layout.find_function(id) == nullptr) options.removed_functions.insert(id);
    }
  }
  return oracle_->verify(chains, functions, get_history(), options);
}

void Cluster::wait_until(std::string_view description, const std::function<bool()>& predicate,
                         Duration check_interval) {
  const Duration deadline = std::max(scheduler_.get_time(), fault_end_time_) + kProgressTimeout;
  while (!predicate()) {
    if (scheduler_.get_time() >= deadline) {
      throw Violation(fmt::format("no progress: waited {} s for {}\n{}", kProgressTimeout / 1s,
                                  description, describe_state(*this, last_status_)));
    }
    run_for(check_interval);
  }
}

ControlReply Cluster::call_controller(const OperatorRequest& request) {
  const auto result = std::make_shared<std::optional<ControlReply>>();
  operator_->send_request(request, [result](const ControlReply& reply) { *result = reply; });
  wait_until("the controller's reply", [&] { return result->has_value(); });
  return **result;
}

void Cluster::wait_for_status(std::string_view description,
                              const std::function<bool(const ClusterStatus&)>& predicate) {
  const auto check_status = [&] {
    last_status_ = *call_controller(StatusRequest{}).status;
    return predicate(last_status_);
  };
  wait_until(description, check_status, 20ms);
}

void Cluster::wait_for_convergence() {
  wait_for_status("the controller to converge", [&](const ClusterStatus& status) {
    if (status.is_converged) record_layout({*status.layout, layout_revision_});
    return !cancel_drains(status) && status.is_converged && status.is_redundant() &&
           is_fully_redundant();
  });
}

void Cluster::order_recovery() {
  last_status_ = *call_controller(StatusRequest{}).status;
  RecoverRequest request;
  for (const GroupStatus& lost : last_status_.groups) {
    if (lost.health == GroupHealth::kLost) request.lost_generations[lost.group] = lost.generation;
  }
  if (!request.lost_generations.empty()) call_controller(request);
}

void Cluster::recover_lost_groups() {
  const auto advance_recovery = [&] {
    order_recovery();
    return last_status_.is_redundant() && is_fully_redundant();
  };
  wait_until("the recovery", advance_recovery, 20ms);
}

void Cluster::withhold_commits(Duration duration) {
  for (const Process* store : stores_) send_command(*store, WithholdCommits{duration});
}

bool Cluster::cancel_drains(const ClusterStatus& status) {
  DrainRequest request{.is_cancelled = true};
  for (const NodeStatus& node : status.nodes) {
    if (node.state == NodeState::kDraining || node.state == NodeState::kDrained) {
      request.nodes.push_back(node.id);
    }
  }
  if (!request.nodes.empty()) call_controller(request);
  return !request.nodes.empty();
}

ReloadRequest Cluster::make_reload_request(ConfigVersion replaced_version) {
  const LoadedChain& chain = chains_.emplace_back(
      load_chain(make_config_bundle(settings_, std::ssize(chains_)), get_registry({})));
  return chainkeeper::make_reload_request(chain, replaced_version);
}

Process& Cluster::start_store(std::size_t index) {
  Process& process =
      network_.replace_process(stores_, "store", index, settings_.find_host_index(index));
  const Duration skew = settings_.wall_clock_skew * static_cast<int>(index);
  process.start<StoreNode>(
      process, settings_.registry,
      StoreOptions{
          .node = make_node_options(process, index),
          .allows_fault_injection = true,
          .read_wall_clock = [this, index,
                              skew] { return get_wall_time() + skew + host_clock_offsets_[index]; },
          .save_suspended_batch =
              [this](std::uint32_t partition, BatchIndex batch, ByteView records) {
                ++saved_batch_count_;
                if (settings_.save_suspended_batch) {
                  settings_.save_suspended_batch(partition, batch, records);
                }
              },
          .max_retained_log_byte_count = settings_.max_retained_log_byte_count,
          .max_unsplit_result_byte_count = settings_.max_unsplit_result_byte_count,
          .disk = settings_.has_disks ? &disks_.attach_process(index, process) : nullptr});
  if (settings_.has_disks) disks_.get_disk(index).max_latency = settings_.max_disk_latency;
  control_plane_.register_node<StoreNode>(process);
  return process;
}

Process& Cluster::start_foreign_store() {
  Process& process = network_.add_process("foreign");
  process.start<StoreNode>(process, settings_.registry,
                           StoreOptions{.node = make_node_options(process, 0),
                                        .read_wall_clock = [this] { return get_wall_time(); }});
  const InitRequest init = make_init_request(chains_.front(), settings_.clock_mode,
                                             layout_.cluster_id - 2, settings_.seed);
  const ClusterSpec spec{.revision = get_first_revision(1000),
                         .layout = init.layout,
                         .replica_count = init.replica_count,
                         .segments = std::vector<SegmentSpec>(init.layout.segments.size(), {1}),
                         .config = init.config,
                         .bundles = {{init.config.version, init.bundle}}};
  const auto deliver = [&](const auto& message) {
    process.get_node<StoreNode>().handle_message(
        reader_->get_id(), CommandSender::encode_message(message).get_view(), process.get_time());
  };
  deliver(JoinCluster{spec.layout});
  deliver(ClusterDocument{spec.layout.cluster_id, spec.revision,
                          SharedBytes::copy_from(get_text_bytes(encode_spec(spec)))});
  control_plane_.register_node<StoreNode>(process);
  return process;
}

Process& Cluster::start_instance_of_build(std::size_t index, BuildId build) {
  Process& process =
      network_.replace_process(instances_, "instance", index, settings_.find_host_index(index));
  Settings whole_chain = settings_;
  whole_chain.absent_functions = {{}};
  const std::vector<SegmentConfig> segments =
      parse_chain_config(make_config_bundle(whole_chain, 0), settings_.registry).segments;
  InstanceOptions options{.node = make_node_options(process, index), .loads_in_background = false};
  const std::size_t segment_index = index / settings_.instance_count;
  if (segment_index < segments.size()) options.requested_segment = segments[segment_index].name;
  options.node.version.build = build;
  options.stand_in_runner = make_stand_in_runner(process, index);
  process.start<InstanceNode>(process, get_registry(build), options);
  control_plane_.register_node<InstanceNode>(process);
  return process;
}

std::shared_ptr<StandInRunner> Cluster::make_stand_in_runner(const Process& parent,
                                                             std::size_t index) {
  if (settings_.build_count == 1 || !settings_.keeps_programs) return nullptr;
  std::set<BuildId> builds;
  for (int build = 1; build <= settings_.build_count; ++build) builds.emplace(BuildId(build));
  const auto start_stand_in = [this, &parent, index](const StandIn& stand_in) -> Process& {
    Process& process =
        network_.add_process(fmt::format("stand-in of {} for {} {}", to_string(parent.get_id()),
                                         stand_in.segment, to_string(stand_in.build)),
                             settings_.find_host_index(index));
    InstanceOptions options{.node = make_node_options(process, index),
                            .requested_segment = stand_in.segment,
                            .loads_in_background = false,
                            .stand_in_parent = parent.get_id()};
    options.node.version.build = stand_in.build;
    process.start<InstanceNode>(process, get_registry(stand_in.build), options);
    control_plane_.register_node<InstanceNode>(process);
    return process;
  };
  auto stand_ins = std::make_shared<SimulatedStandIns>(network_, builds, start_stand_in);
  scheduler_.schedule_after(0ms, [this, &parent, stand_ins] { poll_stand_ins(parent, stand_ins); });
  return stand_ins;
}

void Cluster::poll_stand_ins(const Process& parent,
                             const std::shared_ptr<SimulatedStandIns>& stand_ins) {
  if (!parent.is_alive()) stand_ins->run_stand_ins({});
  stand_ins->update_children();
  if (!parent.is_alive()) return;
  scheduler_.schedule_after(kStandInStartDelay,
                            [this, &parent, stand_ins] { poll_stand_ins(parent, stand_ins); });
}

Process& Cluster::start_edge(std::size_t index) {
  Process& process = network_.replace_process(edges_, "edge", index);
  process.start<TrafficEdge>(process, make_access(), chains_.front().config.plan, settings_,
                             *oracle_, [this] { return get_wall_time(); });
  control_plane_.register_node<TrafficEdge>(process);
  return process;
}

std::vector<HostedReplica> Cluster::list_replicas(const GroupId& group) const {
  std::vector<HostedReplica> replicas;
  for (Process* store : stores_) {
    if (!store->is_alive()) continue;
    for (ReplicaReport& report : store->get_node<StoreNode>().make_report().replicas) {
      if (report.group == group && !report.is_empty) replicas.push_back({store, std::move(report)});
    }
  }
  return replicas;
}

std::optional<HostedReplica> Cluster::find_leader(const GroupId& group) const {
  std::optional<HostedReplica> leader;
  for (HostedReplica& replica : list_replicas(group)) {
    if (replica.report.is_leader && (!leader || replica.report.term > leader->report.term)) {
      leader = std::move(replica);
    }
  }
  return leader;
}

bool Cluster::is_fully_redundant() const {
  return std::ranges::all_of(layout_.list_groups(), [&](const GroupId& group) {
    const std::optional<HostedReplica> leader = find_leader(group);
    return leader && leader->report.is_membership_stable &&
           std::ssize(leader->report.caught_up_voters) == settings_.replica_count;
  });
}

bool Cluster::can_lose_store(const Process& store) const {
  return std::ranges::all_of(layout_.list_groups(), [&](const GroupId& group) {
    std::vector<HostedReplica> replicas = list_replicas(group);
    Generation generation = 0;
    for (const auto& [process, report] : replicas)
      generation = std::max(generation, report.generation);
    std::erase_if(replicas, [&](const HostedReplica& replica) {
      return replica.report.generation < generation;
    });
    std::uint64_t stable_index = 0;
    std::set<NodeId> survivors;
    for (const auto& [process, report] : replicas) {
      if (report.is_membership_stable)
        stable_index = std::max(stable_index, report.membership_index);
      if (process != &store) survivors.insert(process->get_id());
    }
    std::set<NodeId> lost_members;
    for (const auto& [process, report] : replicas) {
      if (report.membership_index < stable_index) continue;
      const Membership membership{report.voters, report.outgoing_voters, report.learners};
      for (const NodeId& member : membership.get_members()) {
        if (!survivors.contains(member)) lost_members.insert(member);
      }
    }
    return !replicas.empty() && std::ssize(lost_members) <= settings_.replica_count / 2;
  });
}

bool Cluster::can_lose_etcd() const {
  const auto is_holder = [](const Process* store) {
    return store->is_alive() && store->get_node<StoreNode>().make_report().document_revision > 0;
  };
  return std::ranges::count_if(stores_, is_holder) > settings_.replica_count / 2;
}

void Cluster::record_data_loss() {
  settings_.allows_lost_outcomes = true;
  oracle_->record_data_loss();
  control_oracle_.record_data_loss();
  poll_caches();
}

void Cluster::set_sending(bool is_sending) {
  for (Process* edge : edges_) {
    if (!edge->is_alive()) continue;
    edge->get_node<TrafficEdge>().set_sending(is_sending);
    edge->wake();
  }
}

NodeOptions Cluster::make_node_options(const Process& process, std::size_t index) const {
  return {.name = process.get_name(),
          .failure_domain = fmt::format("host:{}", settings_.get_domain_index(index)),
          .timeouts = settings_.timeouts,
          .report_interval = kReportInterval,
          .version = {.protocols = protocols_}};
}

ClusterAccess Cluster::make_access() const {
  ClusterAccess access{.layout = layout_};
  for (const Process* store : stores_) access.store_addresses.push_back(store->get_id().address);
  return access;
}

void Cluster::initialize(InitRequest init, const SnapshotMap& initial_snapshots) {
  init.node_count = stores_.size() + instances_.size();
  record_layout({init.layout});
  const ControlReply reply = call_controller(init);
  require(reply.code == ReplyCode::kAccepted, "init was rejected: {}", reply.reason);
  collector_.emplace(reader_->start<ClusterClient>(*reader_, make_access()), layout_);
  collector_->get_history().initial_snapshots = initial_snapshots;
}

void Cluster::record_layout(const JoinCluster& command) {
  layout_ = command.layout;
  layout_revision_ = command.spec_revision;
  for (const FunctionConfig& function : layout_.functions) functions_[function.id] = function;
}

const FunctionRegistry& Cluster::get_registry(BuildId build) {
  if (settings_.build_count == 1) return settings_.registry;
  const auto get_build = [this, build](const std::string& function, std::uint32_t partition,
                                       std::uint64_t sequence) {
    return static_cast<std::uint64_t>(
        build != BuildId{} ? build : oracle_->get_build(function, partition, sequence));
  };
  FunctionRegistry registry = get_builtin_functions();
  registry.push_back(make_digest_type({get_build, settings_.builds_change_operations}));
  return registries_.try_emplace(build, std::move(registry)).first->second;
}

void Cluster::start_traffic() {
  if (settings_.waits_for_convergence) wait_for_convergence();
  for (int index = 0; index < settings_.edge_count; ++index) start_edge(index);
}

StoreHistory Cluster::get_history() {
  StoreHistory history = collector_->get_history();
  history.initial_snapshots.clear();
  for (std::size_t partition = 0; partition < saved_history_.partitions.size(); ++partition) {
    PartitionEvents& log = history.partitions[partition];
    const PartitionEvents& saved = saved_history_.partitions[partition];
    log.events.insert(log.events.begin(), saved.events.begin(), saved.events.end());
    log.progress.insert(log.progress.begin(), saved.progress.begin(), saved.progress.end());
    // The verifier merges streams by position.
    log.order_streams.insert(log.order_streams.end(), saved.order_streams.begin(),
                             saved.order_streams.end());
  }
  return history;
}

void Cluster::poll_collector() {
  if (collector_) collector_->poll();
  scheduler_.schedule_after(kCollectorInterval, [this] { poll_collector(); });
}

void Cluster::poll_caches() {
  std::set<CacheId> compared;
  compare_caches(*this, compared);
  scheduler_.schedule_after(kCacheCheckInterval, [this] { poll_caches(); });
}

void Cluster::wait_for_outcomes() {
  wait_until("the outcomes of all records", [&] {
    return std::ranges::all_of(edges_, [](const Process* edge) {
      return edge->get_node<TrafficEdge>().get_client().get_pending_count() == 0;
    });
  });
}

}  // namespace chainkeeper::simulation

#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include "simulation/planned_stop.h"
#include "simulation/require.h"

namespace chainkeeper::simulation {

void FaultInjector::inject_faults(Duration duration) {
  std::vector<Fault> faults;
  for (const Fault fault :
       {&FaultInjector::kill_store,          &FaultInjector::kill_instance,
        &FaultInjector::restart_edge,        &FaultInjector::pause_process,
        &FaultInjector::throttle_process,    &FaultInjector::delay_process,
        &FaultInjector::isolate_process,     &FaultInjector::cut_link,
        &FaultInjector::split_network,       &FaultInjector::reset_connection,
        &FaultInjector::degrade_network,     &FaultInjector::withhold_commits,
        &FaultInjector::transfer_leadership, &FaultInjector::step_wall_clock,
        &FaultInjector::kill_controller,     &FaultInjector::cut_controller_from_etcd,
        &FaultInjector::stop_etcd,           &FaultInjector::scale_segment,
        &FaultInjector::move_partitions,     &FaultInjector::drain_node,
        &FaultInjector::reload_config}) {
    faults.insert(faults.end(), random_.draw_element({0, 0, 1, 3}), fault);
  }
  if (cluster_.get_settings().absent_functions.size() > 1) {
    faults.insert(faults.end(), faults.size() / 4 + 1, &FaultInjector::reload_config);
  }
  if (cluster_.get_settings().build_count > 1) {
    faults.insert(faults.end(), faults.size() / 4 + 1, &FaultInjector::kill_instance);
  }
  if (cluster_.get_settings().has_link_limits) {
    faults.insert(faults.end(), faults.size() / 3 + 1, &FaultInjector::limit_link);
  }
  if (cluster_.get_settings().host_count > 0) {
    for (const Fault fault : {&FaultInjector::depose_controller, &FaultInjector::fork_spec,
                              &FaultInjector::start_foreign_store, &FaultInjector::drain_domain}) {
      faults.insert(faults.end(), random_.draw_element({0, 2, 6}), fault);
    }
  }
  const Duration max_interval = random_.draw_element({20ms, 60ms, 200ms}) * time_scale_;
  Scheduler& scheduler = cluster_.get_scheduler();
  for (const Duration end = scheduler.get_time() + duration * time_scale_;
       scheduler.get_time() < end;) {
    // A short interval makes the next fault hit the recovery from this one.
    cluster_.run_for(random_.draw_between(0ms, random_.draw_chance(0.3) ? 3ms : max_interval));
    if (!faults.empty()) apply_fault(random_.draw_element(faults));
  }
}

void FaultInjector::apply_fault(Fault fault) {
  const std::string description = (this->*fault)();
  if (description.empty()) return;
  ++fault_count_;
  spdlog::info("{:8} us: {}", cluster_.get_scheduler().get_time() / 1us, description);
}

void FaultInjector::destroy_majority() {
  cluster_.require_progress();
  cluster_.set_sending(true);
  // The functions run ahead, so that results from before the loss are still uncommitted after it.
  if (random_.draw_chance(0.5)) cluster_.withhold_commits(random_.draw_between(0ms, 3000ms));
  cluster_.run_for(random_.draw_between(0ms, 50ms));
  const GroupId group = random_.draw_element(cluster_.get_layout().list_groups());
  cluster_.wait_until("a leader", [&] { return cluster_.find_leader(group).has_value(); });
  std::vector<NodeId> voters = cluster_.find_leader(group)->report.voters;
  const int survivor_count = random_.draw_between(0, static_cast<int>(voters.size()) / 2);
  for (int count = 0; count < survivor_count; ++count) {
    voters.erase(voters.begin() + random_.draw_below(voters.size()));
  }
  spdlog::info("leave {} replicas of {}", survivor_count,
               cluster_.get_layout().format_group(group));
  ++fault_count_;
  cluster_.record_data_loss();
  for (const NodeId& voter : voters) network_.kill(*network_.find_process(voter));
  cluster_.heal();

  cluster_.run_for(100ms);
  cluster_.wait_for_status("a lost group", [&](const ClusterStatus& status) {
    require(!cluster_.find_leader(group), "a group has a leader without a majority");
    return std::ranges::find(status.groups, group, &GroupStatus::group)->health ==
           GroupHealth::kLost;
  });
  // Each of these can delay the recovery, or change who takes part in it.
  for (int count = random_.draw_between(0, 4); count > 0; --count) {
    const Fault fault =
        random_.draw_element<Fault>({&FaultInjector::kill_controller, &FaultInjector::kill_instance,
                                     &FaultInjector::pause_process, &FaultInjector::isolate_process,
                                     &FaultInjector::transfer_leadership});
    cluster_.run_for(random_.draw_between(0ms, 20ms));
    if (count == 2) cluster_.order_recovery();
    apply_fault(fault);
  }
  cluster_.recover_lost_groups();
}

void FaultInjector::stop_and_restart_cluster() {
  spdlog::info("save the cluster");
  ++fault_count_;
  PlannedStop stop(cluster_);
  inject_faults(random_.draw_between(0ms, 200ms));
  // A restore gives the functions new IDs, which the verifier of one run cannot follow.
  const bool changes_chain = cluster_.get_settings().absent_functions.size() > 1;
  const bool restores = stop.finish_save() && random_.draw_chance(0.7) && !changes_chain;
  spdlog::info("{} the cluster", restores ? "restore" : "resume");
  restores ? stop.restore() : stop.resume();
}

std::string FaultInjector::kill_store() {
  const std::size_t index = random_.draw_below(cluster_.get_stores().size());
  Process& store = *cluster_.get_stores()[index];
  if (!cluster_.can_lose_store(store)) return "";
  return kill_and_restart(store, [&cluster = cluster_, index] { cluster.start_store(index); });
}

std::string FaultInjector::kill_instance() {
  const std::size_t index = random_.draw_below(cluster_.get_instances().size());
  const auto build = static_cast<BuildId>(1 + fault_count_ % cluster_.get_settings().build_count);
  return kill_and_restart(*cluster_.get_instances()[index], [&cluster = cluster_, index, build] {
    cluster.start_instance_of_build(index, build);
  });
}

std::string FaultInjector::restart_edge() {
  const std::size_t index = random_.draw_below(cluster_.get_edges().size());
  return "restart " + cluster_.start_edge(index).get_name();
}

std::string FaultInjector::pause_process() {
  Process& process = draw_process();
  const Duration duration = draw_duration();
  process.pause(duration);
  return fmt::format("pause {} for {} ms", process.get_name(), duration / 1ms);
}

std::string FaultInjector::throttle_process() {
  Process& process = draw_process();
  const Duration period = random_.draw_element({10ms, 50ms});
  const Duration pause_duration = period * random_.draw_element({1, 5, 9}) / 10;
  const Duration duration = draw_duration();
  process.throttle(pause_duration, period, duration);
  return fmt::format("pause {} for {} of each {} ms, for {} ms", process.get_name(),
                     pause_duration / 1ms, period / 1ms, duration / 1ms);
}

std::string FaultInjector::delay_process() {
  Process& process = draw_process();
  const Duration delay = random_.draw_element<Duration>({kDefaultMaxInputDelay, 2ms, 20ms});
  process.set_max_input_delay(delay);
  return fmt::format("delay the input of {} by up to {} us", process.get_name(), delay / 1us);
}

std::string FaultInjector::limit_link() {
  Process& process = draw_process();
  const int packets_per_second = random_.draw_element({100, 500, 5000});
  const Duration duration = 4 * draw_duration();
  process.limit_receive_rate(packets_per_second);
  cluster_.get_scheduler().schedule_after(duration, [&process] { process.lift_receive_limit(); });
  return fmt::format("limit the input of {} to {} packets/s for {} ms", process.get_name(),
                     packets_per_second, duration / 1ms);
}

std::string FaultInjector::isolate_process() {
  const Process& process = draw_process();
  const Duration duration = draw_duration();
  const bool holds_messages = random_.draw_chance(0.5);
  const int direction = random_.draw_between(-1, 1);
  for (const Process* peer : network_.get_processes()) {
    if (direction >= 0) network_.cut(process, *peer, duration, holds_messages);
    if (direction <= 0) network_.cut(*peer, process, duration, holds_messages);
  }
  return fmt::format("cut the {} of {} for {} ms",
                     direction == 0 ? "links" : (direction > 0 ? "output" : "input"),
                     process.get_name(), duration / 1ms);
}

std::string FaultInjector::cut_link() {
  const Process& from = draw_process();
  const Process& to = draw_process();
  const Duration duration = draw_duration();
  network_.cut(from, to, duration, /*holds_messages=*/random_.draw_chance(0.5));
  return fmt::format("cut {} to {} for {} ms", from.get_name(), to.get_name(), duration / 1ms);
}

std::string FaultInjector::split_network() {
  std::array<std::vector<const Process*>, 2> sides;
  for (const Process* process : network_.get_processes()) {
    sides[random_.draw_below(2)].push_back(process);
  }
  const Duration duration = draw_duration();
  const bool holds_messages = random_.draw_chance(0.5);
  std::string names;
  for (const Process* first : sides[0]) {
    names += " " + first->get_name();
    for (const Process* second : sides[1]) {
      network_.cut(*first, *second, duration, holds_messages);
      network_.cut(*second, *first, duration, holds_messages);
    }
  }
  return fmt::format("separate{} for {} ms", names, duration / 1ms);
}

std::string FaultInjector::reset_connection() {
  Process& first = draw_process();
  Process& second = draw_process();
  if (&first == &second) return "";
  network_.reset_connection(first, second);
  return fmt::format("reset the connection of {} and {}", first.get_name(), second.get_name());
}

std::string FaultInjector::degrade_network() {
  NetworkConditions& conditions = network_.get_conditions();
  conditions.datagram_loss_probability = random_.draw_element({0.0, 0.01, 0.2});
  conditions.message_loss_probability = random_.draw_element({0.0, 0.01, 0.1});
  conditions.duplicate_probability = random_.draw_element({0.0, 0.1});
  conditions.reorder_probability = random_.draw_element({0.0, 0.02, 0.2});
  conditions.max_reorder_delay = random_.draw_element({2ms, 20ms, 300ms});
  return fmt::format("lose {} of datagrams and {} of messages, duplicate {}, reorder {}",
                     conditions.datagram_loss_probability, conditions.message_loss_probability,
                     conditions.duplicate_probability, conditions.reorder_probability);
}

std::string FaultInjector::withhold_commits() {
  const Duration duration = draw_duration();
  cluster_.withhold_commits(duration);
  return fmt::format("withhold commits for {} ms", duration / 1ms);
}

std::string FaultInjector::transfer_leadership() {
  const ClusterLayout& layout = cluster_.get_layout();
  const GroupId group = random_.draw_element(layout.list_groups());
  const std::optional<HostedReplica> leader = cluster_.find_leader(group);
  if (!leader) return "";
  const NodeId target = random_.draw_element(leader->report.voters);
  cluster_.send_command(*leader->process, TransferLeadership{layout.cluster_id, group, target});
  return "transfer the leadership of " + layout.format_group(group);
}

std::string FaultInjector::step_wall_clock() {
  const Duration step = random_.draw_element<Duration>({-3600s, -100ms, 100ms, 3600s});
  cluster_.step_wall_clock(step);
  return fmt::format("step the wall clock by {} ms", step / 1ms);
}

std::string FaultInjector::kill_controller() {
  ControlPlane& control_plane = cluster_.get_control_plane();
  const std::size_t index = random_.draw_below(control_plane.get_controllers().size());
  return kill_and_restart(*control_plane.get_controllers()[index],
                          [&control_plane, index] { control_plane.start_controller(index); });
}

std::string FaultInjector::cut_controller_from_etcd() {
  ControlPlane& control_plane = cluster_.get_control_plane();
  const std::size_t index = random_.draw_below(control_plane.get_controllers().size());
  const Duration duration = draw_duration();
  control_plane.cut_from_etcd(index, duration);
  return fmt::format("cut controller:{} from etcd for {} ms", index, duration / 1ms);
}

std::string FaultInjector::stop_etcd() {
  constexpr std::array kDiskNames{"an intact", "an old", "an empty"};
  const std::size_t disk = cluster_.can_lose_etcd() ? random_.draw_below(kDiskNames.size()) : 0;
  const Duration duration = draw_duration();
  cluster_.get_control_plane().stop_etcd(duration, static_cast<EtcdDisk>(disk));
  return fmt::format("stop etcd for {} ms, with {} disk", duration / 1ms, kDiskNames[disk]);
}

std::string FaultInjector::scale_segment() {
  const ScaleRequest request{cluster_.get_layout().segments[draw_segment()].name,
                             static_cast<std::uint32_t>(random_.draw_between(1, 4))};
  cluster_.get_operator().send_request(request);
  return fmt::format("scale {} to {}", request.segment, request.instance_count);
}

std::string FaultInjector::move_partitions() {
  const std::uint8_t segment = draw_segment();
  const auto partition =
      static_cast<std::uint16_t>(random_.draw_below(cluster_.get_layout().partition_count));
  send_request([segment, partition](const ClusterStatus& status) {
    return make_move_request(status, segment % status.segments.size(), {partition}, /*target=*/{});
  });
  return fmt::format("move partition {} of function {}", partition, segment);
}

std::string FaultInjector::drain_node() {
  const Process& process = *random_.draw_element(
      random_.draw_chance(0.7) ? cluster_.get_stores() : cluster_.get_instances());
  const Duration duration = draw_duration();
  drain_nodes({process.get_id()}, duration);
  return fmt::format("drain {} for {} ms", process.get_name(), duration / 1ms);
}

void FaultInjector::drain_nodes(const std::vector<NodeId>& nodes, Duration duration) {
  OperatorClient& client = cluster_.get_operator();
  client.send_request(DrainRequest{nodes});
  cluster_.get_scheduler().schedule_after(duration, [&client, nodes] {
    client.send_request(DrainRequest{nodes, /*is_cancelled=*/true});
  });
}

// The statuses let the oracle see the placement during the drain.
std::string FaultInjector::drain_domain() {
  const Settings& settings = cluster_.get_settings();
  const std::size_t domain = random_.draw_below(settings.domain_count);
  std::vector<NodeId> nodes;
  for (int index = 0; index < settings.store_count; ++index) {
    if (settings.get_domain_index(index) == domain)
      nodes.push_back(cluster_.get_stores()[index]->get_id());
  }
  constexpr Duration kDuration = 1500ms;
  drain_nodes(nodes, kDuration);
  for (Duration elapsed{}; elapsed < kDuration; elapsed += 100ms) {
    cluster_.get_operator().send_request(StatusRequest{});
    cluster_.run_for(100ms);
  }
  return fmt::format("drained domain {} for {} ms", domain, kDuration / 1ms);
}

// The nodes of one host lose etcd too, and keep reporting to the deposed controller.
std::string FaultInjector::depose_controller() {
  ControlPlane& control_plane = cluster_.get_control_plane();
  const Process* controller = control_plane.find_elected_controller();
  if (controller == nullptr || !controller->is_alive()) return "";
  const Duration duration = 1s + draw_duration();
  cluster_.record_fault(duration);
  control_plane.cut_node_from_etcd(*controller, duration);
  const HostIp host = random_.draw_element(cluster_.get_stores())->get_id().get_host();
  for (const Process* process : network_.get_processes()) {
    if (process->get_id().get_host() == host) control_plane.cut_node_from_etcd(*process, duration);
  }
  return fmt::format("cut {} and a host from etcd for {} ms", controller->get_name(),
                     duration / 1ms);
}

// The elected controller stores changes that no node learns of, and etcd loses them. Its successor
// is restarted later, so that it may be elected again.
std::string FaultInjector::fork_spec() {
  ControlPlane& control_plane = cluster_.get_control_plane();
  const Process* controller = control_plane.find_elected_controller();
  if (controller == nullptr || !controller->is_alive() || !cluster_.can_lose_etcd()) return "";
  constexpr Duration kDuration = 1s;
  for (const Process* store : cluster_.get_stores()) network_.cut(*controller, *store, kDuration);
  for (std::uint32_t count = 0; count < 8; ++count) {
    cluster_.get_operator().send_request(
        ScaleRequest{cluster_.get_layout().segments[0].name, 2 + count % 2});
    cluster_.run_for(25ms);
  }
  control_plane.cut_node_from_etcd(*controller, kDuration);
  control_plane.stop_etcd(1ms, EtcdDisk::kEmpty);
  cluster_.run_for(kDuration / 2);
  reload_config();
  cluster_.run_for(kDuration);
  cluster_.get_operator().send_request(StatusRequest{});
  cluster_.run_for(20ms);
  return fmt::format("forked the spec of {}; {}", controller->get_name(), kill_controller());
}

std::string FaultInjector::start_foreign_store() {
  return "start " + cluster_.start_foreign_store().get_name();
}

std::string FaultInjector::reload_config() {
  send_request([&cluster = cluster_](const ClusterStatus& status) {
    return cluster.make_reload_request(status.config.version);
  });
  return "reload";
}

void FaultInjector::send_request(
    std::function<OperatorRequest(const ClusterStatus&)> make_request) {
  OperatorClient& client = cluster_.get_operator();
  client.send_request(StatusRequest{},
                      [&client, make_request = std::move(make_request)](const ControlReply& reply) {
                        if (!reply.status->layout) return;
                        try {
                          client.send_request(make_request(*reply.status));
                        } catch (const InputError& error) {
                          spdlog::info("the command is refused: {}", error.what());
                        }
                      });
}

std::uint8_t FaultInjector::draw_segment() {
  return random_.draw_below(cluster_.get_layout().segments.size());
}

std::string FaultInjector::kill_and_restart(Process& process, std::function<void()> restart) {
  if (!process.is_alive()) return "";
  const bool is_silent = random_.draw_chance(0.3);
  const Duration delay = draw_duration();
  network_.kill(process, is_silent);
  cluster_.get_scheduler().schedule_after(
      delay, [&network = network_, &process, restart = std::move(restart)] {
        const std::vector<Process*>& processes = network.get_processes();
        if (std::ranges::find(processes, &process) != processes.end()) restart();
      });
  return fmt::format("kill {}{} for {} ms", process.get_name(), is_silent ? " silently" : "",
                     delay / 1ms);
}

Duration FaultInjector::draw_duration() {
  const Duration limit = random_.draw_element({10ms, 100ms, 100ms, 400ms, 1500ms});
  const Duration duration = random_.draw_between(1ms, limit * time_scale_);
  cluster_.record_fault(duration);
  return duration;
}

Process& FaultInjector::draw_process() {
  const GroupId group = random_.draw_element(cluster_.get_layout().list_groups());
  const std::optional<HostedReplica> leader = cluster_.find_leader(group);
  const int choice = random_.draw_between(0, 3);
  if (leader && choice == 0) return *leader->process;
  if (leader && choice == 1 && group.is_partition()) {
    const SegmentReport segment_report = random_.draw_element(leader->report.partition->segments);
    if (Process* instance = network_.find_process(segment_report.active_instance)) return *instance;
  }
  return *random_.draw_element(network_.get_processes());
}

}  // namespace chainkeeper::simulation

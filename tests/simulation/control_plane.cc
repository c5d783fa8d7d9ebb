#include "simulation/control_plane.h"

namespace chainkeeper::simulation {
namespace {

// Shorter than the defaults, so that repairs happen while a run's other faults still do.
const ControllerOptions kControllerOptions{
    .node_timeout = 400ms, .settling_time = 200ms, .restart_timeout = 1s};
constexpr Duration kLeaseDuration = 200ms;
constexpr Duration kMaxPollInterval = 20ms;

}  // namespace

ControlPlane::ControlPlane(Scheduler& scheduler, Network& network, const Settings& settings,
                           std::function<Time()> read_wall_clock)
    : scheduler_(scheduler),
      network_(network),
      random_(mix_hash(settings.seed, 1)),
      read_wall_clock_(std::move(read_wall_clock)) {
  for (int index = 0; index < settings.controller_count; ++index) start_controller(index);
  scheduler_.schedule_after(0ms, [this] { poll_etcd(); });
}

Process& ControlPlane::start_controller(std::size_t index) {
  Client& client = clients_.emplace_back();
  client.process = &network_.replace_process(processes_, "controller", index);
  ControllerOptions options = kControllerOptions;
  options.version.protocols = get_program_protocols();
  options.restarts_paused_cluster = restarts_paused_cluster;
  options.read_wall_clock = read_wall_clock_;
  client.process->start<Controller>(*client.process, client, options);
  return *client.process;
}

Process* ControlPlane::find_elected_controller() const {
  return lease_holder_ != nullptr ? lease_holder_->process : nullptr;
}

void ControlPlane::stop_etcd(Duration duration, EtcdDisk disk) {
  outage_end_ = std::max(outage_end_, scheduler_.get_time() + duration);
  if (disk == EtcdDisk::kIntact) return;
  roll_back_etcd(disk == EtcdDisk::kOld ? random_.draw_below(stored_specs_.size() + 1) : 0);
}

void ControlPlane::roll_back_etcd(std::size_t write_count) {
  lease_holder_ = nullptr;
  stored_specs_.resize(write_count);
}

void ControlPlane::cut_from_etcd(std::size_t controller_index, Duration duration) {
  std::ranges::find(clients_, processes_[controller_index], &Client::process)->cut_end =
      scheduler_.get_time() + duration;
}

void ControlPlane::cut_node_from_etcd(const Process& node, Duration duration) {
  const auto watcher = std::ranges::find(watchers_, &node, &Watcher::process);
  if (watcher != watchers_.end()) watcher->cut_end = scheduler_.get_time() + duration;
  const auto client = std::ranges::find(clients_, &node, &Client::process);
  if (client != clients_.end()) client->cut_end = scheduler_.get_time() + duration;
}

const SpecWrite* ControlPlane::find_write(const Process& controller, std::uint64_t revision) const {
  const auto& writes = std::ranges::find(clients_, &controller, &Client::process)->known_writes;
  const auto found = std::find_if(writes.rbegin(), writes.rend(), [&](const SpecWrite* write) {
    return write->spec.revision == revision;
  });
  return found == writes.rend() ? nullptr : *found;
}

void ControlPlane::heal() {
  for (Watcher& watcher : watchers_) watcher.cut_end = {};
  outage_end_ = {};
  for (Client& client : clients_) client.cut_end = {};
}

void ControlPlane::poll_etcd() {
  scheduler_.schedule_after(random_.draw_between(1ms, kMaxPollInterval), [this] { poll_etcd(); });
  if (scheduler_.get_time() < outage_end_) return;
  update_election();
  for (Client& client : clients_) {
    if (reaches_etcd(client)) poll_client(client);
  }
  notify_watchers();
}

bool ControlPlane::reaches_etcd(const Client& client) const {
  return client.process->is_alive() && !client.process->is_paused() &&
         scheduler_.get_time() >= client.cut_end;
}

void ControlPlane::update_election() {
  const Duration now = scheduler_.get_time();
  if (lease_holder_ != nullptr && reaches_etcd(*lease_holder_)) lease_end_ = now + kLeaseDuration;
  if (lease_holder_ != nullptr && now < lease_end_) return;
  std::vector<Client*> candidates;
  for (Client& client : clients_) {
    if (reaches_etcd(client)) candidates.push_back(&client);
  }
  lease_holder_ = candidates.empty() ? nullptr : random_.draw_element(candidates);
  lease_end_ = now + kLeaseDuration;
  ++election_count_;
}

void ControlPlane::poll_client(Client& client) {
  Process& process = *client.process;
  Controller& controller = process.get_node<Controller>();
  if (&client != lease_holder_) {
    if (std::exchange(client.election, 0) == 0) return;
    return process.post_task([&controller] { controller.handle_deposition(); });
  }
  if (std::exchange(client.election, election_count_) != election_count_) {
    std::optional<ClusterSpec> stored;
    if (!stored_specs_.empty())
      stored = client.known_writes.emplace_back(stored_specs_.back())->spec;
    process.post_task([&client, &controller, stored, election = election_count_] {
      client.announced_election = election;
      controller.handle_election(stored, client.process->get_time());
    });
  }
  const auto write = std::exchange(client.unsaved_spec, std::nullopt);
  if (!write || write->first != election_count_) return;
  const std::string bytes = encode_spec(write->second);
  const auto known = std::ranges::find(writes_, bytes, &SpecWrite::bytes);
  const SpecWrite* parent = client.known_writes.empty() ? nullptr : client.known_writes.back();
  // The copy of a store node continues the write that it differs from only in this mark.
  ClusterSpec original = write->second;
  original.is_unconfirmed_copy.value = !original.is_unconfirmed_copy.value;
  if (const auto found = std::ranges::find(writes_, encode_spec(original), &SpecWrite::bytes);
      found != writes_.end()) {
    parent = &*found;
  }
  stored_specs_.push_back(known != writes_.end()
                              ? &*known
                              : &writes_.emplace_back(SpecWrite{write->second, bytes, parent}));
  client.known_writes.push_back(stored_specs_.back());
  process.post_task([&controller] { controller.handle_saved_spec(); });
  if (observe_write) observe_write();
}

void ControlPlane::notify_watchers() {
  std::erase_if(watchers_, [](const Watcher& watcher) { return !watcher.process->is_alive(); });
  const Process* controller = find_elected_controller();
  for (Watcher& watcher : watchers_) {
    if (controller == nullptr || watcher.controller == controller) continue;
    if (scheduler_.get_time() < watcher.cut_end || !random_.draw_chance(0.7)) continue;
    watcher.controller = controller;
    watcher.process->post_task(std::bind_front(watcher.set_controller, controller->get_id()));
  }
}

}  // namespace chainkeeper::simulation

#include "simulation/power_cut_run.h"

#include <spdlog/spdlog.h>

#include "simulation/durability_oracle.h"
#include "simulation/require.h"

namespace chainkeeper::simulation {
namespace {

Settings draw_power_cut_settings(std::uint64_t seed, Random& random) {
  Settings settings{.seed = seed, .function_types = {"nat", "ledger", "digest"}};
  if (random.draw_chance(0.5)) settings.absent_functions = {{}, {2}};
  if (random.draw_chance(0.5)) settings.joined_functions = {1};
  settings.partition_count = random.draw_between(1, 3);
  settings.replica_count = random.draw_element({1, 3, 3, 3, 3, 5});
  settings.store_count = settings.replica_count + random.draw_element({0, 0, 1, 3});
  settings.shard_count = random.draw_between(1, 2);
  settings.controller_count = random.draw_between(1, 2);
  settings.clock_mode =
      random.draw_element({ClockMode::kLive, ClockMode::kLive, ClockMode::kCapture});
  settings.network.latency = random.draw_element<Duration>({20us, 200us, 1ms});
  settings.mean_burst_interval = 20ms;
  settings.sends_commands = false;
  settings.has_disks = true;
  draw_result_limit(settings);
  if (seed < kFirstSlowDiskSeed) return settings;
  settings.max_disk_latency = random.draw_element<Duration>({5ms, 20ms, 60ms});
  settings.mean_burst_interval = 8ms;
  settings.edge_count = random.draw_between(1, 2);
  settings.edge_role = random.draw_element({EdgeRole::kClient, EdgeRole::kGateway});
  settings.network.datagram_loss_probability = random.draw_element({0.0, 0.0, 0.01});
  return settings;
}

class PowerCutInjector {
 public:
  PowerCutInjector(Cluster& cluster, Random& random)
      : cluster_(cluster), random_(random), oracle_(cluster) {}

  void inject_fault() {
    using Fault = std::pair<const char*, void (PowerCutInjector::*)()>;
    const auto [name, inject] = random_.draw_element<Fault>(
        {{"cut all power", &PowerCutInjector::cut_site},
         {"cut some hosts", &PowerCutInjector::cut_stores},
         {"kill a store node", &PowerCutInjector::kill_store},
         {"start some processes", &PowerCutInjector::start_some_processes},
         {"start all processes", &PowerCutInjector::start_all_processes},
         {"start all processes", &PowerCutInjector::start_all_processes},
         {"reload", &PowerCutInjector::start_reload},
         {"drain", &PowerCutInjector::drain_store},
         {"isolate or pause", &PowerCutInjector::silence_store},
         {"impair a disk", &PowerCutInjector::impair_disk},
         {"lose a disk, or etcd's", &PowerCutInjector::lose_disk}});
    spdlog::info("{} ms: {}", cluster_.get_scheduler().get_time() / 1ms, name);
    (this->*inject)();
    cluster_.run_for(
        random_.draw_between(0ms, random_.draw_element<Duration>({5ms, 100ms, 700ms})));
  }

  std::size_t finish() {
    repair_disks();
    oracle_.finish();
    return oracle_.get_confirmed_count();
  }

 private:
  std::size_t draw_store_index() { return random_.draw_below(cluster_.get_stores().size()); }

  void cut_site() { cut_all_power(cluster_, random_); }

  void cut_stores() {
    for (Process* store : cluster_.get_stores()) {
      if (random_.draw_chance(0.6)) cut_power(cluster_, *store, random_);
    }
  }

  void kill_store() { cluster_.start_store(draw_store_index()); }

  void start_some_processes() { start_processes(0.6); }
  void start_all_processes() { start_processes(1); }

  void start_processes(double probability) {
    const auto start = [&](const std::vector<Process*>& processes, const auto& start_process) {
      for (std::size_t index = 0; index < processes.size(); ++index) {
        if (!processes[index]->is_alive() && random_.draw_chance(probability)) start_process(index);
      }
    };
    ControlPlane& control_plane = cluster_.get_control_plane();
    start(cluster_.get_stores(), std::bind_front(&Cluster::start_store, &cluster_));
    start(cluster_.get_instances(), std::bind_front(&Cluster::start_instance, &cluster_));
    start(control_plane.get_controllers(),
          std::bind_front(&ControlPlane::start_controller, &control_plane));
  }

  void start_reload() {
    cluster_.get_operator().send_request(StatusRequest{}, [this](const ControlReply& reply) {
      if (!reply.status->layout) return;
      cluster_.get_operator().send_request(
          cluster_.make_reload_request(reply.status->config.version));
    });
  }

  void drain_store() {
    cluster_.get_operator().send_request(
        DrainRequest{{cluster_.get_stores()[draw_store_index()]->get_id()}});
  }

  void silence_store() {
    Process& store = *cluster_.get_stores()[draw_store_index()];
    const Duration duration = random_.draw_between(10ms, 1500ms);
    if (!store.is_alive()) return;
    random_.draw_chance(0.5) ? store.pause(duration)
                             : cluster_.get_network().isolate(store, duration);
  }

  void impair_disk() {
    const std::size_t index = draw_store_index();
    const Duration duration = random_.draw_between(10ms, 1500ms);
    if (random_.draw_chance(0.6)) return cluster_.get_disks().get_disk(index).stall(duration);
    SimulatedFiles& files = cluster_.get_disks().get_files(index);
    files.is_full = true;
    cluster_.get_scheduler().schedule_after(duration, [&files] { files.is_full = false; });
  }

  void repair_disks() {
    for (std::size_t index = 0; index < cluster_.get_stores().size(); ++index) {
      cluster_.get_disks().get_files(index).is_full = false;
      cluster_.get_disks().get_disk(index).stall(0s);
    }
  }

  // A majority of each group's disks must remain, so it starts from a sound cluster.
  void lose_disk() {
    repair_disks();
    cluster_.heal();
    cluster_.wait_until("the replies to all requests",
                        [&] { return cluster_.get_operator().is_idle(); });
    cluster_.wait_for_convergence();
    cluster_.run_for(1200ms);  // Each full disk is written again.
    cluster_.wait_for_convergence();
    const ConfigVersion version = cluster_.call_controller(StatusRequest{}).status->config.version;
    cut_site();
    if (cluster_.get_settings().replica_count == 1 || random_.draw_chance(0.4)) {
      cluster_.get_control_plane().roll_back_etcd(0);
      start_all_processes();
      cluster_.wait_for_status("the configuration", [&](const ClusterStatus& status) {
        require(!status.layout || status.config.version == version, "R3: a reload is undone");
        return status.layout.has_value();
      });
      return;
    }
    oracle_.skip_disk_checks();
    const std::size_t index = draw_store_index();
    SimulatedFiles& files = cluster_.get_disks().get_files(index);
    const bool is_emptied = random_.draw_chance(0.5);
    for (const std::string& name : files.list_files()) {
      if (is_emptied) files.remove_file(name);
      if (!is_emptied) files.write_file(name, random_.draw_below(100), get_bytes(random_.draw()));
    }
    for (const std::string& name : files.list_files()) files.flush_file(name);
    files.flush_directory();
  }

  Cluster& cluster_;
  Random& random_;
  DurabilityOracle oracle_;
};

}  // namespace

RunResult run_power_cut_seed(std::uint64_t seed) {
  Random random(~seed);
  const Settings settings = draw_power_cut_settings(seed, random);
  spdlog::info("seed {}: {}", seed, to_string(settings));
  RunResult result;
  Cluster cluster(settings);
  try {
    cluster.start();
    PowerCutInjector injector(cluster, random);
    cluster.run_for(random.draw_between(0ms, 200ms));
    for (const int count = random.draw_between(4, 16); std::cmp_less(result.fault_count, count);
         ++result.fault_count) {
      injector.inject_fault();
    }
    result.verified_record_count = injector.finish();
  } catch (const std::exception& error) {
    result.violation = error.what();
  }
  result.trace_digest = cluster.get_network().get_trace_digest();
  result.simulated_duration = cluster.get_scheduler().get_time();
  return result;
}

}  // namespace chainkeeper::simulation

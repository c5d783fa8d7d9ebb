#include "simulation/progress_oracle.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "simulation/require.h"
#include "simulation/state_description.h"

namespace chainkeeper::simulation {
namespace {

constexpr Duration kMaxFailoverDelay = 1s;
constexpr Duration kMaxControllerDelay = 5s;
constexpr Duration kMaxHealingDelay = 3s;
// Below Timeouts::stall_timeout, which is the least that a return to a failed link costs.
constexpr Duration kMaxSettledDelay = 200ms;
// It covers the penalty of a failed instance, and the controller's attempts to move leaders back.
constexpr Duration kSettledDuration = 3s;
constexpr Duration kMaxStatusLag = 1500ms;
constexpr Duration kProgressCheckInterval = 20ms;

class ProgressOracle {
 public:
  ProgressOracle(Cluster& cluster, const PartialFault& fault) : cluster_(cluster), fault_(fault) {}

  Duration get_longest_delay() const { return longest_delay_; }

  void apply_fault(Duration duration) {
    spdlog::info("{:8} us: {}", cluster_.get_scheduler().get_time() / 1us, to_string(fault_));
    Network& network = cluster_.get_network();
    for (const Process* sender : fault_.senders) {
      for (const Process* receiver : fault_.receivers) {
        network.block(*sender, *receiver, fault_.packets, duration);
        if (!fault_.is_one_way) network.block(*receiver, *sender, fault_.packets, duration);
      }
    }
  }

  void run_for(Duration duration, Duration max_delay, std::string_view phase) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kProgressCheckInterval) {
      cluster_.run_for(kProgressCheckInterval);
      const Duration delay = get_current_delay();
      longest_delay_ = std::max(longest_delay_, delay);
      if (delay > max_delay) {
        report_violation(fmt::format("a record waited for over {} ms {}", max_delay / 1ms, phase));
      }
      if (cluster_.get_saved_batch_count() != saved_batch_count_) {
        report_violation("a partition is suspended");
      }
    }
  }

  void check_status() {
    if (get_current_delay() < kMaxStatusLag) return;
    status_ = *cluster_.call_controller(StatusRequest{}).status;
    const auto is_stopped = [](const GroupStatus& group) {
      return group.stall_duration >= kMaxFailoverDelay;
    };
    const auto names_link = [](const GroupStatus& group) { return !group.missing_peers.empty(); };
    if (std::ranges::none_of(status_.groups, is_stopped)) {
      report_violation("the status shows no stall");
    }
    if (status_.failed_links.empty() && std::ranges::none_of(status_.groups, names_link)) {
      report_violation("the status names no link");
    }
  }

 private:
  Duration get_current_delay() const {
    Duration delay{};
    for (const Process* edge : cluster_.get_edges()) {
      delay = std::max(delay, edge->get_node<TrafficEdge>().get_longest_wait());
    }
    return delay;
  }

  [[noreturn]] void report_violation(std::string_view description) const {
    throw Violation(fmt::format("{}: {}\n{}", description, to_string(fault_),
                                describe_state(cluster_, status_)));
  }

  Cluster& cluster_;
  const PartialFault& fault_;
  std::uint64_t saved_batch_count_ = cluster_.get_saved_batch_count();
  Duration longest_delay_{};
  ClusterStatus status_;
};

}  // namespace

ProgressResult check_progress(Cluster& cluster, const PartialFault& fault, bool kills_controllers) {
  cluster.require_progress();
  cluster.set_sending(true);
  cluster.run_for(100ms);
  cluster.wait_until("a leader of each group", [&] {
    return std::ranges::all_of(cluster.get_layout().list_groups(), [&](const GroupId& group) {
      return cluster.find_leader(group).has_value();
    });
  });
  const Remedy remedy = find_remedy(cluster, fault);
  if (kills_controllers) {
    for (Process* controller : cluster.get_control_plane().get_controllers()) {
      cluster.get_network().kill(*controller);
    }
  }
  const bool needs_controller = remedy == Remedy::kController && !kills_controllers;
  const bool is_avoidable = remedy == Remedy::kFailover || needs_controller;
  const Duration max_delay = needs_controller ? kMaxControllerDelay : kMaxFailoverDelay;
  const Duration first_duration = max_delay + kMaxFailoverDelay;

  ProgressOracle oracle(cluster, fault);
  oracle.apply_fault(first_duration + kSettledDuration);
  oracle.run_for(first_duration, is_avoidable ? max_delay : Duration::max(), "during the fault");
  // With costly sends, a record waits for its frame and for its batch.
  const Duration spacing_delay =
      cluster.get_network().get_conditions().send_cost > 0s ? FrameSpacer::kMaxSpacing * 3 / 2 : 0s;
  // A link may carry its first large message at any time.
  const Duration settled_delay =
      fault.packets == PacketClass::kLarge ? max_delay : kMaxSettledDelay + spacing_delay;
  oracle.run_for(kSettledDuration - 200ms, is_avoidable ? settled_delay : Duration::max(),
                 "after the failover");
  if (!kills_controllers) oracle.check_status();
  const ProgressResult result{remedy, oracle.get_longest_delay()};
  oracle.run_for(is_avoidable ? 1s : kMaxHealingDelay, is_avoidable ? max_delay : Duration::max(),
                 "after the heal");
  oracle.run_for(kProgressCheckInterval, kMaxFailoverDelay, "after the heal");
  return result;
}

}  // namespace chainkeeper::simulation

#include "bench/load_generator.h"

#include <algorithm>
#include <barrier>
#include <future>
#include <numeric>
#include <stdexcept>
#include <system_error>

#include "launcher/packet_thread.h"
#include "verify/final_history.h"

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHealthCheckInterval = 500ms;
constexpr Duration kStartTimeout = 60s;  // From the end of the trial.

// Each batch costs a dozen messages, which only a light load can afford every 200 us. Staggered
// partitions have smaller batches, which pass the cluster sooner, so their interval can be longer.
Duration choose_flush_interval(double packets_per_second, std::size_t partition_count,
                               std::size_t staggered_count) {
  const Duration max_interval = staggered_count > 1 ? 2000us : 1200us;
  const double load = packets_per_second * staggered_count / partition_count / 200'000;
  return std::max<Duration>(
      200us, std::chrono::duration_cast<Duration>(max_interval * std::min(load, 1.0)));
}

}  // namespace

std::vector<std::uint32_t> order_by_leader(const ClusterAccess& access) {
  std::vector<NodeId> leaders(access.layout.partition_count);
  for (const GroupRoute& route : access.routes) {
    if (route.group.is_partition() && !route.members.empty()) {
      leaders[route.group.index] = route.members.front();
    }
  }
  std::vector<std::uint32_t> partitions(leaders.size());
  std::iota(partitions.begin(), partitions.end(), 0);
  std::ranges::stable_sort(partitions, {}, [&](std::uint32_t index) { return leaders[index]; });
  return partitions;
}

LoadGenerator::LoadGenerator(const TrafficModel& model, const ClusterAccess& access,
                             const GeneratorOptions& options, std::function<void()> check_health)
    : model_(model),
      options_(options),
      check_health_(std::move(check_health)),
      transport_(kLoopbackAddress),
      client_(transport_, access, {.sends_commands = true}),
      collector_(client_, access.layout) {
  use_prefaulted_heap();
  prefault_heap(options.prefault_byte_count);
  for (std::uint32_t partition = 0; partition < model.partition_count; ++partition) {
    partitions_.push_back(std::make_unique<PartitionTraffic>(model, partition));
  }
  const std::vector<std::uint32_t> order = order_by_leader(access);
  const std::size_t sender_count = std::min<std::size_t>(options.thread_count, order.size());
  std::vector<std::vector<PartitionTraffic*>> groups(sender_count);
  for (std::size_t index = 0; index < order.size(); ++index) {
    groups[index * sender_count / order.size()].push_back(partitions_[order[index]].get());
  }
  for (std::vector<PartitionTraffic*>& group : groups) {
    senders_.push_back(std::make_unique<Sender>(access, options.sender, std::move(group)));
  }
}

void LoadGenerator::open_flows() {
  TrialControl control{.start = time_, .end = kOpeningEndTime};
  totals_.merge(run_senders(&Sender::run_closed_loop, control, {}));
  time_ = kOpeningEndTime;
}

TrialResult LoadGenerator::run_trial(const TrialPlan& plan,
                                     const ProgressHandler& report_progress) {
  for (const auto& traffic : partitions_) traffic->set_rate(time_, plan.packets_per_second);
  if (options_.scales_flush_interval) {
    const Duration interval = choose_flush_interval(
        plan.packets_per_second, partitions_.size(),
        options_.sender.shares_leader_cpu ? partitions_.size() / senders_.size() : 1);
    for (const auto& sender : senders_) sender->set_flush_interval(interval);
  }
  TrialControl control{.start = time_, .end = time_ + plan.duration, .overload = plan.overload};
  if (plan.stops_on_failure) {
    control.max_late_count = static_cast<std::uint64_t>(kMaxLateShare * plan.packets_per_second *
                                                        to_seconds(plan.duration));
  }
  TrialResult result = run_senders(&Sender::run_open_loop, control, report_progress);
  totals_.merge(result);
  if (result.traffic.stamped_count == result.traffic.offered_count) {
    result.traffic.duration = std::max(result.traffic.duration, plan.duration);
  }
  // After an early stop, a jump to the planned end would let the pending handshakes time out.
  for (const auto& traffic : partitions_) time_ = std::max(time_, traffic->get_last_due_time());
  return result;
}

void LoadGenerator::wait_until(const std::function<bool()>& is_done) {
  while (!is_done()) {
    transport_.run_once(client_, 1ms);
    collector_.poll();
    if (const MonotonicTime now = get_monotonic_time(); now >= next_health_check_time_) {
      next_health_check_time_ = now + kHealthCheckInterval;
      check_health_();
    }
  }
}

const StoreHistory& LoadGenerator::read_history() {
  TrialControl control{.start = time_, .end = time_};
  run_senders(&Sender::send_ticks, control, {});
  std::vector<StampPosition> positions;
  positions.reserve(partitions_.size());
  for (const auto& traffic : partitions_) positions.push_back(traffic->get_position());
  read_final_history(collector_, positions, std::bind_front(&LoadGenerator::wait_until, this));
  return collector_.get_history();
}

std::vector<PartitionSource*> LoadGenerator::rewind_sources() {
  std::vector<PartitionSource*> sources;
  for (const auto& traffic : partitions_) {
    traffic->rewind(collector_.get_history().partitions.at(traffic->get_partition()).reloads);
    sources.push_back(traffic.get());
  }
  return sources;
}

std::uint64_t LoadGenerator::count_established_flows() const {
  std::uint64_t count = 0;
  for (const auto& traffic : partitions_) count += traffic->get_stream().count_established_flows();
  return count;
}

std::uint64_t LoadGenerator::count_returned_flows() const {
  std::uint64_t count = 0;
  for (const auto& traffic : partitions_)
    count += traffic->get_reattach_stream().get_established_count();
  return count;
}

std::vector<Duration> LoadGenerator::list_busy_times() const {
  std::vector<Duration> busy_times;
  busy_times.reserve(senders_.size());
  for (const auto& sender : senders_) busy_times.push_back(sender->get_busy_time());
  return busy_times;
}

TrialResult LoadGenerator::run_senders(SenderMethod method, TrialControl& control,
                                       const ProgressHandler& report_progress) {
  // The time starts once every thread is on its CPU.
  std::barrier start(senders_.size() + 1,
                     [&]() noexcept { control.wall_start = get_monotonic_time(); });
  std::vector<std::future<TrialResult>> results;
  try {
    for (std::size_t index = 0; index < senders_.size(); ++index) {
      results.push_back(std::async(std::launch::async, [&, index] {
        use_prefaulted_heap();
        if (!options_.cpus.empty()) pin_thread({options_.cpus[index % options_.cpus.size()]});
        start.arrive_and_wait();
        return (*senders_[index].*method)(control);
      }));
    }
    start.arrive_and_wait();
    std::optional<StartSender> start_sender;
    if (control.overload && control.overload->flow_lifetime) {
      std::vector<SessionStarts*> starts;
      starts.reserve(partitions_.size());
      for (const auto& traffic : partitions_) starts.push_back(&traffic->get_session_starts());
      start_sender.emplace(client_.get_edge(), model_, std::move(starts), *control.overload,
                           control.wall_start);
    }
    TrialResult total;
    for (std::future<TrialResult>& result : results) {
      wait_until([&] {
        if (report_progress) {
          const std::chrono::duration<double> elapsed = get_monotonic_time() - control.wall_start;
          report_progress(std::min(elapsed / (control.end - control.start), 1.0));
        }
        if (start_sender) start_sender->send_due_requests();
        return result.wait_for(0s) == std::future_status::ready;
      });
      total.merge(result.get());
    }
    if (!start_sender) return total;
    const MonotonicTime deadline = get_monotonic_time() + kStartTimeout;
    wait_until([&] {
      if (get_monotonic_time() > deadline)
        throw std::runtime_error("a RADIUS Start has no outcome");
      return start_sender->send_due_requests();
    });
    total.overload.get_starts() = start_sender->get_totals();
    return total;
  } catch (...) {
    control.is_aborted = true;  // The destructors of `results` wait for the threads.
    throw;
  }
}

}  // namespace chainkeeper::bench

#include "gateway/gateway.h"

#include <pthread.h>

#include <algorithm>

#include <nlohmann/json.hpp>

namespace chainkeeper {
namespace {

constexpr Duration kReportedSheddingDuration = 2s;

constexpr std::size_t kHandoffQueueBytes = std::size_t{32} << 20U;
constexpr Duration kMaxWorkerWait = 50ms;
// A gateway that has had no packet for this long before its stop is assumed to have no routes.
constexpr Duration kMinUnroutedDuration = 1s;
constexpr Duration kStopReportTimeout = 1s;

Json to_json(const TrafficCounter& counter) {
  return {{"packets", counter.packet_count}, {"bytes", counter.byte_count}};
}

// Returns "FUNCTION.REASON".
std::string format_chain_drop(const ClusterLayout& layout, const FunctionRegistry& registry,
                              std::size_t stage, std::uint8_t reason) {
  const DropName name = get_drop_name(layout, registry, stage, reason);
  return fmt::format("{}.{}", name.stage, name.reason);
}

struct WorkerCounters {
  GatewayCounters gateway;
  FragmentCounters fragments;
  EdgeCounters edge;
  std::uint64_t in_flight_count = 0;
};

Json to_json(const WorkerCounters& worker, const ClusterLayout& layout,
             const FunctionRegistry& registry) {
  const GatewayCounters& counters = worker.gateway;
  Json report{{"in_flight", worker.in_flight_count},
              {"resent", worker.edge.resent_record_count},
              {"bypassed_packets", worker.edge.omissions.record_count},
              {"bypassed_bytes", worker.edge.omissions.byte_count},
              {"hairpinned", counters.hairpin_count},
              {"fragmented", counters.fragmented_count},
              {"too_big_errors", counters.too_big_error_count},
              {"early_fragments",
               {{"reordered", worker.fragments.reordered_count},
                {"timeout", worker.fragments.timeout_count},
                {"datagram_limit", worker.fragments.datagram_limit_count},
                {"subscriber_limit", worker.fragments.subscriber_limit_count},
                {"total_limit", worker.fragments.total_limit_count}}},
              {"chain_drops", Json::object()}};
  for (const Side side : kSides) {
    report[std::string(get_name(side))] = {{"received", to_json(counters.received[side])},
                                           {"sent", to_json(counters.sent[side])}};
  }
  for (std::size_t index = 0; index < kGatewayDropNames.size(); ++index) {
    report["gateway_drops"][std::string(kGatewayDropNames[index])] = counters.drop_counts[index];
  }
  for (const auto& [key, count] : counters.chain_drop_counts) {
    if (key.first != kParserStage && layout.find_function(to_function_id(key.first)) == nullptr)
      continue;
    report["chain_drops"][format_chain_drop(layout, registry, key.first, key.second)] = count;
  }
  return report;
}

// Adds each number of `report` to the one with the same path in `total`.
void add_report(Json& total, const Json& report) {
  if (total.is_null()) {
    total = report;
  } else if (report.is_object()) {
    for (const auto& item : report.items()) add_report(total[item.key()], item.value());
  } else {
    total = total.get<std::uint64_t>() + report.get<std::uint64_t>();
  }
}

}  // namespace

std::size_t choose_gateway_thread_count(std::size_t cpu_count, std::size_t max_count,
                                        std::uint32_t partition_count) {
  std::size_t count = std::clamp<std::size_t>(std::min(cpu_count / 4, max_count), 1, 8);
  while (partition_count % count != 0) --count;
  return count;
}

Gateway::Gateway(InterfaceSet& interfaces, const ClusterAccess& access, const AddressPlan& plan,
                 const GatewayThreadOptions& options)
    : layout_(access.layout),
      role_(options.worker.role),
      board_(options.count, get_monotonic_time()),
      threads_(options.count) {
  while (queues_.size() < options.count) queues_.emplace_back(kHandoffQueueBytes);
  for (std::size_t index = 0; index < options.count; ++index) {
    threads_[index].worker = std::make_unique<GatewayWorker>(index, queues_, board_, interfaces,
                                                             access, plan, options.worker);
  }
  for (std::size_t index = 0; index < options.count; ++index) {
    threads_[index].thread = std::jthread([&thread = threads_[index], &queue = queues_[index],
                                           index, options](const std::stop_token& token) {
      const std::stop_callback wake_on_stop(token, [&] { queue.wake_consumer(); });
      options.prepare_thread(index);
      thread.run_until_stopped(token);
    });
    pthread_setname_np(threads_[index].thread.native_handle(),
                       fmt::format("gateway-{}", index).c_str());
  }
}

void Gateway::WorkerThread::run_until_stopped(const std::stop_token& token) {
  try {
    while (!token.stop_requested()) {
      worker->run_once(kMaxWorkerWait);
      if (!has_task) continue;
      std::packaged_task<void()> own_task = std::move(task);
      has_task = false;
      own_task();
    }
  } catch (...) {
    error = std::current_exception();
    has_failed = true;
  }
}

void Gateway::visit_workers(const std::function<void(GatewayWorker&)>& visit) {
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    WorkerThread& thread = threads_[index];
    thread.task = std::packaged_task<void()>([&] { visit(*thread.worker); });
    std::future<void> result = thread.task.get_future();
    thread.has_task = true;
    queues_[index].wake_consumer();
    while (result.wait_for(kMaxWorkerWait) != std::future_status::ready) {
      if (thread.has_failed) std::rethrow_exception(thread.error);
    }
    result.get();
  }
}

void Gateway::throw_if_failed() const {
  for (const WorkerThread& thread : threads_) {
    if (thread.has_failed) std::rethrow_exception(thread.error);
  }
}

void Gateway::update_cluster(const ClusterAccess& access, const AddressPlan& plan,
                             MonotonicTime plan_expiry) {
  layout_ = access.layout;
  visit_workers([&](GatewayWorker& worker) { worker.update_cluster(access, plan, plan_expiry); });
}

std::uint32_t Gateway::probe_partitions(Duration timeout) {
  const MonotonicTime start_time = get_monotonic_time() - timeout;
  std::uint32_t count = 0;
  visit_workers([&](GatewayWorker& worker) { count += worker.probe_partitions(start_time); });
  return count;
}

void Gateway::drain(Duration timeout) {
  const MonotonicTime idle_start_time = get_monotonic_time() - kMinUnroutedDuration;
  visit_workers(&GatewayWorker::stop_receiving);
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  bool has_packets_in_flight = true;
  for (; get_monotonic_time() < deadline; std::this_thread::sleep_for(1ms)) {
    std::int64_t count = 0;
    visit_workers([&](GatewayWorker& worker) { count += worker.count_unfinished_records(); });
    has_packets_in_flight = count != 0;
    if (!has_packets_in_flight) break;
  }
  // Acknowledges the last outcomes, which the store would otherwise keep until its edge timeout.
  visit_workers(
      [](GatewayWorker& worker) { worker.get_client().poll(get_monotonic_time() + 10ms); });
  // A static route may still lead here, so such a gateway stays registered.
  if (role_ != EdgeRole::kAnnouncingGateway) return;
  bool may_lose_packets = has_packets_in_flight;
  visit_workers(
      [&](GatewayWorker& worker) { may_lose_packets |= worker.has_input_since(idle_start_time); });
  report_stop(may_lose_packets);
}

void Gateway::report_stop(bool has_lost_packets) {
  visit_workers([&](GatewayWorker& worker) { worker.report_stop(has_lost_packets); });
  const MonotonicTime deadline = get_monotonic_time() + kStopReportTimeout;
  for (; get_monotonic_time() < deadline; std::this_thread::sleep_for(1ms)) {
    bool is_unconfirmed = false;
    visit_workers([&](GatewayWorker& worker) {
      is_unconfirmed |= worker.get_client().get_edge().get_status_sender().has_unconfirmed_stop();
    });
    if (!is_unconfirmed) return;
  }
}

Json Gateway::build_report(const FunctionRegistry& registry) {
  std::vector<WorkerCounters> workers;
  Duration stall_duration{};
  Duration queue_wait{};
  Duration flush_wait{};
  bool is_shedding = false;
  visit_workers([&](GatewayWorker& worker) {
    for (const StalledGroup& stall :
         worker.get_client().get_locator().list_stalled_groups(get_monotonic_time())) {
      stall_duration = std::max(stall_duration, stall.duration);
    }
    const EdgeClient& edge = worker.get_client().get_edge();
    queue_wait = std::max(queue_wait, edge.get_longest_queue_wait());
    flush_wait = std::max(flush_wait, edge.get_longest_flush_wait());
    is_shedding |= worker.get_shed_time() >= get_monotonic_time() - kReportedSheddingDuration;
    workers.push_back({worker.get_counters(), worker.get_fragment_counters(), edge.get_counters(),
                       edge.get_pending_count()});
  });
  Json report;
  for (const WorkerCounters& worker : workers)
    add_report(report, to_json(worker, layout_, registry));
  report["stall_ms"] = stall_duration / 1ms;
  report["queue_wait_ms"] = queue_wait / 1ms;
  report["flush_wait_ms"] = flush_wait / 1ms;
  report["shedding"] = is_shedding;
  return report;
}

}  // namespace chainkeeper

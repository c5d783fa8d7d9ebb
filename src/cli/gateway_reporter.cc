#include "cli/gateway_reporter.h"

#include <algorithm>
#include <iterator>

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "cli/program_version.h"
#include "control/controller_client.h"

namespace chainkeeper {
namespace {

constexpr Duration kReportedDelayWindow = 1s;
constexpr Duration kMaxReportedStoreSilence = 2s;

}  // namespace

GatewayReporter::GatewayReporter(Gateway& gateway, const FunctionRegistry& registry,
                                 const EtcdEndpoints& etcd, const ClusterAccess& access,
                                 std::string name)
    : gateway_(gateway),
      registry_(registry),
      name_(std::move(name)),
      transport_(find_source_address(access.store_addresses.at(0))),
      watcher_(etcd, [this](const NodeId& controller) {
        tasks_.post_task([this, controller] { reports_.set_controller(controller); });
      }) {
  if (name_.empty()) name_ = get_default_gateway_name(transport_.get_id().address);
}

void GatewayReporter::run_for(Duration duration) {
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    dispatch(
        message, [&](const RequestReport&) { transport_.send_message(from, make_report()); },
        [&](const LimitReports& command) { reports_.set_min_interval(command.min_interval); });
  });
  if (const NodeId& controller = reports_.get_controller(); !controller.is_empty())
    transport_.send_datagram(controller.address,
                             GatewayHeartbeat{transport_.get_id().incarnation, name_});
  MonotonicTime now = get_monotonic_time();
  for (const MonotonicTime end = now + duration; now < end; now = get_monotonic_time()) {
    if (reports_.try_start_report(now))
      transport_.send_message(reports_.get_controller(), make_report());
    transport_.run_once(receiver, end - now);
  }
}

NodeReport GatewayReporter::make_report() {
  NodeReport report{.role = NodeRole::kGateway,
                    .name = name_,
                    .cluster_id = gateway_.get_layout().cluster_id,
                    .min_report_interval = reports_.get_min_interval(),
                    .version = get_program_version()};
  const MonotonicTime now = get_monotonic_time();
  DelaySummary& new_delays = recent_delays_.emplace_back(now, DelaySummary{}).second;
  std::vector<NodeId> worker_ids;
  gateway_.visit_workers([&](GatewayWorker& worker) {
    worker_ids.push_back(worker.get_id());
    ClusterClient& client = worker.get_client();
    new_delays.add_summary(client.get_edge().take_delays());
    std::ranges::copy(client.get_locator().list_stalled_groups(now),
                      std::back_inserter(report.stalled_groups));
    for (const auto& [address, time] : client.get_edge().get_status_sender().list_contact_times())
      store_contact_times_[address] = std::max(store_contact_times_[address], time);
  });
  std::erase_if(store_contact_times_,
                [&](const auto& entry) { return now - entry.second > kMaxReportedStoreSilence; });
  for (const auto& [address, time] : store_contact_times_)
    report.peer_silences[{kAnyIncarnation, address}] = std::max<Duration>(now - time, 0s);
  while (recent_delays_.front().first < now - kReportedDelayWindow) recent_delays_.pop_front();
  DelaySummary delays;
  for (const auto& [time, summary] : recent_delays_) delays.add_summary(summary);
  for (const StalledGroup& stall : report.stalled_groups) delays.add_delay(stall.duration, 0);

  const Json counters = gateway_.build_report(registry_);
  for (const Side side : kSides) {
    report.counters.processed_record_count +=
        counters[std::string(get_name(side))]["received"]["packets"].get<std::uint64_t>();
  }
  report.gateway = {format_json_line(counters), delays.get_mean(), delays.get_max(), worker_ids};
  return report;
}

}  // namespace chainkeeper

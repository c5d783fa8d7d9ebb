#include "cli/history_witness.h"

#include <fstream>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "control/controller_client.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

// Far below the time for which a new controller collects reports.
constexpr Duration kWitnessInterval = 200ms;

CollectorReport read_witness_file(const std::filesystem::path& path) {
  try {
    const Json json = Json::parse(std::ifstream(path));
    CollectorReport report{json.at("cluster_id"), json.at("flushed_positions"),
                           json.at("collector_id")};
    for (const Json& shard : json.value("shard_positions", Json::array()))
      report.shard_positions.value[{shard.at(0), shard.at(1)}] = shard.at(2);
    return report;
  } catch (const Json::exception&) {
    return {};  // A new directory has none.
  }
}

std::string format_witness_file(const CollectorReport& report) {
  Json json{{"cluster_id", report.cluster_id},
            {"flushed_positions", report.flushed_positions},
            {"collector_id", report.collector_id}};
  for (const auto& [shard, position] : report.shard_positions.value)
    json["shard_positions"].push_back(Json::array({shard.function_id, shard.index, position}));
  return json.dump() + "\n";
}

}  // namespace

HistoryWitness::HistoryWitness(const EtcdEndpoints& etcd, const std::filesystem::path& directory)
    : path_(directory / "flushed.json"),
      report_(read_witness_file(path_)),
      watcher_(etcd,
               [this](const NodeId& controller) {
                 const std::scoped_lock lock(mutex_);
                 controller_ = controller;
               }),
      thread_(std::async(std::launch::async, &HistoryWitness::send_reports, this,
                         stop_.get_future())) {}

void HistoryWitness::record_positions(CollectorReport report) {
  {
    const std::scoped_lock lock(mutex_);
    report.merge_positions(report_);
    report_ = report;
  }
  std::string text = format_witness_file(report);
  if (text == stored_text_) return;
  replace_file_durably(path_, get_text_bytes(text));
  stored_text_ = std::move(text);
}

void HistoryWitness::send_reports(std::future<void> stop_request) {
  std::optional<SocketTransport> transport;
  MessageReceiver receiver([this](const NodeId& /*from*/, ByteView message) {
    dispatch(message, [this](const CollectorReport& reply) {
      const std::scoped_lock lock(mutex_);
      report_.merge_positions(reply);
    });
  });
  while (stop_request.wait_for(0s) == std::future_status::timeout) {
    std::unique_lock lock(mutex_);
    const auto [controller, report] = std::pair(controller_, report_);
    lock.unlock();
    const MonotonicTime deadline = get_monotonic_time() + kWitnessInterval;
    try {
      if (!controller.is_empty() && report.cluster_id != 0) {
        if (!transport) transport.emplace(find_source_address(controller.address));
        transport->send_message(controller, report);
        while (get_monotonic_time() < deadline) transport->run_once(receiver, kWitnessInterval);
      }
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot reach the controller: {}", error.what());
    }
    stop_request.wait_for(deadline - get_monotonic_time());
  }
}

}  // namespace chainkeeper

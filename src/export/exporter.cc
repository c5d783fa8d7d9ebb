#include "export/exporter.h"

#include <algorithm>
#include <ranges>

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxHealthyExportLag = 60s;

struct DestinationReport {
  std::string name;
  ExportVote vote;
  CollectedRanges confirmed_ranges;
};

}  // namespace

void Exporter::set_configs(const std::vector<ExportConfig>& configs,
                           const OpenFileState& open_file) {
  std::erase_if(destinations_, [&](const auto& entry) {
    return std::ranges::count(configs, entry.first, &ExportConfig::name) == 0;
  });
  for (const ExportConfig& config : configs) {
    auto& sender = destinations_.try_emplace(config.name, Destination{ExportElection(self_)})
                       .first->second.sender;
    if (sender && sender->get_config() == config) continue;
    sender.reset();  // It writes the same cursor file.
    sender = std::make_unique<DestinationSender>(config, directory_, host_name_, open_file);
  }
}

void Exporter::handle_report(const NodeId& peer, const std::string& report) {
  try {
    ByteReader reader(get_text_bytes(report));
    for (const DestinationReport& entry : decode<std::vector<DestinationReport>>(reader)) {
      const auto found = destinations_.find(entry.name);
      if (found == destinations_.end()) continue;
      found->second.election.handle_vote(peer, entry.vote);
      found->second.sender->add_peer_ranges(entry.confirmed_ranges);
    }
  } catch (const DecodeError& error) {
    spdlog::warn("the export report of {} is invalid: {}", to_string(peer), error.what());
  }
}

void Exporter::update_state(const OpenFileState& open_file,
                            const std::optional<std::vector<NodeId>>& peers, MonotonicTime now) {
  archive_end_time_ = open_file.get_end_time();
  for (auto& [name, destination] : destinations_) {
    ExportElection& election = destination.election;
    const bool was_sender = election.is_sender();
    election.update_state(peers, !destination.sender->get_status().error.empty(), now);
    if (election.is_sender() != was_sender) {
      spdlog::info("{} exports to {}", was_sender ? "another collector" : "this collector", name);
    }
    destination.sender->set_input(open_file, election.is_sender());
  }
}

std::string Exporter::format_report() const {
  if (destinations_.empty()) return "";
  std::vector<DestinationReport> reports;
  reports.reserve(destinations_.size());
  for (const auto& [name, destination] : destinations_) {
    reports.push_back(
        {name, destination.election.get_vote(), destination.sender->get_confirmed_ranges()});
  }
  return std::string(get_text(encode_to_bytes(reports).get_view()));
}

std::string Exporter::find_problem() const {
  for (const auto& [name, destination] : destinations_) {
    const DestinationSender::Status status = destination.sender->get_status();
    if (!destination.election.is_sender()) continue;
    if (!status.error.empty()) return fmt::format("the export to {} fails: {}", name, status.error);
    if (get_lag(status) > kMaxHealthyExportLag) {
      return fmt::format("the export to {} is over {} s behind", name, kMaxHealthyExportLag / 1s);
    }
  }
  return "";
}

void Exporter::add_metrics(MetricSet& metrics) const {
  for (const auto& [name, destination] : destinations_) {
    const DestinationSender::Status status = destination.sender->get_status();
    const bool is_sender = destination.election.is_sender();
    const MetricLabels labels{{"destination", name}};
    metrics.add_sample("export_sender", "1 on the collector that sends to the destination.",
                       is_sender ? 1 : 0, labels);
    metrics.add_sample("export_lag_seconds",
                       "How far the destination is behind the sender's archive; 0 elsewhere.",
                       is_sender ? to_seconds(get_lag(status)) : 0, labels);
    metrics.add_sample("export_records_total", "Records sent, with repeats.", status.record_count,
                       labels);
    metrics.add_sample("export_skipped_records_total",
                       "Events that the format or a UDP datagram cannot hold.",
                       status.skipped_count, labels);
    metrics.add_sample("export_damaged_files", "Event files whose damaged parts were not sent.",
                       status.damaged_file_count, labels);
  }
}

// Before its first event an archive has no time.
Duration Exporter::get_lag(const DestinationSender::Status& status) const {
  if (status.sent_until == Time{}) return {};
  return std::max<Duration>(archive_end_time_ - status.sent_until, {});
}

}  // namespace chainkeeper

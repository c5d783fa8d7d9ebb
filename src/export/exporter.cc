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
  // Without it, the receiver assumes its own.
  AddedField<8, std::optional<ExportSelection>> selection;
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
    sender = std::make_unique<DestinationSender>(config, directory_, retention_, host_name_,
                                                 udp_hosts_, open_file);
  }
}

void Exporter::handle_report(const NodeId& peer, const std::string& report) {
  try {
    ByteReader reader(get_text_bytes(report));
    for (DestinationReport& entry : decode_whole<std::vector<DestinationReport>>(reader)) {
      const auto found = destinations_.find(entry.name);
      if (found == destinations_.end()) continue;
      found->second.election.handle_vote(peer, entry.vote);
      DestinationSender& sender = *found->second.sender;
      sender.add_peer_delivery({entry.selection.value.value_or(sender.get_selection()),
                                std::move(entry.confirmed_ranges)});
    }
  } catch (const DecodeError& error) {
    spdlog::warn("the export report of {} is invalid: {}", to_string(peer), error.what());
  }
}

void Exporter::update_state(const OpenFileState& open_file,
                            const std::optional<std::vector<NodeId>>& peers, MonotonicTime now) {
  slowest_partition_time_ = archive_end_time_ = open_file.get_end_time();
  // Only live partitions advance while they are idle.
  for (const EventReader::Cursor& cursor : open_file.cursors) {
    if (cursor && cursor->time != Time{} && open_file.clock_mode == ClockMode::kLive) {
      slowest_partition_time_ = std::min(slowest_partition_time_, cursor->time);
    }
  }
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

std::string Exporter::format_report(ProtocolVersion version) const {
  if (destinations_.empty()) return "";
  std::vector<DestinationReport> reports;
  reports.reserve(destinations_.size());
  for (const auto& [name, destination] : destinations_) {
    reports.push_back(
        {name, destination.election.get_vote(), destination.sender->get_confirmed_ranges()});
    if (version >= 8) reports.back().selection.value = destination.sender->get_selection();
  }
  return std::string(get_text(encode_to_bytes(reports).get_view()));
}

ExportHoles Exporter::merge_holes() const {
  ExportHoles merged;
  for (const Destination& destination : destinations_ | std::views::values) {
    const auto holes = destination.sender->get_holes();
    merged.ranges.add_set(holes->ranges);
    merged.damaged_open_number = std::max(merged.damaged_open_number, holes->damaged_open_number);
  }
  return merged;
}

std::string Exporter::find_problem(ProtocolVersion version) const {
  for (const auto& [name, destination] : destinations_) {
    const DestinationSender::Status status = destination.sender->get_status();
    if (!destination.election.is_sender()) continue;
    if (!status.error.empty()) return fmt::format("the export to {} fails: {}", name, status.error);
    if (status.is_host_down) {
      return fmt::format(
          "the export to {} confirms nothing, since its host has stopped answering TCP on that "
          "port",
          name);
    }
    if (get_lag(status) > kMaxHealthyExportLag) {
      return fmt::format("the export to {} is over {} s behind", name, kMaxHealthyExportLag / 1s);
    }
  }
  // It comes last, because `restart` ignores it (is_healthy_for_restart).
  for (const auto& [name, destination] : destinations_) {
    const auto holes = destination.sender->get_holes();
    if (destination.election.is_sender() && !holes->cause.empty() &&
        (version >= 8 || holes->file_count > 0)) {
      return fmt::format("the export to {} may lack events: {}", name, holes->cause);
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
    metrics.add_sample("export_records_total", "Records sent, with repeats.",
                       status.counts.record_count, labels);
    metrics.add_sample("export_skipped_records_total",
                       "Events that the format or a UDP datagram cannot hold.",
                       status.counts.skipped_count, labels);
    metrics.add_sample("export_damaged_files",
                       "Damaged or missing event files that the export needs.",
                       destination.sender->get_holes()->file_count, labels);
  }
}

// Before its first event an archive has no time.
Duration Exporter::get_lag(const DestinationSender::Status& status) const {
  const Time sent_until = status.sent_until == Time{} ? archive_end_time_ : status.sent_until;
  return archive_end_time_ - std::min(sent_until, slowest_partition_time_);
}

}  // namespace chainkeeper

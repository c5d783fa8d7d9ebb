// Sends a collector's archive to the destinations of the [[export]] tables.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/protocol_version.h"
#include "export/destination_sender.h"
#include "export/export_election.h"
#include "monitoring/metric_set.h"

namespace chainkeeper {

// The collector's main thread calls it. Collectors exchange reports with their votes and cursors.
class Exporter {
 public:
  // `self` is this collector's file server. The files of `directory` expire after `retention`.
  Exporter(std::filesystem::path directory, std::optional<Duration> retention, const NodeId& self,
           std::string host_name)
      : directory_(std::move(directory)),
        retention_(retention),
        self_(self),
        host_name_(std::move(host_name)) {}

  void set_configs(const std::vector<ExportConfig>& configs, const OpenFileState& open_file);

  void handle_report(const NodeId& peer, const std::string& report);
  // `peers` is as in ExportElection::update_state.
  void update_state(const OpenFileState& open_file, const std::optional<std::vector<NodeId>>& peers,
                    MonotonicTime now);
  // Returns "" if there is no destination.
  std::string format_report(ProtocolVersion version) const;

  // Returns the `ranges` and `damaged_open_number` of all destinations that this collector sends
  // to.
  ExportHoles merge_holes() const;

  // Returns a text for `status`, which is normally empty. Before protocol 8 it omits a gap between
  // files, because `restart` of 0.2.0 would wait for that to end and could not roll back.
  std::string find_problem(ProtocolVersion version) const;
  void add_metrics(MetricSet& metrics) const;

 private:
  struct Destination {
    ExportElection election;
    std::unique_ptr<DestinationSender> sender;
  };

  Duration get_lag(const DestinationSender::Status& status) const;

  std::filesystem::path directory_;
  std::optional<Duration> retention_;
  NodeId self_;
  std::string host_name_;
  Time archive_end_time_;
  Time slowest_partition_time_;  // The archive lacks that partition's later events.
  UdpHostTable udp_hosts_;
  std::map<std::string, Destination> destinations_;  // By name.
};

}  // namespace chainkeeper

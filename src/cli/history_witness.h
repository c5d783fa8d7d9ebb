// A collector's evidence against old disks: how far each group had flushed its log.
#pragma once

#include <filesystem>
#include <future>
#include <mutex>

#include "control/controller_watcher.h"
#include "protocol/disk_report.h"

namespace chainkeeper {

// Sends that evidence to the elected controller, from a thread of its own. After a power cut that
// must happen before the cluster runs, so the evidence is also a file in the collector's directory.
class HistoryWitness {
 public:
  HistoryWitness(const EtcdEndpoints& etcd, const std::filesystem::path& directory);
  ~HistoryWitness() { stop_.set_value(); }

  // `report` has zeros for the partitions that have not answered this process.
  void record_positions(CollectorReport report);

 private:
  void send_reports(std::future<void> stop_request);

  std::filesystem::path path_;
  std::string stored_text_;  // The last that this process wrote to `path_`.
  std::mutex mutex_;
  CollectorReport report_;
  NodeId controller_;
  std::promise<void> stop_;
  ControllerWatcher watcher_;
  std::future<void> thread_;
};

}  // namespace chainkeeper

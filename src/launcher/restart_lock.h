#pragma once

#include <string_view>
#include <vector>

#include "launcher/cluster_directory.h"

namespace chainkeeper {

// Excludes other `restart` commands. Its file keeps the nodes that the holder has drained, so that
// the next holder can undo that after an interruption.
class RestartLock {
 public:
  // Throws InputError if another process holds it.
  explicit RestartLock(const ClusterDirectory& directory);

  std::vector<NodeId> read_drained_nodes() const;
  void write_drained_nodes(const std::vector<NodeId>& ids) const;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

// Waits until no `restart` runs. A new one waits until the result is closed. Throws InputError
// after `timeout`.
FileDescriptor exclude_restart(const ClusterDirectory& directory, Duration timeout);

// Orders a reload of `version` with `restart`, and with the reloads that wait for one, which the
// controller does not know yet. Must exist until the controller has the request.
class ReloadLock {
 public:
  // Cancels the waiting reloads of other versions. Throws InputError after `timeout`.
  ReloadLock(ClusterDirectory directory, std::string_view version, Duration timeout);

  // As exclude_restart. Returns false as soon as a later reload has cancelled this one.
  bool wait_for_restart();

 private:
  ClusterDirectory directory_;
  Duration timeout_;
  std::filesystem::path marker_path_;  // Its removal cancels this reload.
  FileDescriptor marker_;
  FileDescriptor restart_file_;
};

}  // namespace chainkeeper

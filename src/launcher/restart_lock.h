#pragma once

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

}  // namespace chainkeeper

#include "launcher/restart_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "chainkeeper/config.h"
#include "control/controller_client.h"
#include "net/durable_file.h"

namespace chainkeeper {

RestartLock::RestartLock(const ClusterDirectory& directory)
    : path_(directory.get_restart_path()),
      file_(check_system_call(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                              "cannot open " + path_.string())) {
  if (flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError("another `restart` is running in " + directory.get_path().string());
  }
}

std::vector<NodeId> RestartLock::read_drained_nodes() const {
  std::vector<NodeId> ids;
  std::ifstream file(path_);
  for (std::string line; file >> line;) {
    if (const std::optional<NodeId> id = parse_node_id(line)) ids.push_back(*id);
  }
  return ids;
}

void RestartLock::write_drained_nodes(const std::vector<NodeId>& ids) const {
  std::string text;
  for (const NodeId& id : ids) text += to_string(id) + '\n';
  write_durably(path_, O_TRUNC, 0, get_text_bytes(text));
}

}  // namespace chainkeeper

#include "launcher/restart_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>
#include <thread>

#include "chainkeeper/config.h"
#include "control/controller_client.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr Duration kLockRetryInterval = 50ms;

}  // namespace

RestartLock::RestartLock(const ClusterDirectory& directory)
    : path_(directory.get_restart_path()),
      file_(check_system_call(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                              "cannot open " + path_.string())) {
  while (flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) check_system_call(-1, "cannot lock " + path_.string());
    if (directory.is_restarting())
      throw InputError("another `restart` is running in " + directory.get_path().string());
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

FileDescriptor exclude_restart(const ClusterDirectory& directory, Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  FileDescriptor file(open(directory.get_restart_path().c_str(), O_RDONLY | O_CLOEXEC));
  while (file.is_open() && flock(file.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (get_monotonic_time() >= deadline)
      throw InputError("a `restart` is running; repeat this command after it");
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return file;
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

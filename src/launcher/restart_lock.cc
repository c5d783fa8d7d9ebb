#include "launcher/restart_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "chainkeeper/config.h"
#include "control/controller_client.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr Duration kLockRetryInterval = 50ms;
constexpr std::string_view kReloadMarkerPrefix = ".waiting-reload-";

FileDescriptor open_existing_file(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// Returns false only if another process holds a conflicting lock.
bool try_lock_file(const FileDescriptor& file, int operation) {
  return !file.is_open() || flock(file.get(), operation | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

bool is_unlinked(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat");
  return status.st_nlink == 0;
}

void wait_for_command(const std::string& name, Duration timeout,
                      const std::function<bool()>& is_done) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!is_done()) {
    if (get_monotonic_time() >= deadline)
      throw InputError("a `" + name + "` is running; repeat this command after it");
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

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
  FileDescriptor file = open_existing_file(directory.get_restart_path());
  wait_for_command("restart", timeout, [&] { return try_lock_file(file, LOCK_SH); });
  return file;
}

ReloadLock::ReloadLock(ClusterDirectory directory, std::string_view version, Duration timeout)
    : directory_(std::move(directory)),
      timeout_(timeout),
      marker_path_(directory_.get_path() / std::string(kReloadMarkerPrefix).append(version)) {
  for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
    const std::filesystem::path& path = entry.path();
    if (path == marker_path_ || !path.filename().native().starts_with(kReloadMarkerPrefix))
      continue;
    // A reload that has locked its marker is sending its request, which must precede this one.
    const FileDescriptor marker = open_existing_file(path);
    wait_for_command("reload", timeout_, [&] { return try_lock_file(marker, LOCK_EX); });
    std::filesystem::remove(path);
  }
}

bool ReloadLock::wait_for_restart() {
  restart_file_ = open_existing_file(directory_.get_restart_path());
  if (try_lock_file(restart_file_, LOCK_SH)) return true;
  marker_ = FileDescriptor(
      check_system_call(open(marker_path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600),
                        "cannot create " + marker_path_.string()));
  wait_for_command("restart", timeout_, [&] {
    return is_unlinked(marker_) ||
           (try_lock_file(restart_file_, LOCK_SH) && try_lock_file(marker_, LOCK_SH));
  });
  return !is_unlinked(marker_);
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

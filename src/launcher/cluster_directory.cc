#include "launcher/cluster_directory.h"

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "control/controller_client.h"
#include "launcher/local_credentials.h"
#include "net/atomic_file.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr const char* kLockFile = "lock";
constexpr const char* kEndpointsFile = "endpoints";
constexpr const char* kStartedFile = "started";

bool is_locked(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  return file.is_open() && flock(file.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace

ClusterDirectory ClusterDirectory::follow_renames() const {
  ClusterDirectory directory = *this;
  directory.path_ = open_descriptor_path(path_);
  return directory;
}

FileDescriptor ClusterDirectory::acquire_start_lock() const {
  const std::string lock_path = get_log_directory();
  std::filesystem::create_directories(lock_path);
  FileDescriptor file(
      check_system_call(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + lock_path));
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
  spdlog::info("waiting until an earlier `up` in {} has started or stopped", path_.string());
  check_system_call(flock(file.get(), LOCK_EX), "cannot lock " + lock_path);
  return file;
}

bool ClusterDirectory::is_starting() const { return is_locked(get_log_directory()); }

bool ClusterDirectory::is_saving() const { return is_locked(get_state_directory()); }

bool ClusterDirectory::is_restarting() const { return is_locked(get_restart_path()); }

FileDescriptor ClusterDirectory::acquire_lock() const {
  std::filesystem::create_directories(get_log_directory());
  const std::string lock_path = path_ / kLockFile;
  FileDescriptor file(check_system_call(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                                        "cannot open " + lock_path));
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (fcntl(file.get(), F_SETLK, &lock) != 0) {
    throw InputError(fmt::format(
        "a local cluster is already running in {}; stop it with `down`, or use --cluster-dir",
        path_.string()));
  }
  remove_runtime_files();
  write_file_atomically(get_restart_path(), "");
  std::error_code ignored;  // There may be no saved state yet.
  std::filesystem::permissions(get_state_directory(), std::filesystem::perms::owner_all, ignored);
  return file;
}

std::optional<pid_t> ClusterDirectory::find_supervisor() const {
  const FileDescriptor file(open((path_ / kLockFile).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() && errno == EACCES) {
    throw InputError(fmt::format("only the user who started a local cluster can use it: {}: {}",
                                 path_.string(), std::generic_category().message(EACCES)));
  }
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  if (lock.l_pid <= 0) {
    throw InputError(
        fmt::format("the local cluster in {} runs in another PID namespace", path_.string()));
  }
  return lock.l_pid;
}

std::optional<LocalEndpoints> ClusterDirectory::find_endpoints() const {
  if (!find_supervisor()) return std::nullopt;
  std::string label;
  std::string etcd_text;
  std::string supervisor_text;
  std::uint16_t protocol_version = 0;
  std::ifstream(path_ / kEndpointsFile) >> label >> etcd_text >> label >> supervisor_text >>
      label >> protocol_version;
  const std::optional<SocketAddress> etcd = resolve_socket_address(etcd_text);
  const std::optional<NodeId> supervisor = parse_node_id(supervisor_text);
  if (!etcd || !supervisor) return std::nullopt;
  return LocalEndpoints{adopt_credentials(get_credentials_directory(), *etcd), *supervisor,
                        protocol_version};
}

void ClusterDirectory::write_endpoints(const LocalEndpoints& endpoints,
                                       const std::function<void()>& prepare) const {
  const std::filesystem::path next_path = path_ / fmt::format("{}.next", kEndpointsFile);
  write_file_atomically(
      next_path,
      fmt::format("etcd {}\nsupervisor {}\nprotocol {}\n", to_string(endpoints.etcd.address),
                  to_string(endpoints.supervisor), endpoints.protocol_version));
  prepare();
  std::filesystem::rename(next_path, path_ / kEndpointsFile);
}

bool ClusterDirectory::has_interrupted_cluster() const {
  return std::filesystem::exists(get_stores_directory() / kStartedFile);
}

void ClusterDirectory::mark_cluster_started() const {
  replace_file_durably(get_stores_directory() / kStartedFile, {});
}

// An interruption must not leave the mark beside a part of the files.
void ClusterDirectory::remove_stores() const {
  if (std::filesystem::remove(get_stores_directory() / kStartedFile))
    sync_directory(get_stores_directory());
  std::filesystem::remove_all(get_stores_directory());
}

void ClusterDirectory::act_as_owner() const {
  umask(S_IRWXG | S_IRWXO);  // The files have subscribers' addresses.
  struct stat lock {};
  if (geteuid() != 0 || stat((path_ / kLockFile).c_str(), &lock) != 0 || lock.st_uid == 0) return;
  const std::string description = fmt::format("cannot act as user {}", lock.st_uid);
  if (const passwd* user = getpwuid(lock.st_uid)) {
    check_system_call(initgroups(user->pw_name, lock.st_gid), description);
  }
  check_system_call(setegid(lock.st_gid), description);
  check_system_call(seteuid(lock.st_uid), description);
}

void ClusterDirectory::remove_runtime_files() const {
  std::error_code ignored;
  std::filesystem::remove(path_ / kEndpointsFile, ignored);
  std::filesystem::remove(get_processes_path(), ignored);
}

}  // namespace chainkeeper

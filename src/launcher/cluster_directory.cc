#include "launcher/cluster_directory.h"

#include <fcntl.h>

#include <fstream>

#include <fmt/core.h>

#include "control/controller_client.h"
#include "launcher/local_credentials.h"
#include "net/atomic_file.h"

namespace chainkeeper {
namespace {

constexpr const char* kLockFile = "lock";
constexpr const char* kEndpointsFile = "endpoints";

}  // namespace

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
  return file;
}

std::optional<pid_t> ClusterDirectory::find_supervisor() const {
  const FileDescriptor file(open((path_ / kLockFile).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock {
    .l_type = F_WRLCK
  };
  // The process ID is 0 if the holder is in another PID namespace.
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

std::optional<LocalEndpoints> ClusterDirectory::find_endpoints() const {
  if (!find_supervisor()) return std::nullopt;
  std::string label;
  std::string etcd_text;
  std::string supervisor_text;
  std::ifstream(path_ / kEndpointsFile) >> label >> etcd_text >> label >> supervisor_text;
  const std::optional<SocketAddress> etcd = resolve_socket_address(etcd_text);
  const std::optional<NodeId> supervisor = parse_node_id(supervisor_text);
  if (!etcd || !supervisor) return std::nullopt;
  return LocalEndpoints{adopt_credentials(get_credentials_directory(), *etcd), *supervisor};
}

void ClusterDirectory::write_endpoints(const LocalEndpoints& endpoints) const {
  write_file_atomically(path_ / kEndpointsFile,
                        fmt::format("etcd {}\nsupervisor {}\n", to_string(endpoints.etcd.address),
                                    to_string(endpoints.supervisor)));
}

void ClusterDirectory::remove_runtime_files() const {
  std::error_code ignored;
  std::filesystem::remove(path_ / kEndpointsFile, ignored);
  std::filesystem::remove(get_processes_path(), ignored);
}

}  // namespace chainkeeper

#include "cli/data_directory_options.h"

#include <algorithm>
#include <set>
#include <thread>

#include <spdlog/spdlog.h>

#include "disk/data_directory.h"
#include "net/process_keys.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

// A killed process holds its lock until the kernel has freed its memory, and has finished its
// write.
constexpr Duration kDataLockTimeout = 5s;

std::unique_ptr<disk::FileSystem> lock_given_directory(const std::filesystem::path& path) {
  const MonotonicTime deadline = get_monotonic_time() + kDataLockTimeout;
  for (; get_monotonic_time() < deadline; std::this_thread::sleep_for(10ms)) {
    if (auto directory = disk::DataDirectory::try_lock(path)) return directory;
  }
  throw InputError(fmt::format("--data-dir: another store node uses {}", path.string()));
}

// Clusters of one user must not find each other's directories. Nodes without a name take the first
// one that is free.
std::unique_ptr<disk::FileSystem> lock_default_directory(const ClusterOptions& cluster,
                                                         std::string node_name) {
  std::set<SocketAddress> etcd;
  for (const EtcdEndpoint& endpoint : get_etcd_endpoints(cluster)) etcd.insert(endpoint.address);
  const std::optional<KeyRing> keys = get_process_keys();
  const KeyFingerprint first_key = keys ? keys->get_first_fingerprint() : KeyFingerprint{};
  const std::uint64_t hash = hash_bytes(encode_to_bytes(std::pair(etcd, first_key)).get_view());
  std::ranges::replace(node_name, '/', '_');
  const std::filesystem::path parent = get_cluster_directory(cluster).get_path() / "data";
  for (std::uint32_t index = 0;; ++index) {
    const std::string name = fmt::format("{:016x}-{}-{}", hash, node_name, index);
    if (auto directory = disk::DataDirectory::try_lock(parent / name)) return directory;
  }
}

}  // namespace

void add_data_directory_options(Command& command, DataDirectoryOptions& options,
                                const std::string& description) {
  command.add_option("--data-dir DIR", options.path, description);
  // Output then waits for no flush. It is off because a power cut loses all state; turn it on for a
  // test cluster without local disks (journal/durability.md).
  command.add_flag("--memory-only", options.is_memory_only,
                   "Write nothing to disk. A power cut then loses all state");
}

void check_data_directory_options(const DataDirectoryOptions& options) {
  if (options.is_memory_only && !options.path.empty()) {
    throw InputError("--data-dir and --memory-only exclude each other");
  }
}

std::unique_ptr<disk::FileSystem> open_data_directory(const DataDirectoryOptions& options,
                                                      const ClusterOptions& cluster,
                                                      std::string node_name) {
  check_data_directory_options(options);
  if (options.is_memory_only) return nullptr;
  try {
    return options.path.empty() ? lock_default_directory(cluster, std::move(node_name))
                                : lock_given_directory(options.path);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("--data-dir must name a writable directory: {}", error.what()));
  }
}

}  // namespace chainkeeper

#include "cli/cluster_cache.h"

#include <fstream>
#include <set>

#include <spdlog/spdlog.h>

#include "base/protocol_version.h"
#include "control/store_lookup.h"
#include "net/atomic_file.h"

namespace chainkeeper {
namespace {

std::filesystem::path get_cache_path(const ClusterOptions& options) {
  return get_cluster_directory(options).get_path() / "gateway-cluster";
}

std::string format_address_line(const std::set<SocketAddress>& addresses) {
  std::string line;
  for (const SocketAddress& address : addresses) line += to_string(address) + ' ';
  return line;
}

// The result has no store address unless the file belongs to `etcd_line`.
ClusterAccess read_cached_access(const ClusterOptions& options, const std::string& etcd_line) {
  ClusterAccess access;
  std::ifstream file;
  try {
    file.open(get_cache_path(options));
  } catch (const InputError&) {
    return access;  // There is no directory without $HOME.
  }
  std::string text;
  if (!std::getline(file, text) || text != etcd_line) return access;
  for (file >> access.layout.cluster_id; file >> text;) {
    if (const auto address = resolve_socket_address(text))
      access.store_addresses.push_back(*address);
  }
  return access;
}

}  // namespace

RunningCluster ClusterCache::find_running_cluster() {
  const EtcdEndpoints endpoints = get_etcd_endpoints(options_);
  std::set<SocketAddress> addresses;
  for (const EtcdEndpoint& endpoint : endpoints) addresses.insert(endpoint.address);
  etcd_line_ = format_address_line(addresses);
  try {
    return find_cluster(endpoints);
  } catch (const EtcdError& error) {
    RunningCluster cluster = confirm_cluster({read_cached_access(options_, etcd_line_)});
    if (cluster.confirmation != Confirmation::kQuorum || cluster.revision == 0) throw;
    check_active_version(cluster.access.layout.protocol_version, get_program_protocols());
    spdlog::warn("using the description that the store nodes have: {}", error.what());
    return cluster;
  }
}

void ClusterCache::save_access(const ClusterAccess& access) {
  const std::string content = fmt::format(
      "{}\n{}\n{}\n", etcd_line_, access.layout.cluster_id,
      format_address_line({access.store_addresses.begin(), access.store_addresses.end()}));
  if (access.store_addresses.empty() || std::exchange(content_, content) == content) return;
  try {
    const std::filesystem::path path = get_cache_path(options_);
    std::filesystem::create_directories(path.parent_path());
    write_file_atomically(path, content);
    std::filesystem::permissions(
        path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  } catch (const std::runtime_error& error) {
    spdlog::warn("a restart of this gateway will need etcd: {}", error.what());
  }
}

}  // namespace chainkeeper

#include "cli/table_rebinder.h"

#include <condition_variable>
#include <mutex>
#include <optional>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "control/cluster_lookup.h"
#include "control/controller_client.h"

namespace chainkeeper {
namespace {

constexpr Duration kRebindingInterval = 1s;
constexpr Duration kRebindingRequestTimeout = 5s;

// Returns whether the running version needs no reload.
bool rebind_tables(const EtcdEndpoints& etcd) {
  ControllerClient controller(etcd, kRebindingRequestTimeout);
  const ClusterStatus status = controller.fetch_status();
  const auto is_old_instance = [](const NodeStatus& node) {
    return node.role == NodeRole::kInstance && node.state != NodeState::kDead &&
           node.version.protocols.newest == kBaseProtocolVersion;
  };
  if (std::ranges::none_of(status.nodes, is_old_instance)) return true;
  ConfigBundle bundle = fetch_config_bundle(etcd, status.config.version);
  const std::string salt =
      fmt::format("\ntables {:016x}", hash_bytes(encode_to_bytes(status.table_layouts).get_view()));
  std::string& salts = bundle.files[kStateVersionsPath];
  if (salts.ends_with(salt)) return true;
  salts += salt;
  ConfigRevision config = status.config;
  config.version = compute_config_version(bundle);
  // A request cancels a pending reload, so the status must be recent.
  const ClusterStatus current = controller.fetch_status();
  if (!current.pending_version && current.is_config_settled) {
    controller.send_request(
        ReloadRequest{status.config.version, config, pack_bundle(bundle), status.table_layouts});
  }
  return false;
}

}  // namespace

std::jthread start_table_rebinder(EtcdEndpoints etcd) {
  return std::jthread([endpoints = std::move(etcd)](const std::stop_token& stop) {
    std::optional<EtcdClient> client;
    std::optional<std::uint64_t> checked_revision;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!std::condition_variable_any().wait_for(lock, stop, kRebindingInterval,
                                                   [&] { return stop.stop_requested(); })) {
      try {
        if (!client) client.emplace(endpoints);
        const RunningCluster cluster = read_cluster(endpoints, *client);
        if (cluster.access.layout.protocol_version > kBaseProtocolVersion) return;
        if (cluster.revision != checked_revision && rebind_tables(endpoints))
          checked_revision = cluster.revision;
      } catch (const std::exception& error) {
        client.reset();
        spdlog::debug("cannot check the tables of older instances: {}", error.what());
      }
    }
  });
}

}  // namespace chainkeeper

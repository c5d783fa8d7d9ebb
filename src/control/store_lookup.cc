#include "control/store_lookup.h"

#include <map>
#include <set>

#include <spdlog/spdlog.h>

#include "control/controller_client.h"
#include "control/document_follower.h"

namespace chainkeeper {
namespace {

constexpr Duration kStoreReplyTimeout = 1s;
constexpr Duration kDocumentTransferTimeout = 30s;  // A document holds the rule files.
constexpr Duration kMaxStoreWait = 10ms;

struct StoreAnswer {
  Confirmation confirmation = Confirmation::kNone;
  std::optional<ClusterSpec> newer_spec;
};

StoreAnswer query_store_nodes(const ClusterAccess& access, std::uint64_t known_revision) {
  StoreAnswer answer;
  if (access.store_addresses.empty()) return answer;
  SocketTransport transport(find_source_address(access.store_addresses.front()));
  DocumentFollower follower(transport, access.layout.cluster_id);
  follower.set_known_description(known_revision, access.store_addresses);
  for (MonotonicTime start_time = get_monotonic_time();
       follower.get_plan_expiry() == MonotonicTime::min();) {
    const Duration elapsed = get_monotonic_time() - start_time;
    if (follower.knows_newer_document() && elapsed >= kDocumentTransferTimeout) {
      throw std::runtime_error(
          "the store nodes have a newer description of the cluster than etcd, and did not send it");
    }
    if (!follower.knows_newer_document() && elapsed >= kStoreReplyTimeout) {
      if (follower.has_reply()) answer.confirmation = Confirmation::kMinority;
      return answer;
    }
    transport.run_once(follower, kMaxStoreWait);
    if (const std::optional<ClusterDocument> document = follower.take_document()) {
      answer.newer_spec = decode_spec(document->content.get_view());
      follower.set_known_description(document->revision, access.store_addresses);
      start_time = get_monotonic_time();
    }
  }
  answer.confirmation = Confirmation::kQuorum;
  return answer;
}

}  // namespace

RunningCluster confirm_cluster(RunningCluster cluster) {
  const StoreAnswer answer = query_store_nodes(cluster.access, cluster.revision);
  if (answer.newer_spec) cluster.apply_spec(*answer.newer_spec);
  cluster.confirmation = answer.confirmation;
  return cluster;
}

// A first round gets only the revisions, so that each cluster's description is sent once.
std::vector<ClusterSpec> fetch_stored_specs(const std::vector<NodeId>& stores) {
  if (stores.empty()) return {};
  SocketTransport transport(find_source_address(stores.front().address));
  std::set<NodeId> awaited(stores.begin(), stores.end());
  std::map<std::uint64_t, std::pair<std::uint64_t, NodeId>> newest_holders;  // By cluster ID.
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    dispatch(message, [&](const ClusterDocument& document) {
      awaited.erase(from);
      auto& holder = newest_holders[document.cluster_id];
      holder = std::max(holder, {document.revision, from});
    });
  });
  for (const NodeId& store : stores) transport.send_message(store, RequestDocument{UINT64_MAX});
  const MonotonicTime deadline = get_monotonic_time() + kStoreReplyTimeout;
  while (!awaited.empty() && get_monotonic_time() < deadline)
    transport.run_once(receiver, kMaxStoreWait);

  std::vector<ClusterSpec> specs;
  for (const auto& [cluster_id, holder] : newest_holders) {
    if (holder.first == 0) continue;
    const auto document = exchange_messages<ClusterDocument>(
        transport, holder.second, RequestDocument{}, kDocumentTransferTimeout,
        [](const ClusterDocument& reply) { return !reply.content.empty(); });
    try {
      if (document) specs.push_back(decode_spec(document->content.get_view()));
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot read the description of {:016x}: {}", cluster_id, error.what());
    }
  }
  return specs;
}

std::optional<PackedBundle> fetch_stored_bundle(const ClusterAccess& access,
                                                ConfigVersion version) {
  std::optional<ClusterSpec> spec = query_store_nodes(access, /*known_revision=*/0).newer_spec;
  if (!spec || !spec->bundles.contains(version)) return std::nullopt;
  return std::move(spec->bundles.at(version));
}

}  // namespace chainkeeper

#include "control/bundle_replicator.h"

#include <set>

#include <spdlog/spdlog.h>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

std::set<ConfigVersion> list_required_versions(const ClusterView& view) {
  std::set<ConfigVersion> versions{view.spec.config.version};
  for (const GroupView& group : view.groups) {
    if (const PartitionReport* report = group.find_partition_report()) {
      versions.insert({report->config_version, report->stamped_config_version});
    }
  }
  return versions;
}

void request_bundle(const ClusterView& view, ConfigVersion version, CommandSender& sender) {
  const auto holder = std::ranges::find_if(
      view.stores, [&](const KnownNode* store) { return has_bundle(view, store->id, version); });
  if (holder != view.stores.end()) sender.send_command((*holder)->id, RequestBundle{version});
}

}  // namespace

bool BundleReplicator::replicate_bundles(const ClusterView& view, CommandSender& sender) {
  const std::set<ConfigVersion> versions = list_required_versions(view);
  const auto is_unused = [&](const auto& item) { return !versions.contains(item.first); };
  std::erase_if(restored_, is_unused);
  std::erase_if(messages_, is_unused);

  bool is_replicated = true;
  std::size_t byte_count = 0;
  for (const ConfigVersion version : versions) {
    const PackedBundle* bundle = find_bundle(view.spec, version);
    if (bundle == nullptr) {
      request_bundle(view, version, sender);
      is_replicated = false;
      continue;
    }
    for (const KnownNode* store : view.stores) {
      if (has_bundle(view, store->id, version)) continue;
      is_replicated = false;
      if (byte_count > kMaxUnacknowledgedBundleByteCount) break;
      SharedBytes& message = messages_[version];
      if (message.empty()) {
        message =
            CommandSender::encode_message(StoredBundle{view.get_cluster_id(), version, *bundle});
      }
      sender.send_encoded_command(store->id, static_cast<std::uint64_t>(version), message);
      byte_count += message.size();
    }
  }
  return is_replicated;
}

void BundleReplicator::handle_bundle(const StoredBundle& bundle) {
  const auto version_number = static_cast<std::uint64_t>(bundle.version);
  if (compute_config_version(unpack_bundle(bundle.content)) != bundle.version) {
    throw DecodeError(
        fmt::format("the bundle of version {:016x} has other content", version_number));
  }
  if (!restored_.try_emplace(bundle.version, bundle.content).second) return;
  spdlog::warn("etcd lacks configuration {:016x}, which a partition uses; a store node supplied it",
               version_number);
}

const PackedBundle* BundleReplicator::find_bundle(const ClusterSpec& spec,
                                                  ConfigVersion version) const {
  for (const auto* bundles : {&spec.bundles, &restored_}) {
    if (const auto found = bundles->find(version); found != bundles->end()) return &found->second;
  }
  return nullptr;
}

bool has_bundle(const ClusterView& view, const NodeId& node, ConfigVersion version) {
  const KnownNode* store = view.registry.find_live_node(node);
  return store != nullptr && std::ranges::count(store->report.stored_versions, version) > 0;
}

bool have_bundles_of_group(const ClusterView& view, const GroupView& group,
                           const std::vector<NodeId>& voters) {
  const PartitionReport* report = group.find_partition_report();
  if (report == nullptr) return true;
  const auto has_bundles = [&](const NodeId& voter) {
    const auto is_missing = [&](ConfigVersion version) {
      return has_bundle(view, group.leader.node, version) && !has_bundle(view, voter, version);
    };
    return contains_node(group.leader.report->voters, voter) ||
           (!is_missing(report->config_version) && !is_missing(report->stamped_config_version));
  };
  return std::ranges::all_of(voters, has_bundles);
}

}  // namespace chainkeeper

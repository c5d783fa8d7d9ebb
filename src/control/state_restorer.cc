#include "control/state_restorer.h"

#include <optional>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "control/state_migration.h"

namespace chainkeeper {
namespace {

SavedPartition read_saved_partition(const Snapshot& snapshot, Generation generation) {
  if (snapshot.empty()) throw DecodeError("its snapshot has no summary");
  const auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
  return {generation, summary.next_sequence, summary.time};
}

void set_config_version(Snapshot& snapshot, ConfigVersion version) {
  auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
  summary.config_version = version;
  snapshot.front().bytes = encode_to_bytes(summary);
}

}  // namespace

StateRestorer::StateRestorer(StateDirectory directory, const LoadedChain& chain,
                             const FunctionRegistry& registry)
    : directory_(std::move(directory)), manifest_(directory_.read_manifest()) {
  const std::string name = describe_set();
  restore_point_.is_outdated = directory_.is_consumed(manifest_.id);
  directory_.check_can_mark_consumed();
  std::optional<LoadedChain> saved_chain;
  try {
    const LoadedChain& saved = saved_chain.emplace(load_initial_chain(chain, registry));
    check_saved_table_layouts(manifest_.table_layouts, saved);
    initial_config_ = make_config_revision(saved);
    manifest_.bundle = pack_bundle(saved.bundle);
  } catch (const DecodeError& error) {
    throw InputError(fmt::format("the manifest of {} is damaged: {}", name, error.what()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{} does not fit {}: {}", name, chain.bundle.path, error.what()));
  }
  // The configuration, unlike the saved layout, has been validated.
  manifest_.layout.partition_count = chain.config.cluster.partition_count;
  manifest_.layout.functions = chain.config.functions;
  for (const GroupId& group : manifest_.layout.list_groups()) {
    snapshots_[group] = directory_.read_snapshot(manifest_, group);
    if (!group.is_partition()) continue;
    try {
      restore_point_.partitions.push_back(
          read_saved_partition(snapshots_[group], manifest_.generations[group]));
      set_config_version(snapshots_[group], initial_config_.version);
    } catch (const DecodeError& error) {
      throw InputError(fmt::format("{} of {} is damaged: {}", manifest_.layout.format_group(group),
                                   name, error.what()));
    }
  }
  try {
    migrate_snapshots(*saved_chain, manifest_.table_layouts, snapshots_,
                      std::ranges::max(restore_point_.partitions, {}, &SavedPartition::time).time,
                      restore_point_.is_outdated);
  } catch (const DecodeError& error) {
    throw InputError(fmt::format("a table of {} is damaged: {}", name, error.what()));
  }
}

// The partitions start with the saved configuration, so that the functions see any change as a
// reload. This program may refuse values that an earlier one accepted; then they start with
// `chain`.
LoadedChain StateRestorer::load_initial_chain(const LoadedChain& chain,
                                              const FunctionRegistry& registry) const {
  const ConfigBundle bundle = unpack_bundle(manifest_.bundle);
  ChainConfig config;
  try {
    config = parse_chain_config(bundle, registry);
  } catch (const InputError& error) {
    throw InputError(fmt::format("in the set's own copy of the chain file: {}", error.what()));
  }
  config.cluster.replica_count = chain.config.cluster.replica_count;
  check_same_functions(config.get_chain(), chain.config.get_chain());
  config.segments = chain.config.segments;
  check_reload(config, chain.config);
  try {
    LoadedChain saved = load_chain(bundle, registry);
    saved.config = std::move(config);
    return saved;
  } catch (const InputError& error) {
    spdlog::warn("starting with {}, because the saved copy no longer loads: {}", chain.bundle.path,
                 error.what());
    return chain;
  }
}

std::string StateRestorer::describe_set() const {
  return fmt::format("set {} in {}", to_string(manifest_.id), directory_.get_path().string());
}

void StateRestorer::check_not_outdated() const {
  if (!directory_.is_consumed(manifest_.id)) return;
  throw InputError(
      fmt::format("{} is outdated: a cluster has run past it and stopped without saving. "
                  "--accept-outdated-state loads it nevertheless",
                  describe_set()));
}

bool StateRestorer::has_started(const ClusterLayout& layout) const {
  return layout.restored_cluster_id == manifest_.id.cluster_id &&
         std::ranges::equal(encode_to_bytes(layout.restore_point.partitions).get_view(),
                            encode_to_bytes(restore_point_.partitions).get_view());
}

void StateRestorer::initialize_cluster(InitRequest& request, const SocketAddress& store_address,
                                       ControllerClient& client, bool is_reachable) {
  if (request.layout.clock_mode != manifest_.layout.clock_mode) {
    throw InputError(
        fmt::format("the state in {} was saved {} --capture-time", directory_.get_path().string(),
                    manifest_.layout.clock_mode == ClockMode::kCapture ? "with" : "without"));
  }
  if (request.config.version != initial_config_.version) {
    request.pending_config = std::exchange(request.config, initial_config_);
    request.pending_bundle = std::exchange(request.bundle, manifest_.bundle);
  }
  request.layout.initial_config_version = initial_config_.version;
  request.layout.random_seed = manifest_.layout.random_seed;
  request.layout.restored_cluster_id = manifest_.id.cluster_id;
  request.layout.restore_point = restore_point_;
  request.layout.restore_point.wall_time = std::chrono::system_clock::now();
  SocketTransport transport(find_source_address(store_address));
  request.snapshot_source = transport.get_id();
  client.send_request(request);
  // No group can start, and so no packet can be stamped, before the snapshots are served.
  if (is_reachable) mark_set_consumed();
  {
    const std::jthread server(
        [&](const std::stop_token& token) { serve_snapshots(transport, token); });
    client.wait_for_status(&ClusterStatus::is_redundant, "the store nodes loaded the saved state");
  }
  snapshots_.clear();
}

void StateRestorer::serve_snapshots(SocketTransport& transport,
                                    const std::stop_token& token) const {
  SnapshotServer server(transport);
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    const MonotonicTime now = get_monotonic_time();
    dispatch(
        message, [&](const FetchPieces& fetch) { server.handle_fetch(from, fetch, now); },
        [&](const RequestSnapshot& request) {
          const auto found = snapshots_.find(request.group);
          if (found == snapshots_.end()) return;
          transport.send_message(from, SnapshotOffer{request.group, request.request_id,
                                                     server.offer(found->second, now)});
        });
  });
  while (!token.stop_requested()) transport.run_once(receiver, 10ms);
}

}  // namespace chainkeeper

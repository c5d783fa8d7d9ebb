#include "control/state_restorer.h"

#include <algorithm>
#include <deque>
#include <future>
#include <optional>
#include <span>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "chainkeeper/recovery.h"
#include "config/partition_count.h"
#include "config/removed_prefixes.h"
#include "control/restore_activation.h"
#include "control/state_migration.h"
#include "control/store_lookup.h"
#include "runtime/rollback_layouts.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxSourceCount = 8;

SavedPartition read_saved_partition(const Snapshot& snapshot, Generation generation) {
  if (snapshot.empty()) throw DecodeError("its snapshot has no summary");
  const auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
  return {generation, summary.next_sequence, summary.time};
}

Time get_latest_time(const RestorePoint& point) {
  Time latest;
  for (const SavedPartition& partition : point.partitions)
    latest = std::max(latest, partition.time);
  return latest;
}

// Returns the protocol of the saved cluster, if the set names it and this program has it. The
// restore then keeps that protocol and the state versions, and only `upgrade --finalize` ends them.
std::optional<ProtocolVersion> find_kept_protocol(const Manifest& manifest) {
  const ProtocolRange protocols = get_program_protocols();
  for (const ProtocolVersion version : {protocols.newest, protocols.oldest}) {
    if (has_protocol_version(manifest.table_layouts, version)) return version;
  }
  return std::nullopt;
}

// Prevents the migration of each function that can run with its state version in `saved`.
void keep_state_versions(const TableLayouts& saved, LoadedChain& chain) {
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    FunctionType& type = chain.types[index];
    if (type.runs_previous_state_version &&
        find_version_to_migrate(saved, chain, index) == type.state_version - 1) {
      type.migrate_state = nullptr;
    }
  }
}

// Only the first voters read the pieces that protocol 8 has added, and they turn them into state of
// protocol 7. So a cluster that keeps that protocol can have them too.
bool can_stores_load_added_pieces(const ClusterStatus& status) {
  return std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
    return node.role != NodeRole::kStore || node.state == NodeState::kDead ||
           node.version.protocols.newest >= 8;
  });
}

void set_config_version(Snapshot& snapshot, ConfigVersion version) {
  auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
  summary.config_version = version;
  snapshot.front().bytes = encode_to_bytes(summary);
}

// `saved_segments` are those of the saved chain file.
void restore_instance_counts(const Manifest& manifest,
                             const std::vector<SegmentConfig>& saved_segments,
                             std::vector<SegmentConfig>& segments) {
  for (SegmentConfig& segment : segments) {
    const auto index = find_segment(saved_segments, segment.name);
    const auto count = manifest.instance_counts.find(segment.name);
    if (!index || count == manifest.instance_counts.end() ||
        saved_segments[*index].instance_count != segment.instance_count) {
      continue;
    }
    const ScalingPolicy& policy = segment.scaling;
    segment.instance_count =
        policy.is_enabled() ? std::clamp<std::uint32_t>(count->second, policy.min_instance_count,
                                                        policy.max_instance_count)
                            : std::clamp<std::uint32_t>(count->second, 1, kMaxInstanceCount);
  }
}

}  // namespace

StateRestorer::StateRestorer(StateDirectory directory, LoadedChain& chain,
                             const FunctionRegistry& registry)
    : directory_(std::move(directory)), manifest_(directory_.read_manifest()) {
  set_omitted_partition_count(chain, manifest_.layout.partition_count, registry);
  partition_count_ = chain.config.cluster.partition_count;
  segments_ = chain.config.segments;
  const std::string name = describe_set();
  directory_.check_can_mark_consumed();
  std::optional<LoadedChain> saved_chain;
  try {
    const LoadedChain& saved = saved_chain.emplace(load_saved_chain(chain, registry));
    check_saved_table_layouts(manifest_.table_layouts, saved);
    inherit_removed_prefixes(saved.bundle, saved.config.plan, chain, /*accepts_resize=*/false);
  } catch (const DecodeError& error) {
    throw InputError(fmt::format("the manifest of {} is damaged: {}", name, error.what()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{} does not fit {}: {}", name, chain.bundle.path, error.what()));
  }
  // The configuration, unlike the saved layout, has been validated.
  manifest_.layout.partition_count = saved_chain->config.cluster.partition_count;
  manifest_.layout.functions = chain.config.functions;
  // The partitions start with the saved configuration, so that the functions see any change as a
  // reload. No reload changes the number of partitions.
  initial_chain_ = changes_partition_count() ? chain : *saved_chain;
  initial_config_ = make_config_revision(initial_chain_);
  manifest_.bundle = pack_bundle(initial_chain_.bundle);
  read_snapshots();
  if (find_kept_protocol(manifest_)) keep_state_versions(manifest_.table_layouts, *saved_chain);
  try {
    migrate_snapshots(*saved_chain, manifest_.table_layouts, snapshots_,
                      get_latest_time(restore_point_));
    if (changes_partition_count()) repartition_snapshots(*saved_chain, initial_chain_, snapshots_);
  } catch (const DecodeError& error) {
    throw InputError(fmt::format("a table of {} is damaged: {}", name, error.what()));
  }
}

// This program may refuse values that an earlier one accepted; then `chain` replaces the saved
// configuration.
LoadedChain StateRestorer::load_saved_chain(const LoadedChain& chain,
                                            const FunctionRegistry& registry) {
  const ConfigBundle bundle = unpack_bundle(manifest_.bundle);
  ChainConfig config;
  try {
    config = parse_chain_config(bundle, registry);
  } catch (const InputError& error) {
    throw InputError(fmt::format("in the set's own copy of the chain file: {}", error.what()));
  }
  config.cluster.replica_count = chain.config.cluster.replica_count;
  check_same_functions(config.get_chain(), chain.config.get_chain());
  restore_instance_counts(manifest_, config.segments, segments_);
  config.segments = chain.config.segments;
  ChainConfig next = chain.config;
  next.cluster.partition_count = next.plan.partition_count = config.cluster.partition_count;
  check_reload(config, next);
  // Functions move the rows of added or removed subscribers only at a reload.
  if (config.cluster.partition_count != partition_count_ &&
      !std::ranges::equal(config.plan.subscriber_prefixes, next.plan.subscriber_prefixes)) {
    throw InputError(
        "cluster.partitions and network.subscriber_prefixes cannot change together; change the "
        "prefixes by `reload` afterwards");
  }
  try {
    LoadedChain saved = load_chain(bundle, registry);
    saved.config = std::move(config);
    return saved;
  } catch (const InputError& error) {
    spdlog::warn("starting with {}, because the saved copy no longer loads: {}", chain.bundle.path,
                 error.what());
    LoadedChain replacement = chain;
    replacement.config = std::move(next);
    return replacement;
  }
}

void StateRestorer::read_snapshots() {
  const std::vector<GroupId> groups = manifest_.layout.list_groups();
  for (std::span rest(groups); !rest.empty();) {
    std::vector<std::future<Snapshot>> reads;
    for (const GroupId& group :
         rest.first(std::min(rest.size(), kMaxConcurrentSnapshotFileCount))) {
      reads.push_back(std::async(std::launch::async,
                                 [&] { return directory_.read_snapshot(manifest_, group); }));
    }
    for (std::size_t index = 0; index < reads.size(); ++index)
      snapshots_[rest[index]] = reads[index].get();
    rest = rest.subspan(reads.size());
  }
  for (const GroupId& group : groups) {
    if (!group.is_partition()) continue;
    try {
      restore_point_.partitions.push_back(
          read_saved_partition(snapshots_[group], manifest_.generations[group]));
      set_config_version(snapshots_[group], initial_config_.version);
    } catch (const DecodeError& error) {
      throw InputError(fmt::format("{} of {} is damaged: {}", manifest_.layout.format_group(group),
                                   describe_set(), error.what()));
    }
  }
}

// To the functions, an outdated set is a survivor that lacks its last batches, and new partitions
// are disks after a power cut.
void StateRestorer::add_recovery() {
  if (restore_point_.is_outdated) {
    const auto earliest = std::ranges::min(restore_point_.partitions, {}, &SavedPartition::time);
    try {
      discard_outdated_rows(initial_chain_, snapshots_, earliest.time,
                            get_latest_time(restore_point_));
    } catch (const DecodeError& error) {
      throw InputError(fmt::format("a table of {} is damaged: {}", describe_set(), error.what()));
    }
  }
  if (!changes_partition_count() && !restore_point_.is_outdated) return;
  const RecoveryScope scope =
      changes_partition_count() ? RecoveryScope::kDurableTables : RecoveryScope::kAllTables;
  append_to_partitions({.kind = PieceKind::kRecovery, .bytes = encode_to_bytes(scope)});
}

// Different threads serve the partitions, so they must share no reference count.
void StateRestorer::append_to_partitions(const SnapshotPiece& piece) {
  for (auto& [group, snapshot] : snapshots_) {
    if (!group.is_partition()) continue;
    snapshot.emplace_back(piece).bytes = SharedBytes::copy_from(piece.bytes.get_view());
  }
}

std::string StateRestorer::describe_set() const {
  return fmt::format("set {} in {}", to_string(manifest_.id), directory_.get_path().string());
}

// A restore inherits the random seed, so that identifies the descendants of a cluster.
bool StateRestorer::has_run_past_set(const ClusterSpec& spec) const {
  const ClusterLayout& layout = spec.layout;
  if (layout.cluster_id == manifest_.id.cluster_id)
    return spec.pause_revision > manifest_.id.pause_revision;
  return !spec.is_prepared() &&
         (layout.restored_cluster_id == manifest_.id.cluster_id ||
          (layout.random_seed == manifest_.layout.random_seed &&
           get_latest_time(layout.restore_point) > get_latest_time(restore_point_)));
}

void StateRestorer::mark_set_if_superseded(const std::vector<ClusterSpec>& specs) const {
  if (directory_.is_outdated(manifest_.id)) return;
  if (std::ranges::any_of(specs, std::bind_front(&StateRestorer::has_run_past_set, this)))
    mark_set_consumed();
}

void StateRestorer::check_not_outdated() const {
  if (!directory_.is_outdated(manifest_.id)) return;
  throw InputError(fmt::format(
      "{} is outdated: {}. --accept-outdated-state loads it nevertheless", describe_set(),
      manifest_.id.is_backup() ? "it is a backup, so its cluster has run past it"
                               : "a cluster has run past it"));
}

bool StateRestorer::has_started(const ClusterLayout& layout) const {
  return layout.restored_cluster_id == manifest_.id.cluster_id &&
         layout.partition_count == partition_count_ &&
         std::ranges::equal(encode_to_bytes(layout.restore_point.partitions).get_view(),
                            encode_to_bytes(restore_point_.partitions).get_view());
}

// Packets pass before a pending reload. The recovery of an outdated set must protect the previous
// cluster's ports by the settings of the restore, so its first record is the reload instead.
bool StateRestorer::needs_immediate_reload(ConfigVersion version, ControllerClient& client,
                                           const ClusterStatus* started) const {
  if (!restore_point_.is_outdated || version == initial_config_.version) return false;
  if (started != nullptr) return started->layout->initial_config_version == version;
  return can_stores_load_added_pieces(client.fetch_status());
}

void StateRestorer::initialize_cluster(InitRequest& request, const SocketAddress& store_address,
                                       ControllerClient& client, const ClusterStatus* started,
                                       bool is_reachable) {
  // Every voter must load the same snapshot, whichever run serves it.
  restore_point_.is_outdated = started != nullptr ? started->layout->restore_point.is_outdated
                                                  : directory_.is_outdated(manifest_.id);
  if (started != nullptr) request.layout.cluster_id = started->layout->cluster_id;
  // After the mark, a status that shows a prepared cluster can be that of an old etcd.
  const bool serves_snapshots = started == nullptr || !started->is_prepared() ||
                                restore_point_.is_outdated || !directory_.is_outdated(manifest_.id);
  add_recovery();
  if (request.layout.clock_mode != manifest_.layout.clock_mode) {
    throw InputError(
        fmt::format("the state in {} was saved {} --capture-time", directory_.get_path().string(),
                    manifest_.layout.clock_mode == ClockMode::kCapture ? "with" : "without"));
  }
  if (changes_partition_count()) {
    spdlog::warn(
        "{} has {} partitions, and is restored into {}: identities, assigned plans and manual "
        "blocks are kept, and all connections restart",
        describe_set(), manifest_.layout.partition_count, partition_count_);
  }
  if (restore_point_.is_outdated && !request.config.plan.public_prefixes.empty()) {
    spdlog::warn(
        "{} is outdated, so the NAT starts no lease for its restore_quarantine, by default "
        "block_reuse_delay. If the old cluster has been down for that long, reload with "
        "restore_quarantine = \"0s\"; otherwise that reuses ports without their rest",
        describe_set());
  }
  request.layout.segments = segments_;
  const std::optional<ProtocolVersion> protocol = find_kept_protocol(manifest_);
  request.layout.protocol_version = protocol.value_or(get_program_protocols().newest);
  if (protocol) {
    request.table_layouts = describe_restored_layouts(initial_chain_, manifest_.table_layouts);
  }
  if (needs_immediate_reload(request.config.version, client, started)) {
    initial_config_ = request.config;
    for (auto& [group, snapshot] : snapshots_) {
      if (group.is_partition()) set_config_version(snapshot, initial_config_.version);
    }
    append_to_partitions({.kind = PieceKind::kReload});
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
  // Every voter fetches its own copy, and one thread encrypts and sends only about 1 GB/s.
  std::deque<SocketTransport> transports;
  request.snapshot_sources.clear();
  while (serves_snapshots &&
         transports.size() < std::min<std::size_t>(partition_count_, kMaxSourceCount)) {
    request.snapshot_sources.push_back(
        transports.emplace_back(find_source_address(store_address)).get_id());
  }
  client.send_request(request);
  const ClusterStatus status = client.fetch_status();
  if (can_stores_load_added_pieces(status)) {
    for (const SnapshotPiece& piece : describe_durable_tables(initial_chain_))
      append_to_partitions(piece);
  }
  // A cluster that is not prepared takes packets as soon as its groups have their snapshots.
  if (is_reachable && !status.is_prepared()) mark_set_consumed();
  {
    std::vector<std::jthread> servers;
    servers.reserve(transports.size());
    for (SocketTransport& transport : transports) {
      servers.emplace_back(
          [&](const std::stop_token& token) { serve_snapshots(request, transport, token); });
    }
    const auto advance = [&](const ClusterStatus& current) {
      return advance_restore(
          current, request, [&](const OperatorRequest& next) { client.send_request(next); },
          [&] {
            if (is_reachable) mark_set_consumed();
          });
    };
    client.wait_for_status(advance, "the store nodes loaded and flushed the saved state");
  }
  snapshots_.clear();
}

void StateRestorer::serve_snapshots(const InitRequest& init, SocketTransport& transport,
                                    const std::stop_token& token) const {
  SnapshotServer server(transport);
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    const MonotonicTime now = get_monotonic_time();
    dispatch(
        message, [&](const FetchPieces& fetch) { server.handle_fetch(from, fetch, now); },
        [&](const RequestSnapshot& request) {
          const auto found = snapshots_.find(request.group);
          // The reference counts of a snapshot belong to one thread.
          if (found == snapshots_.end() ||
              select_snapshot_source(init, request.group) != transport.get_id())
            return;
          transport.send_message(from, SnapshotOffer{request.group, request.request_id,
                                                     server.offer(found->second, now)});
        });
  });
  while (!token.stop_requested()) transport.run_once(receiver, 10ms);
}

}  // namespace chainkeeper

#include "control/controller.h"

#include <spdlog/spdlog.h>

#include "control/build_reserves.h"
#include "control/disk_restart.h"
#include "control/finalization.h"
#include "control/instance_reconciler.h"
#include "control/replica_reconciler.h"
#include "control/restart_source.h"
#include "control/spec_changes.h"
#include "control/status_builder.h"
#include "protocol/clock_messages.h"
#include "protocol/report_schedule.h"

namespace chainkeeper {
namespace {

// A round visits every group, so a larger cluster gets fewer rounds.
constexpr Duration kMinRoundInterval = 2ms;
constexpr Duration kRoundIntervalPerPartition = 150us;
constexpr Duration kIdleRoundInterval = 100ms;
// Each full step of nodes adds this to the report interval: at most 1,000 reports/s up to 1,000
// nodes.
constexpr std::size_t kNodesPerReportStep = 200;
constexpr Duration kReportIntervalStep = 200ms;
constexpr Duration kMaxPollGap = 1s;
constexpr Duration kMaxOriginDelay = 1s;
constexpr std::size_t kMaxPendingRequestCount = 1024;
// The store nodes of this many replica sets keep a copy of the spec, for an etcd that loses it.
constexpr std::size_t kDocumentSetCount = 3;

ControlReply make_unavailable_reply(std::string reason) {
  return {.code = ReplyCode::kUnavailable, .reason = std::move(reason)};
}

// Returns the live store nodes that keep a copy of the spec.
std::vector<const KnownNode*> list_spec_holders(const ClusterView& view,
                                                const ReplicaPlacement& placement) {
  std::vector<const KnownNode*> holders;
  const auto add_live_nodes = [&](const std::vector<NodeId>& ids) {
    for (const NodeId& id : ids) {
      if (const KnownNode* store = view.registry.find_live_node(id)) holders.push_back(store);
    }
  };
  const auto& sets = placement.replica_sets;
  for (const auto& set : std::span(sets).first(std::min(sets.size(), kDocumentSetCount))) {
    add_live_nodes(set);
  }
  // Commands and gateways ask the voters of the first partition.
  if (const ReplicaReport* report = view.groups.front().find_newest_report()) {
    add_live_nodes(report->voters);
  }
  return holders;
}

// Returns whether every later controller will learn of the spec's epoch from `group`, and start a
// higher one.
bool has_quorum_in_epoch(const ClusterView& view, const GroupView& group) {
  return group.has_quorum([&](const NodeId& id) {
    const KnownNode* store = view.registry.find_live_node(id);
    return store != nullptr &&
           get_epoch(store->report.spec_revision) >= get_epoch(view.spec.revision);
  });
}

// Returns whether every later controller will find the spec, whatever etcd holds.
bool is_spec_durable(const ClusterView& view) {
  return view.groups.front().has_quorum([&](const NodeId& id) {
    const KnownNode* store = view.registry.find_live_node(id);
    if (store == nullptr) return false;
    const DiskReport& disk = store->report.disk;
    return store->report.document_revision >= view.spec.revision &&
           (!disk.is_present || disk.document_revision >= view.spec.revision);
  });
}

// Returns whether every leader refuses the commands of earlier revisions.
bool announce_revision(const ClusterView& view, CommandSender& sender) {
  const auto is_behind = [&](const KnownNode* store) {
    return store != nullptr && store->report.cluster_id != 0 &&
           store->report.spec_revision < view.spec.revision;
  };
  for (const KnownNode* store : view.stores) {
    if (!is_behind(store)) continue;
    sender.send_command(store->id, AnnounceRevision{view.get_cluster_id(), view.spec.revision});
  }
  return std::ranges::none_of(view.groups, [&](const GroupView& group) {
    return is_behind(view.registry.find_live_node(group.leader.node));
  });
}

// Returns whether none is left. A node joins only once, so it waits while the spec could be that of
// a dead cluster.
bool join_new_nodes(const ClusterView& view, CommandSender& sender) {
  const bool is_running =
      !view.spec.origins.empty() ||
      std::ranges::any_of(view.groups, [](const GroupView& group) { return group.has_quorum(); });
  bool is_joined = true;
  for (const auto& [id, node] : view.registry.get_nodes()) {
    if (!node.is_alive || node.report.cluster_id != 0) continue;
    if (is_running) {
      sender.send_command(id, JoinCluster{.layout = view.spec.layout,
                                          .table_layouts = view.spec.table_layouts,
                                          .join_revision = view.spec.revision});
    }
    is_joined &= !node.report.join_error.empty();
  }
  return is_joined;
}

// Returns whether every store node has the functions of the layout.
bool publish_functions(const ClusterView& view, CommandSender& sender) {
  const std::uint64_t hash = hash_functions(view.spec.layout);
  bool is_published = true;
  for (const KnownNode* store : view.stores) {
    const NodeReport& report = store->report;
    // Only an accepted update clears the error of a refused one.
    if (report.cluster_id == 0 || (report.functions_hash == hash && report.join_error.empty())) {
      continue;
    }
    sender.send_command(store->id,
                        JoinCluster{view.spec.layout, view.spec.revision, view.spec.table_layouts});
    is_published = false;
  }
  return is_published;
}

bool can_serve_packets(const GroupView& group) {
  if (!group.group.is_partition()) return group.leader.report != nullptr;
  const PartitionReport* report = group.find_partition_report();
  return report != nullptr &&
         std::ranges::none_of(report->segments, [](const SegmentReport& segment) {
           return segment.is_in_chain && segment.active_instance.is_empty();
         });
}

bool has_paused_partition(const ClusterView& view) {
  return std::ranges::any_of(view.groups, [](const GroupView& group) {
    return group.group.is_partition() && group.leader.report != nullptr &&
           is_paused(group.leader.report->pause_revision);
  });
}

// Sets `next` if the program of `node` has tables that it lacks, or without one the view's spec.
void add_tables_of_node(const ClusterView& view, const KnownNode& node,
                        std::optional<ClusterSpec>& next) {
  const TableLayouts& running = (next ? *next : view.spec).table_layouts;
  const TableLayouts extended = find_extended_layouts(running, node.report.extended_layouts);
  if (extended.empty()) return;
  if (!next) next = view.spec;
  extend_table_layouts(next->table_layouts, extended);
}

PauseRevision get_latest_pause_revision(const ClusterView& view) {
  PauseRevision revision = 0;
  for (const GroupView& group : view.groups) {
    if (group.leader.report != nullptr)
      revision = std::max(revision, group.leader.report->pause_revision);
  }
  return revision;
}

}  // namespace

Controller::Controller(Transport& transport, ControllerStorage& storage,
                       const ControllerOptions& options)
    : transport_(transport),
      storage_(storage),
      options_(options),
      registry_(options.node_timeout),
      sender_(transport) {}

void Controller::handle_election(std::optional<ClusterSpec> stored, MonotonicTime now) {
  reset_election_state();
  is_elected_ = true;
  settling_end_ = now + options_.settling_time;
  const bool is_storage_behind =
      spec_ && (!stored || (stored->layout.cluster_id == spec_->layout.cluster_id &&
                            stored->revision < spec_->revision));
  if (is_storage_behind) {
    save_spec(*spec_);
  } else if (stored) {
    set_spec(std::move(*stored));
  }
}

// The successor may lack the last revisions, and then decides otherwise. They must never return.
void Controller::handle_deposition() {
  reset_election_state();
  spec_.reset();
}

void Controller::reset_election_state() {
  is_elected_ = false;
  is_spec_confirmed_ = false;
  has_started_epoch_ = false;
  base_revision_.reset();
  confirmation_deadline_.reset();
  spec_recovery_ = SpecRecovery(options_.restart_timeout, options_.restarts_paused_cluster);
  has_input_ = true;
  summary_hash_ = 0;
  group_histories_.clear();
  replacement_tracker_ = {};
  library_adoption_ = {};
  autoscaler_ = {};
  repair_monitor_ = {};
  unsaved_spec_.reset();
  saving_request_.reset();
  planner_.reset();
}

void Controller::handle_saved_spec() {
  if (!unsaved_spec_) return;
  set_spec(*std::exchange(unsaved_spec_, std::nullopt));
  if (const auto saved = std::exchange(saving_request_, std::nullopt)) {
    transport_.send_message(saved->client, ControlReply{saved->request.request_id});
  }
}

void Controller::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  has_input_ = true;
  dispatch(
      message, [&](NodeReport report) { registry_.record_report(from, std::move(report), now); },
      [&](const CollectorReport& report) { handle_collector_report(from, report, now); },
      [&](const ClusterDocument& document) { spec_recovery_.handle_document(document); },
      [&](LinkAnswer answer) {
        fallback_replicas_.get_remote_links().handle_answer(from, std::move(answer), now);
      },
      [&](const StoredBundle& bundle) {
        if (config_reconciler_) config_reconciler_->handle_bundle(bundle);
      },
      [&](ControlRequest request) {
        if (requests_.size() < kMaxPendingRequestCount) {
          requests_.push_back({from, std::move(request)});
        }
      });
}

// No collector reads a shard, so it learns the shards' positions from the reply.
void Controller::handle_collector_report(const NodeId& collector, const CollectorReport& report,
                                         MonotonicTime now) {
  registry_.record_collector_report(report);
  if (spec_ && (report.cluster_id == spec_->layout.cluster_id ||
                report.cluster_id == spec_->layout.restored_cluster_id)) {
    collector_expiry_time_ = now + options_.node_timeout;
  }
  if (!spec_ || spec_->layout.cluster_id != report.cluster_id || spec_->layout.protocol_version < 8)
    return;
  CollectorReport reply{report.cluster_id};
  reply.shard_positions = registry_.get_flushed_positions(report.cluster_id).shard_positions;
  if (reply.shard_positions.value != report.shard_positions.value)
    transport_.send_message(collector, reply);
}

void Controller::handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) {
  const bool is_handled = dispatch(
      datagram,
      [&](const ClockQuery& query) {
        if (query.receiver_incarnation != transport_.get_id().incarnation ||
            !options_.read_wall_clock)
          return;
        const Time time = options_.read_wall_clock();
        transport_.send_datagram(from, ClockReply{query, time, time});
      },
      [&](const GatewayHeartbeat& heartbeat) {
        registry_.record_heartbeat({heartbeat.sender_incarnation, from}, heartbeat.name, now);
      });
  if (is_handled) return;
  if (Node* edge = config_reconciler_ ? config_reconciler_->find_edge() : nullptr) {
    edge->handle_datagram(from, datagram, now);
  }
}

void Controller::handle_disconnect(const NodeId& peer, MonotonicTime now) {
  if (registry_.record_disconnect(peer, now)) transport_.send_message(peer, RequestReport{});
}

MonotonicTime Controller::poll(MonotonicTime now) {
  detect_stall(now);
  const auto get_round_time = [&] {
    const std::uint32_t partition_count = spec_ ? spec_->layout.partition_count : 0;
    const Duration interval = kMinRoundInterval + partition_count * kRoundIntervalPerPartition;
    return last_round_time_ + interval + (has_input_ ? 0ms : kIdleRoundInterval);
  };
  if (now >= get_round_time()) run_round(now);
  Node* edge = config_reconciler_ ? config_reconciler_->find_edge() : nullptr;
  return edge == nullptr ? get_round_time() : std::min(get_round_time(), edge->poll(now));
}

// After a pause of this process, silence says nothing about the nodes.
void Controller::detect_stall(MonotonicTime now) {
  if (last_poll_time_ && now > *last_poll_time_ + kMaxPollGap) {
    registry_.extend_timeouts(now);
    repair_monitor_ = {};
    settling_end_ = now + options_.settling_time;
  }
  last_poll_time_ = now;
}

void Controller::run_round(MonotonicTime now) {
  last_round_time_ = now;
  has_input_ = false;
  registry_.expire_nodes(now);
  sender_.start_round(now);
  if (is_elected_) limit_reports();
  is_spec_current_ = is_elected_ && review_spec(now);
  const bool is_ready = is_spec_current_ && now >= settling_end_;
  if (!is_ready || !spec_) return answer_requests(nullptr, is_ready);
  ClusterView view(*spec_, registry_);
  if (options_.read_wall_clock) view.wall_time = options_.read_wall_clock();
  view.has_live_collector = now < collector_expiry_time_;
  poll_unreported_nodes(view);
  add_group_histories(view, now);
  if (!confirm_spec(view, now)) return answer_requests(nullptr, /*is_ready=*/false);
  if (is_spec_only_for_recovery_) {
    is_spec_confirmed_ = false;
    sender_.suspend_round();
  }
  view.is_spec_provisional =
      !is_spec_confirmed_ && !has_or_regains_quorum(view, view.groups.front());
  reconcile(view, now);
  repair_monitor_.check_repairs(view, planner_->get_placement().replicas, registry_, now);
  registry_.record_flushed_shards(view.get_cluster_id(), list_flushed_shard_positions(view));
  restart_groups(view, now);
  if (is_spec_confirmed_) advance_spec(view, now);
  answer_requests(&view, is_ready);
}

void Controller::limit_reports() {
  const auto step_count = static_cast<int>(registry_.get_nodes().size() / kNodesPerReportStep);
  const Duration interval =
      step_count == 0 ? 0ms : std::min((step_count + 1) * kReportIntervalStep, kMaxReportInterval);
  for (const auto& [id, node] : registry_.get_nodes()) {
    // The interval never shrinks, because a new controller learns of the nodes one by one.
    if (node.is_alive && node.report.min_report_interval < interval) {
      sender_.send_command(id, LimitReports{interval});
    }
  }
}

void Controller::add_group_histories(ClusterView& view, MonotonicTime now) {
  for (GroupView& group : view.groups) {
    GroupHistory& history =
        group_histories_.try_emplace(group.group, GroupHistory{now}).first->second;
    if (group.leader.report != nullptr || group.has_quorum()) history.quorum_time = now;
    if (can_serve_packets(group)) history.service_time = now;
    // A leader that returns from a pause can report once before it notices that it is alone.
    if (group.leader.report != nullptr && group.has_quorum()) {
      history.last_leader_time = registry_.find_live_node(group.leader.node)->report_time;
    }
    group.had_recent_quorum = now < history.quorum_time + options_.node_timeout;
    group.last_leader_time = history.last_leader_time;
    group.outage_duration = history.service_time ? now - *history.service_time : Duration::max();
  }
}

// A node that has lost etcd keeps reporting to an earlier controller. Asking it keeps this one from
// replacing it. In the same way, a controller that has lost etcd learns that it has a successor.
void Controller::poll_unreported_nodes(const ClusterView& view) {
  const auto poll_silent_nodes = [&](const std::vector<NodeId>& ids) {
    for (const NodeId& id : ids) {
      if (registry_.find_live_node(id) == nullptr) sender_.send_command(id, RequestReport{});
    }
  };
  for (const GroupView& group : view.groups) {
    if (const ReplicaReport* report = group.find_newest_report()) poll_silent_nodes(report->voters);
    const PartitionReport* partition = group.find_partition_report();
    if (partition == nullptr) continue;
    for (const SegmentReport& segment : partition->segments) {
      poll_silent_nodes(segment.warm_instances);
    }
  }
  for (const auto& [id, node] : registry_.get_nodes()) {
    if (node.is_live_server() && node.report.controller != transport_.get_id()) {
      sender_.send_command(id, RequestReport{});
    }
  }
}

// Returns false while the store nodes show that spec_ is not the one to act on.
bool Controller::review_spec(MonotonicTime now) {
  const auto [is_current, replacement, is_only_for_recovery] =
      spec_recovery_.review_spec(spec_, registry_, now >= settling_end_, sender_, now);
  is_spec_only_for_recovery_ = is_only_for_recovery;
  if (replacement != nullptr && !unsaved_spec_) {
    spdlog::warn("etcd lacks revision {} of cluster {:016x}; restoring it from the store nodes",
                 format_revision(replacement->revision), replacement->layout.cluster_id);
    planner_.reset();
    is_spec_confirmed_ = false;
    has_started_epoch_ = false;
    base_revision_.reset();
    ClusterSpec next = *replacement;
    next.is_unconfirmed_copy.value =
        next.layout.protocol_version >= decltype(next.is_unconfirmed_copy)::kAddedVersion &&
        (!spec_ || spec_->layout.cluster_id != next.layout.cluster_id ||
         spec_->is_unconfirmed_copy.value);
    save_spec(std::move(next));
  }
  return is_current;
}

// Returns false if the spec has turned out to be outdated.
bool Controller::confirm_spec(const ClusterView& view, MonotonicTime now) {
  if (unsaved_spec_) return true;
  if (!confirmation_deadline_ && !view.stores.empty()) {
    confirmation_deadline_ = now + options_.restart_timeout;
  }
  // The shards of a pending function can start only after the confirmation.
  const auto is_ready = [&](const GroupView& group) {
    return group.has_quorum() ||
           (!group.group.is_partition() && view.spec.origins.contains(group.group) &&
            !find_function_index(view.spec.config.chain.functions, group.group.function_id));
  };
  if (!has_started_epoch_ && std::ranges::all_of(view.groups, is_ready)) {
    has_started_epoch_ = true;
    base_revision_ = view.spec.revision;
    confirmation_deadline_ = now + options_.restart_timeout;
    ClusterSpec next = view.spec;
    next.revision = get_first_revision(get_epoch(next.revision) + 1);
    next.is_unconfirmed_copy.value = false;
    save_spec(std::move(next));
    return true;
  }
  if (base_revision_) {
    // A deposed controller can publish a change until the nodes know the new epoch.
    const auto has_later_document = [&](const KnownNode* store) {
      return store->report.document_revision > *base_revision_;
    };
    if (std::ranges::any_of(view.stores, has_later_document)) {
      spec_->revision = *std::exchange(base_revision_, std::nullopt);
      has_started_epoch_ = false;
      return false;
    }
    if (has_quorum_in_epoch(view, view.groups.front())) base_revision_.reset();
  }
  // Without that quorum a newer spec may exist, whose revision the changes to this one could pass.
  const bool has_timed_out =
      confirmation_deadline_ && now >= *confirmation_deadline_ && view.groups.front().has_quorum();
  if (has_timed_out) base_revision_.reset();
  is_spec_confirmed_ |= has_timed_out || (has_started_epoch_ && !base_revision_);
  return true;
}

void Controller::reconcile(ClusterView& view, MonotonicTime now) {
  const bool is_joined = join_new_nodes(view, sender_);
  if (!planner_) {
    planner_.emplace(view, PlannerOptions{options_.restart_timeout, options_.balances_load}, now);
  }
  planner_->update_placement(view, now);
  // convergence_ is that of the last round, since which a reload may have changed the segments.
  if (convergence_.unconverged_partitions.size() == planner_->get_placement().segments.size()) {
    planner_->balance_load(view, convergence_, now);
  }
  planner_->set_fallback_nodes(fallback_replicas_.select_nodes(view, now));
  relay_waiting_clients(view, sender_);
  const Placement& placement = planner_->get_placement();

  bool is_converged = is_joined && planner_->is_current();
  is_converged &= select_reserve_instances(view, placement, sender_);
  std::set<std::uint16_t> unconverged_groups =
      reconcile_replicas(view, placement.replicas, sender_);
  const bool is_published = publish_spec(view);
  is_spec_published_ = announce_revision(view, sender_) && is_spec_durable(view);
  // If the disks lacked a pause, the cluster would restart during the planned stop, and run past
  // the saved set. If they lacked its end, a restart would take that set for current.
  const bool involves_pause = is_paused(view.spec.pause_revision) || has_paused_partition(view);
  is_converged &=
      is_published && (!involves_pause || is_spec_durable(view)) && reconcile_pause(view, sender_);
  // An unconfirmed spec may be older than the configuration that the partitions run. A successor
  // that misses this spec could free the shards of a chain that it activates.
  const bool can_change_chain = is_published && is_spec_confirmed_ && is_spec_durable(view);
  if (can_change_chain) is_converged &= publish_functions(view, sender_);
  is_converged &=
      config_reconciler_->reconcile_config(view, placement, can_change_chain, sender_, now);
  is_converged &= route_publisher_.publish_routes(view, sender_, now);
  convergence_ = {is_converged, std::move(unconverged_groups),
                  reconcile_assignments(view, placement, sender_)};
  planner_->record_convergence(convergence_);
}

// Returns whether the store nodes that keep the spec have its current revision.
bool Controller::publish_spec(const ClusterView& view) {
  ClusterSummary summary{view.spec.revision, view.spec.layout, view.spec.config,
                         view.spec.table_layouts};
  summary.api_tokens = view.spec.api_tokens;
  for (const KnownNode* store : view.stores) summary.store_addresses.push_back(store->id.address);
  const std::uint64_t hash = hash_bytes(encode_to_bytes(summary).get_view());
  if (!view.stores.empty() && std::exchange(summary_hash_, hash) != hash) {
    storage_.publish_summary(summary);
  }

  // A copy on a minority could otherwise supersede the changes of a later controller.
  const bool is_starting_epoch = base_revision_ && view.spec.revision != *base_revision_;
  if (is_starting_epoch ||
      std::ranges::none_of(view.groups, std::bind_front(has_quorum_in_epoch, std::cref(view)))) {
    return false;
  }
  const std::vector<const KnownNode*> holders =
      list_spec_holders(view, planner_->get_placement().replicas);
  bool is_published = !holders.empty();
  for (const KnownNode* store : holders) {
    if (store->report.document_revision >= view.spec.revision) continue;
    sender_.send_encoded_command(store->id, view.spec.revision, document_message_);
    is_published = false;
  }
  return is_published;
}

// A published spec is on the disks of a quorum of the first partition, so with those this one is
// the newest. Without them, the other groups restart after a timeout, and the spec keeps its
// revision: it then never hides a newer one, and the groups' disks show their new generations.
void Controller::restart_groups(const ClusterView& view, MonotonicTime now) {
  if (unsaved_spec_ || is_spec_only_for_recovery_) return;
  const bool restarts_provisionally =
      view.is_spec_provisional && !view.spec.is_unconfirmed_copy.value && confirmation_deadline_ &&
      now >= *confirmation_deadline_ &&
      view.spec.layout.protocol_version >=
          decltype(RecoverGroup::requires_stored_config)::kAddedVersion;
  std::optional<ClusterSpec> next;
  if (!view.is_spec_provisional || restarts_provisionally) {
    next = restart_lost_groups(view, transport_.get_id().incarnation, sender_);
  }
  if (restarts_provisionally && !next) erase_started_origins(view, now, next);
  // A node of a newer build joins only once the spec has its tables. If a group starts on that
  // node, the spec cannot be confirmed before then.
  for (const auto& [group, origin] : view.spec.origins) {
    for (const NodeId& id : origin.voters) {
      const KnownNode* voter = registry_.find_live_node(id);
      if (voter != nullptr && voter->report.cluster_id == 0) add_tables_of_node(view, *voter, next);
    }
  }
  if (!next) return;
  if (!restarts_provisionally) ++next->revision;
  save_spec(std::move(*next));
}

// Sets `next` if groups have started, or without one the view's spec.
void Controller::erase_started_origins(const ClusterView& view, MonotonicTime now,
                                       std::optional<ClusterSpec>& next) {
  std::vector<GroupId> started_groups;
  bool is_starting = false;
  for (const GroupView& group : view.groups) {
    if (!view.spec.origins.contains(group.group)) continue;
    if (group.leader.report != nullptr && group.leader.report->is_membership_durable)
      started_groups.push_back(group.group);
    is_starting |= group.leader.report != nullptr && !group.leader.report->is_membership_durable;
    is_starting |= get_group_health(view, group) == GroupHealth::kLeaderless;
  }
  // One write covers all the groups that start together.
  if (!started_groups.empty() && (!is_starting || now >= origin_deadline_)) {
    if (!next) next = view.spec;
    for (const GroupId& group : started_groups) next->origins.erase(group);
  }
  if (started_groups.empty()) origin_deadline_ = now + kMaxOriginDelay;
}

// Makes the changes of the spec that follow from progress, and not from a request.
void Controller::advance_spec(const ClusterView& view, MonotonicTime now) {
  if (unsaved_spec_) return;
  std::optional<ClusterSpec> next = config_reconciler_->advance_reload(view);
  erase_started_origins(view, now, next);
  // The autoscaler names segments by their index in the view, which a reload's step can change.
  if (!next) {
    for (const auto& [segment, count] :
         autoscaler_.choose_instance_counts(view, planner_->get_placement(), convergence_, now)) {
      if (!next) next = view.spec;
      next->segments[segment] = {.instance_count = count};
    }
  }
  if (std::vector<NodeId> replaced = replacement_tracker_.list_replaced_stores(view);
      replaced != view.spec.replaced_stores) {
    if (!next) next = view.spec;
    next->replaced_stores = std::move(replaced);
  }
  for (const GroupId& group : list_obsolete_restart_sources(view)) {
    if (!next) next = view.spec;
    next->restart_sources.value.erase(group);
  }
  if (const PauseRevision revision = get_latest_pause_revision(view);
      revision > view.spec.pause_revision) {
    spdlog::warn("etcd lacks pause revision {}, which a group has logged; adopting it", revision);
    if (!next) next = view.spec;
    next->pause_revision = revision;
    next->state_directories.clear();  // They belong to the earlier revision.
  }
  for (const auto& [id, node] : registry_.get_nodes()) {
    if (node.is_alive) add_tables_of_node(view, node, next);
  }
  library_adoption_.erase_refused_libraries(view, now, next);
  if (TableLayouts operations = find_common_operations(view); !next && !operations.empty()) {
    next.emplace(view.spec).table_layouts.merge(operations);
  }
  if (!next) return;
  ++next->revision;
  save_spec(std::move(*next));
}

void Controller::save_spec(ClusterSpec spec) {
  unsaved_spec_ = std::move(spec);
  storage_.save_spec(*unsaved_spec_);
}

void Controller::set_spec(ClusterSpec spec) {
  if (std::exchange(reconciled_cluster_id_, spec.layout.cluster_id) != spec.layout.cluster_id) {
    config_reconciler_.emplace(transport_);
    spec_.reset();
  }
  if (!spec_ || spec_->layout.functions != spec.layout.functions) {
    // These keep groups and segments by index.
    planner_.reset();
    config_reconciler_->handle_layout_change();
    route_publisher_ = {};
    autoscaler_ = {};
  } else if (spec_->table_layouts != spec.table_layouts) {
    config_reconciler_->handle_layout_change();
  }
  registry_.set_segments(spec.layout.segments);
  const SharedBytes content = SharedBytes::copy_from(get_text_bytes(encode_spec(spec)));
  document_message_ = CommandSender::encode_message(
      ClusterDocument{spec.layout.cluster_id, spec.revision, content});
  spec_ = std::move(spec);
  has_input_ = true;
  spdlog::info("cluster {:016x} is at revision {}", spec_->layout.cluster_id,
               format_revision(spec_->revision));
}

// `view` is nullptr unless the controller is ready and has a spec.
void Controller::answer_requests(const ClusterView* view, bool is_ready) {
  for (PendingRequest& pending : std::exchange(requests_, {})) {
    std::optional<ControlReply> reply;
    try {
      reply = answer_request(pending.request.request, view, is_ready);
    } catch (const std::runtime_error& error) {
      reply = {.code = ReplyCode::kRejected, .reason = error.what()};
    }
    if (!reply) {
      saving_request_ = std::move(pending);
      continue;
    }
    reply->request_id = pending.request.request_id;
    transport_.send_message(pending.client, *reply);
  }
}

// Returns nothing if the request started a save.
std::optional<ControlReply> Controller::answer_request(const OperatorRequest& request,
                                                       const ClusterView* view, bool is_ready) {
  if (!is_elected_) {
    return make_unavailable_reply(
        "this controller is not the elected one, or cannot read the cluster from etcd; see its "
        "log");
  }
  const auto* init = std::get_if<InitRequest>(&request);
  const bool is_status = std::holds_alternative<StatusRequest>(request);
  const bool skips_settling = !spec_ && is_spec_current_ && init != nullptr && init->node_count > 0;
  const std::size_t server_count = std::ranges::count_if(
      registry_.get_nodes(), [](const auto& entry) { return entry.second.is_live_server(); });
  if (skips_settling ? server_count < init->node_count : !is_ready) {
    return make_unavailable_reply(
        spec_recovery_.is_in_doubt()
            ? "etcd and the store nodes describe different clusters or revisions, and the "
              "controller is waiting for more nodes to report"
            : "the controller is still collecting the nodes' reports");
  }
  if (is_status) return ControlReply{.status = describe_cluster(view)};
  if (unsaved_spec_) return make_unavailable_reply("the controller is waiting for etcd");
  if (view == nullptr && init == nullptr) throw InputError("there is no cluster; run `init` first");
  const bool is_recovery = std::holds_alternative<RecoverRequest>(request);
  // A group without a survivor restarts on its planned members. Without a store node, the planner
  // never becomes current.
  if (view != nullptr && is_recovery && !view->stores.empty() && !planner_->is_current()) {
    return make_unavailable_reply("the controller is still updating the placement of the groups");
  }
  if (view != nullptr && !is_spec_confirmed_ && init == nullptr && !is_recovery) {
    return make_unavailable_reply("the controller is waiting for a quorum of each group to report");
  }

  ClusterSpec next =
      view == nullptr ? make_initial_spec(*init, registry_, options_.version.protocols) : *spec_;
  if (view != nullptr) {
    apply_request(request, *view, planner_->get_placement(), next);
    if (encode_spec(next) == encode_spec(*spec_)) return ControlReply{};
  }
  check_spec_size(next);
  if (skips_settling) settling_end_ = {};
  if (view == nullptr) is_spec_confirmed_ = has_started_epoch_ = true;
  ++next.revision;
  save_spec(std::move(next));
  return std::nullopt;
}

ClusterStatus Controller::describe_cluster(const ClusterView* view) const {
  if (view == nullptr) return build_status(registry_);
  ClusterStatus status = build_status(*view, planner_->get_placement());
  status.controller_version = options_.version;
  if (options_.list_failed_etcd_members &&
      view->spec.layout.protocol_version >= status.failed_etcd_members.kAddedVersion) {
    status.failed_etcd_members.value = options_.list_failed_etcd_members();
  }
  status.is_spec_published = is_spec_published_;
  status.is_config_settled =
      is_spec_published_ && config_reconciler_->is_settled(status.config.version);
  status.is_converged =
      convergence_.is_store_converged() && is_spec_published_ && !unsaved_spec_ &&
      std::ranges::all_of(convergence_.unconverged_partitions, std::ranges::empty);
  for (std::size_t index = 0; index < status.segments.size(); ++index) {
    SegmentStatus& segment = status.segments[index];
    if (!planner_->is_current() || !is_spec_published_) continue;
    segment.is_converged = convergence_.is_segment_converged(index);
    segment.unconverged_partitions = convergence_.unconverged_partitions[index];
  }
  return status;
}

}  // namespace chainkeeper

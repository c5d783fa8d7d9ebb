#include "instance/instance_node.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "instance/function_query.h"

namespace chainkeeper {
namespace {

constexpr Duration kPollInterval = 20ms;
// A sleeping loop is descheduled only past its deadline. Steady traffic arrives before this one.
constexpr Duration kActivePollInterval = 5ms;

// Runs `handle`. Malformed input may have changed the cache in part, so it is then discarded.
template <typename Handler>
void run_on_cache(PartitionCache& cache, Handler handle) {
  try {
    handle(cache);
  } catch (const DecodeError&) {
    cache.discard();
    throw;
  }
}

}  // namespace

InstanceNode::InstanceNode(Transport& transport, const FunctionRegistry& registry,
                           InstanceOptions options)
    : registry_(registry),
      options_(std::move(options)),
      context_{transport, registry, options_.node.version.build,
               SegmentLoader(registry, options_.loads_in_background, options_.demote_thread),
               PeerMonitor(transport, options_.node.timeouts)},
      reports_(options_.node.report_interval) {}

NodeReport InstanceNode::make_report() const {
  NodeReport report{.role = NodeRole::kInstance,
                    .name = options_.node.name,
                    .failure_domain = options_.node.failure_domain,
                    .cluster_id = context_.layout.cluster_id,
                    .routes_revision = routes_revision_,
                    .counters = context_.counters,
                    .min_report_interval = reports_.get_min_interval(),
                    .requested_segment = options_.requested_segment};
  report.busy_time = context_.transport.get_busy_time();
  if (protocol_version_ >= report.partition_busy_times.kAddedVersion)
    report.partition_busy_times.value = partition_busy_times_;
  report.descheduled_time = context_.transport.get_descheduled_time();
  report.heap_byte_count = options_.node.get_heap_byte_count();
  report.failed_links = context_.peers.list_failed_links();
  report.peer_silences = context_.shard_requests.list_silences(context_.now);
  if (context_.locator) report.stalled_groups = context_.locator->list_stalled_groups(context_.now);
  for (const auto& [partition, cache] : caches_) {
    if (!cache.is_loaded()) continue;
    const Duration silence = context_.now - cache.get_contact_time();
    Duration& shortest =
        report.peer_silences.try_emplace(cache.get_leader(), silence).first->second;
    shortest = std::min(shortest, silence);
  }
  report.join_error = join_error_;
  report.controller = reports_.get_controller();
  report.join_revision = join_revision_;
  report.version = options_.node.version;
  report.function_types = list_type_names(registry_);
  if (options_.stand_in_runner) report.kept_builds = options_.stand_in_runner->list_builds();
  report.stand_ins = stand_ins_;
  report.stand_in_parent = options_.stand_in_parent;
  context_.loader.fill_report(report);
  report.cached_partition_count =
      std::ranges::count_if(caches_, [](const auto& cache) { return cache.second.is_loaded(); });
  return report;
}

void InstanceNode::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  context_.now = pauses_.filter_time(now);
  // A partition's leader sends a full-size probe to all its instances once an edge waits. Standbys
  // and later segments would otherwise find their failed links only when the batches reach them.
  dispatch(message, [&](const StreamPing& ping) {
    const auto is_led_by_sender = [&](const auto& cache) {
      return cache.second.get_leader() == from;
    };
    if (!ping.padding.empty() && std::ranges::any_of(caches_, is_led_by_sender)) {
      context_.shard_links->check_all_links(context_.now);
    }
  });
  if (!handle_data_message(from, message) &&
      !context_.peers.handle_message(from, message, context_.now)) {
    handle_control_message(from, message);
  }
}

void InstanceNode::handle_datagram(const SocketAddress& from, ByteView datagram,
                                   MonotonicTime now) {
  context_.now = pauses_.filter_time(now);
  // A store node asks this when its connection to the instance is late.
  dispatch(datagram, [&](const StreamQuery&) {
    if (context_.shard_links) context_.shard_links->check_all_links(context_.now);
  });
  if (context_.peers.handle_datagram(from, datagram, context_.now) ||
      context_.tunnels.handle_datagram(
          from, datagram, context_.now,
          [&](const NodeId& peer, ByteView message) { handle_message(peer, message, now); })) {
    return;
  }
  dispatch(datagram, [&](const GroupLocation& location) { handle_location(location); });
}

void InstanceNode::handle_location(const GroupLocation& location) {
  if (!context_.locator || !context_.locator->handle_location(location)) return;
  context_.shard_links->get_prober(location.group).handle_new_leader(context_.now);
  resend_shard_requests();
}

void InstanceNode::handle_disconnect(const NodeId& peer, MonotonicTime now) {
  context_.now = pauses_.filter_time(now);
  for (const GroupId& shard : shards_) {
    context_.shard_links->handle_disconnect(shard, peer, context_.now);
  }
  context_.peers.handle_disconnect(peer);
}

void InstanceNode::resend_shard_requests() {
  for (auto& [partition, cache] : caches_) cache.resend_requests();
}

MonotonicTime InstanceNode::poll(MonotonicTime now) {
  context_.now = pauses_.filter_time(now);
  for (const auto& [from, datagram] : context_.busy_responder.take_deferred_datagrams()) {
    try {
      handle_datagram(from, datagram.get_view(), now);
    } catch (const DecodeError& error) {
      spdlog::debug("discarding a datagram: {}", error.what());
    }
  }
  const auto is_in_use = [&](ConfigVersion version) {
    return std::ranges::any_of(
        caches_, [&](const auto& cache) { return cache.second.uses_version(version); });
  };
  if (context_.loader.poll(is_in_use)) reports_.record_change();
  if (context_.shard_links) context_.shard_links->poll_members(shards_, context_.now);
  for (const GroupId& shard : shards_) {
    if (context_.tunnels.is_in_use()) context_.shard_links->monitor_link(shard);
    if (context_.shard_links->poll(shard, context_.now)) resend_shard_requests();
  }
  MonotonicTime deadline =
      context_.now +
      (std::exchange(has_leader_input_, false) ? kActivePollInterval : kPollInterval);
  for (auto& [partition, cache] : caches_) deadline = std::min(deadline, cache.poll());
  deadline = std::min(deadline, context_.shard_requests.poll(context_.now));
  if (context_.locator) deadline = std::min(deadline, context_.locator->poll(context_.now));
  if (reports_.try_start_report(now))
    context_.transport.send_message(reports_.get_controller(), make_report());
  return pauses_.restore_deadline(
      std::min(deadline, context_.tunnels.poll(context_.peers, context_.now)),
      context_.transport.get_slowdown().has_penalty);
}

template <typename Handler>
void InstanceNode::run_on_partition(std::uint16_t partition, PartitionCache& cache,
                                    Handler handle) {
  const MonotonicTime start_time = context_.transport.read_stopwatch();
  run_on_cache(cache, handle);
  partition_busy_times_[partition] += context_.transport.read_stopwatch() - start_time;
}

template <typename Handler>
void InstanceNode::handle_leader_message(const NodeId& from, const LeaderHeader& header,
                                         Handler handle) {
  if (header.partition >= context_.layout.partition_count) return;
  if (header.protocol_version > options_.node.version.protocols.newest) [[unlikely]] {
    throw ProtocolVersionError(header.protocol_version, options_.node.version.protocols);
  }
  PartitionCache& cache =
      caches_.try_emplace(header.partition, context_, header.partition).first->second;
  has_leader_input_ = true;
  protocol_version_ = std::max(protocol_version_, header.protocol_version);
  if (cache.accept_header(from, header)) run_on_partition(header.partition, cache, handle);
}

bool InstanceNode::handle_data_message(const NodeId& from, ByteView message) {
  return dispatch(
      make_message_reader(context_.transport, message),
      [&](ProcessBatch batch) {
        handle_leader_message(from, batch.header,
                              [&](PartitionCache& cache) { cache.handle_process(batch); });
      },
      [&](const FollowBatch& batch) {
        handle_leader_message(from, batch.header,
                              [&](PartitionCache& cache) { cache.handle_follow(batch); });
      },
      [&](ShardReply reply) {
        context_.shard_requests.handle_reply(from, context_.now);
        const auto found = caches_.find(reply.id.partition);
        if (found == caches_.end()) return;
        context_.shard_links->get_prober(reply.id.shard).handle_reply(context_.now);
        run_on_partition(found->first, found->second,
                         [&](PartitionCache& cache) { cache.handle_reply(reply); });
      },
      [&](const ProbeInstance& probe) {
        handle_leader_message(from, probe.header, [&](PartitionCache& cache) {
          context_.hangs.handle_probe(from, probe);
          cache.handle_probe(probe);
        });
      },
      [&](const LoadState& load) {
        handle_leader_message(from, load.header,
                              [&](PartitionCache& cache) { cache.handle_load(load); });
      },
      [&](const DetachInstance& detach) {
        handle_leader_message(from, detach.header,
                              [](PartitionCache& cache) { cache.handle_detach(); });
      },
      [&](Pieces pieces) {
        for (auto& [partition, cache] : caches_) cache.handle_pieces(from, pieces);
      });
}

void InstanceNode::handle_control_message(const NodeId& from, ByteView message) {
  const auto is_own_cluster = [&](std::uint64_t cluster_id) {
    return context_.locator && cluster_id == context_.layout.cluster_id;
  };
  dispatch(
      message, [&](const RequestReport&) { context_.transport.send_message(from, make_report()); },
      [&](const FunctionQuery& query) {
        const auto found = caches_.find(query.partition);
        context_.transport.send_message(
            from, answer_function_query(query, found == caches_.end() ? nullptr : &found->second));
      },
      [&](const StreamGroupLocation& answer) {
        const GroupLocation& location = answer.location;
        if (!is_own_cluster(location.cluster_id)) return;
        handle_location(location);
        context_.shard_links->get_prober(location.group).handle_answer(from, answer, context_.now);
      },
      [&](const JoinCluster& command) {
        if (!context_.locator) join_revision_ = command.join_revision;
        join_cluster(command.layout);
      },
      [&](const LimitReports& command) { reports_.set_min_interval(command.min_interval); },
      [&](const UpdateRoutes& command) {
        if (is_own_cluster(command.cluster_id)) update_routes(command);
      },
      [&](const LoadSegment& command) {
        if (!is_own_cluster(command.cluster_id)) return;
        context_.loader.start_load(command);
        reports_.record_change();
      },
      [&](const UnloadSegment& command) {
        const auto is_in_use = [](const auto& cache) { return cache.second.is_loaded(); };
        if (!is_own_cluster(command.cluster_id) || std::ranges::any_of(caches_, is_in_use)) return;
        context_.loader.unload_segment(command.segment);
      },
      [&](const RunStandIns& command) {
        if (!is_own_cluster(command.cluster_id) || !options_.stand_in_runner) return;
        options_.stand_in_runner->run_stand_ins(stand_ins_ = command.stand_ins);
        reports_.record_change();
      },
      [&](const ClearLoadError& command) {
        if (!is_own_cluster(command.cluster_id)) return;
        context_.loader.clear_error(command.version);
        reports_.record_change();
      });
}

void InstanceNode::update_routes(const UpdateRoutes& command) {
  routes_revision_ = command.revision;
  context_.locator->add_routes(command.routes);
  context_.locator->set_client_count(command.instance_count);
  context_.shard_requests.set_client_count(command.instance_count);
  for (const GroupId& shard : std::exchange(shards_, {})) {
    if (std::ranges::count(command.routes, shard, &GroupRoute::group) == 0) {
      context_.shard_links->forget_shard(shard);
    }
  }
  for (const GroupRoute& route : command.routes) shards_.push_back(route.group);
  reports_.record_change();
}

void InstanceNode::join_cluster(const ClusterLayout& layout) {
  if (context_.locator || layout.cluster_id == 0) return;
  check_active_version(layout.protocol_version, options_.node.version.protocols);
  try {
    find_function_types(layout, registry_);
    context_.layout = layout;
    context_.locator.emplace(context_.transport, layout.cluster_id);
    context_.shard_links.emplace(context_.transport, context_.peers, *context_.locator,
                                 options_.node.timeouts);
    join_error_.clear();
    reports_.record_change();
  } catch (const InputError& error) {
    if (std::exchange(join_error_, error.what()) == error.what()) return;
    reports_.record_change();
    spdlog::error("cannot join cluster {:016x}: {}", layout.cluster_id, error.what());
  }
}

}  // namespace chainkeeper

#include "store/store_node.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "protocol/query_messages.h"

namespace chainkeeper {
namespace {

PartitionAnswer answer_partition_query(const PartitionQuery& query, Replica& replica) {
  const ReplicaReport report = replica.make_report();
  PartitionAnswer answer{query, report.generation, report.term};
  const PartitionLeader* leader = replica.get_partition_leader();
  // Until a recovery has ended, the functions have not rebuilt their tables from the durable ones.
  if (leader == nullptr || !report.partition || leader->get_state().is_recovering()) return answer;
  answer.is_leader = true;
  answer.voters = report.voters;
  answer.outgoing_voters = report.outgoing_voters;
  answer.committed_batch = leader->get_state().get_checkpoint().batch;
  for (std::size_t index = 0; index < report.partition->segments.size(); ++index) {
    answer.active_instances[report.partition->segment_names[index]] =
        report.partition->segments[index].active_instance;
  }
  return answer;
}

}  // namespace

NodeReport StoreNode::make_report() const {
  NodeReport report{
      .role = NodeRole::kStore,
      .name = store_.options.node.name,
      .failure_domain = store_.options.node.failure_domain,
      .cluster_id = store_.layout.cluster_id,
      .routes_revision = routes_revision_,
      .counters = store_.counters,
      .min_report_interval = store_.reports.get_min_interval(),
      .busy_time = store_.transport.get_busy_time(),
      .descheduled_time = store_.transport.get_descheduled_time(),
      .heap_byte_count = store_.options.node.get_heap_byte_count(),
      .failed_links = store_.peers.list_failed_links(),
      .peer_silences = store_.peers.list_silences(),
      .join_error = join_error_,
      .function_types = list_type_names(registry_),
      .controller = store_.reports.get_controller(),
      .holds_only_shards = store_.options.holds_only_shards,
      .document_revision = store_.layout.cluster_id == 0 ? 0 : store_.disk.get_document().revision,
      .spec_revision = store_.spec_revision,
      .functions_hash = hash_functions(store_.layout),
      .stored_versions = store_.bundles.list_versions(),
      .version = store_.options.node.version};
  report.join_revision = join_revision_;
  report.extended_layouts = extended_layouts_;
  report.added_operations = added_operations_;
  report.disk = store_.disk.make_report();
  report.nonce = nonce_;
  if (store_.options.read_host_idle_time &&
      store_.layout.protocol_version >= report.host_idle_time.kAddedVersion)
    report.host_idle_time.value = store_.options.read_host_idle_time();
  replicas_.visit_replicas([&](const Replica& replica) {
    report.replicas.push_back(replica.make_report());
    const Duration clock_offset = replica.get_clock_offset();
    if (abs(clock_offset) > abs(report.clock_offset)) report.clock_offset = clock_offset;
  });
  return report;
}

void StoreNode::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  set_time(now);
  if (!handle_data_message(from, message) && !handle_snapshot_message(from, message) &&
      !handle_link_message(from, message)) {
    handle_control_message(from, message);
  }
}

void StoreNode::handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) {
  set_time(now);
  ByteReader reader(datagram);
  const auto type = reader.read<DatagramType>();
  if (type == IngressContinuation::kType) {
    const auto header = decode<IngressContinuation>(reader);
    if (PartitionLeader* leader = find_leader(header.partition)) {
      leader->get_edge_server().handle_continuation(header, reader, datagram.size());
    }
    return;
  }
  if (type == IngressHeader::kType || type == HoldingIngress::kType) {
    const auto header = decode<IngressHeader>(reader);
    PartitionLeader* leader = find_leader(header.partition);
    if (leader != nullptr && is_own_cluster(header.cluster_id)) {
      leader->get_edge_server().handle_datagram(from, header, type == HoldingIngress::kType, reader,
                                                datagram.size());
    }
    return;
  }
  if (store_.peers.handle_datagram(from, datagram, store_.now) ||
      store_.tunnels.handle_datagram(
          from, datagram, store_.now,
          [&](const NodeId& peer, ByteView message) { handle_message(peer, message, now); })) {
    return;
  }
  dispatch(
      datagram,
      [&](const ClientWaiting& notice) {
        Replica* replica = is_own_cluster(notice.cluster_id) ? find_replica(notice.group) : nullptr;
        if (replica == nullptr) return;
        replica->handle_waiting_client({{notice.client_incarnation, from}, notice.channel});
      },
      [&](const HangNotice& notice) {
        handle_hang({notice.sender_incarnation, from}, notice);
      },
      [&](const RelayedHangNotice& relayed) {
        if (relayed.notice.partition) handle_hanging_batch(relayed.instance, relayed.notice);
      },
      [&](EdgeStatus status) {
        if (is_own_cluster(status.cluster_id))
          store_.edges.handle_status(from, std::move(status), store_.host_now, store_.now);
      },
      [&](const ForgetGateway& request) {
        if (is_own_cluster(request.cluster_id))
          store_.edges.handle_forget_request(request.incarnation, store_.now);
      },
      [&](const ClockQuery& query) { store_.clocks.handle_query(from, query, now); },
      [&](const ClockReply& reply) { store_.clocks.handle_reply(reply); },
      [&](const QueryDocumentRevision& query) { answer_revision_query(from, query); },
      [&](const LocateGroup& query) { answer_location_query(from, query); });
}

void StoreNode::handle_hang(const NodeId& instance, const HangNotice& notice) {
  if (!notice.partition) {
    replicas_.visit_replicas([&](Replica& replica) {
      if (PartitionLeader* leader = replica.get_partition_leader())
        leader->get_dispatcher().handle_hang(instance, notice);
    });
    return replicas_.activate_all();
  }
  handle_hanging_batch(instance, notice);
  for (const NodeId& member : list_members(GroupId::for_partition(*notice.partition))) {
    if (member == store_.transport.get_id()) continue;
    store_.transport.send_datagram(member.address, RelayedHangNotice{instance, notice});
  }
}

void StoreNode::handle_hanging_batch(const NodeId& instance, const HangNotice& notice) {
  if (Replica* replica = find_replica(GroupId::for_partition(*notice.partition)))
    replica->handle_hang(instance, notice);
}

std::vector<NodeId> StoreNode::list_members(const GroupId& group) {
  Replica* replica = replicas_.wake_replica(group);
  if (replica != nullptr && !replica->get_raft().is_empty())
    return replica->get_raft().get_membership().get_members();
  const auto route = routes_.find(group);
  return route == routes_.end() ? std::vector<NodeId>() : route->second;
}

void StoreNode::handle_disconnect(const NodeId& peer, MonotonicTime now) {
  set_time(now);
  store_.peers.handle_disconnect(peer);
  replicas_.visit_replicas([&](Replica& replica) { replica.handle_disconnect(peer); });
  replicas_.activate_all();
}

MonotonicTime StoreNode::poll(MonotonicTime now) {
  set_time(now);
  MonotonicTime deadline = store_.peers.poll(store_.now);
  store_.clocks.poll(store_.host_now);
  if (store_.disk.poll(store_.now, [&](const GroupId& group) { replicas_.wake_replica(group); })) {
    store_.reports.record_change();
  }
  deadline = std::min(deadline, replicas_.poll());
  store_.remote_links.poll(store_.now);
  store_.edges.poll(store_.now);
  if (store_.reports.try_start_report(store_.host_now)) {
    store_.transport.send_message(store_.reports.get_controller(), make_report());
  }
  return pauses_.restore_deadline(std::min({deadline, store_.tunnels.poll(store_.peers, store_.now),
                                            store_.now + InputDelayTracker::kMaxIdleInterval}),
                                  store_.transport.get_slowdown().has_penalty);
}

void StoreNode::set_time(MonotonicTime host_time) {
  store_.host_now = host_time;
  store_.input_delays.record_activity(host_time);
  store_.now = pauses_.filter_time(host_time);
}

bool StoreNode::handle_data_message(const NodeId& from, ByteView message) {
  return dispatch(
      make_message_reader(store_.transport, message),
      [&](RaftEnvelope envelope) {
        // Only a leader can introduce a group, so a vote request never preempts its bootstrap.
        Replica* replica = std::holds_alternative<AppendRequest>(envelope.message)
                               ? find_or_add_replica(envelope.group, envelope.generation)
                               : find_replica(envelope.group, envelope.generation);
        if (replica == nullptr) return;
        store_.admit_revision(envelope.spec_revision);
        if (std::holds_alternative<AppendResponse>(envelope.message))
          store_.peers.record_response(from, store_.now);
        replica->handle_raft_message(from, std::move(envelope));
      },
      [&](BatchResult result) {
        store_.peers.record_response(from, store_.now);
        if (Dispatcher* dispatcher = find_dispatcher(result.partition, result.generation)) {
          dispatcher->handle_result(from, result);
        }
      },
      [&](const ShardRequest& request) {
        if (Replica* replica = find_replica(request.id.shard))
          replica->handle_shard_request(from, request);
      },
      [&](const ShardReply& reply) {
        if (reply.id.relayed_client && find_replica(reply.id.shard) != nullptr)
          store_.transport.send_message(*reply.id.relayed_client, reply);
      },
      [&](const InstancePosition& position) {
        store_.peers.record_response(from, store_.now);
        if (Dispatcher* dispatcher = find_dispatcher(position.partition, position.generation)) {
          dispatcher->handle_position(from, position);
        }
      },
      [&](const HaltPartition& halt) {
        if (Dispatcher* dispatcher = find_dispatcher(halt.partition, halt.generation))
          dispatcher->handle_halt(halt);
      },
      [&](const ShardRecovered& report) {
        if (PartitionLeader* leader = find_leader(report.partition))
          leader->handle_shard_recovery(report);
      },
      [&](const ReadEvents& request) {
        EventReply reply{request.request_id};
        for (const LogRequest& log : request.logs) {
          Replica* replica = replicas_.wake_replica(GroupId::for_partition(log.partition));
          if (replica != nullptr && replica->get_partition_leader() != nullptr)
            replica->get_partition_leader()->get_event_server().handle_request(request, log, reply);
        }
        store_.transport.send_message(from, reply);
      });
}

bool StoreNode::handle_snapshot_message(const NodeId& from, ByteView message) {
  return dispatch(
      message,
      [&](const FetchPieces& fetch) { store_.snapshots.handle_fetch(from, fetch, store_.now); },
      [&](Pieces pieces) {
        replicas_.visit_replicas([&](Replica& replica) {
          if (!replica.is_downloading()) return;
          replicas_.activate_replica(replica.get_group());
          replica.handle_pieces(from, pieces);
        });
      },
      [&](const RaftSnapshotOffer& offer) {
        if (Replica* replica = find_or_add_replica(offer.group, offer.generation)) {
          replica->handle_snapshot_offer(from, offer);
        }
      },
      [&](const SnapshotOffer& offer) {
        if (Replica* replica = find_replica(offer.group))
          replica->handle_saved_state_offer(from, offer.snapshot);
      },
      [&](const StateDigest& digest) {
        if (Replica* replica = find_replica(digest.group, digest.generation))
          replica->get_divergence_detector().handle_digest(from, digest);
      },
      [&](const DivergenceVerdict& verdict) {
        if (Replica* replica = find_replica(verdict.group, verdict.generation))
          replica->get_divergence_detector().handle_verdict(verdict);
      },
      [&](const RequestSnapshot& request) {
        if (Replica* replica = find_replica(request.group))
          replica->handle_snapshot_request(from, request);
      });
}

bool StoreNode::handle_link_message(const NodeId& from, ByteView message) {
  return store_.peers.handle_message(from, message, store_.now) ||
         dispatch(
             message,
             [&](const LinkQuery& query) {
               store_.transport.send_message(
                   from, answer_link_query(store_.peers, query, store_.layout.protocol_version,
                                           store_.now));
             },
             [&](LinkAnswer answer) {
               store_.remote_links.handle_answer(from, std::move(answer), store_.now);
             },
             [&](const StreamLocateGroup& request) {
               Replica* replica = find_replica(request.query.group);
               if (replica == nullptr || !is_own_cluster(request.query.cluster_id)) return;
               const GroupLocation location = replica->get_location();
               const bool is_leader_late =
                   location.is_following &&
                   !store_.peers.is_prompt(replica->get_raft().get_leader());
               store_.transport.send_message(from, StreamGroupLocation{location, is_leader_late});
             },
             [&](const RelayedClientWaiting& notice) {
               if (Replica* replica = find_replica(notice.group)) {
                 replica->get_leader_selector().record_waiting_client(notice.client);
               }
             });
}

void StoreNode::handle_control_message(const NodeId& from, ByteView message) {
  const auto is_current = [&](const auto& command) {
    if (!is_own_cluster(command.cluster_id)) return false;
    if constexpr (requires { command.spec_revision; }) {
      return store_.admit_revision(command.spec_revision);
    }
    return true;
  };
  const auto find_target = [&](const auto& command) {
    return is_current(command) ? find_replica(command.group) : nullptr;
  };
  const auto find_or_add_target = [&](const auto& command) {
    return is_current(command) ? find_or_add_replica(command.group, command.generation) : nullptr;
  };
  const bool is_command = dispatch(
      message, [&](const JoinCluster& command) { join_cluster(command); },
      [&](const AnnounceRevision& command) {
        if (is_own_cluster(command.cluster_id)) store_.admit_revision(command.spec_revision);
      },
      [&](const LimitReports& command) { store_.reports.set_min_interval(command.min_interval); },
      [&](const UpdateRoutes& command) {
        if (!is_own_cluster(command.cluster_id)) return;
        if (command.base_revision != 0 && command.base_revision != routes_revision_) return;
        routes_revision_ = command.revision;
        for (const GroupRoute& route : command.routes) routes_[route.group] = route.members;
      },
      [&](const BootstrapGroup& command) {
        if (Replica* replica = find_or_add_target(command)) replica->bootstrap(command);
      },
      [&](const SetVoters& command) {
        Replica* replica = find_target(command);
        if (replica != nullptr && replica->get_raft().is_leader() && !command.voters.empty()) {
          replica->get_raft().set_target_voters(command.voters);
        }
      },
      [&](const TransferLeadership& command) {
        Replica* replica = find_target(command);
        if (replica != nullptr && replica->get_raft().is_leader()) {
          replica->get_leader_selector().request_transfer(command.target);
        }
      },
      [&](const RemoveReplica& command) {
        if (Replica* replica = find_or_add_target(command)) replica->remove(command);
      },
      [&](const RecoverGroup& command) {
        if (command.requires_stored_config.value &&
            !store_.disk.has_config_version(command.group, command.config_version)) {
          return;
        }
        if (command.image && is_current(command)) return recover_from_image(command);
        if (Replica* replica = find_target(command)) replica->recover(command);
      },
      [&](const SetPauseRevision& command) {
        if (Replica* replica = find_target(command)) replica->set_pause_revision(command.revision);
      },
      [&](const AssignInstances& command) {
        PartitionLeader* leader = find_leader(command.partition);
        if (leader != nullptr && is_current(command)) leader->handle_assignment(command.assignment);
      },
      [&](StoredBundle bundle) { store_bundle(std::move(bundle)); },
      [&](const ClusterDocument& document) {
        if (is_own_cluster(document.cluster_id) &&
            document.revision > store_.disk.get_document().revision) {
          store_.disk.save_document(document);
        }
      });
  if (is_command) return store_.reports.record_change();
  dispatch(
      message,
      [&](const RequestReport& request) {
        if (request.nonce != 0) nonce_ = request.nonce;
        store_.transport.send_message(from, make_report());
      },
      [&](const PartitionQuery& query) {
        Replica* replica = find_replica(GroupId::for_partition(query.partition));
        if (replica == nullptr || replica->get_raft().is_empty()) return;
        store_.transport.send_message(from, answer_partition_query(query, *replica));
      },
      [&](const RequestDocument& request) {
        ClusterDocument reply = store_.disk.get_document();
        if (reply.revision <= request.known_revision) reply.content = {};
        store_.transport.send_message(from, reply);
      },
      [&](const RequestBundle& request) {
        if (const StoredBundle* bundle = store_.bundles.find_bundle(request.version)) {
          store_.transport.send_message(from, *bundle);
        }
      },
      [&](const WithholdCommits& command) {
        if (!store_.options.allows_fault_injection) return;
        store_.withhold_commits_until =
            store_.now + std::clamp<Duration>(command.duration, 0s, 86'400s);
      });
}

void StoreNode::join_cluster(const JoinCluster& command) {
  const ClusterLayout& layout = command.layout;
  if (store_.layout.cluster_id == 0) join_revision_ = command.join_revision;
  const bool is_update = is_own_cluster(layout.cluster_id) && command.spec_revision != 0 &&
                         store_.admit_revision(command.spec_revision);
  if (store_.layout.cluster_id != 0 && !is_update) return;
  check_active_version(layout.protocol_version, store_.options.node.version.protocols);
  try {
    auto types = find_function_types(layout, registry_);
    const TableLayouts shard_layouts =
        describe_shard_layouts(layout.functions, registry_, command.table_layouts);
    added_operations_ = find_added_operations(command.table_layouts, shard_layouts);
    check_running_table_layouts(command.table_layouts, shard_layouts);
    extended_layouts_ = find_extended_layouts(command.table_layouts, shard_layouts);
    if (!extended_layouts_.empty()) return;
    std::vector<FunctionType> bound_types;
    for (std::size_t index = 0; index < types.size(); ++index) {
      bound_types.push_back(bind_shard_tables(
          *types[index], list_shard_tables(command.table_layouts, layout.functions[index])));
    }
    store_.function_types = std::move(bound_types);
    replicas_.erase_replicas([&](const GroupId& group) {
      const FunctionConfig* function = store_.layout.find_function(group.function_id);
      return function != nullptr && std::ranges::count(layout.functions, *function) == 0;
    });
    store_.layout = layout;
    replicas_.activate_all();  // Their leaders log a new protocol version.
    store_.disk.join_cluster(layout);
    // Only an update is known to come from the newest spec.
    if (is_update) {
      store_.disk.remove_images(
          [&](const ImageReport& image) { return !layout.has_group(image.group); });
    }
    join_error_.clear();
  } catch (const InputError& error) {
    if (std::exchange(join_error_, error.what()) == error.what()) return;
    spdlog::error("cannot join cluster {:016x}: {}", layout.cluster_id, error.what());
  }
}

void StoreNode::recover_from_image(const RecoverGroup& command) {
  const Replica* replica = replicas_.wake_replica(command.group);
  const ImageReport* flushed = store_.disk.find_flushed_image(command.group);
  if (!store_.layout.has_group(command.group) || !command.chain.is_valid() ||
      (replica != nullptr && replica->get_generation() >= command.generation) ||
      flushed == nullptr || !flushed->is_complete) {
    return;
  }
  std::optional<disk::Image> image = store_.disk.read_image(command.group);
  if (!image) return;
  try {
    if (ImagePosition(image->header.generation, image->mark.index) < command.image) {
      throw DecodeError("it has lost flushed updates");
    }
    replicas_.create_replica(command.group, command.generation).recover_from_image(command, *image);
  } catch (const DecodeError& error) {
    store_.disk.mark_damaged(command.group, error.what());
  }
}

void StoreNode::store_bundle(StoredBundle bundle) {
  if (!is_own_cluster(bundle.cluster_id)) return;
  std::vector<ConfigVersion> used_versions;
  replicas_.visit_replicas(
      [&](const Replica& replica) { replica.append_used_versions(used_versions); });
  store_.bundles.add_bundle(std::move(bundle), used_versions);
}

void StoreNode::answer_location_query(const SocketAddress& from, const LocateGroup& query) {
  if (!is_own_cluster(query.cluster_id)) return;
  Replica* replica = replicas_.wake_replica(query.group);
  if (replica != nullptr && !replica->get_raft().is_empty()) {
    replica->answer_location_query(from);
  } else if (const auto route = routes_.find(query.group); route != routes_.end()) {
    store_.transport.send_datagram(
        from, GroupLocation{
                  .cluster_id = query.cluster_id, .group = query.group, .members = route->second});
  }
}

void StoreNode::answer_revision_query(const SocketAddress& from,
                                      const QueryDocumentRevision& query) {
  if (!is_own_cluster(query.cluster_id)) return;
  const GroupId group = GroupId::for_partition(0);
  DocumentRevision reply{query, store_.disk.get_document().revision, store_.transport.get_id()};
  if (Replica* replica = replicas_.wake_replica(group);
      replica != nullptr && !replica->get_raft().is_empty()) {
    reply.has_replica = true;
    reply.voters = replica->get_location().members;
  } else if (const auto route = routes_.find(group); route != routes_.end()) {
    reply.voters = route->second;
  }
  store_.transport.send_datagram(from, reply);
}

Replica* StoreNode::find_replica(const GroupId& group, Generation generation) {
  Replica* replica = replicas_.wake_replica(group);
  return replica != nullptr && replica->get_generation() == generation ? replica : nullptr;
}

Replica* StoreNode::find_or_add_replica(const GroupId& group, Generation generation) {
  if (!store_.layout.has_group(group)) return nullptr;
  Replica* replica = replicas_.wake_replica(group);
  if (replica == nullptr || replica->get_generation() < generation) {
    return &replicas_.create_replica(group, generation);
  }
  return replica->get_generation() == generation ? replica : nullptr;
}

PartitionLeader* StoreNode::find_leader(std::uint16_t partition) {
  Replica* replica = find_replica(GroupId::for_partition(partition));
  return replica == nullptr ? nullptr : replica->get_partition_leader();
}

Dispatcher* StoreNode::find_dispatcher(std::uint16_t partition, Generation generation) {
  Replica* replica = find_replica(GroupId::for_partition(partition), generation);
  PartitionLeader* leader = replica == nullptr ? nullptr : replica->get_partition_leader();
  return leader == nullptr ? nullptr : &leader->get_dispatcher();
}

}  // namespace chainkeeper

#include "bench/remote_generator.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <stdexcept>

#include "bench/generator_messages.h"
#include "control/controller_client.h"

namespace chainkeeper::bench {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;
// A round of the verification takes about this many packets, and a kilobyte of memory for each.
constexpr std::size_t kPipelineRecordCount = 262'144;

// Sends the traffic of one assignment, and then verifies it.
class AssignedTraffic {
 public:
  AssignedTraffic(const GeneratorAssignment& assignment, std::uint32_t ip,
                  const FunctionRegistry& registry)
      : layout_(assignment.access.layout),
        chain_(load_chain(unpack_bundle(assignment.bundle), registry)),
        model_(assignment.traffic, chain_.config.plan),
        sender_(assignment.access,
                {.flush_interval = assignment.flush_interval,
                 .max_datagram_byte_count =
                     get_default_datagram_byte_count(assignment.traffic.workload),
                 .address = {.ip = ip}},
                create_partitions(assignment.partitions)) {
    history_.partitions.resize(layout_.partition_count);
    history_.has_live_clock = layout_.clock_mode == ClockMode::kLive;
  }

  StepReply run_step(const StepRequest& request) {
    StepReply reply{encode_trial_result(run_sender(request))};
    for (const auto& traffic : partitions_) {
      reply.positions[traffic->get_partition()] = traffic->get_position();
      reply.last_due_time = std::max(reply.last_due_time, traffic->get_last_due_time());
      reply.established_flow_count += traffic->get_stream().count_established_flows();
    }
    return reply;
  }

  void add_history(HistoryPart part) {
    if (part.partition >= layout_.partition_count || verifier_) {
      throw DecodeError(fmt::format("the history of partition {} is unexpected", part.partition));
    }
    if (part.events) history_.partitions[part.partition] = std::move(*part.events);
    std::ranges::move(
        part.snapshot_pieces,
        std::back_inserter(history_.final_snapshots[GroupId::for_partition(part.partition)]));
  }

  RoundReply run_round(const RoundRequest& request) {
    if (!verifier_) start_verifier();
    return {verifier_->run_round(request.input)};
  }

  bool is_verifying() const { return verifier_.has_value(); }

 private:
  std::vector<PartitionTraffic*> create_partitions(const std::vector<std::uint32_t>& indexes) {
    if (indexes.empty()) throw DecodeError("the assignment has no partition");
    std::vector<PartitionTraffic*> pointers;
    for (const std::uint32_t partition : indexes) {
      if (partition >= model_.partition_count) throw DecodeError("the partition is unknown");
      partitions_.push_back(std::make_unique<PartitionTraffic>(model_, partition));
      pointers.push_back(partitions_.back().get());
    }
    return pointers;
  }

  void start_verifier() {
    std::vector<PartitionSource*> sources(layout_.partition_count);
    for (const auto& traffic : partitions_) {
      traffic->rewind();
      sources.at(traffic->get_partition()) = traffic.get();
    }
    verifier_.emplace(layout_, chains_, sources, history_,
                      kPipelineRecordCount / partitions_.size() + 1);
  }

  TrialResult run_sender(const StepRequest& request) {
    TrialControl control{request.start, request.end, get_monotonic_time()};
    sender_.set_latency_limit(request.latency_limit);
    if (request.kind == StepKind::kClosedLoop) return sender_.run_closed_loop(control);
    if (request.kind == StepKind::kTicks) return sender_.send_ticks(control);
    for (const auto& traffic : partitions_) {
      traffic->set_rate(request.start, request.packets_per_second);
    }
    return sender_.run_open_loop(control);
  }

  ClusterLayout layout_;
  LoadedChain chain_;
  std::array<const LoadedChain*, 1> chains_{&chain_};
  TrafficModel model_;
  std::vector<std::unique_ptr<PartitionTraffic>> partitions_;
  Sender sender_;
  StoreHistory history_;
  std::optional<VerifierWorker> verifier_;
};

}  // namespace

void run_remote_generator(const SocketAddress& address, const SocketAddress& coordinator,
                          const FunctionRegistry& registry) {
  SocketTransport transport(address);
  transport.keep_stalled_links();
  NodeId coordinator_id;
  std::optional<AssignedTraffic> traffic;
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    if (coordinator_id.is_empty()) {
      dispatch(message, [&](const GeneratorAssignment& assignment) {
        traffic.emplace(assignment, address.ip, registry);
        coordinator_id = from;
      });
    } else if (from == coordinator_id) {
      dispatch(
          message,
          [&](const StepRequest& step) { transport.send_message(from, traffic->run_step(step)); },
          [&](HistoryPart part) {
            traffic->add_history(std::move(part));
            transport.send_message(from, HistoryReceipt{});
          },
          [&](const RoundRequest& round) {
            transport.send_message(from, traffic->run_round(round));
          });
    }
  });
  while (!receiver.is_disconnected(coordinator_id)) {
    if (!traffic) transport.send_datagram(coordinator, GeneratorAnnouncement{transport.get_id()});
    transport.run_once(receiver, kAnnouncementInterval);
  }
  if (traffic && !traffic->is_verifying()) {
    throw std::runtime_error("the coordinator disconnected before the traffic ended");
  }
}

}  // namespace chainkeeper::bench

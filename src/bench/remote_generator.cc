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

// The traffic of one assignment.
class AssignedTraffic {
 public:
  AssignedTraffic(const GeneratorAssignment& assignment, std::uint32_t ip)
      : model_(assignment.traffic, assignment.plan),
        sender_(assignment.access,
                {.flush_interval = assignment.flush_interval, .address = {.ip = ip}},
                create_partitions(assignment.partitions)) {}

  StepReply run_step(const StepRequest& request) {
    StepReply reply{encode_trial_result(run_sender(request))};
    for (const auto& traffic : partitions_) {
      reply.latest_time = std::max(reply.latest_time, traffic->get_position().time);
      reply.established_flow_count += traffic->get_stream().count_established_flows();
    }
    return reply;
  }

  RecordReply take_records() {
    RecordReply reply;
    for (const auto& traffic : partitions_) reply.records.push_back(traffic->take_record());
    return reply;
  }

 private:
  std::vector<PartitionTraffic*> create_partitions(const std::vector<std::uint32_t>& indexes) {
    std::vector<PartitionTraffic*> pointers;
    for (const std::uint32_t partition : indexes) {
      if (partition >= model_.partition_count) throw DecodeError("the partition is unknown");
      partitions_.push_back(std::make_unique<PartitionTraffic>(model_, partition));
      pointers.push_back(partitions_.back().get());
    }
    return pointers;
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

  TrafficModel model_;
  std::vector<std::unique_ptr<PartitionTraffic>> partitions_;
  Sender sender_;
};

}  // namespace

void run_remote_generator(const SocketAddress& address, const SocketAddress& coordinator) {
  SocketTransport transport(address);
  NodeId coordinator_id;
  std::optional<AssignedTraffic> traffic;
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    if (coordinator_id.is_empty()) {
      dispatch(message, [&](const GeneratorAssignment& assignment) {
        traffic.emplace(assignment, address.ip);
        coordinator_id = from;
      });
    } else if (from == coordinator_id && traffic) {
      dispatch(
          message,
          [&](const StepRequest& step) { transport.send_message(from, traffic->run_step(step)); },
          [&](RecordRequest) {
            transport.send_message(from, traffic->take_records());
            traffic.reset();
          });
    }
  });
  while (!receiver.is_disconnected(coordinator_id)) {
    transport.send_datagram(coordinator, GeneratorAnnouncement{transport.get_id()});
    transport.run_once(receiver, kAnnouncementInterval);
  }
  if (traffic) throw std::runtime_error("the coordinator disconnected before the benchmark ended");
}

}  // namespace chainkeeper::bench

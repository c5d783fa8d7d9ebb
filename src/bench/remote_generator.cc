#include "bench/remote_generator.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <stdexcept>

#include <nlohmann/json.hpp>

#include "bench/generator_messages.h"
#include "bench/lease_checker.h"
#include "control/controller_client.h"
#include "verify/final_history.h"

namespace chainkeeper::bench {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;
constexpr Duration kGeneratorPollInterval = 10ms;
// A reader asks each leader at least once in this time, up to 1,250 partitions.
constexpr Duration kResumedReadDuration = 1s;
// A round of the verification takes about this many packets, and a kilobyte of memory for each.
constexpr std::size_t kPipelineRecordCount = 262'144;

struct SecondCounts {
  std::uint64_t outcome_count = 0;
  std::uint64_t lost_count = 0;
  Duration max_latency{};
  std::uint32_t slowest_partition = 0;
};

// Sends the traffic of one assignment, and then verifies it.
class AssignedTraffic {
 public:
  // `poll_coordinator` is called regularly while a method waits for the cluster.
  AssignedTraffic(const GeneratorAssignment& assignment, std::uint32_t ip,
                  const FunctionRegistry& registry, std::function<void()> poll_coordinator,
                  std::function<void(const Json&)> handle_second)
      : layout_(assignment.access.layout),
        groups_(list_partition_groups(assignment.partitions)),
        chain_(load_chain(unpack_bundle(assignment.bundle), registry)),
        model_(assignment.traffic, chain_.config.plan),
        sender_(assignment.access,
                {.flush_interval = assignment.flush_interval, .address = {.ip = ip}},
                create_partitions(assignment.partitions)),
        collector_(sender_.get_client(), layout_),
        poll_coordinator_(std::move(poll_coordinator)),
        handle_second_(std::move(handle_second)) {
    collector_.select_groups(groups_);
    if (assignment.expects_power_cut) lease_checker_.emplace();
    sender_.set_observers({std::bind_front(&AssignedTraffic::count_outcome, this),
                           std::bind_front(&AssignedTraffic::poll_periodically, this)});
  }

  StepReply run_step(const StepRequest& request) {
    StepReply reply{encode_trial_result(run_sender(request))};
    for (const auto& traffic : partitions_) {
      reply.last_due_time = std::max(reply.last_due_time, traffic->get_last_due_time());
      reply.established_flow_count += traffic->get_stream().count_established_flows();
    }
    return reply;
  }

  // Keeps reading events between two steps.
  void poll_cluster() { sender_.receive_outcomes(kGeneratorPollInterval); }
  bool has_ended_traffic() const { return has_ended_traffic_; }

  void withhold_commits(Duration duration) {
    for (const GroupId& group : groups_) {
      for (const NodeId& member : sender_.get_client().get_locator().get_location(group).members) {
        sender_.get_transport().send_message(member, WithholdCommits{duration});
      }
    }
  }

  // The cluster is not polled between two calls, so the history then stays as it is.
  HistoryReply read_history() {
    const auto wait_until = [this](const std::function<bool()>& is_done) {
      while (!is_done()) poll_cluster();
    };
    if (std::exchange(has_ended_traffic_, true)) {
      collector_.resume_reading();
      const MonotonicTime end_time = get_monotonic_time() + kResumedReadDuration;
      wait_until([&] { return get_monotonic_time() >= end_time && collector_.poll(); });
    } else {
      std::vector<StampPosition> positions(layout_.partition_count);
      for (const auto& traffic : partitions_) {
        positions[traffic->get_partition()] = traffic->get_position();
      }
      read_final_history(collector_, positions, wait_until);
    }
    return {collector_.get_coverages()};
  }

  FindingsReply report_findings() {
    const StoreHistory& history = collector_.get_history();
    FindingsReply reply;
    reply.observations.add_history(chain_, history);
    for (const auto& traffic : partitions_) {
      const PartitionEvents& log = history.partitions[traffic->get_partition()];
      reply.order_streams[traffic->get_partition()] = log.order_streams;
      if (lease_checker_) lease_checker_->add_events(log.events);
    }
    if (lease_checker_) {
      reply.lease_violation = lease_checker_->find_violation();
      reply.checked_block_count = lease_checker_->get_used_block_count();
    }
    has_findings_ = true;
    return reply;
  }

  bool has_findings() const { return has_findings_; }

  RoundReply run_round(const RoundRequest& request) {
    if (!verifier_) start_verifier();
    return {verifier_->run_round(request.input)};
  }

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

  void count_outcome(std::uint32_t partition, const Outcome& outcome, Duration latency) {
    if (lease_checker_) lease_checker_->add_outcome(outcome);
    ++second_.outcome_count;
    if (outcome.verdict == Verdict::kLost) {
      ++second_.lost_count;
    } else if (is_open_loop_ && latency > second_.max_latency) {
      second_.max_latency = latency;
      second_.slowest_partition = partition;
    }
  }

  void poll_periodically(MonotonicTime now) {
    if (now < next_poll_time_) return;
    next_poll_time_ = now + kGeneratorPollInterval;
    poll_coordinator_();
    if (has_ended_traffic_) return;
    collector_.poll();
    if (now < next_second_time_) return;
    next_second_time_ = now + 1s;
    const SecondCounts counts = std::exchange(second_, {});
    const std::uint64_t pending_count = sender_.get_client().get_edge().get_pending_count();
    if (counts.outcome_count + pending_count == 0) return;
    handle_second_({{"time", format_time(Time(std::chrono::system_clock::now()))},
                    {"outcomes", counts.outcome_count},
                    {"lost", counts.lost_count},
                    {"pending", pending_count},
                    {"max_latency_us", counts.max_latency / 1us},
                    {"slowest_partition", counts.slowest_partition}});
  }

  void start_verifier() {
    std::vector<PartitionSource*> sources(layout_.partition_count);
    for (const auto& traffic : partitions_) {
      traffic->rewind();
      sources.at(traffic->get_partition()) = traffic.get();
    }
    verifier_.emplace(layout_, chains_, sources, collector_.get_history(),
                      kPipelineRecordCount / partitions_.size() + 1);
  }

  TrialResult run_sender(const StepRequest& request) {
    TrialControl control{request.start, request.end, get_monotonic_time()};
    control.bypasses_queues = request.bypasses_queues;
    sender_.set_latency_limit(request.latency_limit);
    is_open_loop_ = request.kind == StepKind::kOpenLoop;
    if (request.kind == StepKind::kClosedLoop) return sender_.run_closed_loop(control);
    if (request.kind == StepKind::kTicks) return sender_.send_ticks(control);
    for (const auto& traffic : partitions_) {
      traffic->set_rate(request.start, request.packets_per_second);
    }
    return sender_.run_open_loop(control);
  }

  ClusterLayout layout_;
  std::vector<GroupId> groups_;
  LoadedChain chain_;
  std::array<const LoadedChain*, 1> chains_{&chain_};
  TrafficModel model_;
  std::vector<std::unique_ptr<PartitionTraffic>> partitions_;
  Sender sender_;
  HistoryCollector collector_;
  std::function<void()> poll_coordinator_;
  std::function<void(const Json&)> handle_second_;
  std::optional<LeaseChecker> lease_checker_;
  std::optional<VerifierWorker> verifier_;
  SecondCounts second_;
  MonotonicTime next_poll_time_;
  MonotonicTime next_second_time_;
  bool is_open_loop_ = false;
  bool has_ended_traffic_ = false;
  bool has_findings_ = false;
};

// Serves one coordinator. A request runs outside the transport's callback, so that it can poll
// that transport.
class GeneratorServer {
 public:
  GeneratorServer(const SocketAddress& address, const FunctionRegistry& registry,
                  std::function<void(const Json&)> handle_second)
      : transport_(address), registry_(registry), handle_second_(std::move(handle_second)) {
    transport_.keep_stalled_links();
  }

  void run(const SocketAddress& coordinator) {
    while (coordinator_.is_empty()) {
      transport_.send_datagram(coordinator, GeneratorAnnouncement{transport_.get_id()});
      transport_.run_once(receiver_, kAnnouncementInterval);
    }
    while (!receiver_.is_disconnected(coordinator_)) {
      if (!tasks_.empty()) {
        const std::function<void()> task = std::move(tasks_.front());
        tasks_.pop_front();
        task();
        transport_.run_once(receiver_, 0ms);
      } else if (traffic_->has_ended_traffic()) {
        transport_.run_once(receiver_, kAnnouncementInterval);
      } else {
        traffic_->poll_cluster();
      }
    }
    if (!traffic_ || !traffic_->has_findings()) {
      throw std::runtime_error("the coordinator disconnected before the traffic ended");
    }
  }

 private:
  void handle_message(const NodeId& from, ByteView message) {
    if (coordinator_.is_empty()) {
      dispatch(message, [&](GeneratorAssignment assignment) {
        coordinator_ = from;
        tasks_.emplace_back([this, assignment = std::move(assignment)] {
          traffic_.emplace(
              assignment, transport_.get_id().address.ip, registry_,
              [this] { transport_.run_once(receiver_, 0ms); }, handle_second_);
        });
      });
    } else if (from == coordinator_) {
      dispatch(
          message,
          [&](const StepRequest& step) {
            reply_later([this, step] { return traffic_->run_step(step); });
          },
          [&](const CommitWithholding& order) {
            if (traffic_) traffic_->withhold_commits(order.duration);
          },
          [&](HistoryRequest) { reply_later([this] { return traffic_->read_history(); }); },
          [&](FindingsRequest) { reply_later([this] { return traffic_->report_findings(); }); },
          [&](RoundRequest round) {
            reply_later([this, round = std::move(round)] { return traffic_->run_round(round); });
          });
    }
  }

  void reply_later(auto make_reply) {
    tasks_.emplace_back([this, make_reply = std::move(make_reply)] {
      transport_.send_message(coordinator_, make_reply());
    });
  }

  SocketTransport transport_;
  const FunctionRegistry& registry_;
  std::function<void(const Json&)> handle_second_;
  MessageReceiver receiver_{std::bind_front(&GeneratorServer::handle_message, this)};
  NodeId coordinator_;
  std::deque<std::function<void()>> tasks_;
  std::optional<AssignedTraffic> traffic_;
};

}  // namespace

void run_remote_generator(const SocketAddress& address, const SocketAddress& coordinator,
                          const FunctionRegistry& registry,
                          const std::function<void(const Json& second)>& handle_second) {
  GeneratorServer(address, registry, handle_second).run(coordinator);
}

}  // namespace chainkeeper::bench

#include "bench/coordinator.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include <fmt/format.h>

#include "bench/load_generator.h"
#include "verify/final_history.h"

namespace chainkeeper::bench {
namespace {

// A generator gives up by itself on a cluster that is silent, so this only covers its own machine.
constexpr Duration kReplyTimeout = 600s;
constexpr std::size_t kHistoryPartBytes = std::size_t{16} << 20U;

void append_history_parts(const StoreHistory& history, std::uint32_t partition,
                          std::vector<HistoryPart>& parts) {
  parts.push_back({partition, history.partitions[partition]});
  std::size_t byte_count = 0;
  for (const SnapshotPiece& piece : history.final_snapshots.at(GroupId::for_partition(partition))) {
    if (byte_count >= kHistoryPartBytes) {
      parts.push_back({partition});
      byte_count = 0;
    }
    parts.back().snapshot_pieces.push_back(piece);
    byte_count += piece.bytes.size();
  }
}

}  // namespace

void Coordinator::send_request(const NodeId& generator, const auto& request) {
  transport_.send_message(generator, request);
  awaited_generators_.insert(generator);
}

void Coordinator::wait_for_generators(std::size_t generator_count, Duration timeout) {
  transport_.keep_stalled_links();
  generator_count_ = generator_count;
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  wait_until(
      [&] { return generators_.size() == generator_count || get_monotonic_time() >= deadline; });
  if (generators_.size() < generator_count) {
    throw std::runtime_error(fmt::format("{} of {} generators reached {} within {} s",
                                         generators_.size(), generator_count,
                                         to_string(transport_.get_id().address), timeout / 1s));
  }
}

void Coordinator::open_flows(GeneratorAssignment assignment) {
  client_.emplace(transport_, assignment.access);
  collector_.emplace(*client_, assignment.access.layout);
  const std::vector<std::uint32_t> order = order_by_leader(assignment.access);
  positions_.resize(order.size());
  std::size_t index = 0;
  for (const NodeId& generator : generators_) {
    assignment.partitions.assign(order.begin() + index * order.size() / generator_count_,
                                 order.begin() + (index + 1) * order.size() / generator_count_);
    transport_.send_message(generator, assignment);
    partitions_[generator] = assignment.partitions;
    ++index;
  }
  run_step({StepKind::kClosedLoop, time_, kOpeningEndTime});
  time_ = std::max(time_, kOpeningEndTime);
}

TrialResult Coordinator::run_trial(const TrialPlan& plan, Duration latency_limit) {
  TrialResult result =
      run_step({StepKind::kOpenLoop, time_, time_ + plan.duration,
                static_cast<std::uint64_t>(std::ceil(plan.packets_per_second)), latency_limit});
  result.traffic.duration = std::max(result.traffic.duration, plan.duration);
  return result;
}

const StoreHistory& Coordinator::read_history() {
  run_step({StepKind::kTicks, time_, time_});
  read_final_history(*collector_, positions_, std::bind_front(&Coordinator::wait_until, this));
  return collector_->get_history();
}

VerificationResult Coordinator::verify_history(
    const ClusterLayout& layout, const LoadedChain& chain,
    const std::function<void(std::uint64_t)>& report_progress) {
  send_history();
  VerificationResult result = coordinate_verification(
      layout, std::array{&chain}, collector_->get_history(), generators_.size(),
      std::bind_front(&Coordinator::run_round, this), report_progress);
  for (const NodeId& generator : std::exchange(generators_, {})) transport_.disconnect(generator);
  return result;
}

// One part per generator is in flight, which bounds the queue of each connection.
void Coordinator::send_history() {
  std::map<NodeId, std::vector<HistoryPart>> parts;
  std::size_t max_part_count = 0;
  for (const auto& [generator, partitions] : partitions_) {
    for (const std::uint32_t partition : partitions) {
      append_history_parts(collector_->get_history(), partition, parts[generator]);
    }
    max_part_count = std::max(max_part_count, parts[generator].size());
  }
  for (std::size_t index = 0; index < max_part_count; ++index) {
    for (const auto& [generator, own_parts] : parts) {
      if (index < own_parts.size()) send_request(generator, own_parts[index]);
    }
    wait_for_replies(kReplyTimeout);
  }
}

std::vector<RoundOutput> Coordinator::run_round(std::vector<RoundInput> inputs) {
  auto input = inputs.begin();
  for (const NodeId& generator : generators_) {
    send_request(generator, RoundRequest{std::move(*input++)});
  }
  wait_for_replies(kReplyTimeout);
  std::vector<RoundOutput> outputs;
  outputs.reserve(inputs.size());
  for (const NodeId& generator : generators_)
    outputs.push_back(std::move(round_outputs_[generator]));
  return outputs;
}

void Coordinator::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  if (!awaited_generators_.contains(from)) {
    if (client_) client_->handle_message(from, message, now);
    return;
  }
  const bool is_reply = dispatch(
      message, [&](StepReply reply) { step_replies_.push_back(std::move(reply)); },
      [](HistoryReceipt) {},
      [&](RoundReply reply) { round_outputs_[from] = std::move(reply.output); });
  if (is_reply) awaited_generators_.erase(from);
}

void Coordinator::handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) {
  const bool is_announcement = dispatch(datagram, [&](const GeneratorAnnouncement& announcement) {
    if (generators_.size() < generator_count_) generators_.insert(announcement.generator);
  });
  if (!is_announcement && client_) client_->handle_datagram(from, datagram, now);
}

void Coordinator::handle_disconnect(const NodeId& peer, MonotonicTime /*now*/) {
  if (!generators_.contains(peer)) return;
  throw std::runtime_error(fmt::format("the generator at {} has failed; see its standard error",
                                       to_string(peer.address)));
}

MonotonicTime Coordinator::poll(MonotonicTime now) {
  return client_ ? client_->poll(now) : MonotonicTime::max();
}

void Coordinator::wait_until(const std::function<bool()>& is_done) {
  while (!is_done()) {
    transport_.run_once(*this, 10ms);
    if (collector_) collector_->poll();
  }
}

void Coordinator::wait_for_replies(Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  wait_until([&] { return awaited_generators_.empty() || get_monotonic_time() >= deadline; });
  if (!awaited_generators_.empty()) {
    throw std::runtime_error(fmt::format("the generator at {} did not answer within {} s",
                                         to_string(awaited_generators_.begin()->address),
                                         timeout / 1s));
  }
}

TrialResult Coordinator::run_step(const StepRequest& request) {
  for (const NodeId& generator : generators_) send_request(generator, request);
  wait_for_replies(request.end - request.start + kReplyTimeout);
  TrialResult result;
  established_flow_count_ = 0;
  for (const StepReply& reply : std::exchange(step_replies_, {})) {
    result.merge(decode_trial_result(reply.result));
    for (const auto& [partition, position] : reply.positions) {
      positions_.at(partition) = position;
    }
    time_ = std::max(time_, reply.last_due_time);
    established_flow_count_ += reply.established_flow_count;
  }
  totals_.merge(result);
  return result;
}

}  // namespace chainkeeper::bench

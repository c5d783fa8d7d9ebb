#include "bench/coordinator.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include <fmt/format.h>

#include "bench/load_generator.h"

namespace chainkeeper::bench {
namespace {

// A generator gives up by itself on a cluster that is silent, so this only covers its own machine.
constexpr Duration kReplyTimeout = 600s;

}  // namespace

void Coordinator::wait_for_generators(std::size_t generator_count, Duration timeout) {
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
  std::size_t index = 0;
  for (const NodeId& generator : generators_) {
    assignment.partitions.assign(order.begin() + index * order.size() / generator_count_,
                                 order.begin() + (index + 1) * order.size() / generator_count_);
    transport_.send_message(generator, assignment);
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

const StoreHistory& Coordinator::read_history(const TrafficModel& model) {
  run_step({StepKind::kTicks, time_, time_});
  call_generators(RecordRequest{}, kReplyTimeout);
  for (const NodeId& generator : std::exchange(generators_, {})) transport_.disconnect(generator);
  generator_count_ = 0;
  partitions_.resize(model.partition_count);
  for (TrafficRecord& record : std::exchange(records_, {})) {
    auto traffic = std::make_unique<PartitionTraffic>(model, std::move(record));
    partitions_[traffic->get_partition()] = std::move(traffic);
  }
  std::vector<StampPosition> positions;
  for (const auto& traffic : partitions_) {
    if (!traffic) {
      throw std::runtime_error(fmt::format("no generator recorded partition {}", positions.size()));
    }
    positions.push_back(traffic->get_position());
  }
  read_final_history(*collector_, positions, std::bind_front(&Coordinator::wait_until, this));
  return collector_->get_history();
}

std::vector<PartitionSource*> Coordinator::get_sources() const {
  std::vector<PartitionSource*> sources;
  sources.reserve(partitions_.size());
  for (const auto& traffic : partitions_) sources.push_back(traffic.get());
  return sources;
}

void Coordinator::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  if (!awaited_generators_.contains(from)) {
    if (client_) client_->handle_message(from, message, now);
    return;
  }
  const bool is_reply = dispatch(
      message, [&](StepReply reply) { step_replies_.push_back(std::move(reply)); },
      [&](RecordReply reply) { std::ranges::move(reply.records, std::back_inserter(records_)); });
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

void Coordinator::call_generators(const auto& request, Duration timeout) {
  for (const NodeId& generator : generators_) transport_.send_message(generator, request);
  awaited_generators_ = generators_;
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  wait_until([&] { return awaited_generators_.empty() || get_monotonic_time() >= deadline; });
  if (!awaited_generators_.empty()) {
    throw std::runtime_error(fmt::format("the generator at {} did not answer within {} s",
                                         to_string(awaited_generators_.begin()->address),
                                         timeout / 1s));
  }
}

TrialResult Coordinator::run_step(const StepRequest& request) {
  call_generators(request, request.end - request.start + kReplyTimeout);
  TrialResult result;
  established_flow_count_ = 0;
  for (const StepReply& reply : std::exchange(step_replies_, {})) {
    result.merge(decode_trial_result(reply.result));
    time_ = std::max(time_, reply.latest_time);
    established_flow_count_ += reply.established_flow_count;
  }
  totals_.merge(result);
  return result;
}

}  // namespace chainkeeper::bench

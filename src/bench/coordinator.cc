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

// Returns the partitions, with those of one replica set and of one leader next to each other.
std::vector<std::uint32_t> order_by_replica_set(const ClusterAccess& access) {
  std::vector<NodeId> first_members(access.layout.partition_count);
  for (const GroupRoute& route : access.routes) {
    if (route.group.is_partition() && !route.members.empty()) {
      first_members[route.group.index] = std::ranges::min(route.members);
    }
  }
  std::vector<std::uint32_t> partitions = order_by_leader(access);
  std::ranges::stable_sort(partitions, {},
                           [&](std::uint32_t index) { return first_members[index]; });
  return partitions;
}

// An edge sends its status, and its queries during an outage, to every store node of its access.
ClusterAccess restrict_access(const ClusterAccess& access, const std::vector<GroupId>& groups) {
  ClusterAccess restricted{access.layout};
  std::set<SocketAddress> addresses;
  for (const GroupRoute& route : access.routes) {
    if (std::ranges::count(groups, route.group) == 0) continue;
    restricted.routes.push_back(route);
    for (const NodeId& member : route.members) addresses.insert(member.address);
  }
  restricted.store_addresses.assign(addresses.begin(), addresses.end());
  return restricted;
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
  const ClusterAccess access = assignment.access;
  std::vector<GroupId> shards = access.layout.list_groups();
  std::erase_if(shards, std::mem_fn(&GroupId::is_partition));
  client_.emplace(transport_, restrict_access(access, shards));
  collector_.emplace(*client_, access.layout);
  collector_->select_groups(std::move(shards));
  const std::vector<std::uint32_t> order = order_by_replica_set(access);
  std::size_t index = 0;
  for (const NodeId& generator : generators_) {
    assignment.partitions.assign(order.begin() + index * order.size() / generator_count_,
                                 order.begin() + (index + 1) * order.size() / generator_count_);
    assignment.access = restrict_access(access, list_partition_groups(assignment.partitions));
    transport_.send_message(generator, assignment);
    ++index;
  }
  run_step({StepKind::kClosedLoop, time_, kOpeningEndTime});
  time_ = std::max(time_, kOpeningEndTime);
}

TrialResult Coordinator::run_trial(const TrialPlan& plan, Duration latency_limit,
                                   bool bypasses_queues) {
  TrialResult result = run_step({StepKind::kOpenLoop, time_, time_ + plan.duration,
                                 static_cast<std::uint64_t>(std::ceil(plan.packets_per_second)),
                                 latency_limit, bypasses_queues});
  result.traffic.duration = std::max(result.traffic.duration, plan.duration);
  return result;
}

void Coordinator::withhold_commits(Duration duration) {
  withheld_milliseconds_ = static_cast<std::uint32_t>(duration / 1ms);
}

void Coordinator::read_partitions() {
  run_step({StepKind::kTicks, time_, time_});
  request_histories();
}

void Coordinator::read_shards() {
  read_final_history(*collector_, /*positions=*/{}, [this](const std::function<bool()>& is_done) {
    wait_until([&] { return is_done() || collector_->awaits_last_events(); });
    while (!is_done()) request_histories();
  });
}

void Coordinator::request_histories() {
  for (const NodeId& generator : generators_) send_request(generator, HistoryRequest{});
  wait_for_replies(kReplyTimeout);
  collector_->set_coverages(std::exchange(coverages_, {}));
}

FindingsReply Coordinator::collect_findings() {
  for (const NodeId& generator : generators_) send_request(generator, FindingsRequest{});
  wait_for_replies(kReplyTimeout);
  return std::exchange(findings_, {});
}

void Coordinator::add_findings(FindingsReply reply) {
  for (auto& [partition, streams] : reply.order_streams) {
    collector_->get_history().partitions.at(partition).order_streams = std::move(streams);
  }
  findings_.observations.merge(reply.observations);
  if (!findings_.lease_violation) findings_.lease_violation = std::move(reply.lease_violation);
  findings_.checked_block_count += reply.checked_block_count;
}

VerificationResult Coordinator::verify_history(
    const ClusterLayout& layout, const LoadedChain& chain,
    const std::function<void(std::uint64_t)>& report_progress) {
  return coordinate_verification(layout, std::array{&chain}, collector_->get_history(),
                                 generators_.size(), std::bind_front(&Coordinator::run_round, this),
                                 report_progress);
}

void Coordinator::disconnect_generators() {
  for (const NodeId& generator : std::exchange(generators_, {})) transport_.disconnect(generator);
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
      [&](const HistoryReply& reply) {
        for (const auto& [shard, coverage] : reply.coverages) coverages_[shard].merge(coverage);
      },
      [&](FindingsReply reply) { add_findings(std::move(reply)); },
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
    if (const auto milliseconds = withheld_milliseconds_.exchange(std::nullopt)) {
      for (const NodeId& generator : generators_) {
        transport_.send_message(generator, CommitWithholding{*milliseconds * 1ms});
      }
    }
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
    time_ = std::max(time_, reply.last_due_time);
    established_flow_count_ += reply.established_flow_count;
  }
  totals_.merge(result);
  return result;
}

}  // namespace chainkeeper::bench

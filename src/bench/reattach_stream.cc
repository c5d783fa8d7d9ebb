#include "bench/reattach_stream.h"

#include "packet/headers.h"

namespace chainkeeper::bench {
namespace {

// A subscriber's flows have the shares of the new flows of `mobile`, without HTTP.
constexpr std::uint32_t kDnsFlowsPerReturn = 4;
constexpr std::uint32_t kQuicFlowsPerReturn = 6;

FlowProtocol get_returning_protocol(std::uint32_t flow_index) {
  if (flow_index < kDnsFlowsPerReturn) return FlowProtocol::kDns;
  return flow_index < kDnsFlowsPerReturn + kQuicFlowsPerReturn ? FlowProtocol::kQuic
                                                               : FlowProtocol::kTls;
}

}  // namespace

ReattachStream::ReattachStream(const TrafficModel& model, std::uint32_t partition,
                               std::deque<Translation> translations)
    : model_(model),
      subscribers_(model.population.get_hosts(partition).returning_subscribers),
      random_(mix_hash(model.options.seed, partition), kReattachStream),
      train_(model),
      translations_(std::move(translations)) {
  if (!subscribers_.empty()) planner_.emplace(model, std::span<Flow>(), train_, random_);
}

std::optional<ReattachStream::DueStep> ReattachStream::choose_step(const OverloadPlan& plan,
                                                                   Duration offset,
                                                                   std::size_t started_count) {
  if (!train_.is_empty()) return DueStep{Step::kContinue, train_due_offset_};
  const auto get_return_offset = [&](std::size_t subscriber) {
    return plan.get_return_offset(subscribers_[subscriber].rank,
                                  model_.options.returning_subscriber_count);
  };
  skip_refused_flows();
  if (answered_count_ < translations_.size()) {
    return DueStep{Step::kHandshake, train_due_offset_ = offset};
  }
  if (const std::size_t next = opened_count_ / kFlowsPerReturningSubscriber; next < started_count) {
    return DueStep{Step::kOpen, get_return_offset(next)};
  }
  if (open_connections_.empty()) return std::nullopt;
  train_due_offset_ = get_return_offset(open_connections_.front().subscriber) + *plan.flow_lifetime;
  if (train_due_offset_ > offset) return std::nullopt;
  return DueStep{Step::kClose, train_due_offset_};
}

Record ReattachStream::write_step(Step step, MutableByteView buffer) {
  if (step != Step::kContinue) train_.clear();
  if (step == Step::kOpen) plan_open();
  if (step == Step::kHandshake) plan_handshake();
  if (step == Step::kClose) plan_close();
  const PacketSpec& spec = train_.take_packet();
  write_packet(spec, model_.payloads, buffer.data());
  return {get_record_kind(spec.direction), {}, buffer.first(spec.ip_byte_count)};
}

// Nothing answers a first packet that was dropped.
void ReattachStream::skip_refused_flows() {
  while (!unanswered_flows_.empty() && answered_count_ < translations_.size() &&
         translations_[answered_count_].port == 0) {
    unanswered_flows_.pop_front();
    ++answered_count_;
  }
}

void ReattachStream::plan_open() {
  constexpr std::uint32_t kPortsPerFlow = 900;
  const std::uint32_t flow_index = opened_count_ % kFlowsPerReturningSubscriber;
  Flow flow{.subscriber_index = subscribers_[opened_count_++ / kFlowsPerReturningSubscriber].index,
            .remote_index = random_.generate_between(kFirstServerIndex, kRemoteHostCount - 1),
            .local_port = static_cast<std::uint16_t>(32768 + flow_index * kPortsPerFlow +
                                                     random_.generate_below(kPortsPerFlow)),
            .remote_port = 443,
            .protocol = get_returning_protocol(flow_index)};
  flow.get_next_sequence(Direction::kOutbound) = random_.generate();
  flow.get_next_sequence(Direction::kInbound) = flow.get_initial_inbound_sequence();
  planner_->plan_first_packet(flow);
  unanswered_flows_.push_back(flow);
}

void ReattachStream::plan_handshake() {
  skip_refused_flows();
  Flow flow = unanswered_flows_.front();
  unanswered_flows_.pop_front();
  const auto subscriber =
      static_cast<std::uint32_t>(answered_count_ / kFlowsPerReturningSubscriber);
  const Translation translation = translations_[answered_count_++];
  flow.public_address = translation.address;
  flow.public_port = translation.port;
  if (flow.is_tcp) {
    train_.add_segment(flow, Direction::kInbound, kTcpSyn | kTcpAck);
    train_.add_segment(flow, Direction::kOutbound, kTcpAck);
  }
  planner_->plan_handshake(flow);
  ++established_count_;
  if (flow.is_tcp) open_connections_.push_back({flow, subscriber});
}

void ReattachStream::plan_close() {
  train_.add_close(open_connections_.front().flow);
  open_connections_.pop_front();
}

}  // namespace chainkeeper::bench

#include "bench/packet_stream.h"

#include <algorithm>
#include <cmath>

#include "base/monotonic_time.h"
#include "bench/generated_rules.h"
#include "packet/headers.h"

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

constexpr Direction kOutbound = Direction::kOutbound;
constexpr Direction kInbound = Direction::kInbound;

// Longer than a failover, and much shorter than the scan detector's attempt timeout.
constexpr Duration kHandshakeDelay = 300ms;
constexpr Duration kOpeningDuration = 1s;
// With the live clock the opening takes as long as the cluster needs, which stretches this delay.
constexpr Duration kLiveOpeningHandshakeDelay = 2ms;
constexpr Duration kMappingRefreshInterval = 30s;
constexpr Duration kRemoteScannerLifetime = 60s;
constexpr std::uint32_t kProbesPerScanner = 1000;
constexpr std::uint32_t kPacketsPerConnection = 7;
constexpr std::uint16_t kRequestBytes = 200;
constexpr std::uint16_t kResponseBytes = 400;
constexpr std::uint16_t kHttpsPort = 443;
constexpr std::uint16_t kIpsecPort = 4500;
constexpr std::array<std::uint16_t, 4> kScannedPorts{22, 23, 445, 873};  // Below any NAT mapping.

// At a low rate the throttled subscribers stay within their limit; this bounds their share.
constexpr double kMaxThrottledPacketShare = 2 * kOverLimitPacketShare;

// A table entry ends its flow after each train with the probability kMaxEndProbability * u^5, for a
// uniform u. The flow sizes then have a Pareto tail with index 1.2, and since each entry is
// memoryless, the rate of new flows is stationary from the first packet on.
constexpr double kEndProbabilityExponent = 5;
constexpr double kMeanTrainLength = (1 + kMaxTrainLength) / 2.0;
constexpr double kControlPacketsPerFlow = 6 * kTcpFlowShare + 2 * (1 - kTcpFlowShare);
constexpr double kTrainsPerFlow =
    (kPacketsPerNewFlow * (1 - kOverLimitPacketShare) - kControlPacketsPerFlow) / kMeanTrainLength;
constexpr double kMaxEndProbability = (kEndProbabilityExponent + 1) / kTrainsPerFlow;

}  // namespace

Translation read_translation(const Outcome& outcome) {
  const std::size_t header_byte_count = ipv4::get_header_byte_count(outcome.packet);
  if (header_byte_count == 0 || outcome.packet.size() < header_byte_count + udp::kHeaderBytes) {
    return {};
  }
  return {load_big_endian32(outcome.packet.data() + ipv4::kSourceOffset),
          load_big_endian16(outcome.packet.data() + header_byte_count)};
}

StreamCounters& StreamCounters::operator+=(const StreamCounters& other) {
  packet_count += other.packet_count;
  byte_count += other.byte_count;
  new_flow_count += other.new_flow_count;
  probe_count += other.probe_count;
  over_limit_count += other.over_limit_count;
  signature_count += other.signature_count;
  signature_after_gap_count += other.signature_after_gap_count;
  return *this;
}

StreamCounters StreamCounters::operator-(const StreamCounters& other) const {
  return {packet_count - other.packet_count,
          byte_count - other.byte_count,
          new_flow_count - other.new_flow_count,
          probe_count - other.probe_count,
          over_limit_count - other.over_limit_count,
          signature_count - other.signature_count,
          signature_after_gap_count - other.signature_after_gap_count};
}

PacketStream::PacketStream(const TrafficModel& model, std::uint32_t partition,
                           bool learns_translations, std::deque<Translation> translations)
    : model_(model),
      hosts_(model.population.get_hosts(partition)),
      learns_translations_(learns_translations),
      random_(model.options.seed, kFirstPartitionStream + partition),
      train_(model),
      throttled_subscribers_(hosts_.throttled_subscribers.size(),
                             {TokenBucket(kThrottledLimit, kStartTime), kStartTime}),
      translations_(std::move(translations)) {
  flows_.reserve(hosts_.flow_count + hosts_.throttled_subscribers.size());
  add_flows(hosts_.subscribers);
  add_flows(hosts_.throttled_subscribers);
  for (std::uint32_t& index : upcoming_indexes_) index = random_.generate_below(hosts_.flow_count);
  // Random phases keep the totals right when each partition sends only a few.
  inbound_probe_credit_ = random_.generate_fraction();
  next_signature_packet_count_ = random_.generate_below(kPacketsPerSignature);
  // An opening takes at most 4 packets and its share of probes; the rest is slack.
  double packet_count = (5 + hosts_.outbound_probe_ratio) * flows_.size() + 100;
  if (model.mobile_content) {
    mobile_planner_.emplace(model, std::span(flows_).first(hosts_.flow_count), train_, random_);
    // For the handshakes, and for the bulk flows in the half second after them.
    packet_count = 4 * packet_count + 10'000;
  }
  set_interval(kStartTime, packet_count / to_seconds(kOpeningDuration));
}

void PacketStream::add_flows(const std::vector<Subscriber>& subscribers) {
  for (const Subscriber& subscriber : subscribers) {
    for (std::uint32_t count = 0; count < subscriber.flow_count; ++count) {
      const double probability =
          kMaxEndProbability * std::pow(random_.generate_fraction(), kEndProbabilityExponent);
      flows_.push_back(
          {.subscriber_index = subscriber.index,
           .end_probability = static_cast<std::uint16_t>(std::lround(probability * 0x1p16)),
           .is_ipv6 = subscriber.is_ipv6});
    }
  }
}

void PacketStream::set_rate(Time start, double packets_per_second) {
  if (is_opening_) {
    opening_counters_ = counters_;
    if (mobile_planner_) mobile_planner_->finish_opening();
    next_signature_packet_count_ += counters_.packet_count;
  }
  is_opening_ = false;
  set_interval(start, packets_per_second * static_cast<double>(hosts_.flow_count) /
                          static_cast<double>(model_.options.flow_count));
}

void PacketStream::set_interval(Time start, double partition_packets_per_second) {
  constexpr double kMaxIntervalNs = 1e15;
  interval_ns_ = std::min(1e9 / std::max(partition_packets_per_second, 1e-9), kMaxIntervalNs);
  // The random phase keeps the partitions from sending in lockstep.
  rate_start_ =
      start + Duration{static_cast<std::int64_t>(random_.generate_fraction() * interval_ns_)};
  next_time_ = flows_.empty() ? kNever : rate_start_;
  position_ = 0;
  next_connection_position_ = 0;
}

std::optional<Time> PacketStream::take_next(Time end) {
  if (next_time_ >= end || (train_.is_empty() && !plan_next_train(end))) return std::nullopt;
  const Time time = next_time_;
  count_packet(train_.take_packet());
  advance_time();
  return time;
}

bool PacketStream::is_drop_expected() const {
  return accounting_.last_packet_counter == &counters_.probe_count ||
         (accounting_.inbound_bucket != nullptr && get_written_packet().direction == kInbound);
}

std::uint64_t PacketStream::count_due_packets(Time end) const {
  if (next_time_ >= end) return 0;
  return static_cast<std::uint64_t>(std::ceil((end - next_time_).count() / interval_ns_));
}

std::uint64_t PacketStream::count_established_flows() const {
  return std::ranges::count_if(flows_, &Flow::is_established);
}

void PacketStream::record_gap(std::uint64_t remote_address) {
  if (remote_hosts_with_gaps_.insert(remote_address).second)
    counters_.signature_after_gap_count += remote_hosts_with_signatures_.count(remote_address);
}

void PacketStream::record_signature(const PacketSpec& spec) {
  remote_hosts_with_signatures_.insert(get_remote_address(spec));
  counters_.signature_after_gap_count += remote_hosts_with_gaps_.count(get_remote_address(spec));
}

// Skips the send times at which there is nothing to send.
bool PacketStream::plan_next_train(Time end) {
  train_.clear();
  accounting_ = {};
  while (next_time_ < end && plan_train()) {
    if (!train_.is_empty()) return true;
    advance_time();
  }
  return false;
}

// Returns false, and changes nothing, if a translation is missing.
bool PacketStream::plan_train() {
  const Workload workload = model_.options.workload;
  const bool is_handshake_due = !successors_.empty() && successors_.front().due_time <= next_time_;
  const bool lacks_translation = is_handshake_due && needs_translation(successors_.front().flow) &&
                                 used_translation_count_ == translations_.size();
  // New connections come first, or they would bunch up behind the handshakes.
  if (workload == Workload::kConnections && !is_opening_ &&
      position_ >= next_connection_position_) {
    next_connection_position_ += kPacketsPerConnection;
    plan_new_flow(choose_flow_index());
  } else if (is_handshake_due && !lacks_translation) {
    plan_handshake();
  } else if (lacks_translation && (is_opening_ || !defers_handshakes_)) {
    return false;
  } else if (outbound_probe_credit_ >= 1) {
    plan_outbound_probe();
  } else if (inbound_probe_credit_ >= 1) {
    plan_inbound_probe();
  } else if (is_opening_) {
    plan_opening();
  } else if (is_throttled_train_due()) {
    plan_throttled_train();
  } else if (mobile_planner_) {
    plan_mobile_train(*mobile_planner_);
  } else if (has_data_trains(workload)) {
    plan_data_train();
  } else if (workload == Workload::kShared) {
    plan_inbound_attempt(choose_flow_index());
  }
  return true;
}

std::uint32_t PacketStream::choose_flow_index() {
  const std::uint32_t later_index = random_.generate_below(hosts_.flow_count);
  // Half of the upcoming flows at once, so that their page walks overlap.
  const std::size_t half_count = upcoming_indexes_.size() / 2;
  if (chosen_count_ % half_count == 0) {
    const std::size_t first = (chosen_count_ + half_count) % upcoming_indexes_.size();
    for (const std::uint32_t index : std::span(upcoming_indexes_).subspan(first, half_count)) {
      __builtin_prefetch(&flows_[index], /*rw=*/1);
    }
  }
  return std::exchange(upcoming_indexes_[chosen_count_++ % upcoming_indexes_.size()], later_index);
}

// Returns a new TCP flow of the same subscriber, as yet untranslated.
Flow PacketStream::make_flow(const Flow& predecessor) {
  Flow flow{.subscriber_index = predecessor.subscriber_index,
            .remote_index = random_.generate_between(kFirstServerIndex, kRemoteHostCount - 1),
            .public_address = model_.population.get_subscriber_ipv4(predecessor.subscriber_index),
            .local_port = static_cast<std::uint16_t>(random_.generate_between(32768, 60999)),
            .remote_port = kHttpsPort,
            .end_probability = predecessor.end_probability,
            .is_tcp = true,
            .is_ipv6 = predecessor.is_ipv6,
            .protocol = predecessor.protocol,
            .is_reserved = predecessor.is_reserved};
  flow.public_port = flow.local_port;
  flow.get_next_sequence(kOutbound) = random_.generate();
  flow.get_next_sequence(kInbound) = flow.get_initial_inbound_sequence();
  return flow;
}

void PacketStream::plan_opening() {
  if (mobile_planner_ && opened_count_ == flows_.size() && successors_.empty()) {
    mobile_planner_->plan_bulk_opening();
  }
  if (opened_count_ == flows_.size() ||
      next_time_ < kStartTime + kOpeningDuration * opened_count_ / flows_.size()) {
    return;
  }
  const std::uint32_t flow_index = opened_count_++;
  if (model_.options.workload != Workload::kShared) {
    plan_new_flow(flow_index);
    return;
  }
  Flow& flow = flows_[flow_index];
  flow = make_flow(flow);
  flow.remote_index = model_.population.choose_source(random_);
  std::swap(flow.local_port, flow.remote_port);
  flow.public_port = flow.local_port;
  flow.is_established = true;
  plan_inbound_attempt(flow_index);
}

void PacketStream::plan_new_flow(std::uint32_t flow_index, bool is_dns) {
  Flow flow = make_flow(flows_[flow_index]);
  if (is_dns) flow.protocol = FlowProtocol::kDns;
  if (has_data_trains(model_.options.workload)) {
    flow.is_tcp = flow_index < hosts_.flow_count && random_.generate_fraction() < kTcpFlowShare;
  }
  if (needs_translation(flow) && requested_translation_count_++ >= translations_.size()) {
    awaited_indexes_.push_back(counters_.packet_count + train_.get_size());
  }
  if (mobile_planner_ && flow.protocol != FlowProtocol::kRandomBytes) {
    mobile_planner_->plan_first_packet(flow);
  } else if (flow.is_tcp) {
    train_.add_segment(flow, kOutbound, kTcpSyn);
  } else {
    if (mobile_planner_) flow.remote_port = kIpsecPort;
    add_data(flow, kOutbound, kRequestBytes);
  }
  const bool is_stretched = is_opening_ && runs_as_deployed(model_.options.workload);
  const Duration delay = is_stretched ? kLiveOpeningHandshakeDelay : kHandshakeDelay;
  successors_.push_back({flow, next_time_ + delay, flow_index});
  accounting_.last_packet_counter = &counters_.new_flow_count;
  outbound_probe_credit_ += hosts_.outbound_probe_ratio;
  inbound_probe_credit_ += hosts_.inbound_probe_ratio;
}

void PacketStream::plan_handshake() {
  auto [successor, due_time, flow_index] = successors_.front();
  successors_.pop_front();
  if (!successors_.empty()) __builtin_prefetch(&flows_[successors_.front().flow_index], /*rw=*/1);
  if (needs_translation(successor)) {
    const Translation translation = translations_[used_translation_count_++];
    if (translation.port == 0) return;
    successor.public_address = translation.address;
    successor.public_port = translation.port;
  }
  if (mobile_planner_ && successor.protocol == FlowProtocol::kDns) {
    return mobile_planner_->plan_handshake(successor);
  }
  Flow& flow = flows_[flow_index];
  if (flow.is_established && flow.is_tcp) train_.add_close(flow);
  flow = successor;
  flow.is_established = true;
  if (flow_index >= hosts_.flow_count) {
    accounting_.inbound_bucket =
        &throttled_subscribers_[flow_index - hosts_.flow_count].inbound_bucket;
  }
  if (mobile_planner_ && flow.protocol == FlowProtocol::kQuic) {
    return mobile_planner_->plan_handshake(flow);
  }
  if (!flow.is_tcp) {
    add_data(flow, kInbound, kRequestBytes);
    return;
  }
  train_.add_segment(flow, kInbound, kTcpSyn | kTcpAck);
  if (model_.options.workload == Workload::kConnections) {
    add_data(flow, kOutbound, kRequestBytes);
    add_data(flow, kInbound, kResponseBytes);
  } else {
    train_.add_segment(flow, kOutbound, kTcpAck);
  }
  if (mobile_planner_) mobile_planner_->plan_handshake(flow);
}

void PacketStream::plan_data_train() {
  const std::uint32_t flow_index = choose_flow_index();
  Flow& flow = flows_[flow_index];
  if (!flow.is_established) {
    plan_new_flow(flow_index);
    return;
  }
  if (counters_.packet_count >= next_signature_packet_count_ && plan_signature(flow)) return;
  const std::uint64_t train_bits = random_.generate();
  for (std::uint32_t count = 0; count <= train_bits % kMaxTrainLength; ++count) {
    const std::uint64_t bits = random_.generate();
    train_.add_data(flow, model_.shapes[(bits >> 32U) % model_.shapes.size()],
                    PayloadPool::choose_offset(bits));
  }
  if (train_bits >> 48U < flow.end_probability &&
      !(model_.options.keeps_translated_flows && needs_translation(flow))) {
    plan_new_flow(flow_index);
  }
}

void PacketStream::plan_mobile_train(MobilePlanner& planner) {
  const StreamCounters sent = counters_ - opening_counters_;
  const bool needs_new_flow = sent.new_flow_count * kPacketsPerNewFlow < sent.packet_count;
  if (!needs_new_flow && planner.plan_due_train(sent.byte_count)) return;
  // A DNS query also takes the turn if a very small table has no suitable flow.
  constexpr int kMaxChoiceCount = 8;
  const bool is_dns = needs_new_flow && random_.generate_fraction() < kDnsFlowShare;
  for (int count = 0; count < kMaxChoiceCount && !is_dns; ++count) {
    const std::uint32_t flow_index = choose_flow_index();
    Flow& flow = flows_[flow_index];
    const bool is_http = flow.protocol == FlowProtocol::kHttp;
    if (flow.is_reserved) continue;
    if (needs_new_flow || !flow.is_established) {
      if (model_.options.keeps_translated_flows && needs_translation(flow)) continue;
      plan_new_flow(flow_index);
      flow.is_reserved = is_http;  // Its close must not cut a transfer short.
      return;
    }
    if (is_http) continue;
    if (counters_.packet_count >= next_signature_packet_count_ && plan_signature(flow)) return;
    return planner.plan_ciphertext(flow);
  }
  const std::uint32_t flow_index = choose_flow_index();
  if (model_.options.keeps_translated_flows && needs_translation(flows_[flow_index])) {
    planner.plan_due_train(UINT64_MAX);
  } else {
    plan_new_flow(flow_index, /*is_dns=*/true);
  }
}

// Plans two segments that each carry half of a signature, if the IDS will inspect them.
bool PacketStream::plan_signature(Flow& flow) {
  constexpr PacketShape kShape{kInbound, kFullPacketBytes};
  const std::uint32_t byte_count = train_.get_payload_byte_count(flow, kShape);
  const std::uint32_t stream_offset =
      flow.get_next_sequence(kInbound) - flow.get_initial_inbound_sequence();
  if (!flow.is_tcp || byte_count < kPlantedSignatureBytes ||
      stream_offset > kStreamDepthBytes - 2 * byte_count ||
      (mobile_planner_ && (stream_offset > kStreamDepthBytes / 2 ||
                           !mobile_planner_->plan_record_start(flow, 2 * byte_count)))) {
    return false;
  }
  const std::uint32_t middle =
      PayloadPool::get_signature_middle(random_.generate_below(kPlantedRuleCount));
  train_.add_data(flow, kShape, middle - byte_count);
  train_.add_data(flow, kShape, middle);
  accounting_.last_packet_counter = &counters_.signature_count;
  next_signature_packet_count_ += kPacketsPerSignature;
  return true;
}

bool PacketStream::is_throttled_train_due() const {
  const auto packet_count =
      static_cast<double>(counters_.packet_count - opening_counters_.packet_count);
  return static_cast<double>(counters_.over_limit_count) < kOverLimitPacketShare * packet_count &&
         static_cast<double>(throttled_packet_count_) < kMaxThrottledPacketShare * packet_count &&
         !throttled_subscribers_.empty();
}

// A UDP download that ignores loss. Its uplink stays within the limit.
void PacketStream::plan_throttled_train() {
  const std::uint32_t subscriber_index = random_.generate_below(throttled_subscribers_.size());
  const std::uint32_t length = random_.generate_between(1, kMaxTrainLength);
  throttled_packet_count_ += length;
  ThrottledSubscriber& subscriber = throttled_subscribers_[subscriber_index];
  Flow& flow = flows_[hosts_.flow_count + subscriber_index];
  if (!flow.is_established) return;
  if (next_time_ >= subscriber.refresh_time) {
    subscriber.refresh_time = next_time_ + kMappingRefreshInterval;
    add_data(flow, kOutbound, kRequestBytes);
  }
  while (train_.get_size() < length) add_data(flow, kInbound, kFullPacketBytes);
  accounting_.inbound_bucket = &subscriber.inbound_bucket;
}

// Nothing answers a probe.
void PacketStream::plan_outbound_probe() {
  outbound_probe_credit_ -= 1;
  const Subscriber& scanner =
      hosts_.scanners[outbound_probe_count_++ / kProbesPerScanner % hosts_.scanners.size()];
  Flow flow = make_flow({.subscriber_index = scanner.index, .is_ipv6 = scanner.is_ipv6});
  flow.remote_port = kScannedPorts[random_.generate_below(kScannedPorts.size())];
  train_.add_segment(flow, kOutbound, kTcpSyn);
  accounting_.last_packet_counter = &counters_.probe_count;
}

// The scanner depends only on the time, so it sweeps the addresses of all partitions at once.
void PacketStream::plan_inbound_probe() {
  inbound_probe_credit_ -= 1;
  Flow flow = make_flow({});
  flow.remote_index = 1 + (next_time_ - kStartTime) / kRemoteScannerLifetime;
  flow.remote_port = flow.local_port;
  flow.public_address =
      hosts_.public_addresses[random_.generate_below(hosts_.public_addresses.size())];
  flow.public_port = kScannedPorts[random_.generate_below(kScannedPorts.size())];
  train_.add_segment(flow, kInbound, kTcpSyn);
  accounting_.last_packet_counter = &counters_.probe_count;
}

// The new initial sequence number makes it a new connection on the same ports.
void PacketStream::plan_inbound_attempt(std::uint32_t flow_index) {
  Flow& flow = flows_[flow_index];
  train_.add_segment(flow, kInbound, kTcpSyn);
  train_.add_segment(flow, kOutbound, kTcpSyn | kTcpAck);
  accounting_.last_packet_counter = &counters_.new_flow_count;
}

void PacketStream::add_data(Flow& flow, Direction direction, std::uint16_t ip_byte_count) {
  train_.add_data(flow, {direction, ip_byte_count}, PayloadPool::choose_offset(random_.generate()));
}

}  // namespace chainkeeper::bench

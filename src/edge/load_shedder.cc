#include "edge/load_shedder.h"

#include <algorithm>
#include <utility>

#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t kMeanSampleInterval = 64;
constexpr std::uint32_t kMaxExpectedReplyCount = 15;
// A flow is sparse if it had no packet in this interval or in the previous one.
constexpr Duration kFlowTickDuration = 50ms;

// Load up to this multiple of a subscriber's baseline has not caused the overload, and has this
// weight. So those who raised their load are shed first, and then the heaviest.
constexpr float kBaselineFactor = 2;
constexpr float kBaselineWeight = 1.0F / 32;

// The first packets of flows may use one part in this many of a CPU, whatever their rank.
constexpr float kReserveDivisor = 200;
constexpr Duration kReserveBurstDuration = 1s;

std::uint32_t get_endpoint_tag(std::uint64_t hash) { return hash >> 36U; }
std::uint16_t get_flow_tag(std::uint64_t hash) { return hash >> 49U; }

// Returns whether `received` is inbound, and names a local endpoint.
bool has_destination_port(const Packet& received) {
  return !received.is_outbound() && received.has_ports;
}

void update_mean_cost(std::uint16_t& mean_microseconds, Duration cost) {
  mean_microseconds = std::min<std::int64_t>((mean_microseconds + cost / 1us) / 2, UINT16_MAX);
}

void enter_episode(SubscriberLoad& load, const OverloadController& controller) {
  if (std::exchange(load.episode, controller.get_episode()) != controller.get_episode()) {
    load.recent_cost = 0;
    load.sparse_costs = {};
  }
}

float get_baseline_load(const SubscriberLoad& load, const OverloadController& controller) {
  return load.baseline_cost / controller.get_baseline_seconds();
}

// Load that the partition has carried without congestion is not the cause of a later overload, even
// if it is new. So the baseline is at least the average of the shorter period.
void charge_without_congestion(SubscriberLoad& load, const OverloadController& controller,
                               float cost) {
  load.uncongested_cost += cost;
  const float recent_load = load.uncongested_cost / to_seconds(SubscriberLoad::kRecentPeriod);
  load.baseline_cost =
      std::max(load.baseline_cost + cost, recent_load * controller.get_baseline_seconds());
}

void charge_in_episode(SubscriberLoad& load, const OverloadController& controller, float cost) {
  load.recent_cost += cost;
  // While packets are shed, traffic sustains a baseline but does not raise it.
  const float sustaining_share =
      get_baseline_load(load, controller) * controller.get_recent_seconds() / load.recent_cost;
  load.baseline_cost += controller.is_shedding() ? cost * std::min(sustaining_share, 1.0F) : cost;
}

}  // namespace

bool LoadShedder::admit_packet(std::uint32_t partition, const Record& record, MonotonicTime now) {
  OverloadController& controller = controllers_[partition];
  float cost = to_microseconds(estimate_base_cost(record));
  Packet packet;
  if (parse_packet(record.body, get_direction(record.kind), packet) != ParseError::kNone) {
    const bool is_admitted =
        controller.admit_packet(cost, /*subscriber_load=*/0, generate_random());
    if (is_admitted) controller.record_admission(cost);
    return is_admitted;
  }
  Endpoint* endpoint = find_destination(packet);
  SubscriberLoad* load = find_load(packet, endpoint, controller, now);
  const bool may_be_reply =
      is_new_flow(packet) && (packet.tcp_flags & (kTcpSyn | kTcpAck)) != kTcpSyn;
  const bool is_sparse = visit_sparse_flow(packet, now);
  float recent_load = 0;
  float usual_load = 0;
  if (load != nullptr) {
    cost +=
        static_cast<float>(is_sparse ? load->mean_sparse_reported_cost : load->mean_reported_cost);
    float recent_cost = load->recent_cost;
    // Connection attempts and their replies do not pay for their subscriber's downloads, whichever
    // edge has carried the attempt.
    if (is_sparse) {
      float& sparse_cost = load->sparse_costs[static_cast<std::size_t>(packet.direction)];
      recent_cost = std::min(recent_cost, sparse_cost);
      sparse_cost += cost;
    }
    recent_load = recent_cost / controller.get_recent_seconds();
    usual_load = std::min(recent_load, kBaselineFactor * get_baseline_load(*load, controller));
  }
  bool is_admitted = controller.admit_packet(cost, recent_load - (1 - kBaselineWeight) * usual_load,
                                             generate_random());
  // A surge is shed only from those who cause it.
  is_admitted |= !controller.has_measured_capacity() && recent_load == usual_load;
  if (is_sparse && endpoint != nullptr && endpoint->expected_reply_count > 0) {
    --endpoint->expected_reply_count;
    is_admitted = true;
  }
  // The attempt may have passed another edge.
  if (!is_admitted && may_be_reply) is_admitted = take_reserve(partition, cost, now);
  if (is_admitted) controller.record_admission(cost);
  // An admitted packet is charged with its outcome, which has its actual cost.
  if (!is_admitted && load != nullptr) charge_in_episode(*load, controller, cost);
  return is_admitted;
}

// Returns the load by which `received` is ranked, or null if it has none. That is the heaviest of
// those that learn_endpoint or learn_drop may charge with its outcome.
SubscriberLoad* LoadShedder::find_load(const Packet& received, const Endpoint* endpoint,
                                       const OverloadController& controller, MonotonicTime now) {
  SubscriberLoad* heaviest = nullptr;
  const auto compare_load = [&](SubscriberHash subscriber) {
    SubscriberLoad* load = loads_.find(subscriber, now);
    if (load == nullptr) return;
    enter_episode(*load, controller);
    if (heaviest == nullptr || load->recent_cost > heaviest->recent_cost) heaviest = load;
  };
  compare_load(identify_subscriber(received, endpoint));
  if (!has_destination_port(received)) return heaviest;
  if (!was_flow_forwarded(received)) {
    compare_load(hash_host(received, HostAccount::kUnknownPorts));
    if (is_port_unmapped(received)) compare_load(hash_host(received, HostAccount::kUnmappedPorts));
  } else if (endpoint == nullptr && is_port_unmapped(received)) {
    compare_load(hash_host(received, HostAccount::kDroppedFlows));
  }
  return heaviest;
}

// Records the packet, and returns whether its flow was sparse in its direction.
bool LoadShedder::visit_sparse_flow(const Packet& packet, MonotonicTime now) {
  const std::uint64_t hash = hash_directed_flow(packet);
  const auto tick = static_cast<std::uint16_t>(now.time_since_epoch() / kFlowTickDuration);
  FlowVisit& visit = flow_visits_[hash % kFlowVisitCount];
  const bool is_sparse =
      visit.tag != get_flow_tag(hash) || static_cast<std::uint16_t>(tick - visit.tick) > 1;
  visit = {get_flow_tag(hash), is_sparse, tick};
  return is_sparse;
}

bool LoadShedder::is_new_flow(const Packet& packet) const {
  const std::uint64_t hash = hash_directed_flow(packet);
  return flow_visits_[hash % kFlowVisitCount].tag != get_flow_tag(hash);
}

// Returns false if the partition's token bucket lacks `cost`.
bool LoadShedder::take_reserve(std::uint32_t partition, float cost, MonotonicTime now) {
  const MonotonicTime full_time =
      std::max(reserve_full_times_[partition], now) +
      std::chrono::duration_cast<Duration>(cost * kReserveDivisor * 1us);
  if (full_time > now + kReserveBurstDuration) return false;
  reserve_full_times_[partition] = full_time;
  return true;
}

// Returns the result of the last visit_sparse_flow for that flow, or false if it is unknown.
bool LoadShedder::was_flow_sparse(const Packet& packet) const {
  const std::uint64_t hash = hash_directed_flow(packet);
  const FlowVisit& visit = flow_visits_[hash % kFlowVisitCount];
  return visit.tag == get_flow_tag(hash) && visit.is_sparse;
}

std::uint64_t LoadShedder::hash_directed_flow(const Packet& packet) const {
  return hash_value(packet.flow, seed_ + static_cast<std::uint64_t>(packet.direction));
}

// Returns whether `record` is a valid packet.
bool LoadShedder::begin_sample(const Record& record) {
  // A fixed interval could resonate with periodic traffic.
  if (sample_countdown_ == 0) {
    sample_countdown_ = 1 + generate_random() % (2 * kMeanSampleInterval - 1);
  }
  return is_packet(record.kind) &&
         parse_packet(record.body, get_direction(record.kind), sample_) == ParseError::kNone;
}

void LoadShedder::charge_sample(const OverloadController& controller, const Outcome& outcome,
                                Duration cost, MonotonicTime now) {
  Packet forwarded;
  const bool is_forwarded =
      parse_packet(outcome.packet, sample_.direction, forwarded) == ParseError::kNone;
  SubscriberLoad& load = loads_.find_or_insert(
      is_forwarded ? learn_endpoint(sample_, forwarded) : learn_drop(sample_), now);
  update_mean_cost(load.mean_reported_cost, outcome.reported_cost);
  if (controller.is_congested()) {
    if (was_flow_sparse(sample_))
      update_mean_cost(load.mean_sparse_reported_cost, outcome.reported_cost);
    enter_episode(load, controller);
    charge_in_episode(load, controller, to_microseconds(cost));
  } else {
    charge_without_congestion(load, controller, to_microseconds(kMeanSampleInterval * cost));
  }
}

SubscriberHash LoadShedder::learn_endpoint(const Packet& received, const Packet& forwarded) {
  const bool is_outbound = received.is_outbound();
  const std::uint64_t hash = hash_endpoint((is_outbound ? forwarded : received).flow);
  const SubscriberHash subscriber =
      identify_subscriber(is_outbound ? received : forwarded, /*endpoint=*/nullptr);
  if (!received.has_ports) return subscriber;
  Endpoint& endpoint = endpoints_[hash % kEndpointCount];
  if (endpoint.tag != get_endpoint_tag(hash)) endpoint = {.tag = get_endpoint_tag(hash)};
  endpoint.subscriber = subscriber;
  const bool may_be_attempt =
      is_outbound && (received.protocol != kTcp || (received.tcp_flags & kTcpSyn) != 0);
  if (may_be_attempt && endpoint.expected_reply_count < kMaxExpectedReplyCount) {
    ++endpoint.expected_reply_count;
  }
  return subscriber;
}

SubscriberHash LoadShedder::learn_drop(const Packet& received) {
  if (!has_destination_port(received)) return identify_subscriber(received, /*endpoint=*/nullptr);
  const bool was_forwarded = was_flow_forwarded(received);
  const Endpoint* endpoint = find_destination(received);
  if (was_forwarded && endpoint != nullptr) return endpoint->subscriber;
  const bool was_unmapped = is_port_unmapped(received);
  const std::uint64_t hash = hash_endpoint(received.flow);
  unmapped_tags_[hash % kEndpointCount] = get_endpoint_tag(hash);
  if (was_forwarded) return hash_host(received, HostAccount::kDroppedFlows);
  return hash_host(received,
                   was_unmapped ? HostAccount::kUnmappedPorts : HostAccount::kUnknownPorts);
}

bool LoadShedder::is_port_unmapped(const Packet& received) const {
  const std::uint64_t hash = hash_endpoint(received.flow);
  return unmapped_tags_[hash % kEndpointCount] == get_endpoint_tag(hash);
}

SubscriberHash LoadShedder::hash_host(const Packet& packet, HostAccount account) const {
  return hash_value(get_host_key(packet.flow.local_address),
                    seed_ + static_cast<std::uint64_t>(account));
}

std::optional<std::uint64_t> LoadShedder::hash_flow(ByteView bytes, Direction direction) const {
  Packet packet;
  if (parse_packet(bytes, direction, packet) != ParseError::kNone) return std::nullopt;
  return hash_value(packet.flow, seed_);
}

void LoadShedder::record_forwarded_flow(const Outcome& outcome, MonotonicTime now) {
  const std::optional<std::uint64_t> hash = outcome.kind == RecordKind::kOutboundPacket
                                                ? hash_flow(outcome.packet, Direction::kOutbound)
                                                : inbound_flow_hash_;
  if (hash) forwarded_flows_.insert(*hash, now);
}

SubscriberHash LoadShedder::identify_subscriber(const Packet& received,
                                                const Endpoint* endpoint) const {
  return endpoint != nullptr ? endpoint->subscriber : hash_host(received, HostAccount::kSubscriber);
}

// Returns null unless `received` is an inbound packet to a known endpoint.
LoadShedder::Endpoint* LoadShedder::find_destination(const Packet& received) {
  if (!has_destination_port(received)) return nullptr;
  const std::uint64_t hash = hash_endpoint(received.flow);
  Endpoint& endpoint = endpoints_[hash % kEndpointCount];
  return endpoint.tag == get_endpoint_tag(hash) ? &endpoint : nullptr;
}

std::uint64_t LoadShedder::hash_endpoint(const FlowKey& flow) const {
  return hash_value(flow.local_address,
                    mix_hash(seed_, std::uint64_t{flow.local_port} << 8U | flow.protocol));
}

}  // namespace chainkeeper

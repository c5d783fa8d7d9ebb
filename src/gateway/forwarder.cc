#include "gateway/forwarder.h"

#include <algorithm>
#include <utility>

#include "chainkeeper/packet_builder.h"
#include "packet/checksum.h"
#include "packet/family_translation.h"
#include "packet/headers.h"
#include "packet/parser.h"
#include "runtime/expired_packet.h"

namespace chainkeeper {
namespace {

// `bytes` is a copy of the IPv4 `packet`.
void add_missing_udp_checksum(const Packet& packet, MutableByteView bytes) {
  if (packet.protocol != kUdp || packet.is_fragment()) return;
  const MutableByteView message = bytes.subspan(ipv4::get_header_byte_count(bytes));
  if (message.size() < udp::kHeaderBytes || load_big_endian16(&message[udp::kChecksumOffset]) != 0)
    return;
  const std::size_t byte_count = load_big_endian16(&message[udp::kLengthOffset]);
  if (byte_count < udp::kHeaderBytes || byte_count > message.size()) return;
  set_transport_checksum(packet.get_source_address(), packet.get_destination_address(), kUdp,
                         message.first(byte_count));
}

constexpr Duration kMtuUpdateInterval = 250ms;
// RFC 1812 section 4.3.2.8 and RFC 4443 section 2.4: ICMP errors are rate-limited.
constexpr Duration kErrorInterval = 1ms;
constexpr int kErrorBurstCount = 100;
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20U;
constexpr std::size_t kHeldPacketOverheadBytes = 64;

// The rate limiter takes no tokens for an outbound NAT64 Packet Too Big error with this hop limit.
// Invariant: no received error enters the chain with it.
constexpr std::uint8_t kOwnErrorHopLimit = 255;

bool resembles_own_error(const Packet& packet) {
  constexpr std::uint8_t kPacketTooBigType = 2;
  return packet.protocol == kIcmpV6 && packet.icmp_type == kPacketTooBigType &&
         packet.ttl == kOwnErrorHopLimit && packet.is_outbound() && !packet.is_ipv4();
}

bool has_icmp_error_type(const Packet& packet) {
  return (packet.protocol == kIcmp || packet.protocol == kIcmpV6) &&
         icmp::is_error(packet.protocol, packet.icmp_type);
}

// RFC 1191 section 4 and RFC 4443 section 3.2. The gateway has no address, so the error comes from
// the destination of `packet`, which also satisfies the sender's reverse-path filter.
PacketBytes build_too_big_error(const Packet& packet, std::size_t mtu,
                                std::uint8_t ttl = PacketSpec{}.ttl) {
  constexpr std::size_t kMaxIpv4QuoteBytes = 548;
  constexpr std::size_t kMaxIpv6QuoteBytes = 1232;
  const bool is_ipv4 = packet.is_ipv4();
  return build_packet(
      {.source = {packet.get_destination_address()},
       .destination = {packet.get_source_address()},
       .protocol = is_ipv4 ? kIcmp : kIcmpV6,
       .payload =
           get_text(packet.bytes).substr(0, is_ipv4 ? kMaxIpv4QuoteBytes : kMaxIpv6QuoteBytes),
       .icmp_type = static_cast<std::uint8_t>(is_ipv4 ? 3 : 2),
       .icmp_code = static_cast<std::uint8_t>(is_ipv4 ? 4 : 0),
       .icmp_rest = static_cast<std::uint32_t>(mtu),
       .ttl = ttl,
       .has_dont_fragment = true});
}

// Returns nothing if `bytes` has no complete IP header.
std::optional<IpAddress> read_destination_address(ByteView bytes) {
  if (ipv4::get_header_byte_count(bytes) != 0) {
    return IpAddress::from_ipv4(load_big_endian32(&bytes[ipv4::kDestinationOffset]));
  }
  if (bytes.size() < ipv6::kHeaderBytes || bytes[0] >> 4U != 6) return std::nullopt;
  return load_unaligned<IpAddress>(&bytes[ipv6::kDestinationOffset]);
}

}  // namespace

Forwarder::Forwarder(AddressPlan plan, Interfaces& interfaces, RecordSink submit_record,
                     GatewayCounters& counters, const FragmentLimits& fragment_limits)
    : plan_(std::move(plan)),
      interfaces_(interfaces),
      submit_record_(std::move(submit_record)),
      counters_(counters),
      orderer_(std::bind_front(&Forwarder::submit_fragment, this), fragment_limits),
      hold_timeout_(fragment_limits.hold_timeout) {
  update_mtus();
}

void Forwarder::update_mtus() {
  mtu_update_time_ = now_;
  interfaces_.update_mtus();
  for (const Side side : kSides) mtus_[side] = std::min(interfaces_.get_mtu(side), kMaxPacketBytes);
}

void Forwarder::set_plan(AddressPlan plan, MonotonicTime expiry) {
  const bool has_changed =
      !std::ranges::equal(plan.subscriber_prefixes, plan_.subscriber_prefixes) ||
      plan.public_prefixes != plan_.public_prefixes || plan.nat64_prefixes != plan_.nat64_prefixes;
  plan_ = std::move(plan);
  plan_expiry_ = expiry.time_since_epoch();
  // Even an expired plan accepts the later packets of a flow, so the held ones must precede them.
  if (now_ >= plan_expiry_ && !has_changed) return;
  held_byte_count_ = 0;
  if (has_changed && first_dropped_time_ != MonotonicTime::max()) ++plan_loss_count_;
  first_dropped_time_ = MonotonicTime::max();
  for (const HeldPacket& held : std::exchange(held_packets_, {})) {
    arrival_time_ = held.arrival_time;
    dispatch_packet(held.side, held.bytes);
  }
}

void Forwarder::stop_holding_packets() {
  if (get_first_unplanned_time() != MonotonicTime::max()) ++plan_loss_count_;
  set_plan(plan_, MonotonicTime::max());
}

void Forwarder::advance_time(MonotonicTime now) {
  now_ = now.time_since_epoch();
  arrival_time_ = now;
  orderer_.advance_time(get_orderer_time());
  if (now_ - mtu_update_time_ >= kMtuUpdateInterval) update_mtus();
}

void Forwarder::handle_received_packet(Side side, ByteView bytes) {
  counters_.received[side].add_packet(bytes);
  dispatch_packet(side, bytes);
}

// The next plan may steer a held packet to another thread. So the thread that reads its flow holds
// it, and hands it off before the flow's later packets.
void Forwarder::dispatch_packet(Side side, ByteView bytes) {
  if (!try_hand_off_ || must_hold_packet(side, bytes) || !try_hand_off_(side, bytes)) {
    accept_packet(side, bytes);
  }
}

bool Forwarder::must_hold_packet(Side side, ByteView bytes) const {
  if (now_ < plan_expiry_) return false;
  Packet packet;
  return parse_packet(bytes, get_ingress_direction(side), packet) == ParseError::kNone &&
         check_addresses(packet).has_value();
}

void Forwarder::accept_packet(Side side, ByteView bytes) {
  const Direction direction = get_ingress_direction(side);
  Packet packet;
  if (parse_packet(bytes, direction, packet) != ParseError::kNone) {
    counters_.add_drops(GatewayDrop::kMalformed);
  } else if (const std::optional<GatewayDrop> reason = check_addresses(packet)) {
    refuse_packet(side, packet.bytes, *reason);
  } else if (resembles_own_error(packet) && !plan_.nat64_prefixes.empty()) {
    PacketBytes copy(packet.bytes.begin(), packet.bytes.end());
    --copy[ipv6::kHopLimitOffset];
    accept_packet(side, copy);
  } else if (const std::size_t mtu = get_egress_mtu(packet); packet.bytes.size() > mtu) {
    handle_oversized_packet(side, packet, mtu);
  } else if (packet.is_fragment()) {
    order_fragment(packet.bytes, direction);
  } else {
    submit_packet(get_record_kind(direction), packet.bytes);
  }
}

void Forwarder::order_fragment(ByteView bytes, Direction direction) {
  orderer_.submit_packet(bytes, direction, ++fragment_tag_, get_orderer_time());
  if (submitted_tag_ == fragment_tag_) return;
  held_fragment_times_[fragment_tag_] = {
      arrival_time_, held_input_starts_.insert(std::min(arrival_time_, input_start_))};
}

void Forwarder::submit_fragment(ByteView bytes, Direction direction, std::uint64_t tag) {
  const auto held = held_fragment_times_.extract(tag);
  if (!held) {
    submitted_tag_ = tag;
    return submit_packet(get_record_kind(direction), bytes);
  }
  const FragmentTimes& times = held.mapped();
  const MonotonicTime release_time = arrival_time_;
  arrival_time_ = std::clamp(release_time, times.arrival_time, times.arrival_time + hold_timeout_);
  handle_input_start_(std::min(input_start_, *times.input_start + hold_timeout_));
  held_input_starts_.erase(times.input_start);
  submit_packet(get_record_kind(direction), bytes);
  handle_input_start_(input_start_);
  arrival_time_ = release_time;
}

MonotonicTime Forwarder::get_first_held_fragment_time() const {
  return held_input_starts_.empty() ? MonotonicTime::max()
                                    : *held_input_starts_.begin() + hold_timeout_;
}

MonotonicTime Forwarder::get_first_unplanned_time() const {
  return held_packets_.empty() ? first_dropped_time_
                               : std::min(first_dropped_time_, held_packets_.front().arrival_time);
}

void Forwarder::refuse_packet(Side side, ByteView bytes, GatewayDrop reason) {
  if (now_ < plan_expiry_) return counters_.add_drops(reason);
  held_packets_.push_back({side, reason, {bytes.begin(), bytes.end()}, arrival_time_});
  held_byte_count_ += bytes.size() + kHeldPacketOverheadBytes;
  for (; held_byte_count_ > kMaxHeldBytes; held_packets_.pop_front()) {
    held_byte_count_ -= held_packets_.front().bytes.size() + kHeldPacketOverheadBytes;
    drop_unplanned_packet(held_packets_.front().reason, held_packets_.front().arrival_time);
  }
}

// Only the next plan tells whether this is a loss.
void Forwarder::drop_unplanned_packet(GatewayDrop reason, MonotonicTime arrival_time) {
  counters_.add_drops(reason);
  first_dropped_time_ = std::min(first_dropped_time_, arrival_time);
}

void Forwarder::handle_outcome(const Outcome& outcome) {
  if (outcome.verdict == Verdict::kForward && outcome.reentry_partition < plan_.partition_count) {
    // RFC 4787 REQ-9. It enters the receiver's partition, and leaves that on the inside.
    ++counters_.hairpin_count;
    submit_second_pass(outcome.reentry_partition, outcome.packet);
  } else if (outcome.verdict == Verdict::kForward) {
    const Side side = outcome.kind == RecordKind::kOutboundPacket ? Side::kOutside : Side::kInside;
    outcome.is_nat64 ? send_nat64_packet(side, outcome) : send_packet(side, outcome.packet);
  } else if (outcome.verdict == Verdict::kDrop && !is_expired_packet(outcome)) {
    ++counters_.chain_drop_counts[{outcome.drop_stage, outcome.drop_reason}];
  } else {
    counters_.add_drops(GatewayDrop::kLostInCluster);
  }
  deliver_generated_packets(outcome);
}

void Forwarder::deliver_generated_packets(const Outcome& outcome) {
  visit_generated_packets(outcome, [&](Direction direction, ByteView bytes) {
    deliver_generated_packet(outcome.kind, direction, bytes);
  });
}

std::optional<std::uint32_t> Forwarder::find_receiver_partition(const Record& record) const {
  if (record.kind != RecordKind::kOutboundPacket) return std::nullopt;
  const std::optional<IpAddress> destination = read_destination_address(record.body);
  return destination ? plan_.find_receiver_partition(*destination) : std::nullopt;
}

bool Forwarder::is_local(const IpAddress& address) const {
  return plan_.is_subscriber(address) || plan_.find_public_index(address);
}

std::optional<GatewayDrop> Forwarder::check_addresses(const Packet& packet) const {
  if (packet.is_outbound()) {
    // An inside router's error has the quoted subscriber as its local address.
    if (plan_.is_subscriber(packet.flow.local_address)) return std::nullopt;
    return GatewayDrop::kNotFromSubscriber;
  }
  // RFC 2827. Only a hairpinned or translated packet may have such a source.
  const IpAddress& source = packet.get_source_address();
  if (is_local(source) || plan_.find_nat64_prefix(source) != nullptr) {
    return GatewayDrop::kSpoofedSource;
  }
  if (!is_local(packet.flow.local_address)) return GatewayDrop::kUnknownDestination;
  return std::nullopt;
}

std::size_t Forwarder::get_egress_mtu(const Packet& packet) const {
  if (mtus_.inside == mtus_.outside || !packet.is_outbound() ||
      plan_.find_receiver_partition(packet.flow.remote_address)) {
    return mtus_.inside;
  }
  if (plan_.find_nat64_prefix(packet.flow.remote_address) == nullptr) return mtus_.outside;
  // RFC 7915 section 5.1.1: a packet of the minimum MTU is fragmented after its translation.
  return std::clamp(mtus_.outside + ipv6::kHeaderBytes - ipv4::kMinHeaderBytes, kMinIpv6Mtu,
                    kMaxPacketBytes);
}

// The MTU is enforced before the chain. An error then quotes the addresses that its receiver knows,
// and the NAT keeps the identifications of fragments unique.
void Forwarder::handle_oversized_packet(Side side, const Packet& packet, std::size_t mtu) {
  if (packet.is_ipv4() && !packet.has_dont_fragment) {
    ++counters_.fragmented_count;
    const std::size_t data_byte_count = (mtu - ipv4::get_header_byte_count(packet.bytes)) / 8 * 8;
    PacketBytes whole(packet.bytes.begin(), packet.bytes.end());
    // RFC 7915 section 4.5: NAT64 must add a missing checksum, and cannot from a fragment.
    if (!plan_.nat64_prefixes.empty()) add_missing_udp_checksum(packet, whole);
    for (const PacketBytes& bytes : fragment_packet(whole, data_byte_count, packet.ip_id)) {
      order_fragment(bytes, packet.direction);
    }
    return;
  }
  if (admit_too_big_error(packet)) send_packet(side, build_too_big_error(packet, mtu));
}

// Only the chain knows whether an inbound packet grows. So the gateway acts as the next router, and
// the NAT translates its error like that of any other (RFC 7915 sections 4.1 and 5.2).
void Forwarder::send_nat64_packet(Side side, const Outcome& outcome) {
  const bool is_inside = side == Side::kInside;
  const std::size_t mtu = is_inside && !outcome.has_dont_fragment
                              ? std::min<std::size_t>(mtus_.inside, plan_.min_ipv6_mtu)
                              : mtus_[side];
  if (outcome.packet.size() <= mtu) return send_packet(side, outcome.packet);
  if (!outcome.has_dont_fragment) {
    ++counters_.fragmented_count;
    const std::size_t header_byte_count =
        is_inside ? ipv6::kHeaderBytes + ipv6::kFragmentHeaderBytes : ipv4::kMinHeaderBytes;
    for (const PacketBytes& bytes :
         fragment_packet(outcome.packet, (mtu - header_byte_count) / 8 * 8, outcome.ip_id)) {
      send_packet(side, bytes);
    }
    return;
  }
  Packet packet;
  parse_packet(outcome.packet, get_direction(outcome.kind), packet);
  if (!admit_too_big_error(packet)) return;
  const MonotonicTime arrival_time = std::exchange(arrival_time_, MonotonicTime{now_});
  submit_packet(get_record_kind(get_ingress_direction(side)),
                build_too_big_error(packet, mtu, kOwnErrorHopLimit));
  arrival_time_ = arrival_time;
}

// Counts the drop of `packet`, and returns whether its sender gets an error.
bool Forwarder::admit_too_big_error(const Packet& packet) {
  counters_.add_drops(GatewayDrop::kTooBig);
  // RFC 1812 section 4.3.2.7: no error about an error or about a later fragment.
  if (has_icmp_error_type(packet) || packet.fragment_offset != 0) return false;
  const Duration full_time = std::max(error_bucket_full_time_, now_) + kErrorInterval;
  if (full_time > now_ + kErrorBurstCount * kErrorInterval) return false;
  error_bucket_full_time_ = full_time;
  ++counters_.too_big_error_count;
  return true;
}

void Forwarder::submit_packet(RecordKind kind, ByteView bytes) {
  if (!submit_record_(steer_packet(plan_, bytes, get_direction(kind)), {kind, Time(), bytes})) {
    counters_.add_drops(GatewayDrop::kQueueFull);
  }
}

void Forwarder::submit_second_pass(std::uint32_t partition, ByteView bytes) {
  if (!submit_record_(partition, {RecordKind::kHairpinPacket, Time(), bytes}))
    counters_.add_drops(GatewayDrop::kQueueFull);
}

void Forwarder::deliver_generated_packet(RecordKind cause, Direction direction, ByteView bytes) {
  const std::optional<IpAddress> destination = read_destination_address(bytes);
  if (!destination || bytes.size() > kMaxPacketBytes) {
    counters_.add_drops(GatewayDrop::kMalformed);  // A function may emit any bytes.
  } else if (direction == Direction::kInbound) {
    send_packet(Side::kInside, bytes);
  } else if (is_local(*destination)) {
    ++counters_.hairpin_count;
    submit_packet(RecordKind::kHairpinPacket, bytes);
  } else if (cause == RecordKind::kHairpinPacket && now_ >= plan_expiry_) {
    // It probably answers a subscriber whose public address the plan lacks.
    drop_unplanned_packet(GatewayDrop::kUnknownDestination, arrival_time_);
  } else {
    send_packet(Side::kOutside, bytes);
  }
}

void Forwarder::send_packet(Side side, ByteView bytes) {
  counters_.sent[side].add_packet(bytes);
  interfaces_.send_packet(side, bytes);
}

}  // namespace chainkeeper

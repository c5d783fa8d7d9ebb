#include "bench/forwarding_checker.h"

#include <algorithm>
#include <array>
#include <thread>

#include "packet/checksum.h"
#include "packet/headers.h"
#include "verify/outcome_summary.h"

namespace chainkeeper::bench {
namespace {

constexpr std::uint32_t kDscpMask = 0x3f;
constexpr std::size_t kIpv6TagOffset = 2;
constexpr std::size_t kTransportOffset = ipv4::kMinHeaderBytes;

struct PacketIdentity {
  std::uint64_t digest = 0;  // Never 0.
  Translation local_endpoint;
};

bool starts_with_ipv4(ByteView packet) { return packet[0] >> 4U == 4; }

std::size_t get_tag_offset(ByteView packet) {
  return starts_with_ipv4(packet) ? ipv4::kIdOffset : kIpv6TagOffset;
}

// Of the DSCP in the packet's first 16 bits.
unsigned get_dscp_shift(ByteView packet) { return starts_with_ipv4(packet) ? 2 : 6; }

void write_packet_tag(MutableByteView packet, std::uint64_t index) {
  const std::uint32_t dscp = index >> 16U & kDscpMask;
  store_big_endian16(packet.data(),
                     load_big_endian16(packet.data()) | dscp << get_dscp_shift(packet));
  store_big_endian16(&packet[get_tag_offset(packet)], static_cast<std::uint16_t>(index));
}

std::uint32_t read_packet_tag(ByteView packet) {
  const std::uint32_t dscp = load_big_endian16(packet.data()) >> get_dscp_shift(packet) & kDscpMask;
  return dscp << 16U | load_big_endian16(&packet[get_tag_offset(packet)]);
}

// A right translation keeps the one's complement sum of each checksum and the fields that change.
PacketIdentity identify_packet(ByteView packet, Direction direction) {
  if (!starts_with_ipv4(packet)) return {compute_packet_digest(packet) | 1U};
  std::array<std::uint8_t, kTransportOffset + tcp::kMinHeaderBytes> headers{};
  const std::size_t header_byte_count = std::min(headers.size(), packet.size());
  std::copy_n(packet.data(), header_byte_count, headers.data());
  const auto take_word = [&](std::size_t offset) {
    const std::uint32_t word = load_big_endian16(&headers[offset]);
    store_big_endian16(&headers[offset], 0);
    return word;
  };
  const bool is_outbound = direction == Direction::kOutbound;
  const std::size_t address_offset = is_outbound ? ipv4::kSourceOffset : ipv4::kDestinationOffset;
  const std::uint32_t high = take_word(address_offset);
  const std::uint32_t low = take_word(address_offset + 2);
  const std::uint32_t port = take_word(kTransportOffset + (is_outbound ? 0 : 2));
  const std::size_t checksum_offset =
      headers[ipv4::kProtocolOffset] == kTcp ? tcp::kChecksumOffset : udp::kChecksumOffset;
  const std::uint64_t ip_sum = (high + low + take_word(ipv4::kChecksumOffset)) % 0xffff;
  const std::uint64_t transport_sum =
      (high + low + port + take_word(kTransportOffset + checksum_offset)) % 0xffff;
  const std::uint64_t digest = mix_hash(compute_packet_digest(packet.subspan(header_byte_count)),
                                        packet.size() << 32U | ip_sum << 16U | transport_sum);
  return {hash_bytes(headers, digest) | 1U, {high << 16U | low, static_cast<std::uint16_t>(port)}};
}

std::uint64_t pack_endpoint(std::uint8_t protocol, const Translation& endpoint) {
  return std::uint64_t{endpoint.address} << 24U | std::uint64_t{endpoint.port} << 8U | protocol;
}

}  // namespace

ForwardingCounts& ForwardingCounts::operator+=(const ForwardingCounts& other) {
  forwarded_count += other.forwarded_count;
  missing_count += other.missing_count;
  unmatched_count += other.unmatched_count;
  mistranslated_count += other.mistranslated_count;
  reordered_count += other.reordered_count;
  overdue_count += other.overdue_count;
  return *this;
}

ForwardingChecker::ForwardingChecker(const AddressPlan& plan, std::size_t flow_count,
                                     std::uint64_t capacity)
    : plan_(plan), packets_(capacity), last_arrivals_(capacity / 4) {
  private_endpoints_.reserve(2 * flow_count);
}

void ForwardingChecker::record_sent_packet(MutableByteView packet, Direction direction,
                                           bool opens_flow, const PacketContext& context) {
  SentPacket& sent = packets_[get_slot(sent_count_)];
  if (sent_count_ >= get_capacity()) {
    prefetch_later_packets();
    retire_packet(sent_count_ - get_capacity());
  }
  write_packet_tag(packet, sent_count_++);
  const bool is_ipv4 = starts_with_ipv4(packet);
  if (is_ipv4) set_ipv4_checksum(packet.first(ipv4::kMinHeaderBytes));
  const PacketIdentity identity = identify_packet(packet, direction);
  sent.arrival_number.store(0, std::memory_order_relaxed);
  sent.sent_endpoint = identity.local_endpoint;
  sent.due_time = context.due_time;
  sent.acknowledged_connection = context.acknowledged_connection;
  sent.is_drop_expected = context.is_drop_expected;
  sent.direction = direction;
  sent.ipv4_protocol = is_ipv4 ? packet[ipv4::kProtocolOffset] : 0;
  // The ports follow the addresses.
  sent.flow_hash = is_ipv4 ? hash_bytes(packet.subspan(ipv4::kSourceOffset, 12))
                           : hash_bytes(packet.subspan(ipv6::kSourceOffset, 36));
  sent.opens_flow =
      opens_flow || (direction == Direction::kOutbound && sent.ipv4_protocol == kTcp &&
                     packet[kTransportOffset + tcp::kFlagsOffset] == kTcpSyn);
  sent.digest.store(identity.digest, std::memory_order_release);
}

std::optional<PacketContext> ForwardingChecker::match_received_packet(
    ByteView packet, Direction direction, std::uint64_t arrival_number) {
  if (packet.size() < kTransportOffset + udp::kHeaderBytes) return std::nullopt;
  SentPacket& sent = packets_[get_slot(read_packet_tag(packet))];
  __builtin_prefetch(&sent);
  const PacketIdentity identity = identify_packet(packet, direction);
  if (std::uint64_t digest = identity.digest; sent.digest.compare_exchange_strong(digest, 0)) {
    const std::optional context = sent.record_arrival(direction, identity.local_endpoint);
    sent.arrival_number.store(arrival_number, std::memory_order_release);
    return context;
  }
  const std::scoped_lock lock(overdue_mutex_);
  // Equal packets are 2^22 indexes apart, so all but the newest have long been dropped.
  auto [first, found] = overdue_packets_.equal_range(identity.digest);
  if (first == found) return std::nullopt;
  --found;
  OverduePacket& overdue = overdue_arrivals_.emplace_back(overdue_packets_.extract(found).mapped());
  overdue.arrival_number = arrival_number;
  has_overdue_arrivals_ = true;
  return overdue.record_arrival(direction, identity.local_endpoint);
}

std::optional<Translation> ForwardingChecker::find_arrival(std::uint64_t index) const {
  const SentPacket& sent = packets_[get_slot(index)];
  if (sent.arrival_number == 0) return std::nullopt;
  return sent.received_endpoint;
}

ForwardingCounts ForwardingChecker::finish_checks() {
  for (std::uint64_t index = sent_count_ - std::min(sent_count_, get_capacity());
       index < sent_count_; ++index) {
    retire_packet(index);
  }
  counts_.missing_count = overdue_packets_.size();
  return counts_;
}

// Loads what retire_packet will need. A packet that has arrived no longer changes.
void ForwardingChecker::prefetch_later_packets() const {
  constexpr std::uint64_t kDistance = 8;
  __builtin_prefetch(&packets_[get_slot(sent_count_ + 2 * kDistance)]);
  const SentPacket& packet = packets_[get_slot(sent_count_ + kDistance)];
  if (packet.arrival_number == 0) return;
  __builtin_prefetch(&last_arrivals_[get_flow_slot(packet)]);
  private_endpoints_.prefetch(pack_endpoint(packet.ipv4_protocol, packet.get_public_endpoint()));
}

void ForwardingChecker::retire_packet(std::uint64_t index) {
  if (has_overdue_arrivals_) check_overdue_arrivals();
  SentPacket& packet = packets_[get_slot(index)];
  if (packet.arrival_number == 0) {
    // A receiver that no longer finds the digest in `packets_` must find it in `overdue_packets_`.
    const std::scoped_lock lock(overdue_mutex_);
    if (const std::uint64_t digest = packet.digest.exchange(0); digest != 0) {
      overdue_packets_.emplace(digest, OverduePacket{packet, index});
      return;
    }
  }
  while (packet.arrival_number == 0) std::this_thread::yield();
  check_arrival(packet, index, packet.arrival_number);
}

void ForwardingChecker::check_overdue_arrivals() {
  const std::scoped_lock lock(overdue_mutex_);
  has_overdue_arrivals_ = false;
  counts_.overdue_count += overdue_arrivals_.size();
  for (const OverduePacket& packet : overdue_arrivals_)
    check_arrival(packet, packet.index, packet.arrival_number);
  overdue_arrivals_.clear();
}

void ForwardingChecker::check_arrival(const PacketFields& packet, std::uint64_t index,
                                      std::uint64_t arrival_number) {
  ++counts_.forwarded_count;
  if (packet.ipv4_protocol != 0 && !check_translation(packet)) ++counts_.mistranslated_count;
  FlowArrival& last = last_arrivals_[get_flow_slot(packet)];
  const bool is_same_flow = last.flow_hash == packet.flow_hash;
  if (is_same_flow && (last.index < index) != (last.arrival_number < arrival_number))
    ++counts_.reordered_count;
  if (!is_same_flow || last.index < index) last = {packet.flow_hash, index, arrival_number};
}

bool ForwardingChecker::check_translation(const PacketFields& packet) {
  const bool is_outbound = packet.direction == Direction::kOutbound;
  const Translation& public_endpoint = packet.get_public_endpoint();
  const std::uint64_t public_key = pack_endpoint(packet.ipv4_protocol, public_endpoint);
  const std::uint64_t private_key = pack_endpoint(
      packet.ipv4_protocol, is_outbound ? packet.sent_endpoint : packet.received_endpoint);
  if (plan_.public_prefixes.empty()) return public_key == private_key;
  if (packet.opens_flow) {
    private_endpoints_[public_key] = private_key;
    return plan_.find_public_index(IpAddress::from_ipv4(public_endpoint.address)).has_value();
  }
  const auto found = private_endpoints_.find(public_key);
  return found != private_endpoints_.end() && found->second == private_key;
}

}  // namespace chainkeeper::bench

#include "delivery_table.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::nat {
namespace {

// Far above the retransmission timeout of a sender that has not backed off.
constexpr Duration kMaxFirstRetransmissionDelay = std::chrono::seconds(30);
// RFC 1122 section 4.2.3.1 bounds the retransmission timeout at 240 s. Timers may fire late.
constexpr Duration kMaxRetransmissionDelay = std::chrono::seconds(270);

constexpr std::uint32_t kMaxTcpHeaderBytes = 60;

// Reordering lowers the unacknowledged count, and forged data raises it. So while it is nonzero, a
// RST may be this far ahead of the acknowledgement, whatever the count.
constexpr std::uint32_t kMaxResetLead = 1U << 20U;

// Returns 0 unless `sequence` follows `base`.
std::uint32_t get_sequence_lead(std::uint32_t sequence, std::uint32_t base) {
  return std::max(static_cast<std::int32_t>(sequence - base), 0);
}

// For a first fragment, whose payload includes the TCP header, it returns a lower bound.
std::uint32_t get_segment_length(const Packet& packet) {
  if (packet.has_more_fragments) {
    return get_sequence_lead(packet.payload_byte_count, kMaxTcpHeaderBytes);
  }
  return packet.payload_byte_count + ((packet.tcp_flags & kTcpFin) != 0 ? 1 : 0);
}

}  // namespace

void DeliveryTable::Stream::add_data(std::uint32_t end_sequence) {
  const std::uint32_t count = get_sequence_lead(end_sequence, acknowledged_sequence);
  if (count == 0) return;
  if (count <= unacknowledged_count) is_retransmitted = 1;
  unacknowledged_count = count;
}

void DeliveryTable::Stream::add_acknowledgement(std::uint32_t sequence) {
  const std::uint32_t count = get_sequence_lead(sequence, acknowledged_sequence);
  acknowledged_sequence += count;
  unacknowledged_count = get_sequence_lead(unacknowledged_count, count);
  if (unacknowledged_count == 0) is_retransmitted = 0;
}

void DeliveryTable::add_segment(const PublicFlowKey& key, const Packet& packet) {
  const std::uint8_t flags = packet.tcp_flags & (kTcpSyn | kTcpRst | kTcpAck);
  // A new connection on the same ports has other sequence numbers.
  if (flags == kTcpSyn || (flags == (kTcpSyn | kTcpAck) && packet.is_outbound()))
    erase_connection(key);
  if ((flags & ~kTcpSyn) != kTcpAck) return;

  const auto sender = static_cast<std::size_t>(packet.direction);
  const std::uint32_t length = get_segment_length(packet);
  auto row = connections_.find(key);
  if (!row) {
    row = connections_.insert(key);
    row->streams[sender].acknowledged_sequence = packet.tcp_sequence;
    row->streams[1 - sender].acknowledged_sequence = packet.tcp_acknowledgement;
  }
  row->last_activity =
      std::chrono::floor<std::chrono::seconds>(packet.time) + std::chrono::seconds(1);
  if (length != 0) row->streams[sender].add_data(packet.tcp_sequence + length);
  row->streams[1 - sender].add_acknowledgement(packet.tcp_acknowledgement);
}

// RFC 5961 section 3.2: the receiver answers any other RST in its window with an ACK, to which a
// real sender replies with a RST at the acknowledged sequence number.
bool DeliveryTable::accepts_reset(const PublicFlowKey& key, const Packet& packet,
                                  bool has_fin) const {
  const Connection* connection = connections_.peek(key);
  if (connection == nullptr) return true;
  const Stream& stream = connection->streams[static_cast<std::size_t>(packet.direction)];
  // Some stacks send a RST with the sequence number of their FIN.
  if (has_fin && packet.tcp_sequence + 1 == stream.acknowledged_sequence) return true;
  return packet.tcp_sequence - stream.acknowledged_sequence <=
         (stream.unacknowledged_count == 0 ? 0 : kMaxResetLead);
}

std::optional<IdlePeriod> DeliveryTable::get_idle_period(const PublicFlowKey& key) const {
  const Connection* connection = connections_.peek(key);
  std::optional<IdlePeriod> period;
  if (connection == nullptr) return period;
  for (const Stream& stream : connection->streams) {
    if (stream.unacknowledged_count == 0) continue;
    if (stream.is_retransmitted == 0)
      return {{kMaxFirstRetransmissionDelay, connection->last_activity}};
    period = {kMaxRetransmissionDelay, connection->last_activity};
  }
  return period;
}

void DeliveryTable::erase_connection(const PublicFlowKey& key) {
  if (const auto row = connections_.find(key)) row.erase();
}

}  // namespace chainkeeper::nat

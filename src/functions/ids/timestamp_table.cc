#include "timestamp_table.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint8_t kTimestampOption = 8;
constexpr std::size_t kTimestampDataBytes = 8;

}  // namespace

void TimestampTable::prefetch_row(const Packet& packet) {
  const std::size_t plain_header_byte_count = (packet.is_ipv4() ? 2 : 3) * kFixedHeaderBytes;
  if (packet.bytes.size() > packet.payload.size() + plain_header_byte_count) {
    timestamps_.prefetch(packet.flow);
  }
}

TimestampAge TimestampTable::update_row(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  Flow& flow = inspection.flow;
  Stream& stream = inspection.get_stream();
  const Position next = stream.get_next_position();
  const Position begin = stream.get_position(get_payload_sequence(packet));
  const Position end = begin + static_cast<Position>(packet.payload.size());
  // A receiver discards a RST, a late SYN and old bytes before it records their timestamp.
  const std::uint8_t discarded_flags = flow.is_established ? kTcpRst | kTcpSyn : kTcpRst;
  if (!inspection.has_row() || (packet.tcp_flags & discarded_flags) != 0 ||
      (stream.has_origin && begin < next && end <= next)) {
    return TimestampAge::kCurrent;
  }

  const std::uint8_t* option =
      find_header_option(inspection.headers.transport, kTimestampOption, kTimestampDataBytes);
  const bool is_in_order = next < kOrigin || begin <= next;
  if (is_in_order) stream.sends_timestamps = option != nullptr;
  if (option == nullptr) return TimestampAge::kCurrent;
  const auto row =
      flow.has_timestamp_row ? timestamps_.find(packet.flow) : timestamps_.insert(packet.flow);
  flow.has_timestamp_row = true;
  std::uint32_t& recent = (*row)[static_cast<int>(packet.direction)];
  if ((flow.obsolete_timestamp_mask & get_direction_bit(packet.direction)) != 0) {
    flow.obsolete_timestamp_mask ^= get_direction_bit(packet.direction);
    recent = 0;
  }
  const std::uint32_t timestamp = load_big_endian32(option);
  const auto age = static_cast<std::int32_t>(recent - timestamp);
  if (age > 0 && recent != 0 && flow.is_established &&
      flow.get_stream(reverse_direction(packet.direction)).sends_timestamps) {
    // Until a stream that was joined midway has an order, the segment may only be delayed.
    if (next < kOrigin) return TimestampAge::kCurrent;
    return age == 1 || timestamp == 0 ? TimestampAge::kAmbiguous : TimestampAge::kStale;
  }
  if (is_in_order) recent = timestamp;
  return TimestampAge::kCurrent;
}

void TimestampTable::erase_row(const FlowKey& key, Flow& flow) {
  if (flow.has_timestamp_row) timestamps_.find(key).erase();
  flow.has_timestamp_row = false;
}

}  // namespace chainkeeper::ids

#include "unacknowledged_bytes.h"

#include <algorithm>

#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

// Returns the value nearest to `ranges` whose low 32 bits are `sequence`.
Position unwrap_sequence(const RangeSet& ranges, std::uint32_t sequence) {
  // The first range leaves room for any earlier ones.
  if (ranges.is_empty()) return (Position{1} << 48U) + sequence;
  const Position base = ranges.intervals[0].begin;
  return base + static_cast<std::int32_t>(sequence - static_cast<std::uint32_t>(base));
}

constexpr unsigned kFirstRangesSlot = get_blob_slot(BlobKind::kHeldRanges, Direction::kOutbound);

// The copies are the held bytes of a second owner, which has a quota of its own.
Allocation get_copy_allocation(const Flow& flow) {
  return {.id = flow.allocation.id | Allocation::kSecondIdBit,
          .is_inbound_pool = flow.allocation.is_inbound_pool,
          .blob_mask = std::uint64_t{flow.unacknowledged_mask} << kFirstRangesSlot};
}

}  // namespace

template <typename Use>
void UnacknowledgedBytes::use_copies(const FlowKey& key, Flow& flow, Direction direction, Use use) {
  Allocation allocation = get_copy_allocation(flow);
  const BufferOwner owner{key, allocation, direction, Resource::kUnacknowledgedBytes};
  buffers_.load(owner, BlobKind::kHeldRanges, ranges_.intervals);
  use(owner);
  flow.unacknowledged_mask = allocation.blob_mask >> kFirstRangesSlot;
}

template <typename Use>
bool UnacknowledgedBytes::test_payload(const Inspection& inspection, Range range, Use use) {
  const Packet& packet = inspection.packet;
  const std::uint32_t sequence = get_payload_sequence(packet);
  const Window segment{.bytes = get_text(packet.payload),
                       .begin = inspection.get_stream().get_position(sequence)};
  range = range.intersect({segment.begin, segment.get_end()});
  bool result = false;
  if (range.is_empty()) return result;
  use_copies(packet.flow, inspection.flow, packet.direction, [&](const BufferOwner& owner) {
    result = use(owner, unwrap_sequence(ranges_, sequence) + range.begin - segment.begin,
                 segment.get_bytes(range));
  });
  return result;
}

bool UnacknowledgedBytes::conflicts_with_segment(const Inspection& inspection, Range range) {
  return test_payload(inspection, range, [&](const auto& owner, Position begin, auto bytes) {
    return buffers_.conflicts_with_held(owner, ranges_, begin, bytes);
  });
}

bool UnacknowledgedBytes::add_segment(const Inspection& inspection, Range range) {
  return !test_payload(inspection, range, [&](const auto& owner, Position begin, auto bytes) {
    return !buffers_.hold(owner, ranges_, begin, bytes);
  });
}

void UnacknowledgedBytes::release_acknowledged(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Direction direction = reverse_direction(packet.direction);
  if ((inspection.flow.unacknowledged_mask & get_direction_bit(direction)) == 0 ||
      (packet.tcp_flags & (kTcpAck | kTcpRst)) != kTcpAck) {
    return;
  }
  use_copies(packet.flow, inspection.flow, direction, [&](const BufferOwner& owner) {
    // An acknowledgement far beyond the sent bytes is of another connection.
    const Position position = unwrap_sequence(ranges_, packet.tcp_acknowledgement);
    if (position <= ranges_.intervals.back().end + kMaxUnseenBytes) {
      buffers_.release_held(owner, ranges_, position);
    }
  });
}

Position UnacknowledgedBytes::count_bytes_in_flight(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  use_copies(packet.flow, inspection.flow, packet.direction, [](const BufferOwner& /*owner*/) {});
  if (ranges_.is_empty()) return 0;
  const Position next = unwrap_sequence(ranges_, inspection.get_stream().get_next_sequence());
  return std::max<Position>(next - ranges_.intervals[0].begin, 0);
}

void UnacknowledgedBytes::prefetch_rows(const Packet& packet, const Flow& flow) const {
  Allocation allocation = get_copy_allocation(flow);
  const Direction peer = reverse_direction(packet.direction);
  if (!packet.payload.empty()) {
    buffers_.prefetch_held({packet.flow, allocation, packet.direction},
                           unwrap_sequence({}, packet.tcp_sequence));
  }
  if ((flow.unacknowledged_mask & get_direction_bit(peer)) != 0) {
    buffers_.prefetch_held({packet.flow, allocation, peer},
                           unwrap_sequence({}, packet.tcp_acknowledgement - 1));
  }
}

void UnacknowledgedBytes::erase_stream(const FlowKey& key, Flow& flow, Direction direction) {
  if ((flow.unacknowledged_mask & get_direction_bit(direction)) == 0) return;
  use_copies(key, flow, direction,
             [&](const BufferOwner& owner) { buffers_.release_held(owner, ranges_, kUnbounded); });
}

}  // namespace chainkeeper::ids

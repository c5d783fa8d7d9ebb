#include "unacknowledged_bytes.h"

#include <algorithm>

#include <xxhash.h>

#include "stage_search.h"

namespace chainkeeper::ids {
// The copies are the held bytes of a second owner, which has a quota of its own.
template <typename Use>
void UnacknowledgedBytes::use_copies(const FlowKey& key, Flow& flow, Direction direction, Use use) {
  constexpr unsigned kFirstSlot = get_blob_slot(BlobKind::kHeldRanges, Direction::kOutbound);
  Allocation allocation{.id = flow.allocation.id | Allocation::kSecondIdBit,
                        .is_inbound_pool = flow.allocation.is_inbound_pool,
                        .blob_mask = std::uint64_t{flow.unacknowledged_mask} << kFirstSlot};
  const BufferOwner owner{key, allocation, direction, Resource::kUnacknowledgedBytes};
  buffers_.load(owner, BlobKind::kHeldRanges, segments_);
  use(owner);
  flow.unacknowledged_mask = allocation.blob_mask >> kFirstSlot;
}

template <typename Use>
bool UnacknowledgedBytes::test_payload(const Inspection& inspection, Range range, Use use) {
  const Packet& packet = inspection.packet;
  const std::uint32_t sequence = get_payload_sequence(packet);
  const Position begin = inspection.get_stream().get_position(sequence);
  if (range.intersect({begin, begin + std::ssize(packet.payload)}).is_empty()) return false;
  bool result = false;
  use_copies(packet.flow, inspection.flow, packet.direction, [&](const BufferOwner& owner) {
    result = use(owner, SegmentHash{sequence, static_cast<std::uint32_t>(packet.payload.size())});
  });
  return result;
}

// A retransmission that is cut differently cannot be compared, and counts as a conflict.
bool UnacknowledgedBytes::conflicts_with_segment(const Inspection& inspection, Range range) {
  const ByteView payload = inspection.packet.payload;
  return test_payload(inspection, range, [&](const auto& /*owner*/, SegmentHash segment) {
    return std::ranges::any_of(segments_, [&](const SegmentHash& other) {
      if (segment.sequence - other.sequence >= other.byte_count &&
          other.sequence - segment.sequence >= segment.byte_count) {
        return false;
      }
      segment.hash = XXH3_64bits(payload.data(), payload.size());
      return segment != other;
    });
  });
}

bool UnacknowledgedBytes::add_segment(const Inspection& inspection, Range range) {
  const ByteView payload = inspection.packet.payload;
  return !test_payload(inspection, range, [&](const auto& owner, SegmentHash segment) {
    segment.hash = XXH3_64bits(payload.data(), payload.size());
    if (std::ranges::count(segments_, segment) != 0) return false;
    segments_.push_back(segment);
    return !buffers_.store(owner, BlobKind::kHeldRanges, segments_);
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
    const auto is_acknowledged = [&](const SegmentHash& segment) {
      return packet.tcp_acknowledgement - segment.sequence - segment.byte_count <= kMaxUnseenBytes;
    };
    if (std::erase_if(segments_, is_acknowledged) != 0)
      buffers_.store(owner, BlobKind::kHeldRanges, segments_);
  });
}

Position UnacknowledgedBytes::count_bytes_in_flight(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  use_copies(packet.flow, inspection.flow, packet.direction, [](const BufferOwner& /*owner*/) {});
  std::int32_t byte_count = 0;
  for (const SegmentHash& segment : segments_) {
    byte_count = std::max(
        byte_count,
        static_cast<std::int32_t>(inspection.get_stream().get_next_sequence() - segment.sequence));
  }
  return byte_count;
}

void UnacknowledgedBytes::erase_stream(const FlowKey& key, Flow& flow, Direction direction) {
  if ((flow.unacknowledged_mask & get_direction_bit(direction)) == 0) return;
  use_copies(key, flow, direction,
             [&](const BufferOwner& owner) { buffers_.erase(owner, BlobKind::kHeldRanges); });
}

}  // namespace chainkeeper::ids

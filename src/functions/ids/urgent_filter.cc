#include "urgent_filter.h"

#include <algorithm>
#include <span>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kUrgentPointerOffset = 18;

// Bounds the rows that one urgent byte rewrites.
constexpr Position kMaxMovedBytes = 16 << 10;
constexpr std::size_t kMaxMovedRangeCount = 16;

}  // namespace

// RFC 6093 section 4: the pointer is that of the byte after the urgent one. It only advances.
void UrgentFilter::record_pointer(Inspection& inspection) {
  const std::uint16_t pointer =
      load_big_endian16(&inspection.headers.transport[kUrgentPointerOffset]);
  const Stream& stream = inspection.get_stream();
  const Position position = stream.get_position(inspection.packet.tcp_sequence + pointer - 1);
  buffers_.load(inspection.get_owner(), RareBlobKind::kUrgentPosition, urgent_position_);
  if (pointer == 0 || position < stream.get_next_position() ||
      (!urgent_position_.empty() && position <= urgent_position_[0])) {
    return;
  }
  urgent_position_ = {position};
  inspection.flow.has_rare_blobs = true;
  if (!buffers_.store(inspection.get_owner(), RareBlobKind::kUrgentPosition, urgent_position_)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
  }
}

bool UrgentFilter::reaches_urgent_byte(const Inspection& inspection, std::string_view bytes) {
  buffers_.load(inspection.get_owner(), RareBlobKind::kUrgentPosition, urgent_position_);
  if (urgent_position_.empty()) return false;
  const Position offset = urgent_position_[0] - inspection.get_stream().get_next_position();
  return offset >= 0 && offset < std::ssize(bytes);
}

// A receiver with SO_OOBINLINE reads the urgent byte, so the matches that include it count too.
void UrgentFilter::deliver_both_readings(Inspection& inspection, std::string_view bytes,
                                         bool is_payload) {
  const Stream before = inspection.get_stream();
  const Position position = before.get_next_position();
  const Range urgent_byte{urgent_position_[0], urgent_position_[0] + 1};
  scratch_bytes_.assign(bytes).erase(urgent_byte.begin - position, 1);
  if (!scratch_bytes_.empty()) streams_.deliver(inspection, scratch_bytes_, /*is_payload=*/false);

  std::vector<Match>& matches = matcher_.get_matches();
  const std::ptrdiff_t known_count = std::ssize(matches);
  scratch_bytes_.assign(before.tail.data(), before.tail_size).append(bytes);
  const Position begin = position - before.tail_size;
  matcher_.match_isolated({.bytes = scratch_bytes_,
                           .begin = begin,
                           .origin = kOrigin,
                           .is_continuation = before.tail_size == kTailBytes && begin != kOrigin,
                           .is_open = true,
                           .match_span = settings_.match_span});
  const auto is_redundant = [&](const Match& match) {
    return !match.range.overlaps(urgent_byte) ||
           std::ranges::any_of(std::span(matches).first(known_count), [&](const Match& known) {
             return known.rule_index == match.rule_index && known.range.overlaps(match.range);
           });
  };
  matches.erase(std::remove_if(matches.begin() + known_count, matches.end(), is_redundant),
                matches.end());
  if (is_payload) {
    matcher_.match_payload({.bytes = bytes, .begin = position, .is_open = true},
                           {position, kUnbounded});
  }
}

void UrgentFilter::remove_position(Inspection& inspection, RangeSet& held) {
  const BufferOwner owner = inspection.get_owner();
  buffers_.erase(owner, RareBlobKind::kUrgentPosition);
  ++inspection.get_stream().origin_sequence;
  if (!owner.has_blob(BlobKind::kHeldRanges)) return;

  // Held bytes have been inspected by themselves, so those that cannot be moved become a gap.
  bool has_moved_all =
      held.count_values() <= kMaxMovedBytes && held.intervals.size() <= kMaxMovedRangeCount;
  const RangeSet moved = has_moved_all ? held : RangeSet{};
  scratch_bytes_.resize(moved.count_values());
  char* destination = scratch_bytes_.data();
  for (const Range& range : moved.intervals) {
    buffers_.copy_held(owner, {{range}}, range, destination);
    destination += range.get_size();
  }
  buffers_.release_held(owner, held, kUnbounded);
  std::string_view rest = scratch_bytes_;
  for (const Range& range : moved.intervals) {
    has_moved_all &= buffers_.hold(owner, held, range.begin - 1, rest.substr(0, range.get_size()));
    rest.remove_prefix(range.get_size());
  }
  if (!has_moved_all) inspection.record_limit(&Counters::out_of_order_limit_hits);
}

}  // namespace chainkeeper::ids

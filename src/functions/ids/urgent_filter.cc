#include "urgent_filter.h"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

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

// A receiver with SO_OOBINLINE reads urgent bytes, so from the first one on that reading is matched
// too.
void UrgentFilter::deliver_both_readings(Inspection& inspection, std::string_view bytes,
                                         bool is_payload, RangeSet& held) {
  const Position position = inspection.get_stream().get_next_position();
  const bool has_urgent_byte = reaches_urgent_byte(inspection, bytes);
  if (!load_inline_reading(inspection)) {
    if (!has_urgent_byte) return streams_.deliver(inspection, bytes, is_payload);
    streams_.fork_stream(inspection, inline_reading_);
  }
  const std::ptrdiff_t first_match_index = std::ssize(matcher_.get_matches());
  scratch_bytes_ = bytes;
  if (has_urgent_byte) scratch_bytes_.erase(urgent_position_[0] - position, 1);
  if (!scratch_bytes_.empty()) {
    streams_.deliver(inspection, scratch_bytes_, is_payload && !has_urgent_byte);
  }
  match_inline_reading(bytes, position, first_match_index);
  store_inline_reading(inspection);
  if (!has_urgent_byte) return;
  if (is_payload) {
    matcher_.match_payload({.bytes = bytes, .begin = position, .is_open = true},
                           {position, kUnbounded});
  }
  remove_position(inspection, held);
}

bool UrgentFilter::load_inline_reading(const Inspection& inspection) {
  const BufferOwner owner = inspection.get_owner();
  buffers_.load(owner, RareBlobKind::kInlineEnds, inline_ends_);
  if (inline_ends_.empty() ||
      inline_ends_[0].stream_end != inspection.get_stream().get_next_position()) {
    return false;
  }
  inline_reading_.end = inline_ends_[0].inline_end;
  buffers_.load(owner, RareBlobKind::kInlineBytes, inline_reading_.retained_bytes);
  buffers_.load(owner, RareBlobKind::kInlinePartialMatches, inline_reading_.partial_matches);
  return true;
}

void UrgentFilter::store_inline_reading(Inspection& inspection) {
  const BufferOwner owner = inspection.get_owner();
  inline_ends_ = {{inspection.get_stream().get_next_position(), inline_reading_.end}};
  if (!buffers_.store(owner, RareBlobKind::kInlineBytes, inline_reading_.retained_bytes) ||
      !buffers_.store(owner, RareBlobKind::kInlinePartialMatches,
                      inline_reading_.partial_matches) ||
      !buffers_.store(owner, RareBlobKind::kInlineEnds, inline_ends_)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
    buffers_.erase(owner, RareBlobKind::kInlineEnds);
  }
}

// An occurrence in both readings counts once: each match from `first_match_index` on cancels one
// inline match of its rule, preferably one with the same end.
void UrgentFilter::match_inline_reading(std::string_view bytes, Position position,
                                        std::ptrdiff_t first_match_index) {
  std::vector<Match>& matches = matcher_.get_matches();
  std::multiset<std::pair<std::uint32_t, Position>> known_ends;  // With the rule's index.
  for (const Match& match : std::span(matches).subspan(first_match_index)) {
    known_ends.emplace(match.rule_index, match.range.end);
  }
  const std::ptrdiff_t known_count = std::ssize(matches);
  const Position removed_byte_count = inline_reading_.end - position;
  streams_.deliver_to_fork(inline_reading_, bytes);
  for (Match& match : std::span(matches).subspan(known_count)) {
    match.range = {match.range.begin - removed_byte_count, match.range.end - removed_byte_count};
  }
  // An urgent byte in `bytes` moves the later ends by one.
  for (const Position max_distance : {Position{1}, inline_reading_.end}) {
    const auto is_known = [&](const Match& match) {
      const auto known = known_ends.lower_bound({match.rule_index, match.range.end - max_distance});
      if (known == known_ends.upper_bound({match.rule_index, match.range.end + max_distance}))
        return false;
      known_ends.erase(known);
      return true;
    };
    matches.erase(std::remove_if(matches.begin() + known_count, matches.end(), is_known),
                  matches.end());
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

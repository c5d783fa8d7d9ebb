#include "unconfirmed_bytes.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr Position kMaxUnconfirmedBytes = 64 << 10;
constexpr std::size_t kMaxUnconfirmedRangeCount = 64;
constexpr std::size_t kMaxUnconfirmedMatchCount = 1024;

Position count_positions_before(const RangeSet& ranges, Position position) {
  Position count = 0;
  for (const Range& range : ranges.intervals) {
    count += std::clamp(position, range.begin, range.end) - range.begin;
  }
  return count;
}

Window get_segment(const Inspection& inspection) {
  return {.bytes = get_text(inspection.packet.payload),
          .begin = inspection.get_stream().get_position(get_payload_sequence(inspection.packet))};
}

}  // namespace

void UnconfirmedBytes::add_segment(Inspection& inspection, bool has_bad_checksum,
                                   const std::vector<std::uint64_t>& rule_hashes) {
  Stream& stream = inspection.get_stream();
  if (!stream.has_origin || (inspection.packet.tcp_flags & kTcpRst) != 0) return;
  const Window segment = get_segment(inspection);
  load(inspection);
  // In a stream that was joined midway, the next position is 0 until delivery starts.
  const Position next = stream.get_next_position();
  RangeSet added;
  added.add({std::max(segment.begin, next), segment.get_end()});
  added.remove(ranges_);
  if (added.is_empty() || segment.begin > std::max(next, kOrigin) + kMaxUnconfirmedBytes ||
      std::ssize(bytes_) >= kMaxUnconfirmedBytes ||
      ranges_.intervals.size() >= kMaxUnconfirmedRangeCount ||
      (!bytes_.empty() && stream.has_unconfirmed_checksums != has_bad_checksum)) {
    return;
  }
  stream.has_unconfirmed_checksums = has_bad_checksum;
  inspection.flow.has_rare_blobs = true;
  for (const Range& range : added.intervals) {
    const std::string_view bytes = segment.get_bytes(range);
    bytes_.insert(bytes_.begin() + count_positions_before(ranges_, range.begin), bytes.begin(),
                  bytes.end());
    ranges_.add(range);
  }
  rule_hashes_.insert(rule_hashes_.end(), rule_hashes.begin(), rule_hashes.end());
  rule_hashes_.resize(std::min(rule_hashes_.size(), kMaxUnconfirmedMatchCount));
  if (!store(inspection)) ++inspection.counters.buffer_limit_hits;
}

Window UnconfirmedBytes::take_bytes(const Inspection& inspection, Position end) {
  load(inspection);
  Window run;
  if (!ranges_.is_empty() && ranges_.intervals[0].begin < end) {
    const Range range = ranges_.intervals[0];
    taken_bytes_.assign(bytes_.begin(), bytes_.begin() + range.get_size());
    bytes_.erase(bytes_.begin(), bytes_.begin() + range.get_size());
    ranges_.remove(range);
    run = {.bytes = {taken_bytes_.data(), taken_bytes_.size()}, .begin = range.begin};
    Stream& stream = inspection.get_stream();
    stream.has_offloaded_checksums |= stream.has_unconfirmed_checksums;
  }
  store(inspection);
  return run;
}

void UnconfirmedBytes::mark_reported_matches(const Inspection& inspection, Matcher& matcher) {
  matcher.mark_reported_matches(rule_hashes_);
  store(inspection);
}

bool UnconfirmedBytes::repeats_bytes(const Inspection& inspection) {
  const Window segment = get_segment(inspection);
  const auto contains_segment = [&](const RangeSet& ranges) {
    const Range* range = ranges.find(segment.begin);
    return range != nullptr && range->end >= segment.get_end();
  };
  buffers_.load(inspection.get_owner(), BlobKind::kHeldRanges, held_.intervals);
  if (contains_segment(held_)) {
    return !buffers_.conflicts_with_held(inspection.get_owner(), held_, segment.begin,
                                         segment.bytes);
  }
  load(inspection);
  return contains_segment(ranges_) && std::string_view(bytes_.data(), bytes_.size())
                                          .substr(count_positions_before(ranges_, segment.begin))
                                          .starts_with(segment.bytes);
}

bool UnconfirmedBytes::retransmits_matches(const Inspection& inspection) {
  const Window segment = get_segment(inspection);
  if (segment.bytes.empty()) return false;
  load(inspection);
  return !rule_hashes_.empty() && ranges_.overlaps({segment.begin, segment.get_end()});
}

// A drop rule must count again, since a repeated match gets no verdict from the shared state.
void UnconfirmedBytes::mark_retransmitted_matches(const Inspection& inspection, Matcher& matcher) {
  for (Match& match : matcher.get_matches()) {
    const Rule& rule = matcher.get_rule(match);
    const auto found = std::ranges::find(rule_hashes_, rule.text_hash);
    if (found == rule_hashes_.end() || match.repetition != Repetition::kNone ||
        !rule.inspects_payload() || rule.action == Action::kDrop ||
        (match.source != MatchSource::kPacket && !ranges_.overlaps(match.range))) {
      continue;
    }
    rule_hashes_.erase(found);
    match.repetition = Repetition::kReported;
  }
  store(inspection);
}

// Leaves out the positions that the stream has passed.
void UnconfirmedBytes::load(const Inspection& inspection) {
  const BufferOwner owner = inspection.get_owner();
  ranges_.intervals.clear();
  bytes_.clear();
  rule_hashes_.clear();
  buffers_.load(owner, RareBlobKind::kUnconfirmedBegin, bounds_);
  if (bounds_.empty()) return;
  buffers_.load(owner, RareBlobKind::kUnconfirmedBytes, bytes_);
  for (std::size_t index = 0; index + 1 < bounds_.size(); index += 2) {
    ranges_.add({bounds_[index], bounds_[index + 1]});
  }
  ranges_.add({bounds_.back(), bounds_.back() + std::ssize(bytes_) - ranges_.count_values()});
  const Position next = inspection.get_stream().get_next_position();
  bytes_.erase(bytes_.begin(), bytes_.begin() + count_positions_before(ranges_, next));
  ranges_.remove({0, next});
  if (!bytes_.empty()) buffers_.load(owner, RareBlobKind::kUnconfirmedMatches, rule_hashes_);
}

// Returns false, having freed everything, if the quota has no room.
bool UnconfirmedBytes::store(const Inspection& inspection) {
  using enum RareBlobKind;
  const BufferOwner owner = inspection.get_owner();
  bounds_.clear();
  for (const Range& range : ranges_.intervals)
    bounds_.insert(bounds_.end(), {range.begin, range.end});
  if (!bounds_.empty()) {
    bounds_.pop_back();
    if (buffers_.store(owner, kUnconfirmedBytes, bytes_) &&
        buffers_.store(owner, kUnconfirmedMatches, rule_hashes_) &&
        buffers_.store(owner, kUnconfirmedBegin, bounds_)) {
      return true;
    }
  }
  for (const RareBlobKind kind : {kUnconfirmedBegin, kUnconfirmedBytes, kUnconfirmedMatches}) {
    buffers_.erase(owner, kind);
  }
  return bounds_.empty();
}

}  // namespace chainkeeper::ids

#include "buffer_store.h"

#include <utility>

namespace chainkeeper::ids {
namespace {

// Each change rewrites the list of ranges, so its length bounds the work for a packet.
constexpr std::size_t kMaxHeldRangeCount = 2048;

}  // namespace

BufferStore::BufferStore(TableSetup& setup, QuotaTable& quotas)
    : quotas_(quotas),
      blobs_(setup, "blobs"),
      single_ranges_(setup, "held_ranges"),
      interned_blobs_(setup),
      pages_(setup),
      created_id_counts_(setup, "buffer_ids") {}

void BufferStore::prefetch_stream(const BufferOwner& owner) {
  using enum BlobKind;
  for (const BlobKind kind : {kRetainedBytes, kPartialMatches, kParserState}) {
    if (owner.has_blob(kind) && owner.get_interned_index(kind) == InternedBlobs::kNoIndex)
      blobs_.prefetch(make_key(owner, kind));
  }
  const BufferOwner inbound{owner.key, owner.allocation, Direction::kInbound};
  if (inbound.has_blob(kPublicEndpoint)) blobs_.prefetch(make_key(inbound, kPublicEndpoint));
}

bool BufferStore::charge(const BufferOwner& owner, std::int64_t byte_count) {
  return owner.allocation.id != 0 &&
         quotas_.charge(owner.key, owner.allocation.get_pool(), owner.resource, byte_count);
}

bool BufferStore::write_blob(const BufferOwner& owner, std::uint64_t key,
                             std::size_t old_byte_count, ByteView bytes) {
  return charge(owner, count_added_bytes(old_byte_count, bytes.size())) && blobs_.write(key, bytes);
}

bool BufferStore::store_bytes(const BufferOwner& owner, BlobKind kind, ByteView bytes) {
  if (bytes.empty() && !owner.has_blob(kind)) return true;
  const std::uint64_t key = make_key(owner, kind);
  const InternedBlobs::Index old_index = owner.get_interned_index(kind);
  const bool has_rows = owner.has_blob(kind) && old_index == InternedBlobs::kNoIndex;
  InternedBlobs::Index* index = owner.find_interned_index(kind);
  const InternedBlobs::Index new_index =
      index != nullptr ? interned_blobs_.add_reference(bytes) : InternedBlobs::kNoIndex;
  const ByteView own_bytes = new_index == InternedBlobs::kNoIndex ? bytes : ByteView();
  if ((has_rows || !own_bytes.empty()) &&
      !write_blob(owner, key, has_rows ? blobs_.get_byte_count(key) : 0, own_bytes)) {
    return false;
  }
  if (old_index != InternedBlobs::kNoIndex) interned_blobs_.remove_reference(old_index);
  if (index != nullptr) *index = new_index;
  if (bytes.empty() == owner.has_blob(kind))
    owner.allocation.blob_mask ^= 1U << owner.get_slot(kind);
  return true;
}

bool BufferStore::store_bytes(const BufferOwner& owner, RareBlobKind kind, ByteView bytes) {
  const std::uint64_t key = make_key(owner, kind);
  return write_blob(owner, key, blobs_.get_byte_count(key), bytes);
}

void BufferStore::erase_all(const BufferOwner& owner, bool has_rare_blobs, BlobKind last_kind) {
  for (auto kind = static_cast<int>(RareBlobKind::kUrgentPosition);
       has_rare_blobs && kind <= static_cast<int>(RareBlobKind::kInlinePartialMatches); ++kind) {
    erase(owner, static_cast<RareBlobKind>(kind));
  }
  if (owner.allocation.blob_mask == 0) return;
  RangeSet held;
  load(owner, BlobKind::kHeldRanges, held.intervals);
  release_held(owner, held, kUnbounded);
  if (owner.has_blob(BlobKind::kParserState)) {
    for (std::uint32_t index = 0; index < Log::kIndexCount; ++index)
      refund_pages(owner, pages_.erase_run(get_log_id(owner), get_log_begin(index)));
  }
  for (int kind = 0; kind <= static_cast<int>(last_kind); ++kind) {
    erase(owner, static_cast<BlobKind>(kind));
  }
}

bool BufferStore::append_log(const BufferOwner& owner, Log& log, std::string_view bytes) {
  const Position end = log.size + std::ssize(bytes);
  const auto count_pages = [](Position size) {
    return (size + PageStore::kPageBytes - 1) / PageStore::kPageBytes;
  };
  const Position page_count = count_pages(end) - count_pages(log.size);
  if (page_count > 0 && !charge_pages(owner, page_count)) return false;
  pages_.write_bytes(get_log_id(owner), get_log_begin(log.index) + log.size, bytes);
  log.size = end;
  return true;
}

void BufferStore::read_log(const BufferOwner& owner, const Log& log, Range range,
                           std::string& output) const {
  if (range.is_empty()) return;
  const Position begin = get_log_begin(log.index);
  const std::size_t offset = output.size();
  output.resize(offset + range.get_size());
  pages_.read_bytes(get_log_id(owner), {begin + range.begin, begin + range.end}, &output[offset]);
}

// Swaps `held` with `next_held`, and charges that together with `page_count` new pages.
bool BufferStore::replace_held_ranges(const BufferOwner& owner, RangeSet& held, RangeSet& next_held,
                                      std::int64_t page_count) {
  const std::size_t old_count = held.intervals.size();
  const std::size_t count = next_held.intervals.size();
  if (!charge(owner, page_count * PageStore::kChargedPageBytes +
                         count_added_bytes(old_count * sizeof(Range), count * sizeof(Range)))) {
    return false;
  }
  const std::uint64_t key = get_held_id(owner);
  const auto row = old_count == 1 ? single_ranges_.find(key) : Table<std::uint64_t, Range>::Row();
  if (count == 1) {
    *(row ? row : single_ranges_.insert(key)) = next_held.intervals[0];
  } else if (row) {
    row.erase();
  }
  if (count > 1 || (old_count > 0 && !row)) {
    blobs_.write(key, {reinterpret_cast<const std::uint8_t*>(next_held.intervals.data()),
                       count > 1 ? count * sizeof(Range) : 0});
  }
  if ((count == 0) != (old_count == 0))
    owner.allocation.blob_mask ^= 1U << owner.get_slot(BlobKind::kHeldRanges);
  std::swap(held, next_held);
  return true;
}

bool BufferStore::hold(const BufferOwner& owner, RangeSet& held, Position begin,
                       std::string_view bytes) {
  const Range range{begin, begin + static_cast<Position>(bytes.size())};
  RangeSet& merged = scratch_ranges_;
  merged = held;
  merged.add(range);
  if (held.overlaps(range)) {
    scratch_bytes_ = bytes;
    copy_held(owner, held, range, scratch_bytes_.data());
    bytes = scratch_bytes_;
  }
  if (merged.intervals.size() > kMaxHeldRangeCount ||
      !replace_held_ranges(owner, held, merged,
                           PageStore::count_pages(merged) - PageStore::count_pages(held))) {
    return false;
  }
  pages_.write_bytes(get_held_id(owner), begin, bytes);
  return true;
}

void BufferStore::copy_held(const BufferOwner& owner, const RangeSet& held, Range range,
                            char* destination) const {
  for (const Range& held_range : held.intervals) {
    const Range part = held_range.intersect(range);
    if (!part.is_empty())
      pages_.read_bytes(get_held_id(owner), part, destination + (part.begin - range.begin));
  }
}

bool BufferStore::conflicts_with_held(const BufferOwner& owner, const RangeSet& held,
                                      Position begin, std::string_view bytes) {
  const Range range{begin, begin + static_cast<Position>(bytes.size())};
  if (!held.overlaps(range)) return false;
  scratch_bytes_ = bytes;
  copy_held(owner, held, range, scratch_bytes_.data());
  return scratch_bytes_ != bytes;
}

void BufferStore::release_held(const BufferOwner& owner, RangeSet& held, Position position) {
  if (held.is_empty() || held.intervals[0].begin >= position) return;
  RangeSet& kept = scratch_ranges_;
  kept = held;
  kept.remove(Range{0, position});
  const Position kept_begin = kept.is_empty() ? kUnbounded : kept.intervals[0].begin;
  const Range erased{0, kept_begin - kept_begin % PageStore::kPageBytes};
  std::int64_t page_count = 0;
  for (const Range& range : held.intervals)
    page_count += pages_.erase_pages(get_held_id(owner), range.intersect(erased));
  replace_held_ranges(owner, held, kept, -page_count);  // Nothing grows.
}

}  // namespace chainkeeper::ids

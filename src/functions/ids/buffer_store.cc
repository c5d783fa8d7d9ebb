#include "buffer_store.h"

#include <cstring>

namespace chainkeeper::ids {
namespace {

// Each change rewrites the list of ranges, so its length bounds the work for a packet.
constexpr std::size_t kMaxHeldRangeCount = 2048;

}  // namespace

BufferStore::BufferStore(TableSetup& setup, QuotaTable& quotas)
    : quotas_(quotas),
      blobs_(setup, "blobs"),
      pages_(setup, "pages"),
      created_id_counts_(setup, "buffer_ids") {}

template <typename Visit>
void BufferStore::visit_pages(PageKey first_page, Range range, Visit visit) {
  if (range.is_empty()) return;
  for (Position index = range.begin / kPageBytes; index * kPageBytes < range.end; ++index) {
    const Range part = range.intersect({index * kPageBytes, (index + 1) * kPageBytes});
    visit(PageKey{first_page.owner_key, first_page.index + index}, part.begin % kPageBytes, part);
  }
}

void BufferStore::prefetch_stream(const BufferOwner& owner) {
  for (const BlobKind kind :
       {BlobKind::kRetainedBytes, BlobKind::kPartialMatches, BlobKind::kParserState}) {
    blobs_.prefetch(make_key(owner, kind));
  }
  quotas_.prefetch_accounts(owner.key, owner.allocation.get_pool(), owner.resource);
}

void BufferStore::prefetch_pages(PageKey first_page, Range range) const {
  if (range.get_size() <= kPageBytes) return;
  visit_pages(first_page, range, [&](const PageKey& key, Position /*offset*/, Range /*part*/) {
    constexpr Position kPagesPerLoad = 128;
    pages_.prefetch(key);
    if ((key.index + 1) % kPagesPerLoad == 0) pages_.load_prefetched_rows();
  });
  pages_.load_prefetched_rows();
}

std::int64_t BufferStore::count_page_bytes(const RangeSet& ranges) {
  Position page_count = 0;
  Position next_index = 0;
  for (const Range& range : ranges.intervals) {
    const Position end_index = (range.end + kPageBytes - 1) / kPageBytes;
    page_count += end_index - std::max(next_index, range.begin / kPageBytes);
    next_index = end_index;
  }
  return page_count * kPageRowBytes;
}

bool BufferStore::charge(const BufferOwner& owner, std::int64_t byte_count) {
  return owner.allocation.id != 0 &&
         quotas_.charge(owner.key, owner.allocation.get_pool(), owner.resource, byte_count);
}

bool BufferStore::write_blob(const BufferOwner& owner, std::uint64_t key,
                             std::size_t old_byte_count, ByteView bytes) {
  return charge(owner, static_cast<std::int64_t>(Blobs::count_storage_bytes(bytes.size()) -
                                                 Blobs::count_storage_bytes(old_byte_count))) &&
         blobs_.write(key, bytes);
}

bool BufferStore::store_bytes(const BufferOwner& owner, BlobKind kind, ByteView bytes) {
  if (bytes.empty() && !owner.has_blob(kind)) return true;
  const std::uint64_t key = make_key(owner, kind);
  const std::size_t old_byte_count = owner.has_blob(kind) ? blobs_.get_byte_count(key) : 0;
  if (!write_blob(owner, key, old_byte_count, bytes)) return false;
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
    for (std::uint32_t index = 0; index < Log::kIndexCount; ++index) erase_log_pages(owner, index);
  }
  for (int kind = 0; kind <= static_cast<int>(last_kind); ++kind) {
    erase(owner, static_cast<BlobKind>(kind));
  }
}

bool BufferStore::append_log(const BufferOwner& owner, Log& log, std::string_view bytes) {
  const Range range{log.size, log.size + std::ssize(bytes)};
  const auto count_pages = [](Position size) { return (size + kPageBytes - 1) / kPageBytes; };
  const Position page_count = count_pages(range.end) - count_pages(range.begin);
  if (page_count > 0 && !charge(owner, page_count * kPageRowBytes)) return false;
  prefetch_log(owner, log, range);
  write_pages(get_log_page(owner, log.index), range.begin, bytes);
  log.size = range.end;
  return true;
}

void BufferStore::read_log(const BufferOwner& owner, const Log& log, Range range,
                           std::string& output) const {
  prefetch_log(owner, log, range);
  visit_pages(get_log_page(owner, log.index), range,
              [&](const PageKey& key, Position offset, Range part) {
                output.append(pages_.peek(key)->data() + offset, part.get_size());
              });
}

void BufferStore::erase_log_pages(const BufferOwner& owner, std::uint32_t log_index) {
  const PageKey first_page = get_log_page(owner, log_index);
  PageKey key = first_page;
  for (; const auto page = pages_.find(key); ++key.index) page.erase();
  charge(owner, (first_page.index - key.index) * kPageRowBytes);
}

void BufferStore::write_pages(PageKey first_page, Position begin, std::string_view bytes) {
  visit_pages(first_page, {begin, begin + std::ssize(bytes)},
              [&](const PageKey& key, Position offset, Range part) {
                std::memcpy(pages_.find_or_insert(key)->data() + offset, &bytes[part.begin - begin],
                            part.get_size());
              });
}

bool BufferStore::hold(const BufferOwner& owner, RangeSet& held, Position begin,
                       std::string_view bytes) {
  const Range range{begin, begin + static_cast<Position>(bytes.size())};
  RangeSet& merged = scratch_ranges_;
  merged = held;
  merged.add(range);
  const std::int64_t page_byte_count = count_page_bytes(merged) - count_page_bytes(held);
  if (merged.intervals.size() > kMaxHeldRangeCount || !charge(owner, page_byte_count)) return false;
  if (!store(owner, BlobKind::kHeldRanges, merged.intervals)) {
    charge(owner, -page_byte_count);
    return false;
  }
  if (held.overlaps(range)) {
    scratch_bytes_ = bytes;
    copy_held(owner, held, range, scratch_bytes_.data());
    bytes = scratch_bytes_;
  }
  prefetch_pages(get_held_page(owner), range);
  write_pages(get_held_page(owner), begin, bytes);
  std::swap(held, merged);
  return true;
}

void BufferStore::copy_held(const BufferOwner& owner, const RangeSet& held, Range range,
                            char* destination) const {
  for (const Range& held_range : held.intervals) {
    visit_pages(get_held_page(owner), held_range.intersect(range),
                [&](const PageKey& key, Position offset, Range part) {
                  std::memcpy(destination + (part.begin - range.begin),
                              pages_.peek(key)->data() + offset, part.get_size());
                });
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
  store(owner, BlobKind::kHeldRanges, kept.intervals);  // It does not grow.
  const auto erase_page = [&](const PageKey& key, Position /*offset*/, Range /*part*/) {
    if (kept.overlaps({key.index * kPageBytes, (key.index + 1) * kPageBytes})) return;
    if (const auto page = pages_.find(key)) page.erase();
  };
  for (const Range& range : held.intervals)
    visit_pages(get_held_page(owner), range.intersect({0, position}), erase_page);
  charge(owner, count_page_bytes(kept) - count_page_bytes(held));
  std::swap(held, kept);
}

}  // namespace chainkeeper::ids

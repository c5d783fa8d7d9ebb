#include "chainkeeper/detail/slot_index.h"

#include <span>
#include <utility>

#include "base/invariant.h"

namespace chainkeeper::detail {
namespace {

// At this mean, 4% of the entries are outside their own bucket. An entry takes 11 to 16 bytes.
constexpr std::size_t kMaxEntriesPerBucket = 6;

}  // namespace

SlotIndex::~SlotIndex() {
  for (const Segment& segment : segments_) {
    if (segment.bucket_count != 0) delete[] segment.buckets;
  }
}

inline void SlotIndex::Segment::store_entry(std::uint32_t hash, std::uint32_t slot) {
  for (std::uint32_t position = get_home(hash);; position = get_successor(position)) {
    Bucket& bucket = buckets[position];
    const unsigned index = std::countr_one<unsigned>(bucket.used_mask);
    if (index < Bucket::kCapacity) [[likely]] {
      bucket.tags[index] = hash;
      bucket.entries[index] = hash >> kTagBitCount << kSlotBitCount | slot;
      bucket.used_mask |= 1U << index;
      return;
    }
    ++bucket.overflow_count;
  }
}

// The sizes are 2^n and 1.5 * 2^n, which the allocator does not round up.
[[gnu::noinline]] void SlotIndex::Segment::grow() {
  const std::span old_buckets(buckets, bucket_count);
  const std::uint32_t new_count = bucket_count + (std::bit_floor(bucket_count | 2U) / 2);
  buckets = new Bucket[new_count]();
  bucket_count = new_count;
  for (const Bucket& bucket : old_buckets) {
    for (unsigned mask = bucket.used_mask; mask != 0; mask &= mask - 1) {
      const std::uint32_t entry = bucket.entries[std::countr_zero(mask)];
      store_entry(entry >> kSlotBitCount << kTagBitCount | bucket.tags[std::countr_zero(mask)],
                  entry & kSlotMask);
    }
  }
  if (!old_buckets.empty()) delete[] old_buckets.data();
}

void SlotIndex::insert(std::uint32_t hash, std::uint32_t slot) {
  Segment& segment = get_segment(hash);
  if (segment.size == segment.bucket_count * kMaxEntriesPerBucket) [[unlikely]]
    segment.grow();
  ++segment.size;
  ++size_;
  segment.store_entry(hash, slot);
}

void SlotIndex::erase(std::uint32_t hash, std::uint32_t slot) {
  Segment& segment = get_segment(hash);
  --segment.size;
  --size_;
  for (std::uint32_t position = segment.get_home(hash);;
       position = segment.get_successor(position)) {
    Bucket& bucket = segment.buckets[position];
    for (unsigned matches = bucket.match_tag(hash); matches != 0; matches &= matches - 1) {
      if ((bucket.entries[std::countr_zero(matches)] & kSlotMask) != slot) continue;
      bucket.used_mask &= ~(1U << std::countr_zero(matches));
      return;
    }
    CHECK_INVARIANT(bucket.overflow_count != 0, "slot {} is not in the index", slot);
    --bucket.overflow_count;
  }
}

}  // namespace chainkeeper::detail

#include "chainkeeper/detail/slot_index.h"

#include <span>
#include <utility>

#include "base/invariant.h"

namespace chainkeeper::detail {
namespace {

// At this mean, 4% of the entries are outside their own bucket. An entry takes 11 to 16 bytes.
constexpr std::size_t kMaxEntriesPerBucket = 6;
constexpr std::uint32_t kSmallSlotCount = 8192;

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

template <typename Visitor>
void SlotIndex::Segment::drain_entries(Visitor visit) && {
  for (const Bucket& bucket : std::span(buckets, bucket_count)) {
    for (unsigned mask = bucket.used_mask; mask != 0; mask &= mask - 1) {
      const std::uint32_t entry = bucket.entries[std::countr_zero(mask)];
      visit(entry >> kSlotBitCount << kTagBitCount | bucket.tags[std::countr_zero(mask)],
            entry & kSlotMask);
    }
  }
  if (bucket_count != 0) delete[] buckets;
}

// The sizes are 2^n and 1.5 * 2^n, which the allocator does not round up.
[[gnu::noinline]] void SlotIndex::Segment::grow() {
  const std::uint32_t new_count = bucket_count + (std::bit_floor(bucket_count | 2U) / 2);
  std::exchange(*this, {new Bucket[new_count](), new_count, size})
      .drain_entries([this](std::uint32_t hash, std::uint32_t slot) { store_entry(hash, slot); });
}

inline void SlotIndex::Segment::insert(std::uint32_t hash, std::uint32_t slot) {
  if (size == bucket_count * kMaxEntriesPerBucket) [[unlikely]]
    grow();
  ++size;
  store_entry(hash, slot);
}

[[gnu::noinline]] void SlotIndex::record_small_entry(std::uint32_t hash, std::uint32_t slot) {
  if (slot < kSmallSlotCount) {
    if (slot >= hashes_.size()) hashes_.resize(slot + 1);
    hashes_[slot] = hash;
    return;
  }
  segment_mask_ = segments_.size() - 1;
  const std::vector<std::uint32_t> hashes = std::move(hashes_);
  std::exchange(segments_.front(), {}).drain_entries([&](std::uint32_t, std::uint32_t old_slot) {
    get_segment(hashes[old_slot]).insert(hashes[old_slot], old_slot);
  });
}

void SlotIndex::insert(std::uint32_t hash, std::uint32_t slot) {
  if (segment_mask_ == 0) record_small_entry(hash, slot);
  ++size_;
  get_segment(hash).insert(hash, slot);
}

void SlotIndex::erase(std::uint32_t hash, std::uint32_t slot) {
  const std::uint32_t erased = erase_if(hash, [&](std::uint32_t found) { return found == slot; });
  CHECK_INVARIANT(erased == slot, "slot {} is not in the index", slot);
}

}  // namespace chainkeeper::detail

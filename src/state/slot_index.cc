#include "chainkeeper/detail/slot_index.h"

#include <utility>

#include "base/invariant.h"

namespace chainkeeper::detail {
namespace {

constexpr std::size_t kMaxUnsegmentedSize = 8192;
constexpr std::size_t kSegmentCount = 64;

// At this mean, 2% of the entries are outside their own bucket.
constexpr std::size_t kMaxEntriesPerBucket = 4;

}  // namespace

template <typename Visitor>
void SlotIndex::visit_entries(const std::vector<Bucket>& buckets, Visitor visit) {
  for (const Bucket& bucket : buckets) {
    for (unsigned mask = bucket.used_mask; mask != 0; mask &= mask - 1) {
      visit(bucket.hashes[std::countr_zero(mask)], bucket.slots[std::countr_zero(mask)]);
    }
  }
}

void SlotIndex::insert(std::uint32_t hash, std::uint32_t slot) {
  const auto insert_entry = [this](std::uint32_t entry_hash, std::uint32_t entry_slot) {
    segments_[get_segment_index(entry_hash)].insert(entry_hash, entry_slot);
  };
  if (++size_ > kMaxUnsegmentedSize && segment_count_ == 1) {
    segment_count_ = kSegmentCount;
    const auto old_segments = std::exchange(segments_, std::vector<Segment>(kSegmentCount));
    visit_entries(old_segments.front().buckets, insert_entry);
  }
  insert_entry(hash, slot);
}

void SlotIndex::erase(std::uint32_t hash, std::uint32_t slot) {
  Segment& segment = segments_[get_segment_index(hash)];
  --segment.size;
  --size_;
  for (std::uint32_t position = hash;; ++position) {
    Bucket& bucket = segment.buckets[position & segment.mask];
    for (unsigned matches = bucket.match_hash(hash); matches != 0; matches &= matches - 1) {
      if (bucket.slots[std::countr_zero(matches)] != slot) continue;
      bucket.used_mask &= ~(1U << std::countr_zero(matches));
      return;
    }
    CHECK_INVARIANT(bucket.overflow_count != 0, "slot {} is not in the index", slot);
    --bucket.overflow_count;
  }
}

void SlotIndex::Segment::insert(std::uint32_t hash, std::uint32_t slot) {
  if (++size > (mask + 1) * kMaxEntriesPerBucket) [[unlikely]] {
    const auto old_buckets = std::exchange(buckets, std::vector<Bucket>(buckets.size() * 2));
    mask = buckets.size() - 1;
    visit_entries(old_buckets, [this](std::uint32_t old_hash, std::uint32_t old_slot) {
      store_entry(old_hash, old_slot);
    });
  }
  store_entry(hash, slot);
}

void SlotIndex::Segment::store_entry(std::uint32_t hash, std::uint32_t slot) {
  for (std::uint32_t position = hash;; ++position) {
    Bucket& bucket = buckets[position & mask];
    const unsigned index = std::countr_one(bucket.used_mask);
    if (index < Bucket::kCapacity) [[likely]] {
      bucket.hashes[index] = hash;
      bucket.slots[index] = slot;
      bucket.used_mask |= 1U << index;
      return;
    }
    ++bucket.overflow_count;
  }
}

}  // namespace chainkeeper::detail

#include "state/slot_index.h"

#include <utility>

#include "base/invariant.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxUnsegmentedSize = 8192;
constexpr unsigned kSegmentBits = 6;

}  // namespace

void SlotIndex::insert(std::uint32_t hash, std::uint32_t slot) {
  if (++size_ > kMaxUnsegmentedSize && segment_bits_ == 0) {
    segment_bits_ = kSegmentBits;
    const auto old_segments = std::exchange(segments_, std::vector<Segment>(1U << kSegmentBits));
    for (const Bucket bucket : old_segments.front().buckets) {
      if (bucket.slot != kNoSlot) segments_[get_segment_index(bucket.hash)].insert(bucket);
    }
  }
  segments_[get_segment_index(hash)].insert({hash, slot});
}

void SlotIndex::erase(std::uint32_t hash, std::uint32_t slot) {
  auto& [buckets, mask, segment_size] = segments_[get_segment_index(hash)];
  std::size_t hole = hash & mask;
  for (; buckets[hole].slot != slot; hole = (hole + 1) & mask) {
    CHECK_INVARIANT(buckets[hole].slot != kNoSlot, "slot {} is not in the index", slot);
  }
  // Backward-shift deletion: move up each later bucket whose probe sequence passes the hole.
  for (std::size_t next = (hole + 1) & mask; buckets[next].slot != kNoSlot;
       next = (next + 1) & mask) {
    if (((next - buckets[next].hash) & mask) >= ((next - hole) & mask)) {
      buckets[hole] = buckets[next];
      hole = next;
    }
  }
  buckets[hole] = {};
  --segment_size;
  --size_;
}

void SlotIndex::Segment::insert(Bucket bucket) {
  if (++size * 2 > buckets.size()) {
    const auto old_buckets = std::exchange(buckets, std::vector<Bucket>(buckets.size() * 2));
    mask = buckets.size() - 1;
    for (const Bucket old_bucket : old_buckets) {
      if (old_bucket.slot != kNoSlot) store_bucket(old_bucket);
    }
  }
  store_bucket(bucket);
}

void SlotIndex::Segment::store_bucket(Bucket bucket) {
  std::size_t position = bucket.hash & mask;
  while (buckets[position].slot != kNoSlot) position = (position + 1) & mask;
  buckets[position] = bucket;
}

}  // namespace chainkeeper

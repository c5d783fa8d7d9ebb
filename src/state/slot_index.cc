#include "state/slot_index.h"

#include <utility>

#include "base/invariant.h"

namespace chainkeeper {

void SlotIndex::insert(std::uint32_t hash, std::uint32_t slot) {
  if (++size_ * 2 > buckets_.size()) {
    const auto old_buckets = std::exchange(buckets_, std::vector<Bucket>(buckets_.size() * 2));
    mask_ = buckets_.size() - 1;
    for (const Bucket bucket : old_buckets) {
      if (bucket.slot != kNoSlot) store_bucket(bucket);
    }
  }
  store_bucket({hash, slot});
}

void SlotIndex::erase(std::uint32_t hash, std::uint32_t slot) {
  std::size_t hole = hash & mask_;
  for (; buckets_[hole].slot != slot; hole = (hole + 1) & mask_) {
    CHECK_INVARIANT(buckets_[hole].slot != kNoSlot, "slot {} is not in the index", slot);
  }
  // Backward-shift deletion: move up each later bucket whose probe sequence passes the hole.
  for (std::size_t next = (hole + 1) & mask_; buckets_[next].slot != kNoSlot;
       next = (next + 1) & mask_) {
    if (((next - buckets_[next].hash) & mask_) >= ((next - hole) & mask_)) {
      buckets_[hole] = buckets_[next];
      hole = next;
    }
  }
  buckets_[hole] = {};
  --size_;
}

void SlotIndex::store_bucket(Bucket bucket) {
  std::size_t position = bucket.hash & mask_;
  while (buckets_[position].slot != kNoSlot) position = (position + 1) & mask_;
  buckets_[position] = bucket;
}

}  // namespace chainkeeper

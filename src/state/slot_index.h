#pragma once

#include <cstdint>
#include <vector>

namespace chainkeeper {

// Maps key hashes to slots by linear probing. A bucket keeps 32 bits of the hash, so growth and
// erasure read no row.
class SlotIndex {
 public:
  static constexpr std::uint32_t kNoSlot = ~std::uint32_t{0};

  // Returns the first slot with `hash` for which `is_match(slot)` holds, or kNoSlot.
  template <typename Predicate>
  std::uint32_t find(std::uint32_t hash, Predicate is_match) const {
    for (std::size_t position = hash & mask_;; position = (position + 1) & mask_) {
      const Bucket bucket = buckets_[position];
      if (bucket.slot == kNoSlot || (bucket.hash == hash && is_match(bucket.slot))) {
        return bucket.slot;
      }
    }
  }

  void prefetch(std::uint32_t hash) const { __builtin_prefetch(&buckets_[hash & mask_]); }
  std::size_t size() const { return size_; }

  void insert(std::uint32_t hash, std::uint32_t slot);
  // Requires that `slot` was inserted with `hash`.
  void erase(std::uint32_t hash, std::uint32_t slot);

 private:
  struct Bucket {
    std::uint32_t hash = 0;
    std::uint32_t slot = kNoSlot;
  };

  void store_bucket(Bucket bucket);

  std::vector<Bucket> buckets_ = std::vector<Bucket>(16);
  std::size_t mask_ = 15;
  std::size_t size_ = 0;
};

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <vector>

namespace chainkeeper {

// Maps key hashes to slots by linear probing. A bucket keeps 32 bits of the hash, so growth and
// erasure read no row. A large index has 64 segments that grow one at a time, so that no insertion
// pauses for long.
class SlotIndex {
 public:
  static constexpr std::uint32_t kNoSlot = ~std::uint32_t{0};

  // Returns the first slot with `hash` for which `is_match(slot)` holds, or kNoSlot.
  template <typename Predicate>
  std::uint32_t find(std::uint32_t hash, Predicate is_match) const {
    const Segment& segment = segments_[get_segment_index(hash)];
    for (std::size_t position = hash & segment.mask;; position = (position + 1) & segment.mask) {
      const Bucket bucket = segment.buckets[position];
      if (bucket.slot == kNoSlot || (bucket.hash == hash && is_match(bucket.slot))) {
        return bucket.slot;
      }
    }
  }

  void prefetch(std::uint32_t hash) const {
    const Segment& segment = segments_[get_segment_index(hash)];
    __builtin_prefetch(&segment.buckets[hash & segment.mask]);
  }

  std::size_t size() const { return size_; }

  void insert(std::uint32_t hash, std::uint32_t slot);
  // Requires that `slot` was inserted with `hash`.
  void erase(std::uint32_t hash, std::uint32_t slot);

 private:
  struct Bucket {
    std::uint32_t hash = 0;
    std::uint32_t slot = kNoSlot;
  };

  struct Segment {
    std::vector<Bucket> buckets = std::vector<Bucket>(16);
    std::uint32_t mask = 15;
    std::uint32_t size = 0;

    void insert(Bucket bucket);
    void store_bucket(Bucket bucket);
  };

  std::size_t get_segment_index(std::uint32_t hash) const {
    return (std::uint64_t{hash} << segment_bits_) >> 32U;
  }

  std::vector<Segment> segments_ = std::vector<Segment>(1);
  unsigned segment_bits_ = 0;
  std::size_t size_ = 0;
};

}  // namespace chainkeeper

// The hash index of a table. It is here so that lookups are inlined, and is not part of the API.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

namespace chainkeeper::detail {

// Maps key hashes to slots. A bucket is one cache line, whose entries are compared at once, so a
// lookup has no unpredictable branch. An entry keeps the lowest 22 bits of its hash, which select
// the bucket, so growth reads no row. In a large index the highest bits select one of 64 segments,
// which grow one at a time, so that no insertion pauses for long.
class SlotIndex {
 public:
  static constexpr unsigned kSlotBitCount = 26;
  static constexpr std::uint32_t kNoSlot = ~std::uint32_t{0};

  SlotIndex() = default;
  SlotIndex(const SlotIndex&) = delete;
  SlotIndex& operator=(const SlotIndex&) = delete;
  ~SlotIndex();

  // Returns a slot that was inserted with `hash` and for which `is_match(slot)` holds, or kNoSlot.
  // `is_match` may also receive the slots of other hashes.
  template <typename Predicate>
  [[gnu::always_inline]] std::uint32_t find(std::uint32_t hash, Predicate is_match) const {
    const Segment& segment = get_segment(hash);
    const std::uint32_t home = segment.get_home(hash);
    for (std::uint32_t position = home;;) {
      const Bucket& bucket = segment.buckets[position];
      for (unsigned matches = bucket.match_tag(hash); matches != 0; matches &= matches - 1) {
        const std::uint32_t slot = bucket.entries[std::countr_zero(matches)] & kSlotMask;
        if (is_match(slot)) [[likely]] {
          return slot;
        }
      }
      if (bucket.overflow_count == 0) [[likely]] {
        return kNoSlot;
      }
      position = segment.get_successor(position);
      if (position == home) return kNoSlot;
    }
  }

  void prefetch(std::uint32_t hash) const {
    const Segment& segment = get_segment(hash);
    __builtin_prefetch(&segment.buckets[segment.get_home(hash)]);
  }

  std::size_t size() const { return size_; }

  void insert(std::uint32_t hash, std::uint32_t slot);
  // Requires that `slot` was inserted with `hash`.
  void erase(std::uint32_t hash, std::uint32_t slot);

  // Erases the slot that find() would return, and returns it. After kNoSlot the index is corrupt.
  template <typename Predicate>
  std::uint32_t erase_if(std::uint32_t hash, Predicate is_match) {
    Segment& segment = get_segment(hash);
    --segment.size;
    --size_;
    for (std::uint32_t position = segment.get_home(hash);;
         position = segment.get_successor(position)) {
      Bucket& bucket = segment.buckets[position];
      for (unsigned matches = bucket.match_tag(hash); matches != 0; matches &= matches - 1) {
        const std::uint32_t slot = bucket.entries[std::countr_zero(matches)] & kSlotMask;
        if (!is_match(slot)) continue;
        bucket.used_mask &= ~(1U << std::countr_zero(matches));
        return slot;
      }
      if (bucket.overflow_count == 0) return kNoSlot;
      --bucket.overflow_count;
    }
  }

 private:
  static constexpr unsigned kSegmentBitCount = 6;
  static constexpr unsigned kTagBitCount = 16;
  static constexpr unsigned kKeptBitCount = kTagBitCount + 32 - kSlotBitCount;
  static constexpr std::uint32_t kSlotMask = (1U << kSlotBitCount) - 1;

  struct alignas(64) Bucket {
    static constexpr unsigned kCapacity = 10;

    std::array<std::uint16_t, kCapacity> tags;  // The lowest bits of the hashes.
    std::uint16_t used_mask;
    std::uint16_t overflow_count;  // The entries in later buckets that passed this one.
    std::array<std::uint32_t, kCapacity>
        entries;  // A slot, and above it the next bits of its hash.

    // Returns the mask of the used entries that have the tag of `hash`.
    unsigned match_tag(std::uint32_t hash) const {
#ifdef __SSE2__
      const auto* lanes = reinterpret_cast<const __m128i*>(this);
      const __m128i tag = _mm_set1_epi16(static_cast<short>(hash));
      return _mm_movemask_epi8(
                 _mm_packs_epi16(_mm_cmpeq_epi16(lanes[0], tag), _mm_cmpeq_epi16(lanes[1], tag))) &
             used_mask;
#else
      unsigned mask = 0;
      for (unsigned index = 0; index < kCapacity; ++index)
        mask |= (tags[index] == static_cast<std::uint16_t>(hash)) << index;
      return mask & used_mask;
#endif
    }
  };

  // The only bucket of every segment that has had no entry. It is never written.
  static inline Bucket empty_bucket{};

  struct Segment {
    Bucket* buckets = &empty_bucket;
    std::uint32_t bucket_count = 0;
    std::uint32_t size = 0;

    std::uint32_t get_home(std::uint32_t hash) const {
      return (std::uint64_t{hash % (1U << kKeptBitCount)} * bucket_count) >> kKeptBitCount;
    }
    std::uint32_t get_successor(std::uint32_t position) const {
      return position + 1 == bucket_count ? 0 : position + 1;
    }
    void insert(std::uint32_t hash, std::uint32_t slot);
    void grow();
    void store_entry(std::uint32_t hash, std::uint32_t slot);
    // Calls `visit(kept bits of the hash, slot)` for each entry, and frees the buckets.
    template <typename Visitor>
    void drain_entries(Visitor visit) &&;
  };

  const Segment& get_segment(std::uint32_t hash) const {
    return segments_[hash >> (32 - kSegmentBitCount) & segment_mask_];
  }
  Segment& get_segment(std::uint32_t hash) {
    return const_cast<Segment&>(std::as_const(*this).get_segment(hash));
  }
  void record_small_entry(std::uint32_t hash, std::uint32_t slot);

  std::vector<std::uint32_t> hashes_;  // By slot, while the index is small and has one segment.
  alignas(32) std::size_t size_ = 0;
  std::uint32_t segment_mask_ = 0;
  std::array<Segment, 1U << kSegmentBitCount> segments_;
};

}  // namespace chainkeeper::detail

// The hash index of a table. It is here so that lookups are inlined, and is not part of the API.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

namespace chainkeeper::detail {

// Maps key hashes to slots. A bucket is one cache line, whose entries are compared at once, so a
// lookup has no unpredictable branch. An entry keeps 32 bits of the hash, so growth and erasure
// read no row. A large index has 64 segments that grow one at a time, so that no insertion pauses
// for long.
class SlotIndex {
 public:
  static constexpr std::uint32_t kNoSlot = ~std::uint32_t{0};

  // Returns the first slot with `hash` for which `is_match(slot)` holds, or kNoSlot.
  template <typename Predicate>
  [[gnu::always_inline]] std::uint32_t find(std::uint32_t hash, Predicate is_match) const {
    const Segment& segment = segments_[get_segment_index(hash)];
    for (std::uint32_t step = 0;; ++step) {
      const Bucket& bucket = segment.buckets[(hash + step) & segment.mask];
      for (unsigned matches = bucket.match_hash(hash); matches != 0; matches &= matches - 1) {
        const std::uint32_t slot = bucket.slots[std::countr_zero(matches)];
        if (is_match(slot)) [[likely]] {
          return slot;
        }
      }
      if (bucket.overflow_count == 0 || step == segment.mask) [[likely]] {
        return kNoSlot;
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
  struct alignas(64) Bucket {
    static constexpr unsigned kCapacity = 7;

    std::array<std::uint32_t, kCapacity> hashes{};
    std::uint32_t overflow_count = 0;  // The entries in later buckets that passed this one.
    std::array<std::uint32_t, kCapacity> slots{};
    std::uint32_t used_mask = 0;

    // Returns the mask of the used entries that have `hash`.
    unsigned match_hash(std::uint32_t hash) const {
#ifdef __SSE2__
      const auto* lanes = reinterpret_cast<const __m128i*>(this);
      const __m128i key = _mm_set1_epi32(static_cast<int>(hash));
      const __m128i words =
          _mm_packs_epi32(_mm_cmpeq_epi32(lanes[0], key), _mm_cmpeq_epi32(lanes[1], key));
      return _mm_movemask_epi8(_mm_packs_epi16(words, words)) & used_mask;
#else
      unsigned mask = 0;
      for (unsigned index = 0; index < kCapacity; ++index) mask |= (hashes[index] == hash) << index;
      return mask & used_mask;
#endif
    }
  };

  struct Segment {
    std::vector<Bucket> buckets = std::vector<Bucket>(1);
    std::uint32_t mask = 0;
    std::uint32_t size = 0;

    void insert(std::uint32_t hash, std::uint32_t slot);
    void store_entry(std::uint32_t hash, std::uint32_t slot);
  };

  template <typename Visitor>
  static void visit_entries(const std::vector<Bucket>& buckets, Visitor visit);

  std::size_t get_segment_index(std::uint32_t hash) const {
    return (std::uint64_t{hash} * segment_count_) >> 32U;
  }

  std::vector<Segment> segments_ = std::vector<Segment>(1);
  std::uint64_t segment_count_ = 1;
  std::size_t size_ = 0;
};

}  // namespace chainkeeper::detail

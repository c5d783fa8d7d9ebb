#include "anchor_table.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <utility>

#include "block_search.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

constexpr int kFrameStride = 2;
constexpr int kFrameBytes = 8;
constexpr int kHashOffset = 2;
constexpr int kHashedBytes = 3;
constexpr std::size_t kMinFilterCount = 1U << 7U;
constexpr std::size_t kMaxFilterCount = 1U << 15U;

// A literal of 2 or 3 bytes lacks the first or last hashed byte in some frame. Only a nibble of
// those is hashed, so such an anchor is in 16 buckets. These are for the two pairs of bytes.
constexpr std::array<std::uint16_t, 2> kHashedBits{0xdf0f, 0x000f};
constexpr std::array<std::uint16_t, 2> kHashFactors{0x9e37, 0x6a09};

// A byte's class is the sum of its low bits and this value for its high nibble. So it tests bits
// that the hash omits, and both cases of a letter have the same class.
constexpr std::array<std::uint8_t, 16> kClassOffsets{0, 1, 2, 3, 4, 5, 4, 5,
                                                     6, 6, 6, 6, 7, 7, 7, 7};

constexpr std::size_t kAnchorGroupSize = 4;  // Their filters are tested at once.

using Frame = std::array<std::uint8_t, kFrameBytes>;

std::uint16_t hash_frame(const Frame& frame) {
  const auto hash_pair = [&](std::size_t index) -> unsigned {
    const unsigned pair = load_unaligned<std::uint16_t>(&frame[kHashOffset + 2 * index]);
    return (pair & kHashedBits[index]) * kHashFactors[index];
  };
  return hash_pair(0) + hash_pair(1);
}

std::uint8_t get_class_bit(std::uint8_t byte) {
  return 1U << ((byte + kClassOffsets[byte / 16]) % 8U);
}

// Returns whether the frame at `offset` and the byte before it are one repeated byte, as in
// padding. Such a frame is skipped: only a run has an anchor there, and that has occurred before.
bool continues_run(std::string_view bytes, std::ptrdiff_t offset) {
  if (offset <= 0 || offset + kFrameBytes > std::ssize(bytes)) return false;
  const std::uint8_t* frame = get_text_bytes(bytes).data() + offset;
  return load_unaligned<std::uint64_t>(frame - 1) == load_unaligned<std::uint64_t>(frame);
}

// Returns the probability that random bytes pass `filter`.
double compute_pass_rate(std::uint64_t filter) {
  std::uint32_t count = 1;
  for (const std::uint8_t refused : get_bytes(filter)) count *= 8 - std::popcount(refused);
  return count / static_cast<double>(1U << (3U * kFrameBytes));
}

}  // namespace

class AnchorTable::Builder {
 public:
  explicit Builder(AnchorTable& table) : table_(table) {}

  // Call for all literals before add_literal.
  void count_trigrams(std::string_view literal) {
    for (; literal.size() >= kHashedBytes; literal.remove_prefix(1)) {
      ++get_trigram_count(literal);
      visit_buckets(literal, -kHashOffset, [&](std::uint32_t bucket) { ++bucket_counts_[bucket]; });
    }
  }

  void add_literal(std::string_view literal, std::uint32_t index) {
    // At least two bytes of the literal are hashed.
    const int end_offset = static_cast<int>(literal.size()) - kHashOffset - 1;
    for (int first = -kHashOffset - 1; first < kFrameStride - kHashOffset - 1; ++first) {
      std::pair<double, int> best{std::numeric_limits<double>::infinity(), first};
      for (int offset = first; offset < end_offset; offset += kFrameStride) {
        // See continues_run. Only a literal that is a run has no other choice than `first`.
        if (!is_run(get_framed_bytes(literal, offset)))
          best = std::min(best, {estimate_cost(literal, offset, best.first), offset});
      }
      const Anchor anchor{make_filter(literal, best.second), index,
                          static_cast<std::int16_t>(best.second),
                          static_cast<std::uint16_t>(literal.size())};
      visit_buckets(literal, best.second, [&](std::uint32_t bucket) {
        table_.filters_[bucket] &= anchor.filter;
        anchors_.emplace_back(bucket, anchor);
      });
    }
  }

  void store_anchors() const {
    std::vector<std::uint32_t>& offsets = table_.anchor_offsets_;
    offsets.resize(table_.filters_.size() + 1);
    for (const auto& [bucket, anchor] : anchors_) ++offsets[bucket];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    table_.anchors_.resize(anchors_.size() + kAnchorGroupSize);
    for (const auto& [bucket, anchor] : anchors_) table_.anchors_[--offsets[bucket]] = anchor;
  }

 private:
  static constexpr unsigned kTrigramHashBits = 16;

  static bool has_byte(std::string_view literal, int offset) {
    return offset >= 0 && offset < std::ssize(literal);
  }

  static std::string_view get_framed_bytes(std::string_view literal, int frame_offset) {
    return literal.substr(0, frame_offset + kFrameBytes).substr(std::max(frame_offset, 0));
  }

  static std::uint64_t make_filter(std::string_view literal, int frame_offset) {
    Frame refused{};
    for (int index = 0; index < kFrameBytes; ++index) {
      if (has_byte(literal, frame_offset + index))
        refused[index] = ~get_class_bit(literal[frame_offset + index]);
    }
    return load_unaligned<std::uint64_t>(refused.data());
  }

  template <typename Visit>
  void visit_buckets(std::string_view literal, int frame_offset, Visit visit) const {
    Frame frame{};
    std::uint8_t* missing_byte = nullptr;
    for (int index = kHashOffset; index < kHashOffset + kHashedBytes; ++index) {
      if (has_byte(literal, frame_offset + index)) {
        frame[index] = literal[frame_offset + index];
      } else {
        missing_byte = &frame[index];
      }
    }
    do {
      visit(hash_frame(frame) >> table_.hash_shift_);
    } while (missing_byte != nullptr && ++*missing_byte < 16);
  }

  std::uint32_t& get_trigram_count(std::string_view bytes) {
    std::uint32_t trigram = 0;
    for (int index = 0; index < kHashedBytes; ++index)
      trigram = trigram << 8U | (bytes[index] & 0xdfU);
    return trigram_counts_[trigram * 0x9e3779b1U >> (32 - kTrigramHashBits)];
  }

  // Prefers bytes that are rare in the other literals, and therefore probably in text, and a bucket
  // whose filter stays selective. A result above `limit` is only a lower bound.
  double estimate_cost(std::string_view literal, int frame_offset, double limit) {
    constexpr double kCommonTrigramCount = 16;
    // Relative to a candidate. Without it, a saturated bucket would attract every further anchor.
    constexpr double kAnchorTestCost = 0.125;
    double cost = 1;
    for (std::string_view rest = get_framed_bytes(literal, frame_offset);
         rest.size() >= kHashedBytes; rest.remove_prefix(1)) {
      const double count = get_trigram_count(rest);
      // Runs and alternations are common in padding and in UTF-16.
      if (rest[0] != rest[2]) cost *= count / (count + kCommonTrigramCount);
    }
    if (cost > limit) return cost;
    const std::uint64_t own_filter = make_filter(literal, frame_offset);
    visit_buckets(literal, frame_offset, [&](std::uint32_t bucket) {
      const std::uint64_t filter = table_.filters_[bucket];
      cost += ((1 + kAnchorTestCost) * compute_pass_rate(filter & own_filter) -
               compute_pass_rate(filter)) *
              (1 + 2.0 * bucket_counts_[bucket]);
    });
    return cost;
  }

  AnchorTable& table_;
  std::vector<std::uint32_t> trigram_counts_ = std::vector<std::uint32_t>(1U << kTrigramHashBits);
  std::vector<std::uint32_t> bucket_counts_ = std::vector<std::uint32_t>(table_.filters_.size());
  std::vector<std::pair<std::uint32_t, Anchor>> anchors_;  // With their buckets.
};

AnchorTable::AnchorTable(const std::vector<Literal>& literals, VectorLevel level) : level_(level) {
  std::vector<std::uint32_t> indexes;
  for (const Literal& literal : literals) {
    if (accepts_literal(literal)) indexes.push_back(patterns_.size());
    Pattern& pattern = patterns_.emplace_back();
    literal.bytes.copy(pattern.bytes.data(), kMaxLiteralBytes);
    if (!literal.ignores_case) continue;
    std::ranges::transform(pattern.bytes, pattern.case_bits.begin(),
                           [](char byte) { return byte ^ to_upper(byte); });
  }
  if (indexes.empty()) return;
  filters_.assign(
      std::clamp(std::bit_ceil(kFrameStride * indexes.size()), kMinFilterCount, kMaxFilterCount),
      UINT64_MAX);
  hash_shift_ = 16 - std::countr_zero(filters_.size());
  // The shortest literals have the fewest choices, so they choose first.
  std::ranges::stable_sort(indexes, {},
                           [&](std::uint32_t index) { return literals[index].bytes.size(); });
  Builder builder(*this);
  for (const std::uint32_t index : indexes) builder.count_trigrams(literals[index].bytes);
  for (const std::uint32_t index : indexes) builder.add_literal(literals[index].bytes, index);
  builder.store_anchors();
}

#ifdef __x86_64__
// Makes several passes over each chunk of the input, so that few branches are unpredictable and the
// loads overlap.
class AnchorTable::BlockScan {
 public:
  BlockScan(const AnchorTable& table, std::string_view bytes, LiteralHits& hits)
      : table_(table), bytes_(bytes), hits_(hits) {
    bytes.copy(tail_.data(), kReadBytes, tail_offset_);
    std::fill_n(classes_.begin(), kHashOffset, 0);
  }

  [[gnu::target("avx2,tune=haswell")]] void scan_chunks() {
    for (std::size_t begin = 0; begin + kMinLiteralBytes <= bytes_.size(); begin += kChunkBytes) {
      const std::size_t size = std::min(kChunkBytes, bytes_.size() - begin - 1);
      const std::size_t block_count = (size + kBlockBytes - 1) / kBlockBytes;
      classify_blocks(begin, block_count + 1);
      test_anchors(begin, list_candidates(block_count, size));
    }
    compare_literals();
  }

 private:
  static constexpr std::size_t kBlockBytes = sizeof(__m256i);
  static constexpr std::size_t kReadBytes = kBlockBytes + 2;
  static constexpr std::size_t kMaxBlockCount = 48;
  static constexpr std::size_t kCandidateGroupSize = 4;
  static constexpr std::size_t kMaxGroupCount = 64;
  static constexpr std::size_t kChunkBytes = kMaxBlockCount * kBlockBytes;

  struct Occurrence {
    std::uint32_t literal_index;
    const char* start;
  };

  // The anchors from `begin_index` to before `end_index` remain to be tested at a chunk's `offset`.
  struct AnchorRange {
    std::uint32_t begin_index;
    std::uint32_t end_index;
    std::uint32_t offset;
  };

  // The anchors from `first_index` on with a bit in `mask` have passed in the frame at `offset`.
  struct AnchorGroup {
    std::ptrdiff_t offset;
    std::uint32_t first_index;
    std::uint32_t mask;
  };

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] static __m256i load_filters(
      const void* filters) {
    return load_vector(static_cast<const char*>(filters));
  }

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] static __m256i test_filters(
      __m256i filters, __m256i classes) {
    return _mm256_cmpeq_epi64(filters & classes, _mm256_setzero_si256());
  }

  // Returns kReadBytes from `offset` on, which are padded after the input.
  const char* get_padded_bytes(std::size_t offset) const {
    return offset < tail_offset_ ? &bytes_[offset] : &tail_[offset - tail_offset_];
  }

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] void classify_blocks(
      std::size_t begin, std::size_t block_count) {
    const std::size_t unpadded_count = std::min(
        block_count, (std::max(tail_offset_, begin) - begin + kBlockBytes - 1) / kBlockBytes);
    const __m128i shift = _mm_cvtsi32_si128(table_.hash_shift_);
    const char* input = bytes_.data() + begin;
    for (std::size_t block = 0; block < unpadded_count; ++block) {
      classify_block(input + block * kBlockBytes, block, shift);
    }
    for (std::size_t block = unpadded_count; block < block_count; ++block) {
      classify_block(&tail_[begin + block * kBlockBytes - tail_offset_], block, shift);
    }
  }

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] void classify_block(const char* input,
                                                                               std::size_t block,
                                                                               __m128i shift) {
    const __m256i class_offsets = _mm256_broadcastsi128_si256(
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(kClassOffsets.data())));
    const __m256i class_bits = _mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201U));
    const __m256i nibble_mask = _mm256_set1_epi8(0xf);
    const __m256i high_nibbles = _mm256_srli_epi16(load_vector(input), 4) & nibble_mask;
    const __m256i sums =
        _mm256_add_epi8(load_vector(input), _mm256_shuffle_epi8(class_offsets, high_nibbles));
    const __m256i hashes = _mm256_add_epi16(hash_pairs(input, 0), hash_pairs(input, 1));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(&classes_[kHashOffset + block * kBlockBytes]),
                        _mm256_shuffle_epi8(class_bits, sums & nibble_mask));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(&buckets_[block * kBlockBytes / kFrameStride]),
                        _mm256_srl_epi16(hashes, shift));
  }

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] static __m256i hash_pairs(
      const char* input, std::size_t index) {
    return _mm256_mullo_epi16(load_vector(input + 2 * index) &
                                  _mm256_set1_epi16(static_cast<std::int16_t>(kHashedBits[index])),
                              _mm256_set1_epi16(static_cast<std::int16_t>(kHashFactors[index])));
  }

  // Tests four frames, 8 bytes apart. From here on, an offset is that of a frame's hashed bytes in
  // the chunk. Separate loads are as fast as a gather on most CPUs, and much faster on some.
  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] static __m256i test_frames(
      const std::uint64_t* filters, const std::uint16_t* buckets, const std::uint8_t* classes) {
    const auto load_pair = [&](std::size_t lane) {
      const auto load_filter = [&](std::size_t index) {
        return std::bit_cast<double>(filters[buckets[index * kFrameBytes / kFrameStride]]);
      };
      return _mm_castpd_si128(_mm_setr_pd(load_filter(lane), load_filter(lane + 1)));
    };
    return test_filters(_mm256_setr_m128i(load_pair(0), load_pair(2)), load_filters(classes));
  }

  // Returns the offsets below `size` whose frames pass the filter of their bucket.
  [[gnu::target("avx2,bmi,tune=haswell"), gnu::noinline]] std::span<const std::uint16_t>
  list_candidates(std::size_t block_count, std::size_t size) {
    const std::uint64_t* filters = table_.filters_.data();
    const std::uint16_t* buckets = buckets_.data();
    const std::uint8_t* classes = classes_.data();
    std::array<std::uint32_t, kMaxBlockCount> masks;
    for (std::uint32_t& mask : std::span(masks).first(block_count)) {
      const __m256i low = _mm256_blend_epi16(test_frames(filters, buckets, classes),
                                             test_frames(filters, buckets + 1, classes + 2), 0xaa);
      const __m256i high = _mm256_blend_epi16(test_frames(filters, buckets + 2, classes + 4),
                                              test_frames(filters, buckets + 3, classes + 6), 0xaa);
      mask = _mm256_movemask_epi8(_mm256_blend_epi32(low, high, 0xaa)) & 0x55555555U;
      buckets += kBlockBytes / kFrameStride;
      classes += kBlockBytes;
    }
    masks[block_count - 1] &= UINT32_MAX >> (block_count * kBlockBytes - size);
    if (block_count % 2 != 0) masks[block_count] = 0;
    std::uint16_t* end = candidates_.data();
    for (std::size_t block = 0; block < block_count; block += 2) {
      std::uint64_t mask = masks[block] | std::uint64_t{masks[block + 1]} << 32U;
      std::uint16_t* next = std::exchange(end, end + std::popcount(mask));
      // A loop for each bit would end unpredictably, so this one writes some entries too many.
      do {
        for (std::size_t count = 0; count < kCandidateGroupSize; ++count, mask &= mask - 1)
          *next++ = block * kBlockBytes + std::countr_zero(mask);
      } while (mask != 0);
    }
    return {candidates_.data(), end};
  }

  // The sizes of buckets and the results of tests are unpredictable. So each of the next two
  // methods takes one step for every item of a list, keeps the unfinished ones without a branch,
  // and repeats.

  [[gnu::target("avx2,tune=haswell"), gnu::always_inline]] void test_anchors(
      std::size_t chunk_offset, std::span<const std::uint16_t> candidates) {
    const auto first_frame_offset = static_cast<std::ptrdiff_t>(chunk_offset) - kHashOffset;
    const Anchor* const all_anchors = table_.anchors_.data();
    const auto prefetch_group = [&](std::uint32_t index) {
      __builtin_prefetch(&all_anchors[index]);
      __builtin_prefetch(&all_anchors[index + kAnchorGroupSize - 1]);
    };
    std::array<AnchorRange, kChunkBytes / kFrameStride> ranges;
    std::size_t range_count = 0;
    for (const std::uint16_t offset : candidates) {
      const std::uint32_t* indexes = &table_.anchor_offsets_[buckets_[offset / kFrameStride]];
      ranges[range_count] = {indexes[0], indexes[1], offset};
      prefetch_group(indexes[0]);
      range_count += continues_run(bytes_, first_frame_offset + offset) ? 0 : 1;
    }
    while (range_count != 0) {
      for (const auto [index, end_index, offset] :
           std::span(ranges).first(std::exchange(range_count, 0))) {
        static_assert(sizeof(Anchor) == 2 * sizeof(Anchor::filter));
        const Anchor* anchors = &all_anchors[index];
        const __m256i classes = _mm256_set1_epi64x(load_unaligned<std::int64_t>(&classes_[offset]));
        const __m256i filters = _mm256_permute4x64_epi64(
            _mm256_unpacklo_epi64(load_filters(anchors), load_filters(anchors + 2)), 0b11011000);
        const std::uint32_t count = std::min<std::uint32_t>(end_index - index, kAnchorGroupSize);
        const std::uint32_t mask =
            _mm256_movemask_pd(test_filters(filters, classes)) & ((1U << count) - 1);
        groups_[group_count_] = {first_frame_offset + offset, index, mask};
        group_count_ += mask != 0 ? 1 : 0;
        if (group_count_ == groups_.size()) compare_literals();
        ranges[range_count] = {index + count, end_index, offset};
        prefetch_group(index + count);
        range_count += index + count != end_index ? 1 : 0;
      }
    }
  }

  [[gnu::target("avx2,tune=haswell")]] void compare_literals() {
    const auto get_anchor = [&](const AnchorGroup& group) -> const Anchor& {
      return table_.anchors_[group.first_index + __builtin_ctz(group.mask)];
    };
    while (group_count_ != 0) {
      const auto groups = std::span(groups_).first(std::exchange(group_count_, 0));
      for (const AnchorGroup& group : groups)
        __builtin_prefetch(&table_.patterns_[get_anchor(group).index]);
      std::array<Occurrence, kMaxGroupCount> occurrences;
      std::size_t occurrence_count = 0;
      for (const AnchorGroup group : groups) {
        const Anchor& anchor = get_anchor(group);
        groups_[group_count_] = {group.offset, group.first_index, group.mask & (group.mask - 1)};
        group_count_ += std::has_single_bit(group.mask) ? 0 : 1;
        const std::size_t begin = group.offset - anchor.frame_offset;
        if (begin > bytes_.size() || begin + anchor.literal_size > bytes_.size()) continue;
        const Pattern& pattern = table_.patterns_[anchor.index];
        const std::uint32_t equal_bytes = _mm256_movemask_epi8(_mm256_cmpeq_epi8(
            load_vector(get_padded_bytes(begin)) | load_vector(pattern.case_bits.data()),
            load_vector(pattern.bytes.data())));
        occurrences[occurrence_count] = {anchor.index, &bytes_[begin]};
        occurrence_count += std::countr_one(equal_bytes) >= anchor.literal_size ? 1 : 0;
      }
      for (const auto& [index, start] : std::span(occurrences).first(occurrence_count))
        hits_.add_occurrence(index, start);
    }
  }

  const AnchorTable& table_;
  std::string_view bytes_;
  LiteralHits& hits_;
  std::size_t tail_offset_ = bytes_.size() - std::min(bytes_.size(), kReadBytes);
  std::array<char, 3 * kReadBytes> tail_{};
  // The last frame of a chunk reads the classes of one more block. Those before a chunk are 0.
  std::array<std::uint8_t, kHashOffset + kChunkBytes + kBlockBytes> classes_;
  std::array<std::uint16_t, (kChunkBytes + kBlockBytes) / kFrameStride> buckets_;
  std::array<std::uint16_t, kChunkBytes / kFrameStride + kCandidateGroupSize> candidates_;
  std::array<AnchorGroup, kMaxGroupCount> groups_;
  std::size_t group_count_ = 0;
};
#endif

void AnchorTable::scan(std::string_view bytes, LiteralHits& hits) const {
  if (filters_.empty() || bytes.size() < kMinLiteralBytes) return;
#ifdef __x86_64__
  if (level_ >= VectorLevel::kAvx2) return BlockScan(*this, bytes, hits).scan_chunks();
#endif
  scan_frames(bytes, hits);
}

void AnchorTable::scan_frames(std::string_view bytes, LiteralHits& hits) const {
  for (std::size_t offset = 0; offset + kMinLiteralBytes <= bytes.size(); offset += kFrameStride) {
    const auto frame_offset = static_cast<std::ptrdiff_t>(offset) - kHashOffset;
    if (continues_run(bytes, frame_offset)) continue;
    Frame frame{};
    std::ranges::copy(bytes.substr(offset, kHashedBytes), &frame[kHashOffset]);
    const std::uint32_t* indexes = &anchor_offsets_[hash_frame(frame) >> hash_shift_];
    for (const Anchor& anchor : std::span(anchors_).subspan(indexes[0], indexes[1] - indexes[0])) {
      const std::size_t begin = frame_offset - anchor.frame_offset;
      if (begin > bytes.size() || begin + anchor.literal_size > bytes.size()) continue;
      const Pattern& pattern = patterns_[anchor.index];
      std::size_t size = 0;
      while (size < anchor.literal_size &&
             (bytes[begin + size] | pattern.case_bits[size]) == pattern.bytes[size]) {
        ++size;
      }
      if (size == anchor.literal_size) hits.add_occurrence(anchor.index, &bytes[begin]);
    }
  }
}

}  // namespace chainkeeper::ids

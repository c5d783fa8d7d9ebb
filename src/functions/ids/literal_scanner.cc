#include "literal_scanner.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <unordered_map>
#include <utility>

#include "chainkeeper/bytes.h"
#include "literal_search.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kGramBytes = 3;

// The keys of one size. Their grams have consecutive mask bits.
struct KeyTier {
  std::size_t byte_count;
  unsigned first_bit;
};

constexpr std::array<KeyTier, 5> kKeyTiers{{{8, 0}, {6, 6}, {5, 10}, {4, 13}, {3, 15}}};
constexpr std::array<std::uint8_t, 16> kTiersByFirstBit = [] {
  std::array<std::uint8_t, 16> tiers{};
  for (std::uint8_t index = 0; const KeyTier& tier : kKeyTiers) tiers[tier.first_bit] = index++;
  return tiers;
}();

constexpr std::size_t kLaneCount = 16;
using GramLanes [[gnu::vector_size(2 * kLaneCount), gnu::aligned(1), gnu::may_alias]] =
    std::uint16_t;
using ByteLanes [[gnu::vector_size(kLaneCount), gnu::aligned(1), gnu::may_alias]] = std::uint8_t;

std::uint64_t make_scan_key(std::string_view bytes, std::size_t byte_count) {
  std::uint64_t word = 0;
  if (bytes.size() >= sizeof(word)) [[likely]] {
    std::memcpy(&word, bytes.data(), sizeof(word));
  } else {
    for (std::size_t index = byte_count; index-- > 0;)
      word = word << 8U | static_cast<std::uint8_t>(bytes[index]);
  }
  return word & (0xdfdfdfdfdfdfdfdfU >> (64 - 8 * byte_count));
}

// `bytes` holds the bytes of one gram, or of one in each lane.
template <typename Word>
[[gnu::always_inline]] inline void hash_gram(const Word* bytes, int shift, Word& hash) {
  hash = (bytes[0] & 0xdf) * 0x9e37 + (bytes[1] & 0xdf) * 0x2c1b + (bytes[2] & 0xdf) * 0x7a4d;
  hash >>= static_cast<std::uint16_t>(shift);
}

// Reads kLaneCount + 2 bytes.
[[gnu::always_inline]] inline void hash_grams(const char* bytes, int shift, std::uint16_t* hashes) {
  std::array<GramLanes, kGramBytes + 1> lanes;
  for (std::size_t index = 0; index < kGramBytes; ++index) {
    lanes[index] =
        __builtin_convertvector(*reinterpret_cast<const ByteLanes*>(bytes + index), GramLanes);
  }
  hash_gram(lanes.data(), shift, lanes.back());
  std::memcpy(hashes, &lanes.back(), sizeof(GramLanes));
}

// Estimates how often `key` occurs in text and padding, on a logarithmic scale.
int estimate_key_frequency(std::string_view key) {
  int frequency = 0;
  for (const char byte : key) {
    const auto is_among = [&](std::string_view bytes) {
      return bytes.find(to_lower(byte)) != std::string_view::npos;
    };
    frequency += byte == 0 || is_among(" etaoinsr")
                     ? 3
                     : (is_among("lcdhumpgf<>/\".=") ? 2 : (byte > 0 ? 1 : 0));
  }
  return frequency;
}

// Prefers a key that few other literals have, and then a rare one.
std::size_t choose_key_offset(std::string_view literal, std::size_t byte_count,
                              const std::unordered_map<std::uint64_t, int>& use_counts) {
  std::pair best{INT32_MAX, std::size_t{0}};
  for (std::size_t offset = 0; offset + byte_count <= literal.size(); ++offset) {
    const int frequency = estimate_key_frequency(literal.substr(offset, byte_count));
    if (frequency >= best.first) continue;
    const auto uses = use_counts.find(make_scan_key(literal.substr(offset), byte_count));
    best = std::min(best, {frequency + (uses == use_counts.end() ? 0 : 4 * uses->second), offset});
  }
  return best.second;
}

// Sets, for each of the kLaneCount offsets at `masks`, the first bit of each tier whose key may
// start there. Returns whether there is one.
[[gnu::always_inline]] inline bool find_key_candidates(
    const std::uint16_t* masks, std::array<std::uint64_t, kLaneCount / 4>& words) {
  GramLanes chained = ~GramLanes{};
  GramLanes candidates{};
#pragma unroll
  for (std::uint16_t gram = 0; gram + kGramBytes <= kKeyTiers[0].byte_count; ++gram) {
    chained &= *reinterpret_cast<const GramLanes*>(masks + gram) >> gram;
    for (const KeyTier& tier : kKeyTiers) {
      if (tier.byte_count == gram + kGramBytes)
        candidates |= chained & static_cast<std::uint16_t>(1U << tier.first_bit);
    }
  }
  std::memcpy(words.data(), &candidates, sizeof(candidates));
  return __builtin_reduce_or(candidates) != 0;
}

// Returns a long range of `bytes` that repeats 8 bytes, as zero padding does, and has at least
// kMaxLiteralBytes + 8 of such bytes before and after it. Every literal that overlaps it then also
// occurs outside it. Without one, returns an empty range at the end.
Range find_redundant_range(std::string_view bytes) {
  constexpr Position kPeriod = 8;
  constexpr Position kMargin = LiteralScanner::kMaxLiteralBytes + kPeriod;
  constexpr Position kBlockBytes = 128;
  const std::uint8_t* const data = get_text_bytes(bytes).data();
  const Position size = std::ssize(bytes);
  const auto is_periodic = [&](Position offset) {
    return offset + kPeriod + kBlockBytes <= size &&
           load_unaligned<std::uint64_t>(data + offset) ==
               load_unaligned<std::uint64_t>(data + offset + kPeriod) &&
           std::memcmp(data + offset, data + offset + kPeriod, kBlockBytes) == 0;
  };
  for (Position begin = 0; begin < size; begin += kBlockBytes) {
    Position end = begin;
    while (is_periodic(end)) end += kBlockBytes;
    if (end > begin) return {begin + kMargin, end + kPeriod - kMargin};
  }
  return {size, size};
}

}  // namespace

LiteralScanner::LiteralScanner(std::vector<Literal> literals, VectorLevel level)
    : literals_(std::move(literals)),
      level_(level),
      gram_masks_(std::clamp<std::size_t>(std::bit_ceil(64 * literals_.size()), 1 << 9, 1 << 14)),
      hash_shift_(16 - std::countr_zero(gram_masks_.size())),
      key_offsets_(literals_.size()) {
  std::array<std::vector<KeyIndex::Entry>, kKeyTiers.size()> entries;
  std::unordered_map<std::uint64_t, int> use_counts;
  for (std::uint32_t index = 0; index < literals_.size(); ++index) {
    const std::string_view bytes = literals_[index].bytes;
    const auto* tier = std::ranges::find_if(
        kKeyTiers, [&](const KeyTier& item) { return item.byte_count <= bytes.size(); });
    if (tier == kKeyTiers.end()) {
      keyless_indexes_.push_back(index);
      continue;
    }
    key_offsets_[index] = choose_key_offset(bytes, tier->byte_count, use_counts);
    const std::uint64_t key = make_scan_key(bytes.substr(key_offsets_[index]), tier->byte_count);
    ++use_counts[key];
    entries[tier - kKeyTiers.begin()].push_back({key, index});
    for (std::size_t gram = 0; gram + kGramBytes <= tier->byte_count; ++gram) {
      const ByteView text = get_text_bytes(bytes).subspan(key_offsets_[index] + gram);
      const std::array<std::uint16_t, kGramBytes> words{text[0], text[1], text[2]};
      std::uint16_t hash = 0;
      hash_gram(words.data(), hash_shift_, hash);
      gram_masks_[hash] |= 1U << (tier->first_bit + gram);
    }
  }
  for (std::size_t tier = 0; tier < keys_.size(); ++tier)
    keys_[tier] = KeyIndex(std::move(entries[tier]));
}

[[gnu::always_inline]] inline void LiteralScanner::scan_keys(
    std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  constexpr std::size_t kChunkBytes = 512;
  const std::uint16_t* const table = gram_masks_.data();
  const int shift = hash_shift_;
  std::array<std::uint16_t, kChunkBytes + 3 * kLaneCount> masks;
  for (std::size_t begin = 0; begin + kGramBytes <= bytes.size(); begin += kChunkBytes) {
    const std::string_view chunk = bytes.substr(begin, kChunkBytes + kLaneCount + kGramBytes - 1);
    const std::size_t gram_count = chunk.size() - kGramBytes + 1;
    std::size_t offset = 0;
    for (; offset + kLaneCount <= gram_count; offset += kLaneCount)
      hash_grams(&chunk[offset], shift, &masks[offset]);
    if (offset < gram_count) {
      std::array<char, 2 * kLaneCount> padded{};
      std::ranges::copy(chunk.substr(offset), padded.begin());
      hash_grams(padded.data(), shift, &masks[offset]);
    }
#pragma clang loop vectorize(disable) unroll_count(8)
    for (offset = 0; offset < gram_count; ++offset) masks[offset] = table[masks[offset]];
    std::fill_n(&masks[gram_count], kLaneCount + 8, 0);
    for (offset = 0; offset < std::min(gram_count, kChunkBytes); offset += kLaneCount) {
      std::array<std::uint64_t, kLaneCount / 4> words;
      if (!find_key_candidates(&masks[offset], words)) [[likely]]
        continue;
      for (std::size_t index = 0; index < words.size(); ++index) {
        for (std::uint64_t bits = words[index]; bits != 0; bits &= bits - 1) {
          const unsigned bit = std::countr_zero(bits);
          confirm_key(bytes, begin + offset + 4 * index + bit / 16, kTiersByFirstBit[bit % 16],
                      indexes);
        }
      }
    }
  }
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]]
#endif
void LiteralScanner::scan_keys_with_avx2(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  scan_keys(bytes, indexes);
}

void LiteralScanner::scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  while (!bytes.empty()) {
    const Range redundant = find_redundant_range(bytes);
    const std::string_view part = bytes.substr(0, redundant.begin);
    for (const std::uint32_t index : keyless_indexes_) {
      if (find_literal(part, literals_[index]) != std::string_view::npos) indexes.push_back(index);
    }
    level_ >= VectorLevel::kAvx2 ? scan_keys_with_avx2(part, indexes) : scan_keys(part, indexes);
    bytes.remove_prefix(redundant.end);
  }
}

void LiteralScanner::confirm_key(std::string_view bytes, std::size_t offset, std::size_t tier,
                                 std::vector<std::uint32_t>& indexes) const {
  const std::uint64_t key = make_scan_key(bytes.substr(offset), kKeyTiers[tier].byte_count);
  for (const auto& entry : keys_[tier].find_entries(key)) {
    const std::size_t key_offset = key_offsets_[entry.value];
    if (key_offset <= offset && (indexes.empty() || indexes.back() != entry.value) &&
        starts_with_literal(bytes.substr(offset - key_offset), literals_[entry.value])) {
      indexes.push_back(entry.value);
    }
  }
}

void sort_unique(std::vector<std::uint32_t>& indexes) {
  if (indexes.size() < 2) return;
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace chainkeeper::ids

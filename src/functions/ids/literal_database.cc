#include "literal_database.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "chainkeeper/bytes.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxKeyBytes = sizeof(std::uint64_t);

// Returns the first 8 bytes, with zeros for those that are missing.
std::uint64_t load_first_bytes(std::string_view bytes) {
  if (bytes.size() >= kMaxKeyBytes) [[likely]] {
    return load_unaligned<std::uint64_t>(get_text_bytes(bytes).data());
  }
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.data(), bytes.size());
  return word;
}

// The hash of a key selects a bucket and one of its bits.
struct KeyHash {
  explicit KeyHash(std::uint64_t key) : value(mix_hash(0, key)) {}

  std::size_t get_bucket_index(std::size_t bucket_count) const {
    return value / 64 & (bucket_count - 1);
  }
  std::uint64_t get_bit() const { return std::uint64_t{1} << (value % 64); }

  std::uint64_t value;
};

}  // namespace

bool starts_with_literal(std::string_view bytes, const Literal& literal) {
  if (!literal.ignores_case) return bytes.starts_with(literal.bytes);
  return std::ranges::equal(bytes.substr(0, literal.bytes.size()), literal.bytes, {}, to_lower);
}

LiteralDatabase::LiteralDatabase(const std::vector<Literal>& literals,
                                 const std::vector<std::uint32_t>& indexes) {
  constexpr std::size_t kMinBucketCount = 32;
  for (std::size_t key_byte_count = 1; key_byte_count <= kMaxKeyBytes; key_byte_count *= 2) {
    std::vector<std::uint32_t> members = indexes;
    std::erase_if(members, [&](std::uint32_t index) {
      return std::bit_floor(std::min(literals[index].bytes.size(), kMaxKeyBytes)) != key_byte_count;
    });
    if (members.empty()) continue;
    Tier& tier = tiers_.emplace_back();
    tier.key_byte_count = key_byte_count;
    tier.buckets.resize(std::bit_ceil(std::max(members.size(), kMinBucketCount)));
    for (const std::uint32_t index : members) {
      const std::uint64_t key = tier.make_key(load_first_bytes(literals[index].bytes));
      Bucket& bucket = tier.buckets[KeyHash(key).get_bucket_index(tier.buckets.size())];
      bucket.bits |= KeyHash(key).get_bit();
      bucket.entries.push_back({key, index, literals[index]});
    }
  }
}

void LiteralDatabase::scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  for (const Tier& tier : tiers_) tier.scan(bytes, indexes);
}

std::uint64_t LiteralDatabase::Tier::make_key(std::uint64_t first_bytes) const {
  constexpr std::uint64_t kWithoutCaseBits = 0xdfdfdfdfdfdfdfdf;
  return first_bytes & (kWithoutCaseBits >> (8 * (kMaxKeyBytes - key_byte_count)));
}

void LiteralDatabase::Tier::scan(std::string_view bytes,
                                 std::vector<std::uint32_t>& indexes) const {
  for (; bytes.size() >= key_byte_count; bytes.remove_prefix(1)) {
    const std::uint64_t key = make_key(load_first_bytes(bytes));
    const KeyHash hash(key);
    const Bucket& bucket = buckets[hash.get_bucket_index(buckets.size())];
    if ((bucket.bits & hash.get_bit()) == 0) [[likely]]
      continue;
    for (const Entry& entry : bucket.entries) {
      const bool is_repeat = !indexes.empty() && indexes.back() == entry.index;
      if (entry.key == key && !is_repeat && starts_with_literal(bytes, entry.literal)) {
        indexes.push_back(entry.index);
      }
    }
  }
}

}  // namespace chainkeeper::ids

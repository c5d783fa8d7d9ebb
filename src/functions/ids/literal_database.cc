#include "literal_database.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "chainkeeper/bytes.h"
#include "literal_search.h"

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

}  // namespace

LiteralDatabase::LiteralDatabase(const std::vector<Literal>& literals,
                                 const std::vector<std::uint32_t>& indexes) {
  constexpr std::size_t kMinBucketCount = 128;
  for (std::size_t key_byte_count = 1; key_byte_count <= kMaxKeyBytes; key_byte_count *= 2) {
    std::vector<std::uint32_t> members = indexes;
    std::erase_if(members, [&](std::uint32_t index) {
      return std::bit_floor(std::min(literals[index].bytes.size(), kMaxKeyBytes)) != key_byte_count;
    });
    if (members.empty()) continue;
    Tier& tier = tiers_.emplace_back();
    tier.key_byte_count = key_byte_count;
    tier.filter.resize(std::bit_ceil(std::max(members.size(), kMinBucketCount)));
    tier.buckets.resize(tier.filter.size());
    for (const std::uint32_t index : members) {
      const std::uint64_t key = tier.make_key(load_first_bytes(literals[index].bytes));
      const std::size_t hash = tier.hash_key(key);
      tier.filter[hash / 64] |= std::uint64_t{1} << (hash % 64);
      tier.buckets[hash / 64].push_back({key, index, literals[index]});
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

std::size_t LiteralDatabase::Tier::hash_key(std::uint64_t key) const {
  return (key * 0x9e3779b97f4a7c15U) >> (64 - std::countr_zero(filter.size() * 64));
}

void LiteralDatabase::Tier::scan(std::string_view bytes,
                                 std::vector<std::uint32_t>& indexes) const {
  const auto find_candidate = [&](std::size_t offset) {
    const std::uint8_t* const data = get_text_bytes(bytes).data();
    for (; offset + kMaxKeyBytes <= bytes.size(); ++offset) {
      const std::size_t hash = hash_key(make_key(load_unaligned<std::uint64_t>(data + offset)));
      if ((filter[hash / 64] >> (hash % 64) & 1U) != 0) break;
    }
    return offset;  // The last offsets, whose keys need padding, are all candidates.
  };
  for (std::size_t offset = find_candidate(0); offset + key_byte_count <= bytes.size();
       offset = find_candidate(offset + 1)) {
    match_start(bytes.substr(offset), indexes);
  }
}

void LiteralDatabase::Tier::match_start(std::string_view bytes,
                                        std::vector<std::uint32_t>& indexes) const {
  const std::uint64_t key = make_key(load_first_bytes(bytes));
  for (const Entry& entry : buckets[hash_key(key) / 64]) {
    if (entry.key != key || (!indexes.empty() && indexes.back() == entry.index)) continue;
    if (starts_with_literal(bytes, entry.literal)) indexes.push_back(entry.index);
  }
}

}  // namespace chainkeeper::ids

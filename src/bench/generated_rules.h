// The IDS rules of the benchmark. They depend only on the seed.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace chainkeeper::bench {

inline constexpr std::uint32_t kGeneratedRuleCount = 5000;

// The traffic contains the signatures of the first kPlantedRuleCount rules, and of no other.
inline constexpr std::uint32_t kPlantedRuleCount = 64;
inline constexpr std::uint32_t kFirstSignatureId = 9'100'000;
inline constexpr std::uint32_t kPlantedSignatureBytes = 16;

constexpr bool is_planted_signature(std::uint64_t signature_id) {
  return signature_id >= kFirstSignatureId && signature_id < kFirstSignatureId + kPlantedRuleCount;
}

std::vector<std::string> make_planted_signatures(std::uint64_t seed);

// Returns a rule file with `rule_count` rules, at least kPlantedRuleCount.
std::string make_rule_file(std::uint64_t seed, std::uint32_t rule_count);

}  // namespace chainkeeper::bench

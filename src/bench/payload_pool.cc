#include "bench/payload_pool.h"

#include <algorithm>

#include "bench/generated_rules.h"
#include "bench/random.h"

namespace chainkeeper::bench {

PayloadPool::PayloadPool(std::uint64_t seed) : bytes_(get_signature_middle(kPlantedRuleCount)) {
  Random random(seed, kPayloadStream);
  for (std::uint8_t& byte : bytes_) byte = random.generate();
  std::uint32_t signature_index = 0;
  for (const std::string& signature : make_planted_signatures(seed)) {
    const std::uint32_t middle = get_signature_middle(signature_index++);
    std::ranges::copy(signature, bytes_.begin() + middle - kPlantedSignatureBytes / 2);
  }
}

std::uint32_t PayloadPool::append_bytes(std::string_view bytes) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return bytes_.size() - bytes.size();
}

// The spacing keeps every payload away from the other signatures.
std::uint32_t PayloadPool::get_signature_middle(std::uint32_t signature_index) {
  return kRandomOffsetCount + (signature_index + 1) * (kFullPacketBytes + kPlantedSignatureBytes);
}

}  // namespace chainkeeper::bench

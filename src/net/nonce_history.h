#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_set.h>

namespace chainkeeper {

// Remembers at least the last kGenerationSize nonces.
class NonceHistory {
 public:
  // Returns false if `nonce` is a repetition.
  bool insert_nonce(std::uint64_t nonce) {
    if (current_.size() == kGenerationSize) previous_ = std::exchange(current_, {});
    return current_.insert(nonce).second && !previous_.contains(nonce);
  }

 private:
  static constexpr std::size_t kGenerationSize = 65'536;

  absl::flat_hash_set<std::uint64_t> current_;
  absl::flat_hash_set<std::uint64_t> previous_;
};

}  // namespace chainkeeper

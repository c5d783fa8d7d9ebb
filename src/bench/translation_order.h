#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "bench/packet_stream.h"

namespace chainkeeper::bench {

// A stream needs its translations in the order of its flows' first packets, which an edge's fair
// queue can change.
class TranslationOrder {
 public:
  static constexpr std::uint32_t kNoRequest = 0;

  // Returns the number of the next first packet.
  std::uint32_t add_request() { return ++request_count_; }

  // Calls `stream.add_translation` for each translation that is now in its turn.
  template <typename Stream>
  void add_translation(std::uint32_t request, const Translation& translation, Stream& stream) {
    if (request != delivered_count_ + 1) {
      early_translations_[request] = translation;
      return;
    }
    stream.add_translation(translation);
    ++delivered_count_;
    while (!early_translations_.empty()) {
      const auto next = early_translations_.extract(delivered_count_ + 1);
      if (!next) return;
      stream.add_translation(next.mapped());
      ++delivered_count_;
    }
  }

 private:
  std::uint32_t request_count_ = 0;
  std::uint32_t delivered_count_ = 0;
  absl::flat_hash_map<std::uint32_t, Translation> early_translations_;
};

}  // namespace chainkeeper::bench

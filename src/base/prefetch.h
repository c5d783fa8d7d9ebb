#pragma once

#include "chainkeeper/bytes.h"

namespace chainkeeper {

inline void prefetch_range(ByteView bytes) {
  constexpr std::size_t kLineBytes = 64;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

}  // namespace chainkeeper

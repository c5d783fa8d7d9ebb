#pragma once

#include <cstdint>

namespace chainkeeper::ids {

// The filters that use these instructions only save work, so no result depends on the level.
enum class VectorLevel : std::uint8_t { kNone, kAvx2, kAvx512Vbmi };

inline VectorLevel detect_vector_level() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vbmi")) return VectorLevel::kAvx512Vbmi;
  if (__builtin_cpu_supports("avx2")) return VectorLevel::kAvx2;
#endif
  return VectorLevel::kNone;
}

}  // namespace chainkeeper::ids

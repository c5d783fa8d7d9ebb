#include "base/long_hash.h"

#include <immintrin.h>
#include <xxhash.h>
// It must follow xxhash.h, whose functions it redirects.
#include <xxh_x86dispatch.h>

namespace chainkeeper {
namespace {

[[gnu::target("avx")]] void run_vzeroupper() { _mm256_zeroupper(); }

}  // namespace

std::uint64_t hash_long_bytes(ByteView bytes, std::uint64_t seed) {
  const std::uint64_t hash = seed == 0 ? XXH3_64bits(bytes.data(), bytes.size())
                                       : XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  // Without this, which xxHash 0.8.1 omits, later SSE instructions stall on Intel's CPUs.
  if (__builtin_cpu_supports("avx")) run_vzeroupper();
  return hash;
}

}  // namespace chainkeeper

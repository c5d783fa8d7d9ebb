// Cost-only prototypes of three trade-offs, for runs without faults. See journal/trade-offs.md.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <map>
#include <string>

#include "base/shared_bytes.h"

namespace chainkeeper {

inline const bool kLogsHeadersOnly = std::getenv("CHAINKEEPER_LOG_HEADERS") != nullptr;
inline const bool kUsesSharedRing = std::getenv("CHAINKEEPER_SHARED_RING") != nullptr;

// It exceeds the dispatch window by two batches, so no unread byte is overwritten.
inline constexpr std::size_t kRingBytes = std::size_t{5} << 20U;

struct RingReference {
  std::uint32_t offset = 0;
  std::uint32_t byte_count = 0;
};

inline std::uint8_t* get_ring(std::uint64_t cluster_id, std::uint16_t partition) {
  static std::map<std::uint16_t, std::uint8_t*> rings;
  std::uint8_t*& ring = rings[partition];
  if (ring != nullptr) return ring;
  const std::string name = fmt::format("/chainkeeper-{}-{}", cluster_id, partition);
  const int descriptor = shm_open(name.c_str(), O_RDWR | O_CREAT, 0600);
  CHECK_INVARIANT(ftruncate(descriptor, kRingBytes) == 0, "cannot create {}", name);
  ring = static_cast<std::uint8_t*>(
      mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0));
  return ring;
}

}  // namespace chainkeeper

// The format of a sealed event file: the plain file in compressed form, its coverage and an index.
//
//   line frames         Zstandard frames of whole lines. Together they are the plain file.
//   a skippable frame   (RFC 8878, section 3.1.2), which `zstd -d` ignores, with:
//     bucket frames       each an IndexBucket
//     bucket offsets      32 bits each, and then the offset of the end of the last bucket
//     summary frame       a SealedSummary
//     SealedTrailer
//
// Values have the encoding of base/codec.h. Each Zstandard frame has a checksum, and a wrong offset
// leads to no such frame or to another bucket's, so damage to any part that is read is an error.
#pragma once

#include <cstdint>
#include <string>

#include "collector/coverage.h"
#include "collector/type_intervals.h"

namespace chainkeeper {

inline constexpr std::uint32_t kSealedFormatVersion = 4;

// Says that a line frame has a line with a key.
struct IndexEntry {
  std::uint32_t key_hash = 0;
  // The line's block of ports. Only a KeyField::kPublicIp has less than all.
  std::uint16_t first_port = 0;
  std::uint16_t last_port = UINT16_MAX;
  std::uint32_t frame_offset = 0;
  std::uint32_t frame_byte_count = 0;

  friend auto operator<=>(const IndexEntry&, const IndexEntry&) = default;
};

struct IndexBucket {
  std::uint32_t index = 0;
  // The IndexEntry values in ascending order, byte by byte: first byte 0 of each, then byte 1, and
  // so on. That compresses better.
  std::string transposed_entries;
};

inline std::uint32_t get_bucket_index(std::uint32_t key_hash, std::uint32_t bucket_count) {
  return (std::uint64_t{key_hash} * bucket_count) >> 32U;
}

struct SealedSummary {
  std::string header;  // The first line, without its hash.
  Coverage coverage;   // Of all lines.
  TypeIntervals type_intervals;
  std::uint32_t bucket_count = 0;
  std::uint32_t bucket_offsets_offset = 0;
};

struct SealedTrailer {
  std::uint32_t summary_offset = 0;
  std::uint32_t format_version = kSealedFormatVersion;
};

}  // namespace chainkeeper

// The untyped table operations behind Table. Not part of the API.
#pragma once

#include <cstddef>
#include <cstdint>

#include "chainkeeper/bytes.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

class RawTable;

namespace detail {

// A row is a header word, then the key and the value, each padded with zeros to whole words.
inline constexpr std::size_t kWordBytes = 8;
inline constexpr std::size_t kMaxRowBytes = 256;
inline constexpr std::uint64_t kDeadlineMask = (std::uint64_t{1} << 62U) - 1;

constexpr std::size_t round_up_to_words(std::size_t byte_count) {
  return (byte_count + kWordBytes - 1) / kWordBytes * kWordBytes;
}

struct RawRow {
  RawTable* table = nullptr;
  std::uint8_t* data = nullptr;  // Null if there is no row.
  std::uint32_t slot = 0;
};

inline Time get_row_deadline(const std::uint8_t* row) {
  return Time{Duration{load_unaligned<std::uint64_t>(row) & kDeadlineMask}};
}

// Random per process, so that remote hosts cannot choose colliding keys. No result depends on it.
std::uint64_t get_table_hash_seed();

// Each `key` is padded to whole words, and `hash` is hash_bytes(key, get_table_hash_seed()).
RawRow find_row(RawTable& table, const std::uint8_t* key, std::uint64_t hash);
const std::uint8_t* peek_row(const RawTable& table, const std::uint8_t* key, std::uint64_t hash);
RawRow insert_row(RawTable& table, const std::uint8_t* key, std::uint64_t hash, Time deadline);
void erase_row(RawRow row);
void prefetch_row(RawTable& table, std::uint64_t hash);
void reschedule_row(RawRow row, Time earlier_deadline);
std::size_t get_row_count(const RawTable& table);

}  // namespace detail
}  // namespace chainkeeper

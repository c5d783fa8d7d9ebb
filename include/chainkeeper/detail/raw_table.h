// The untyped table operations behind Table. Not part of the API.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "chainkeeper/bytes.h"
#include "chainkeeper/detail/slot_index.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

class RawTable;

namespace detail {

// A row is a header word, then the key and the value, each padded with zeros to whole words.
inline constexpr std::size_t kWordBytes = 8;
inline constexpr std::size_t kMaxRowBytes = 256;
inline constexpr std::uint64_t kDeadlineMask = (std::uint64_t{1} << 62U) - 1;
// The flags in the header word, above the deadline. A row is opened from the time that it is handed
// out for writing until the next delta.
inline constexpr std::uint64_t kUsedFlag = std::uint64_t{1} << 62U;
inline constexpr std::uint64_t kOpenedFlag = std::uint64_t{1} << 63U;

constexpr std::size_t round_up_to_words(std::size_t byte_count) {
  return (byte_count + kWordBytes - 1) / kWordBytes * kWordBytes;
}

// Two words, so that it is passed and returned in registers.
struct RawRow {
  RawTable* table = nullptr;
  std::uint8_t* data = nullptr;  // Null if there is no row.
};

inline Time get_row_deadline(const std::uint8_t* row) {
  return Time{Duration{load_unaligned<std::uint64_t>(row) & kDeadlineMask}};
}

// The addresses of the pages of a table's rows.
class PageDirectory {
 public:
  static constexpr std::uint32_t kPageRowCount = 256;

  std::uint8_t* locate_row(std::uint32_t slot, std::size_t row_byte_count) const {
    return reinterpret_cast<std::uint8_t*>(addresses_[slot / kPageRowCount] & ~kSharedFlag) +
           (slot % kPageRowCount) * row_byte_count;
  }

  // The packets of a train use the same rows, which Table finds here without the index. There are
  // two for keys that end with a direction. The row may have been erased or replaced since.
  struct RecentRow {
    std::uint8_t* data = free_row.data();
    std::uint32_t slot = 0;
  };
  RecentRow& get_recent_row(std::uint64_t last_key_word) const {
    return recent_rows_[last_key_word % recent_rows_.size()];
  }

 protected:
  // Set in the address of a page that a snapshot may refer to. This keeps the reference count,
  // which is in another cache line, off the write path.
  static constexpr std::uintptr_t kSharedFlag = 1;

  // It is never written.
  alignas(kWordBytes) static inline std::array<std::uint8_t, kMaxRowBytes> free_row{};

  mutable std::array<RecentRow, 2> recent_rows_;  // Reset them when a page moves.
  std::vector<std::uintptr_t> addresses_;
};

// The hashes whose rows are to be loaded.
class PrefetchList {
 public:
  // A list that is not empty sets `table_bit` in `table_mask`.
  PrefetchList(std::uint64_t& table_mask, std::uint64_t table_bit)
      : table_mask_(table_mask), table_bit_(table_bit) {}

  // The packets of a train repeat the hashes of their two directions. Those are left out without
  // a branch, which would be unpredictable.
  void add_hash(std::uint32_t hash) {
    table_mask_ |= table_bit_;
    hashes_[end_] = hash;
    const std::uint32_t difference = std::min(hash ^ hashes_[end_ - 1], hash ^ hashes_[end_ - 2]);
    end_ = std::min(end_ + (difference != 0 ? 1 : 0), hashes_.size() - 1);
  }

  std::span<const std::uint32_t> get_hashes() const { return {&hashes_[kBegin], end_ - kBegin}; }
  void clear() { end_ = kBegin; }

 private:
  static constexpr std::size_t kBegin = 2;

  std::uint64_t& table_mask_;
  std::uint64_t table_bit_;
  std::size_t end_ = kBegin;
  std::array<std::uint32_t, 260> hashes_{};
};

// Returns the row in `slot` for writing.
using RowOpener = std::uint8_t* (*)(RawTable& table, std::uint32_t slot);

// The parts of a RawTable that lookups use.
struct TableLookup {
  const SlotIndex& index;
  const PageDirectory& pages;
  RowOpener open_row;
  PrefetchList& prefetch_list;
  std::uint64_t hash_seed;
  std::uint64_t& read_row_count;
};

// `key` is padded to whole words. `seed` is random per process, so that remote hosts cannot choose
// colliding keys. No result depends on it.
[[gnu::always_inline]] inline std::uint32_t hash_key(ByteView key, std::uint64_t seed) {
  const auto load_word = [&](std::size_t offset) {
    return load_unaligned<std::uint64_t>(key.data() + offset);
  };
  std::uint64_t state = ~std::rotl(seed, 29);
  std::size_t offset = 0;
  for (; offset + 2 * kWordBytes <= key.size(); offset += 2 * kWordBytes) {
    const __uint128_t product = static_cast<__uint128_t>(load_word(offset) ^ seed) *
                                (load_word(offset + kWordBytes) ^ state);
    state = static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
  }
  if (offset < key.size()) state = mix_hash(state, load_word(offset));
  return mix_hash(state, 0);
}

TableLookup get_table_lookup(RawTable& table);
void load_prefetched_rows(RawTable& table);
void mark_durable(RawTable& table);
void charge_work(RawTable& table, std::size_t work_count);

// `key` is absent and padded to whole words, and `hash` is its hash_key.
RawRow insert_row(RawTable& table, const std::uint8_t* key, std::uint32_t hash, Time deadline);
void erase_row(RawRow row);
void reschedule_row(RawRow row, Time earlier_deadline);

// For a table whose keys have no bytes, and which therefore has no index.
void insert_keyless_rows(RawTable& table, std::span<std::uint32_t> slots);
void erase_keyless_rows(RawTable& table, std::span<const std::uint32_t> slots);

// Returns the first slot from `first_slot` on that has a row, or SlotIndex::kNoSlot.
std::uint32_t find_used_slot(const RawTable& table, std::uint32_t first_slot);

void set_deferred_expiry(RawTable& table, bool is_deferred);

using GroupFunction = std::function<std::uint64_t(const std::uint8_t* key)>;

void set_group_function(RawTable& table, GroupFunction get_group);
void visit_groups(RawTable& table, std::uint64_t first_group, std::uint64_t last_group,
                  const std::function<void(RawRow)>& visit);

using RowPredicate = std::function<bool(const std::uint8_t* row)>;

void visit_rows_if(RawTable& table, const RowPredicate& is_selected,
                   const std::function<void(RawRow)>& visit);

}  // namespace detail
}  // namespace chainkeeper

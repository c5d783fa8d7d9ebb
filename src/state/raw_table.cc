#include "state/raw_table.h"

#include <algorithm>
#include <array>
#include <stdexcept>

#include "base/node_id.h"

namespace chainkeeper {
namespace {

using detail::kWordBytes;
using detail::RawRow;

// Flags in a row's header word, above the deadline.
constexpr std::uint64_t kUsedFlag = std::uint64_t{1} << 62U;
constexpr std::uint64_t kOpenedFlag = std::uint64_t{1} << 63U;  // Only until write_delta.

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kMaxPrefetchCount = 1024;

std::uint64_t load_word(const std::uint8_t* row, std::size_t offset = 0) {
  return load_unaligned<std::uint64_t>(row + offset);
}

bool is_used(const std::uint8_t* row) { return (load_word(row) & kUsedFlag) != 0; }

bool is_page_start(std::uint32_t slot) { return slot != 0 && slot % RowStore::kPageRowCount == 0; }

Time get_timer_deadline(const std::uint8_t* row) {
  return is_used(row) ? detail::get_row_deadline(row) : kNever;
}

}  // namespace

RawTable::RawTable(std::size_t key_byte_count, std::size_t value_byte_count, bool tracks_changes,
                   Time& earliest_deadline)
    : key_byte_count_(detail::round_up_to_words(key_byte_count)),
      tracks_changes_(tracks_changes),
      earliest_deadline_(earliest_deadline),
      rows_(kWordBytes + key_byte_count_ + detail::round_up_to_words(value_byte_count)) {}

inline std::uint32_t RawTable::find_slot(const std::uint8_t* key, std::uint64_t hash) const {
  return index_.find(hash, [&](std::uint32_t slot) {
    const std::uint8_t* row_key = rows_.get_row(slot) + kWordBytes;
    std::uint64_t difference = 0;
#pragma clang loop vectorize(disable) unroll(disable)
    for (std::size_t offset = 0; offset < key_byte_count_; offset += kWordBytes) {
      difference |= load_word(row_key, offset) ^ load_word(key, offset);
    }
    return difference == 0;
  });
}

inline RawRow RawTable::open_row(std::uint32_t slot) {
  std::uint8_t* row = rows_.get_mutable_row(slot);
  if (tracks_changes_ && (load_word(row) & kOpenedFlag) == 0) {
    opened_slots_.push_back(slot);
    original_rows_.write_bytes({row, get_row_byte_count()});
    store_unaligned(row, load_word(row) | kOpenedFlag);
  }
  return {this, row, slot};
}

RawRow RawTable::find_row(const std::uint8_t* key, std::uint64_t hash) {
  const std::uint32_t slot = find_slot(key, hash);
  return slot == SlotIndex::kNoSlot ? RawRow{} : open_row(slot);
}

const std::uint8_t* RawTable::peek_row(const std::uint8_t* key, std::uint64_t hash) const {
  const std::uint32_t slot = find_slot(key, hash);
  return slot == SlotIndex::kNoSlot ? nullptr : rows_.get_row(slot);
}

RawRow RawTable::insert_row(const std::uint8_t* key, std::uint64_t hash, Time deadline) {
  if (find_slot(key, hash) != SlotIndex::kNoSlot) {
    throw std::logic_error("Table::insert received a key that is present");
  }
  const std::uint32_t slot = slots_.find_free_slot();
  if (slot >= RowStore::kMaxSlotCount) {
    throw std::length_error(fmt::format("a table holds at most {} rows", RowStore::kMaxSlotCount));
  }
  const RawRow row = open_row(slot);
  store_unaligned(row.data, load_word(row.data) | kUsedFlag |
                                static_cast<std::uint64_t>(deadline.time_since_epoch().count()));
  std::memcpy(row.data + kWordBytes, key, key_byte_count_);
  index_row(slot, row.data, hash);
  return row;
}

void RawTable::erase_row(RawRow row) {
  if (!is_used(row.data)) throw std::logic_error("Row::erase was called on an erased row");
  unindex_row(row.slot, row.data);
  const std::uint64_t opened_flag = load_word(row.data) & kOpenedFlag;
  std::memset(row.data, 0, get_row_byte_count());
  store_unaligned(row.data, opened_flag);
}

void RawTable::schedule_row(std::uint32_t slot, Time deadline) {
  timers_.schedule(slot, deadline);
  earliest_deadline_ = std::min(earliest_deadline_, deadline);
}

void RawTable::prefetch_bucket(std::uint64_t hash) {
  index_.prefetch(hash);
  if (prefetched_hashes_.size() < kMaxPrefetchCount) prefetched_hashes_.push_back(hash);
}

void RawTable::prefetch_found_rows() {
  const std::size_t last_offset = get_row_byte_count() - 1;
  for (const std::uint32_t hash : prefetched_hashes_) {
    const std::uint32_t slot = index_.find(hash, [](std::uint32_t) { return true; });
    if (slot == SlotIndex::kNoSlot) continue;
    const std::uint8_t* row = rows_.get_row(slot);
    for (std::size_t offset = 0; offset < last_offset; offset += kCacheLineBytes) {
      __builtin_prefetch(row + offset);
    }
    __builtin_prefetch(row + last_offset);
  }
  prefetched_hashes_.clear();
}

Time RawTable::find_next_deadline(Time now) {
  timers_.prepare_due_entries(now);
  while (timers_.get_first_deadline() <= now && timers_.get_first_deadline() != kNever) {
    const Time deadline = get_timer_deadline(rows_.get_row(timers_.get_first_slot()));
    if (deadline == timers_.get_first_deadline()) break;
    timers_.postpone_first(deadline);
  }
  return timers_.get_first_deadline();
}

void RawTable::expire_rows(Time deadline, const std::function<void(RawRow)>& handler) {
  due_slots_.clear();
  while (find_next_deadline(deadline) == deadline) {
    due_slots_.push_back(timers_.get_first_slot());
    timers_.postpone_first(kNever);
  }
  std::ranges::sort(due_slots_, [&](std::uint32_t left, std::uint32_t right) {
    return std::memcmp(rows_.get_row(left) + kWordBytes, rows_.get_row(right) + kWordBytes,
                       key_byte_count_) < 0;
  });
  std::array<std::uint8_t, detail::kMaxRowBytes> key{};
  for (const std::uint32_t slot : due_slots_) {
    const RawRow row = open_row(slot);
    // The handler of an earlier row may have erased or extended this one.
    if (get_timer_deadline(row.data) == deadline) {
      std::ranges::copy(get_key(row.data), key.begin());
      handler(row);
      const bool is_same_row = std::memcmp(key.data(), row.data + kWordBytes, key_byte_count_) == 0;
      if (is_same_row && get_timer_deadline(row.data) <= deadline) erase_row(row);
    }
    schedule_row(slot, get_timer_deadline(row.data));
  }
}

void RawTable::write_delta(std::size_t table_index, ByteWriter& writer) {
  if (opened_slots_.empty()) return;
  const std::size_t row_byte_count = get_row_byte_count();
  const std::size_t section_offset = writer.size();
  std::uint8_t* const section = writer.extend(
      sizeof(DeltaSection) + opened_slots_.size() * (sizeof(RowChangeHeader) + row_byte_count));
  std::uint8_t* output = section + sizeof(DeltaSection);
  const std::uint8_t* original = original_rows_.data();
  for (const std::uint32_t slot : opened_slots_) {
    std::uint8_t* row = rows_.get_mutable_row(slot);
    store_unaligned(row, load_word(row) & ~kOpenedFlag);
    std::uint8_t* words = output + sizeof(RowChangeHeader);
    std::uint32_t mask = 0;
    if (is_used(row)) {
      for (std::size_t offset = 0; offset < row_byte_count; offset += kWordBytes) {
        const std::uint64_t word = load_word(row, offset);
        const bool has_changed = word != load_word(original, offset);
        store_unaligned(words, word);
        words += has_changed ? kWordBytes : 0;
        mask |= static_cast<std::uint32_t>(has_changed) << (offset / kWordBytes);
      }
    }
    if (mask != 0 || is_used(original) != is_used(row) || (!is_used(row) && is_page_start(slot))) {
      store_unaligned(output, RowChangeHeader{slot, mask});
      output = words;
    }
    original += row_byte_count;
  }
  const std::size_t change_byte_count = output - section - sizeof(DeltaSection);
  store_unaligned(section, DeltaSection{static_cast<std::uint16_t>(table_index),
                                        static_cast<std::uint16_t>(row_byte_count),
                                        static_cast<std::uint32_t>(change_byte_count)});
  writer.truncate(section_offset + (change_byte_count == 0 ? 0 : output - section));
  opened_slots_.clear();
  original_rows_.clear();
}

void RawTable::apply_changes(const DeltaSection& section, ByteView changes) {
  const std::size_t row_byte_count = get_row_byte_count();
  if (section.row_byte_count != row_byte_count) {
    throw DecodeError(fmt::format("delta has rows of {} bytes for table {}, expected {}",
                                  section.row_byte_count, section.table_index, row_byte_count));
  }
  prefetch_row_changes(rows_, changes);
  const std::uint32_t key_mask = ((1U << (key_byte_count_ / kWordBytes)) - 1) << 1U;
  visit_row_changes(changes, row_byte_count, [&](const RowChange& change) {
    extend_slot_count(rows_.get_slot_count(), change.slot);
    std::uint8_t* row = rows_.get_mutable_row(change.slot);
    if (change.word_mask != 0 && (change.word_mask & (key_mask | 1U)) == 0) {
      change.apply_to(row, row_byte_count);
      return;
    }
    const bool is_same_key = is_used(row) && change.word_mask != 0 &&
                             (change.word_mask & key_mask) == 0 &&
                             (load_word(change.words) & kUsedFlag) != 0;
    const Time old_deadline = get_timer_deadline(row);
    if (is_used(row) && !is_same_key) unindex_row(change.slot, row);
    change.apply_to(row, row_byte_count);
    if (is_used(row) && !is_same_key) {
      index_row(change.slot, row, hash_row(row));
    } else if (get_timer_deadline(row) < old_deadline) {
      schedule_row(change.slot, get_timer_deadline(row));
    }
  });
}

void RawTable::append_page(SharedBytes page) {
  const std::uint32_t first_slot = rows_.get_slot_count();
  rows_.append_page(std::move(page));
  for (std::uint32_t slot = first_slot; slot < rows_.get_slot_count(); ++slot) {
    const std::uint8_t* row = rows_.get_row(slot);
    if (is_used(row)) index_row(slot, row, hash_row(row));
  }
}

void RawTable::visit_rows(const std::function<void(std::uint32_t, ByteView)>& visit) const {
  for (std::uint32_t slot = 0; slot < rows_.get_slot_count(); ++slot) {
    if (is_used(rows_.get_row(slot))) visit(slot, {rows_.get_row(slot), get_row_byte_count()});
  }
}

std::uint32_t RawTable::hash_row(const std::uint8_t* row) const {
  return hash_bytes(get_key(row), detail::get_table_hash_seed());
}

void RawTable::index_row(std::uint32_t slot, const std::uint8_t* row, std::uint32_t hash) {
  index_.insert(hash, slot);
  slots_.mark_used(slot);
  schedule_row(slot, detail::get_row_deadline(row));
}

void RawTable::unindex_row(std::uint32_t slot, const std::uint8_t* row) {
  index_.erase(hash_row(row), slot);
  slots_.mark_free(slot);
}

namespace detail {

std::uint64_t get_table_hash_seed() {
  static const std::uint64_t seed = generate_random_id();
  return seed;
}

RawRow find_row(RawTable& table, const std::uint8_t* key, std::uint64_t hash) {
  return table.find_row(key, hash);
}

const std::uint8_t* peek_row(const RawTable& table, const std::uint8_t* key, std::uint64_t hash) {
  return table.peek_row(key, hash);
}

RawRow insert_row(RawTable& table, const std::uint8_t* key, std::uint64_t hash, Time deadline) {
  return table.insert_row(key, hash, deadline);
}

void erase_row(RawRow row) { row.table->erase_row(row); }

void prefetch_row(RawTable& table, std::uint64_t hash) { table.prefetch_bucket(hash); }

void reschedule_row(RawRow row, Time earlier_deadline) {
  row.table->schedule_row(row.slot, earlier_deadline);
}

std::size_t get_row_count(const RawTable& table) { return table.get_row_count(); }

}  // namespace detail
}  // namespace chainkeeper

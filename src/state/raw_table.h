#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/byte_writer.h"
#include "chainkeeper/detail/raw_table.h"
#include "state/delta.h"
#include "state/row_store.h"
#include "state/slot_allocator.h"
#include "state/slot_index.h"
#include "state/timer_queue.h"

namespace chainkeeper {

// The rows of one table, with the structures derived from them: index, free slots and timers.
class RawTable {
 public:
  // `earliest_deadline` is lowered to every deadline that the table schedules. If `tracks_changes`,
  // the caller must call write_delta regularly.
  RawTable(std::size_t key_byte_count, std::size_t value_byte_count, bool tracks_changes,
           Time& earliest_deadline);

  detail::RawRow find_row(const std::uint8_t* key, std::uint64_t hash);
  const std::uint8_t* peek_row(const std::uint8_t* key, std::uint64_t hash) const;
  detail::RawRow insert_row(const std::uint8_t* key, std::uint64_t hash, Time deadline);
  void erase_row(detail::RawRow row);
  void schedule_row(std::uint32_t slot, Time deadline);

  // A lookup misses the cache twice. The first call loads the index bucket; the second, once that
  // has had time to arrive, loads the rows of all hashes since the previous one.
  void prefetch_bucket(std::uint64_t hash);
  void prefetch_found_rows();

  // Returns the earliest row deadline if it is at or before `now`; otherwise a lower bound of it
  // that is after `now`.
  Time find_next_deadline(Time now);

  // Calls `handler` for each row whose deadline is `deadline`, in key order, and erases the rows
  // that it does not extend. Requires find_next_deadline(deadline) == deadline.
  void expire_rows(Time deadline, const std::function<void(detail::RawRow)>& handler);

  // Appends the changes since the previous call.
  void write_delta(std::size_t table_index, ByteWriter& writer);
  void apply_changes(const DeltaSection& section, ByteView changes);

  void append_page(SharedBytes page);
  const std::vector<SharedBytes>& share_pages() { return rows_.share_pages(); }

  // Calls `visit(slot, row)` for each row in slot order.
  void visit_rows(const std::function<void(std::uint32_t, ByteView)>& visit) const;

  ByteView get_key(const std::uint8_t* row) const {
    return {row + detail::kWordBytes, key_byte_count_};
  }
  std::size_t get_key_byte_count() const { return key_byte_count_; }
  std::size_t get_row_count() const { return index_.size(); }
  std::size_t get_row_byte_count() const { return rows_.get_row_byte_count(); }

 private:
  std::uint32_t find_slot(const std::uint8_t* key, std::uint64_t hash) const;
  std::uint32_t hash_row(const std::uint8_t* row) const;
  detail::RawRow open_row(std::uint32_t slot);
  void index_row(std::uint32_t slot, const std::uint8_t* row, std::uint32_t hash);
  void unindex_row(std::uint32_t slot, const std::uint8_t* row);

  std::size_t key_byte_count_;  // Padded to whole words.
  bool tracks_changes_;
  Time& earliest_deadline_;
  RowStore rows_;
  SlotIndex index_;
  SlotAllocator slots_;
  TimerQueue timers_;
  std::vector<std::uint32_t> prefetched_hashes_;
  std::vector<std::uint32_t> due_slots_;
  // The rows handed out since the last delta, and their content at that time.
  std::vector<std::uint32_t> opened_slots_;
  ByteWriter original_rows_;
};

}  // namespace chainkeeper

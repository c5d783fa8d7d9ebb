#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/byte_writer.h"
#include "chainkeeper/detail/raw_table.h"
#include "state/delta.h"
#include "state/group_index.h"
#include "state/row_store.h"
#include "state/slot_allocator.h"
#include "state/timer_queue.h"

namespace chainkeeper {

// Lower bounds of the deadlines of some tables.
struct DeadlineBounds {
  DeadlineBounds() { by_table.fill(kNever); }

  Time earliest = kNever;
  std::uint64_t table_mask = 0;  // Has the bit of each table whose bound is before kNever.
  std::array<Time, kMaxTableCount> by_table;
};

// What the tables of one phase maintain together, so that no packet or batch has to ask each of
// them.
struct PhaseSummary {
  std::size_t opened_byte_count = 0;  // An upper bound of the row changes in the next delta.
  // The total as kMaxWorkPerProgress counts it. A callback adds the same on every instance.
  std::uint64_t charged_work_count = 0;
  // The total of the index searches and the scanned rows. Caches and prefetch callbacks change it,
  // so no result may depend on it.
  std::uint64_t read_row_count = 0;
  // These have a bit for the index of each table with work for the named method.
  std::uint64_t opened_table_mask = 0;      // write_delta
  std::uint64_t prefetched_table_mask = 0;  // prefetch_buckets and prefetch_found_rows
  std::uint64_t inserted_table_mask = 0;    // prefetch_free_rows
  DeadlineBounds exact;
  DeadlineBounds deferred;
  bool has_deferred_expiry = false;  // Otherwise every table is exact.
};

// The rows of one table, with the structures derived from them: index, free slots and timers.
class RawTable {
 public:
  using ExpiryPrefetcher = absl::FunctionRef<void(const std::uint8_t* row)>;

  // The table adds to `summary` every deadline that it schedules and every row that it opens. If
  // `tracks_changes`, the caller must call write_delta regularly.
  RawTable(std::size_t table_index, std::size_t key_byte_count, std::size_t value_byte_count,
           bool tracks_changes, PhaseSummary& summary);

  detail::TableLookup get_lookup() {
    return {index_, rows_, open_row_, prefetch_list_, hash_seed_, summary_.read_row_count};
  }
  detail::RawRow open_row(std::uint32_t slot);
  detail::RawRow insert_row(const std::uint8_t* key, std::uint32_t hash, Time deadline);
  void erase_row(detail::RawRow row);
  void reschedule_row(const std::uint8_t* row, Time deadline);

  void charge_work(std::size_t work_count) { summary_.charged_work_count += work_count; }

  void insert_keyless_rows(std::span<std::uint32_t> slots);
  void erase_keyless_rows(std::span<const std::uint32_t> slots);
  const SlotAllocator& get_slots() const { return slots_; }

  // A lookup misses the cache twice. The first call loads the index buckets of the keys passed to
  // Table::prefetch. The second, once those have had time to arrive, loads their rows.
  void prefetch_buckets() const;
  void prefetch_found_rows(PrefetchQueue& queue);

  // Prefetches the rows of as many insertions as there were since the previous call.
  void prefetch_free_rows(PrefetchQueue& queue);

  // Returns the earliest row deadline if it is at or before `now`; otherwise a lower bound of it
  // that is after `now`. Calls `prefetcher` for rows that will expire soon.
  Time find_next_deadline(Time now, ExpiryPrefetcher prefetcher);

  // Has the index bucket of `row` loaded, as Table::prefetch does.
  void prefetch_for_erasure(const std::uint8_t* row) { prefetch_list_.add_hash(hash_row(row)); }

  // Calls `handler` for each row whose deadline is `deadline`, in key order, and erases the rows
  // that it does not extend. Requires that find_next_deadline has returned it. Stops once
  // `handler` returns false, and then returns false too.
  bool expire_rows(Time deadline, absl::FunctionRef<bool(detail::RawRow)> handler);

  void set_deferred_expiry(bool is_deferred);
  bool has_deferred_expiry() const { return is_deferred_; }
  // Call it after a change of PhaseSummary::has_deferred_expiry.
  void select_bounds();

  // See TableOptions::is_durable.
  void mark_durable() { is_durable_ = true; }
  bool is_durable() const { return is_durable_; }

  // From now on the caller must call write_delta regularly.
  void track_changes() { tracks_changes_ = true; }

  // Appends the changes since the previous call.
  void write_delta(ByteWriter& writer);

  // Throws DecodeError. In any case apply_index_changes must follow before the table's next use.
  void apply_changes(ByteView changes);
  void prefetch_index_changes() const;
  void apply_index_changes();

  void append_page(SharedBytes page);
  const RowStore& get_rows() const { return rows_; }
  const std::vector<SharedBytes>& share_pages() { return rows_.share_pages(); }

  // Calls `visit(slot, row)` for each row in slot order.
  void visit_rows(const std::function<void(std::uint32_t, ByteView)>& visit) const;

  // Each function object that declares the table must set an equivalent `get_group`.
  void set_group_function(detail::GroupFunction get_group);

  // Calls `visit` for each row of those groups in key order. Throws std::logic_error if the table
  // has no group function.
  void visit_groups(std::uint64_t first_group, std::uint64_t last_group,
                    const std::function<void(detail::RawRow)>& visit);
  void visit_rows_if(const detail::RowPredicate& is_selected,
                     const std::function<void(detail::RawRow)>& visit);

  ByteView get_key(const std::uint8_t* row) const {
    return {row + detail::kWordBytes, key_byte_count_};
  }
  std::size_t get_key_byte_count() const { return key_byte_count_; }
  std::size_t get_row_count() const { return index_.size() + keyless_row_count_; }
  std::size_t get_row_byte_count() const { return rows_.get_row_byte_count(); }

 private:
  struct IndexChange {
    std::uint32_t hash = 0;
    std::uint32_t slot = 0;
    bool is_insertion = false;
  };

  // Indexes the rows by their group without its low `ignored_bit_count` bits.
  struct PrefixIndex {
    int ignored_bit_count = 0;
    GroupIndex index;
  };

  template <std::size_t kRowBytes>
  struct SizedOpener;
  template <std::size_t kRowBytes>
  struct SizedKeylessEraser;

  std::uint32_t take_free_slot();
  void mark_keyless_slot(std::uint32_t slot, bool is_used);
  std::uint32_t hash_row(const std::uint8_t* row) const;
  std::uint8_t* open_slot(std::uint32_t slot, std::size_t row_byte_count, bool is_free);
  void schedule_row(std::uint32_t slot, Time deadline);
  void lower_bounds_to(Time deadline);
  Time find_queued_deadline(Time now, ExpiryPrefetcher prefetcher);
  void collect_due_slots(Time deadline);
  void add_to_group(std::uint32_t slot, const std::uint8_t* row);
  void remove_from_group(std::uint32_t slot);
  GroupIndex::Hash hash_group(std::uint64_t group, int ignored_bit_count) const;
  GroupIndex& find_or_build_index(int ignored_bit_count);
  void visit_in_key_order(std::vector<std::uint32_t>& slots,
                          const std::function<void(detail::RawRow)>& visit);
  void sort_by_key(std::vector<std::uint32_t>& slots) const;
  void load_next_timers(Time now, ExpiryPrefetcher prefetcher);
  void apply_change(const RowChange& change, std::uint8_t* row, bool has_key_words);
  void queue_index_change(std::uint32_t slot, const std::uint8_t* row, bool is_insertion);
  std::uint64_t get_table_bit() const { return std::uint64_t{1} << table_index_; }

  // A batch finds this object outside the cache, so what opening a row needs comes first.
  alignas(64) RowStore rows_;
  std::uint16_t table_index_;
  std::uint16_t key_byte_count_;  // Padded to whole words.
  bool tracks_changes_;
  bool is_durable_ = false;
  bool is_deferred_ = false;
  PhaseSummary& summary_;
  // The slots handed out since the last delta, and the content of their rows at that time.
  std::vector<std::uint32_t> opened_slots_;
  ByteWriter original_rows_;
  detail::RowOpener open_row_;
  DeadlineBounds* bounds_ = &summary_.exact;
  std::uint64_t hash_seed_;
  std::size_t insertion_count_ = 0;  // Since prefetch_free_rows.
  std::size_t keyless_row_count_ = 0;
  SlotAllocator slots_;
  std::vector<IndexChange> index_changes_;  // Applied together, so that their misses overlap.
  detail::GroupFunction get_group_;
  // The timers of `due_deadline_` that expire_rows has taken from `timers_` and not yet run, in
  // descending key order. They stay here, so that each step of a large wave sorts nothing.
  std::vector<std::uint32_t> due_slots_;
  Time due_deadline_;
  TimerQueue timers_;
  GroupIndex group_index_;                   // Empty without get_group_.
  std::vector<PrefixIndex> prefix_indexes_;  // One for each width that visit_groups has had.
  detail::SlotIndex index_;
  detail::PrefetchList prefetch_list_{summary_.prefetched_table_mask, get_table_bit()};
};

}  // namespace chainkeeper

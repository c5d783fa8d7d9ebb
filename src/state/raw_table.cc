#include "state/raw_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <stdexcept>
#include <utility>

#include <absl/container/fixed_array.h>

#include "base/append.h"
#include "base/node_id.h"
#include "chainkeeper/progress.h"
#include "state/row_diff.h"

namespace chainkeeper {
namespace {

using detail::kOpenedFlag;
using detail::kUsedFlag;
using detail::kWordBytes;
using detail::RawRow;

std::uint64_t get_hash_seed() {
  static const std::uint64_t seed = generate_random_id();
  return seed;
}

std::uint64_t load_word(const std::uint8_t* row, std::size_t offset = 0) {
  return load_unaligned<std::uint64_t>(row + offset);
}

bool is_used(const std::uint8_t* row) { return (load_word(row) & kUsedFlag) != 0; }

[[gnu::always_inline]] inline void clear_row(std::uint8_t* row, std::size_t row_byte_count) {
  store_unaligned(row, load_word(row) & kOpenedFlag);
  std::memset(row + kWordBytes, 0, row_byte_count - kWordBytes);
}

Time get_timer_deadline(const std::uint8_t* row) {
  return is_used(row) ? detail::get_row_deadline(row) : kNever;
}

[[noreturn, gnu::noinline]] void throw_full_table() {
  throw std::length_error(fmt::format("a table holds at most {} rows", RowStore::kMaxSlotCount));
}

}  // namespace

[[gnu::always_inline]] inline std::uint8_t* RawTable::open_slot(std::uint32_t slot,
                                                                std::size_t row_byte_count,
                                                                bool is_free) {
  std::uint8_t* row = rows_.get_mutable_row(slot, row_byte_count);
  if ((load_word(row) & kOpenedFlag) == 0 && tracks_changes_) {
    opened_slots_.push_back(slot | (is_free ? kFreeSlotFlag : 0));
    summary_.opened_byte_count += kWordBytes + row_byte_count;
    summary_.opened_table_mask |= get_table_bit();
    if (!is_free) std::memcpy(original_rows_.extend(row_byte_count), row, row_byte_count);
    store_unaligned(row, load_word(row) | kOpenedFlag);
  }
  return row;
}

template <std::size_t kRowBytes>
struct RawTable::SizedOpener {
  static std::uint8_t* run(RawTable& table, std::uint32_t slot) {
    return table.open_slot(slot, kRowBytes, /*is_free=*/false);
  }
};

template <std::size_t kRowBytes>
struct RawTable::SizedKeylessEraser {
  static void run(RawTable& table, std::span<const std::uint32_t> slots) {
    for (const std::uint32_t slot : slots) {
      if (!table.slots_.is_used(slot))
        throw std::logic_error("SlotTable::erase_rows received a free slot");
      clear_row(table.open_slot(slot, kRowBytes, /*is_free=*/false), kRowBytes);
      table.slots_.mark_free(slot);
      --table.keyless_row_count_;
    }
  }
};

RawTable::RawTable(std::size_t table_index, std::size_t key_byte_count,
                   std::size_t value_byte_count, bool tracks_changes, PhaseSummary& summary)
    : rows_(kWordBytes + detail::round_up_to_words(key_byte_count) +
            detail::round_up_to_words(value_byte_count)),
      table_index_(table_index),
      key_byte_count_(detail::round_up_to_words(key_byte_count)),
      tracks_changes_(tracks_changes),
      summary_(summary),
      open_row_(select_by_row_size<SizedOpener>(get_row_byte_count())),
      hash_seed_(get_hash_seed()) {}

RawRow RawTable::open_row(std::uint32_t slot) { return {this, open_row_(*this, slot)}; }

[[gnu::always_inline]] inline std::uint32_t RawTable::take_free_slot() {
  const std::uint32_t slot = slots_.find_free_slot();
  if (slot >= RowStore::kMaxSlotCount) [[unlikely]]
    throw_full_table();
  slots_.mark_used(slot);
  return slot;
}

RawRow RawTable::insert_row(const std::uint8_t* key, std::uint32_t hash, Time deadline) {
  const std::uint32_t slot = take_free_slot();
  const RawRow row{this, open_slot(slot, get_row_byte_count(), /*is_free=*/true)};
  rows_.get_recent_row(load_word(key, key_byte_count_ - kWordBytes)) = {row.data, slot};
  store_unaligned(row.data, load_word(row.data) | kUsedFlag |
                                static_cast<std::uint64_t>(deadline.time_since_epoch().count()));
  std::memcpy(row.data + kWordBytes, key, key_byte_count_);
  index_.insert(hash, slot);
  add_to_group(slot, row.data);
  schedule_row(slot, deadline);
  ++insertion_count_;
  charge_work(1);
  summary_.inserted_table_mask |= get_table_bit();
  return row;
}

void RawTable::reschedule_row(const std::uint8_t* row, Time deadline) {
  if (!is_used(row)) throw std::logic_error("Row::set_deadline was called on an erased row");
  const std::uint32_t slot =
      index_.find(hash_row(row), [&](std::uint32_t found) { return rows_.get_row(found) == row; });
  CHECK_INVARIANT(slot != detail::SlotIndex::kNoSlot, "a row was used after its callback returned");
  schedule_row(slot, deadline);
}

void RawTable::erase_row(RawRow row) {
  if (!is_used(row.data)) throw std::logic_error("Row::erase was called on an erased row");
  const std::uint32_t slot = index_.erase_if(
      hash_row(row.data), [&](std::uint32_t found) { return rows_.get_row(found) == row.data; });
  CHECK_INVARIANT(slot != detail::SlotIndex::kNoSlot, "a row was used after its callback returned");
  charge_work(1);
  remove_from_group(slot);
  slots_.mark_free(slot);
  clear_row(row.data, get_row_byte_count());
}

[[gnu::always_inline]] inline void RawTable::mark_keyless_slot(std::uint32_t slot, bool is_used) {
  is_used ? slots_.mark_used(slot) : slots_.mark_free(slot);
  is_used ? ++keyless_row_count_ : --keyless_row_count_;
}

void RawTable::insert_keyless_rows(std::span<std::uint32_t> slots) {
  const std::size_t row_byte_count = get_row_byte_count();
  const std::size_t opened_count = opened_slots_.size();
  for (std::uint32_t& slot : slots) {
    slot = take_free_slot();
    std::uint8_t* row = open_slot(slot, row_byte_count, /*is_free=*/true);
    store_unaligned(row, load_word(row) | kUsedFlag |
                             static_cast<std::uint64_t>(kNever.time_since_epoch().count()));
    ++keyless_row_count_;
  }
  charge_work(slots.size());
  // A slot that this batch has used before needed no prefetch.
  insertion_count_ += opened_slots_.size() - opened_count;
  summary_.inserted_table_mask |= get_table_bit();
}

void RawTable::erase_keyless_rows(std::span<const std::uint32_t> slots) {
  charge_work(slots.size());
  select_by_row_size<SizedKeylessEraser>(get_row_byte_count())(*this, slots);
}

inline void RawTable::schedule_row(std::uint32_t slot, Time deadline) {
  if (deadline == kNever) return;
  timers_.schedule(slot, deadline);
  lower_bounds_to(deadline);
}

inline void RawTable::lower_bounds_to(Time deadline) {
  bounds_->earliest = std::min(bounds_->earliest, deadline);
  bounds_->table_mask |= get_table_bit();
  bounds_->by_table[table_index_] = std::min(bounds_->by_table[table_index_], deadline);
}

void RawTable::set_deferred_expiry(bool is_deferred) {
  is_deferred_ = is_deferred;
  select_bounds();
}

void RawTable::select_bounds() {
  const Time bound = std::exchange(bounds_->by_table[table_index_], kNever);
  bounds_ = is_deferred_ && summary_.has_deferred_expiry ? &summary_.deferred : &summary_.exact;
  lower_bounds_to(bound);
}

void RawTable::prefetch_buckets() const {
  for (const std::uint32_t hash : prefetch_list_.get_hashes()) index_.prefetch(hash);
}

void RawTable::prefetch_found_rows(PrefetchQueue& queue) {
  for (const std::uint32_t hash : prefetch_list_.get_hashes()) {
    rows_.prefetch_row(index_.find(hash, [](std::uint32_t) { return true; }), queue);
  }
  prefetch_list_.clear();
}

void RawTable::prefetch_free_rows(PrefetchQueue& queue) {
  constexpr std::size_t kMaxRowCount = 256;
  slots_.visit_free_slots(std::min(std::exchange(insertion_count_, 0) + 1, kMaxRowCount),
                          [&](std::uint32_t slot) { rows_.prefetch_row(slot, queue); });
}

Time RawTable::find_next_deadline(Time now, ExpiryPrefetcher prefetcher) {
  for (; !due_slots_.empty(); due_slots_.pop_back()) {
    const Time deadline = get_timer_deadline(rows_.get_row(due_slots_.back()));
    if (deadline == due_deadline_)
      return std::min(deadline, find_queued_deadline(std::min(now, deadline), prefetcher));
    timers_.schedule(due_slots_.back(), deadline);
  }
  return find_queued_deadline(now, prefetcher);
}

Time RawTable::find_queued_deadline(Time now, ExpiryPrefetcher prefetcher) {
  while (true) {
    const Time bound = timers_.get_lower_bound();
    if (bound > now || bound == kNever) return bound;
    if (!timers_.has_imminent_timers()) {
      load_next_timers(now, prefetcher);
      continue;
    }
    const std::uint32_t slot = timers_.get_first_slot();
    const Time deadline = get_timer_deadline(rows_.get_row(slot));
    if (deadline == bound) return bound;
    timers_.remove_first();
    timers_.schedule(slot, deadline);
  }
}

// Most of these timers are outdated, since their rows were extended or erased.
void RawTable::load_next_timers(Time now, ExpiryPrefetcher prefetcher) {
  // The rows of further timers would leave the cache before their turn.
  constexpr std::size_t kMaxPrefetchedRowCount = 1024;
  std::size_t imminent_count = 0;
  const std::span<const std::uint32_t> slots = timers_.take_next_slots(now);
  for (const std::uint32_t slot : slots) slots_.prefetch(slot);
  for (PrefetchQueue queue; const std::uint32_t slot : slots) {
    rows_.prefetch_row(slot, queue);
  }
  for (const std::uint32_t slot : slots) {
    const Time deadline = get_timer_deadline(rows_.get_row(slot));
    timers_.schedule(slot, deadline);
    if (timers_.is_imminent(deadline) && imminent_count++ < kMaxPrefetchedRowCount)
      prefetcher(rows_.get_row(slot));
  }
}

void RawTable::collect_due_slots(Time deadline) {
  if (std::exchange(due_deadline_, deadline) != deadline) {
    for (const std::uint32_t slot : due_slots_)
      timers_.schedule(slot, get_timer_deadline(rows_.get_row(slot)));
    due_slots_.clear();
  }
  const std::size_t sorted_count = due_slots_.size();
  // The first deadline is imminent, and so is every equal one.
  while (timers_.has_imminent_timers() && timers_.get_lower_bound() == deadline) {
    const std::uint32_t slot = timers_.get_first_slot();
    timers_.remove_first();
    const Time row_deadline = get_timer_deadline(rows_.get_row(slot));
    row_deadline == deadline ? due_slots_.push_back(slot) : timers_.schedule(slot, row_deadline);
  }
  if (due_slots_.size() <= std::max<std::size_t>(sorted_count, 1)) return;
  sort_by_key(due_slots_);
  due_slots_.erase(std::unique(due_slots_.begin(), due_slots_.end()), due_slots_.end());
  std::ranges::reverse(due_slots_);
}

bool RawTable::expire_rows(Time deadline, absl::FunctionRef<bool(RawRow)> handler) {
  collect_due_slots(deadline);
  std::array<std::uint8_t, detail::kMaxRowBytes> key;
  bool has_budget = true;
  while (!due_slots_.empty() && has_budget) {
    const std::uint32_t slot = due_slots_.back();
    due_slots_.pop_back();
    // The handler of an earlier row may have erased or extended this one.
    if (get_timer_deadline(rows_.get_row(slot)) == deadline) {
      const RawRow row = open_row(slot);
      std::ranges::copy(get_key(row.data), key.begin());
      has_budget = handler(row);
      const bool is_same_row = std::memcmp(key.data(), row.data + kWordBytes, key_byte_count_) == 0;
      if (is_same_row && get_timer_deadline(row.data) <= deadline) erase_row(row);
    }
    schedule_row(slot, get_timer_deadline(rows_.get_row(slot)));
  }
  return has_budget;
}

void RawTable::write_delta(ByteWriter& writer) {
  const std::size_t row_byte_count = get_row_byte_count();
  const std::size_t section_offset = writer.size();
  std::uint8_t* const section =
      writer.extend(sizeof(DeltaSection) + opened_slots_.size() * (kWordBytes + row_byte_count) +
                    kDiffOverrunBytes);
  const std::uint8_t* output = write_row_changes(rows_, opened_slots_, original_rows_.data(),
                                                 section + sizeof(DeltaSection));
  const std::size_t change_byte_count = output - section - sizeof(DeltaSection);
  store_unaligned(section, DeltaSection{static_cast<std::uint16_t>(table_index_),
                                        static_cast<std::uint16_t>(row_byte_count),
                                        static_cast<std::uint32_t>(change_byte_count)});
  writer.truncate(section_offset + (change_byte_count == 0 ? 0 : output - section));
  opened_slots_.clear();
  original_rows_.clear();
}

void RawTable::apply_changes(ByteView changes) {
  const std::size_t row_byte_count = get_row_byte_count();
  const std::uint32_t header_and_key_mask =
      (std::uint64_t{2} << (key_byte_count_ / kWordBytes)) - 1;
  visit_row_changes(changes, row_byte_count, [&](const RowChange& change) {
    extend_slot_count(rows_.get_slot_count(), change.slot);
    std::uint8_t* row = rows_.get_mutable_row(change.slot);
    if (change.word_mask != 0 && (change.word_mask & header_and_key_mask) == 0)
      return change.apply_to(row, row_byte_count);
    apply_change(change, row, /*has_key_words=*/(change.word_mask & header_and_key_mask) > 1);
  });
}

inline void RawTable::apply_change(const RowChange& change, std::uint8_t* row, bool has_key_words) {
  const std::uint64_t old_header = load_word(row);
  const std::uint64_t header = change.word_mask == 0          ? 0
                               : (change.word_mask & 1U) != 0 ? load_word(change.words)
                                                              : old_header;
  const bool is_same_key = (old_header & header & kUsedFlag) != 0 && !has_key_words;
  if ((old_header & kUsedFlag) != 0 && !is_same_key)
    queue_index_change(change.slot, row, /*is_insertion=*/false);
  change.apply_to(row, get_row_byte_count());
  if ((header & kUsedFlag) == 0) return;
  if (!is_same_key) queue_index_change(change.slot, row, /*is_insertion=*/true);
  if (!is_same_key || (header & detail::kDeadlineMask) < (old_header & detail::kDeadlineMask))
    schedule_row(change.slot, Time{Duration{header & detail::kDeadlineMask}});
}

void RawTable::append_page(SharedBytes page) {
  const std::uint32_t first_slot = rows_.get_slot_count();
  rows_.append_page(std::move(page));
  for (std::uint32_t slot = first_slot; slot < rows_.get_slot_count(); ++slot) {
    const std::uint8_t* row = rows_.get_row(slot);
    if (!is_used(row)) continue;
    queue_index_change(slot, row, /*is_insertion=*/true);
    schedule_row(slot, detail::get_row_deadline(row));
  }
  prefetch_index_changes();
  apply_index_changes();
}

void RawTable::visit_rows(const std::function<void(std::uint32_t, ByteView)>& visit) const {
  for (std::uint32_t slot = 0; slot < rows_.get_slot_count(); ++slot) {
    if (is_used(rows_.get_row(slot))) visit(slot, {rows_.get_row(slot), get_row_byte_count()});
  }
}

void RawTable::set_group_function(detail::GroupFunction get_group) {
  if (std::exchange(get_group_, std::move(get_group))) return;
  visit_rows([&](std::uint32_t slot, ByteView row) { add_to_group(slot, row.data()); });
}

void RawTable::visit_groups(std::uint64_t first_group, std::uint64_t last_group,
                            const std::function<void(RawRow)>& visit) {
  if (!get_group_) throw std::logic_error("Table::visit_group requires set_group_function");
  const int ignored_bit_count = static_cast<int>(std::bit_width(first_group ^ last_group));
  const auto get_slot_group = [&](std::uint32_t slot) {
    return get_group_(rows_.get_row(slot) + kWordBytes);
  };
  std::vector<std::uint32_t> slots =
      find_or_build_index(ignored_bit_count)
          .find_slots(hash_group(first_group, ignored_bit_count), slots_, [&](std::uint32_t slot) {
            return hash_group(get_slot_group(slot), ignored_bit_count);
          });
  std::erase_if(slots, [&](std::uint32_t slot) {
    const std::uint64_t group = get_slot_group(slot);
    return group < first_group || group > last_group;
  });
  charge_work(kWorkPerGroupQuery + slots.size() * kWorkPerVisitedRow);
  visit_in_key_order(slots, visit);
}

inline GroupIndex::Hash RawTable::hash_group(std::uint64_t group, int ignored_bit_count) const {
  return mix_hash(hash_seed_, ignored_bit_count < 64 ? group >> ignored_bit_count : 0);
}

GroupIndex& RawTable::find_or_build_index(int ignored_bit_count) {
  if (ignored_bit_count == 0) return group_index_;
  const auto known =
      std::ranges::find(prefix_indexes_, ignored_bit_count, &PrefixIndex::ignored_bit_count);
  if (known != prefix_indexes_.end()) return known->index;
  GroupIndex& index = prefix_indexes_.emplace_back(PrefixIndex{ignored_bit_count}).index;
  visit_rows([&](std::uint32_t slot, ByteView row) {
    index.insert(hash_group(get_group_(row.data() + kWordBytes), ignored_bit_count), slot);
  });
  return index;
}

void RawTable::visit_rows_if(const detail::RowPredicate& is_selected,
                             const std::function<void(RawRow)>& visit) {
  std::vector<std::uint32_t> slots;
  visit_rows([&](std::uint32_t slot, ByteView row) {
    if (is_selected(row.data())) slots.push_back(slot);
  });
  summary_.read_row_count += get_row_count();
  charge_work(slots.size() * kWorkPerVisitedRow);
  visit_in_key_order(slots, visit);
}

void RawTable::visit_in_key_order(std::vector<std::uint32_t>& slots,
                                  const std::function<void(RawRow)>& visit) {
  sort_by_key(slots);
  for (const std::uint32_t slot : slots) {
    if (is_used(rows_.get_row(slot))) visit(open_row(slot));
  }
}

void RawTable::sort_by_key(std::vector<std::uint32_t>& slots) const {
  struct SortedSlot {
    std::uint64_t key_prefix;  // Ordered as the first bytes of the key are.
    std::uint32_t slot;
  };
  const auto get_slot_key = [&](std::uint32_t slot) { return rows_.get_row(slot) + kWordBytes; };
  absl::FixedArray<SortedSlot, 256> sorted(slots.size());
  std::ranges::transform(slots, sorted.begin(), [&](std::uint32_t slot) {
    return SortedSlot{__builtin_bswap64(load_word(get_slot_key(slot))), slot};
  });
  std::ranges::sort(sorted, [&](const SortedSlot& left, const SortedSlot& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    return std::memcmp(get_slot_key(left.slot), get_slot_key(right.slot), key_byte_count_) < 0;
  });
  std::ranges::transform(sorted, slots.begin(), &SortedSlot::slot);
}

inline void RawTable::add_to_group(std::uint32_t slot, const std::uint8_t* row) {
  if (!get_group_) return;
  const std::uint64_t group = get_group_(row + kWordBytes);
  group_index_.insert(hash_group(group, 0), slot);
  for (auto& [ignored_bit_count, index] : prefix_indexes_)
    index.insert(hash_group(group, ignored_bit_count), slot);
}

inline void RawTable::remove_from_group(std::uint32_t slot) {
  group_index_.erase(slot);
  for (PrefixIndex& prefix_index : prefix_indexes_) prefix_index.index.erase(slot);
}

std::uint32_t RawTable::hash_row(const std::uint8_t* row) const {
  return detail::hash_key(get_key(row), hash_seed_);
}

inline void RawTable::queue_index_change(std::uint32_t slot, const std::uint8_t* row,
                                         bool is_insertion) {
  if (key_byte_count_ == 0) return mark_keyless_slot(slot, is_insertion);
  append_fields(index_changes_, hash_row(row), slot, is_insertion);
  is_insertion ? add_to_group(slot, row) : remove_from_group(slot);
}

void RawTable::prefetch_index_changes() const {
  for (const IndexChange& change : index_changes_) {
    index_.prefetch(change.hash);
    slots_.prefetch(change.slot);
  }
}

void RawTable::apply_index_changes() {
  for (const auto [hash, slot, is_insertion] : index_changes_) {
    if (is_insertion) {
      index_.insert(hash, slot);
      slots_.mark_used(slot);
    } else {
      index_.erase(hash, slot);
      slots_.mark_free(slot);
    }
  }
  index_changes_.clear();
}

namespace detail {

TableLookup get_table_lookup(RawTable& table) { return table.get_lookup(); }

void load_prefetched_rows(RawTable& table) {
  table.prefetch_buckets();
  PrefetchQueue queue;
  table.prefetch_found_rows(queue);
}

void mark_durable(RawTable& table) { table.mark_durable(); }

void charge_work(RawTable& table, std::size_t work_count) { table.charge_work(work_count); }

RawRow insert_row(RawTable& table, const std::uint8_t* key, std::uint32_t hash, Time deadline) {
  return table.insert_row(key, hash, deadline);
}

void erase_row(RawRow row) { row.table->erase_row(row); }

void insert_keyless_rows(RawTable& table, std::span<std::uint32_t> slots) {
  table.insert_keyless_rows(slots);
}

void erase_keyless_rows(RawTable& table, std::span<const std::uint32_t> slots) {
  table.erase_keyless_rows(slots);
}

std::uint32_t find_used_slot(const RawTable& table, std::uint32_t first_slot) {
  return table.get_slots().find_used_slot(first_slot).value_or(SlotIndex::kNoSlot);
}

void reschedule_row(RawRow row, Time earlier_deadline) {
  row.table->reschedule_row(row.data, earlier_deadline);
}

void set_deferred_expiry(RawTable& table, bool is_deferred) {
  table.set_deferred_expiry(is_deferred);
}

void set_group_function(RawTable& table, GroupFunction get_group) {
  table.set_group_function(std::move(get_group));
}

void visit_groups(RawTable& table, std::uint64_t first_group, std::uint64_t last_group,
                  const std::function<void(RawRow)>& visit) {
  table.visit_groups(first_group, last_group, visit);
}

void visit_rows_if(RawTable& table, const RowPredicate& is_selected,
                   const std::function<void(RawRow)>& visit) {
  table.visit_rows_if(is_selected, visit);
}

}  // namespace detail
}  // namespace chainkeeper

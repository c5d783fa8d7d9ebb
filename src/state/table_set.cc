#include "state/table_set.h"

#include <xxhash.h>

#include <bit>
#include <stdexcept>
#include <utility>

#include <nlohmann/json.hpp>

#include "state/guarded_call.h"

namespace chainkeeper {
namespace {

template <typename Visitor>
void visit_table_indexes(std::uint64_t table_mask, Visitor visit) {
  for (; table_mask != 0; table_mask &= table_mask - 1) visit(std::countr_zero(table_mask));
}

}  // namespace

std::uint64_t get_deferred_table_mask(const TableDeclarations& declarations) {
  static_assert(kMaxTableCount <= 64);
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < declarations.size(); ++index) {
    const RawTable* table = declarations[index].table;
    if (table != nullptr && table->has_deferred_expiry()) mask |= std::uint64_t{1} << index;
  }
  return mask;
}

TableShape TableSet::Entry::get_shape() const {
  const std::size_t key_byte_count = table->get_key_byte_count();
  return {name, phase, key_byte_count,
          table->get_row_byte_count() - detail::kWordBytes - key_byte_count};
}

void TableSet::append_table(const TableShape& shape) {
  if (entries_.size() == kMaxTableCount) {
    throw std::logic_error(fmt::format("a function has at most {} tables", kMaxTableCount));
  }
  entries_.push_back(
      {shape.name, shape.phase,
       std::make_unique<RawTable>(entries_.size(), shape.key_byte_count, shape.value_byte_count,
                                  tracks_changes_, summaries_[to_index(shape.phase)])});
}

void TableSet::reserve_tables(std::span<const TableShape> shapes) {
  while (entries_.size() < shapes.size()) append_table(shapes[entries_.size()]);
}

TableSetup::Declaration& TableSet::declare_table(TableDeclarations& declarations,
                                                 std::string_view name, std::size_t key_byte_count,
                                                 std::size_t value_byte_count, Phase phase) {
  const TableShape shape{std::string(name), phase, detail::round_up_to_words(key_byte_count),
                         detail::round_up_to_words(value_byte_count)};
  declarations.resize(entries_.size());
  std::size_t index = 0;
  while (index < entries_.size() &&
         (declarations[index].table != nullptr || entries_[index].get_shape() != shape)) {
    ++index;
  }
  if (index == entries_.size()) {
    append_table(shape);
    declarations.emplace_back();
  }
  declarations[index].table = entries_[index].table.get();
  return declarations[index];
}

inline Time TableSet::find_next_deadline(std::size_t table_index, Time now,
                                         const TableDeclarations* declarations) {
  RawTable& table = *entries_[table_index].table;
  bool has_prefetched = false;
  const Time deadline = table.find_next_deadline(now, [&](const std::uint8_t* row) {
    has_prefetched = true;
    table.prefetch_for_erasure(row);
    if (declarations == nullptr) return;
    if (const auto& prefetcher = (*declarations)[table_index].expiry_prefetcher) {
      call_prefetcher([&] { prefetcher(row); });
    }
  });
  if (has_prefetched) prefetch_found_rows();
  return deadline;
}

void TableSet::enable_deferred_expiry() {
  if (summaries_.front().has_deferred_expiry) return;
  for (PhaseSummary& summary : summaries_) summary.has_deferred_expiry = true;
  for (Entry& entry : entries_) entry.table->select_bounds();
}

// Afterwards each bound that is at or before `now` is the deadline of a row. Returns the index of
// the first table that has the earliest bound.
inline std::size_t TableSet::update_bounds(DeadlineBounds& bounds, Time now,
                                           const TableDeclarations* declarations) {
  Time earliest = kNever;
  std::size_t earliest_index = 0;
  visit_table_indexes(bounds.table_mask, [&](std::size_t index) {
    Time& bound = bounds.by_table[index];
    if (bound <= now) bound = find_next_deadline(index, now, declarations);
    if (bound == kNever) bounds.table_mask &= ~(std::uint64_t{1} << index);
    earliest_index = bound < earliest ? index : earliest_index;
    earliest = std::min(earliest, bound);
  });
  bounds.earliest = earliest;
  return earliest_index;
}

void TableSet::expire_bounded_rows(DeadlineBounds& bounds, Time now, StoppingHandler handler,
                                   const TableDeclarations* declarations) {
  now = std::min(now, kNever - Duration{1});
  for (bool has_budget = true; has_budget;) {
    const std::size_t index = update_bounds(bounds, now, declarations);
    if (bounds.earliest > now) return;
    has_budget = entries_[index].table->expire_rows(
        bounds.earliest, [&](detail::RawRow row) { return handler(index, row); });
  }
}

Time TableSet::find_deferred_deadline(Phase phase, Time now) {
  DeadlineBounds& bounds = summaries_[to_index(phase)].deferred;
  if (bounds.earliest <= now) update_bounds(bounds, now, nullptr);
  return bounds.earliest <= now ? bounds.earliest : kNever;
}

std::uint64_t TableSet::count_work() const {
  std::uint64_t count = 0;
  for (const PhaseSummary& summary : summaries_)
    count += summary.charged_work_count + summary.read_row_count;
  return count;
}

std::uint64_t TableSet::take_table_mask(std::uint64_t PhaseSummary::*mask) {
  return std::exchange(summaries_.front().*mask, 0) | std::exchange(summaries_.back().*mask, 0);
}

template <typename Visitor>
void TableSet::visit_tables(std::uint64_t table_mask, Visitor visit) {
  visit_table_indexes(table_mask, [&](std::size_t index) { visit(*entries_[index].table); });
}

void TableSet::prefetch_found_rows() {
  const std::uint64_t table_mask = take_table_mask(&PhaseSummary::prefetched_table_mask);
  visit_tables(table_mask, [](const RawTable& table) { table.prefetch_buckets(); });
  PrefetchQueue queue;
  visit_tables(table_mask, [&](RawTable& table) { table.prefetch_found_rows(queue); });
  queue.load_ranges();
}

void TableSet::prefetch_free_rows() {
  PrefetchQueue queue;
  visit_tables(take_table_mask(&PhaseSummary::inserted_table_mask),
               [&](RawTable& table) { table.prefetch_free_rows(queue); });
}

void TableSet::write_delta(Phase phase, ByteWriter& writer) {
  PhaseSummary& summary = summaries_[to_index(phase)];
  summary.opened_byte_count = 0;
  visit_tables(std::exchange(summary.opened_table_mask, 0),
               [&](RawTable& table) { table.write_delta(writer); });
}

void TableSet::prefetch_delta(ByteView delta) {
  PrefetchQueue queue;
  visit_delta_sections(delta, [&](const DeltaSection& section, ByteView changes) {
    prefetch_row_changes(get_table(section).get_rows(), changes, queue);
  });
}

void TableSet::apply_delta(ByteView delta, Time time) {
  prefetch_delta(delta);
  std::uint64_t table_mask = 0;
  const auto update_indexes = [&] {
    visit_tables(table_mask, [](const RawTable& table) { table.prefetch_index_changes(); });
    visit_tables(table_mask, [](RawTable& table) { table.apply_index_changes(); });
  };
  try {
    visit_delta_sections(delta, [&](const DeltaSection& section, ByteView changes) {
      table_mask |= std::uint64_t{1} << section.table_index;
      get_table(section).apply_changes(changes);
    });
  } catch (const DecodeError&) {
    update_indexes();
    throw;
  }
  update_indexes();
  // A standby discards outdated timer entries now, so that a takeover finds no backlog.
  visit_tables(table_mask, [&](RawTable& table) {
    table.find_next_deadline(time, [](const std::uint8_t*) {});
  });
}

void TableSet::append_page(std::size_t table_index, SharedBytes page) {
  get_table(table_index).append_page(std::move(page));
}

std::uint64_t TableSet::compute_digest() const {
  std::uint64_t digest = 0;
  for (const Entry& entry : entries_) {
    entry.table->visit_rows([&](std::uint32_t slot, ByteView row) {
      digest = XXH3_64bits_withSeed(row.data(), row.size(), 0) + mix_hash(digest, slot);
    });
    digest = mix_hash(digest, entry.table->get_row_count());
  }
  return digest;
}

void TableSet::describe_rows(const TableDeclarations& declarations, Time now,
                             const RowVisitor& visit, std::string_view table_name) const {
  for (std::size_t index = 0; index < declarations.size(); ++index) {
    const TableSetup::RowDescriber& describer = declarations[index].row_describer;
    if (!describer || (!table_name.empty() && entries_[index].name != table_name)) continue;
    entries_[index].table->visit_rows([&](std::uint32_t, ByteView row) {
      Json key;
      Json value;
      describer(row.data(), now, key, value);
      if (!key.is_null()) visit(entries_[index].name, key, value);
    });
  }
}

RawTable& TableSet::get_table(std::size_t table_index) {
  if (table_index >= entries_.size()) {
    throw DecodeError(fmt::format("table index is {}, but the function has {} tables", table_index,
                                  entries_.size()));
  }
  return *entries_[table_index].table;
}

RawTable& TableSet::get_table(const DeltaSection& section) {
  RawTable& table = get_table(section.table_index);
  if (section.row_byte_count != table.get_row_byte_count()) {
    throw DecodeError(fmt::format("delta has rows of {} bytes for table {}, expected {}",
                                  section.row_byte_count, section.table_index,
                                  table.get_row_byte_count()));
  }
  return table;
}

}  // namespace chainkeeper

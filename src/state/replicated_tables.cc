#include "state/replicated_tables.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxExcessBytes = std::size_t{128} << 10U;
// For each byte of a new delta. That is about one more copy of each packet.
constexpr std::size_t kBudgetPerDeltaByte = 32;
// A byte of a delta takes about as long to apply as this many take to copy.
constexpr std::size_t kCostPerDeltaByte = 8;
// Smaller tables are cheap to copy, and a further snapshot would wait for the suspension.
constexpr std::size_t kMinSuspendedBytes = std::size_t{8} << 20U;
constexpr std::size_t kSuspensionSizeDivisor = 4;

}  // namespace

void ReplicatedTables::validate_delta(ByteView delta) const {
  visit_delta_sections(delta, [&](const DeltaSection& section, ByteView changes) {
    std::uint16_t& known_byte_count = validated_row_byte_counts_[section.table_index];
    std::uint32_t slot_count = validated_slot_counts_[section.table_index];
    if (section.table_index < tables_.size()) {
      const RowStore& rows = tables_[section.table_index];
      if (known_byte_count == 0) known_byte_count = rows.get_row_byte_count();
      slot_count = std::max(slot_count, rows.get_slot_count());
    }
    if (known_byte_count != 0 && known_byte_count != section.row_byte_count) {
      throw DecodeError(fmt::format("delta has rows of {} bytes for table {}, expected {}",
                                    section.row_byte_count, section.table_index, known_byte_count));
    }
    visit_row_changes(changes, section.row_byte_count, [&](const RowChange& change) {
      slot_count = extend_slot_count(slot_count, change.slot);
    });
    validated_slot_counts_[section.table_index] = slot_count;
    known_byte_count = section.row_byte_count;
  });
}

void ReplicatedTables::prefetch_delta(ByteView delta) const {
  PrefetchQueue queue;
  visit_delta_sections(delta, [&](const DeltaSection& section, ByteView changes) {
    if (section.table_index < tables_.size() && tables_[section.table_index].get_slot_count() > 0) {
      prefetch_row_changes(tables_[section.table_index], changes, queue);
    }
  });
}

void ReplicatedTables::apply_delta(ByteView delta) {
  if (delta.empty()) return;
  if (is_suspended()) {
    suspension_byte_count_ -= std::ssize(delta);
  } else {
    spend_budget(kBudgetPerDeltaByte * delta.size());
    if (excess_byte_count_ < kMaxExcessBytes) return write_rows(delta);
  }
  validate_delta(delta);  // Later deltas may rely on the slots that it adds.
  deferred_deltas_.push_back(SharedBytes::copy_from(delta));
}

void ReplicatedTables::apply_deferred_deltas() {
  if (!is_suspended()) spend_budget(kMaxExcessBytes);
}

bool ReplicatedTables::is_suspended() {
  if (snapshot_page_.empty()) [[likely]]
    return false;
  if (snapshot_page_.is_unique() || suspension_byte_count_ <= 0) end_suspension();
  return !snapshot_page_.empty();
}

void ReplicatedTables::share_pages(
    absl::FunctionRef<void(std::size_t, const std::vector<SharedBytes>&)> visit) {
  std::vector<RowStore>& tables = get_tables();
  const std::size_t byte_count = count_bytes();
  suspension_byte_count_ = static_cast<std::int64_t>(byte_count / kSuspensionSizeDivisor);
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const std::vector<SharedBytes>& pages = tables[index].share_pages();
    visit(index, pages);
    if (byte_count < kMinSuspendedBytes || pages.empty() || !snapshot_page_.empty()) continue;
    snapshot_page_ = pages.front();
    tables[index].get_mutable_row(0);  // The table takes a copy of that page.
  }
}

std::vector<RowStore>& ReplicatedTables::get_tables() {
  end_suspension();
  while (has_deferred_deltas()) apply_deferred_deltas();
  return tables_;
}

// Afterwards either no delta is deferred, or the excess is at its limit.
void ReplicatedTables::spend_budget(std::size_t byte_count) {
  for (; has_deferred_deltas() && excess_byte_count_ < kMaxExcessBytes + byte_count;
       deferred_deltas_.pop_front()) {
    prefetch_delta(deferred_deltas_.front().get_view());
    write_rows(deferred_deltas_.front().get_view());
    excess_byte_count_ += kCostPerDeltaByte * deferred_deltas_.front().size();
  }
  excess_byte_count_ -= std::min(excess_byte_count_, byte_count);
}

void ReplicatedTables::write_rows(ByteView delta) {
  visit_delta_sections(delta, [&](const DeltaSection& section, ByteView changes) {
    RowStore& rows = get_or_create_table(section.table_index, section.row_byte_count);
    const std::size_t row_byte_count = rows.get_row_byte_count();
    visit_row_changes(changes, row_byte_count, [&](const RowChange& change) {
      change.apply_to(rows.get_mutable_row(change.slot), row_byte_count);
    });
    excess_byte_count_ += rows.take_copied_byte_count();
  });
}

void ReplicatedTables::append_page(std::size_t table_index, SharedBytes page) {
  RowStore& rows = get_or_create_table(table_index, page.size() / RowStore::kPageRowCount);
  rows.append_page(std::move(page));
}

std::size_t ReplicatedTables::count_bytes() const {
  std::size_t byte_count = 0;
  for (const RowStore& rows : tables_)
    byte_count += rows.get_slot_count() * rows.get_row_byte_count();
  return byte_count;
}

RowStore& ReplicatedTables::get_or_create_table(std::size_t table_index,
                                                std::size_t row_byte_count) {
  if (table_index >= tables_.size()) tables_.resize(table_index + 1);
  if (tables_[table_index].get_row_byte_count() == 0)
    tables_[table_index] = RowStore(row_byte_count);
  return tables_[table_index];
}

}  // namespace chainkeeper

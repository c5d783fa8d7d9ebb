#include "control/state_migration.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <stdexcept>
#include <vector>

#include <fmt/core.h>

#include "chainkeeper/migration.h"
#include "runtime/function_executor.h"
#include "runtime/shard_executor.h"

namespace chainkeeper {
namespace {

// One function's tables of one snapshot.
class SnapshotTables final : public SavedTables {
 public:
  // `schema` has the tables that the current program declares.
  SnapshotTables(const TableSet& schema, Snapshot& snapshot, std::size_t function_index)
      : snapshot_(snapshot), function_index_(function_index) {
    for (const auto& [name, phase, table] : schema.get_entries()) {
      tables_.declare_table(declarations_, name, table->get_key_byte_count(),
                            get_value_byte_count(*table), phase);
    }
    load_pages(snapshot, function_index, tables_);
  }

  void write_snapshot() {
    std::erase_if(snapshot_, [&](const SnapshotPiece& piece) {
      return piece.kind == PieceKind::kPage && piece.function_id == function_index_;
    });
    for (std::size_t index = 0; index < declarations_.size(); ++index) {
      append_pages(snapshot_, function_index_, index, declarations_[index].table->share_pages());
    }
  }

  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase /*phase*/) override {
    for (std::size_t index = 0; index < declarations_.size(); ++index) {
      const RawTable& table = *declarations_[index].table;
      if (tables_.get_entries()[index].name == name &&
          table.get_key_byte_count() == detail::round_up_to_words(key_byte_count) &&
          get_value_byte_count(table) == detail::round_up_to_words(value_byte_count)) {
        return declarations_[index];
      }
    }
    throw std::logic_error(
        fmt::format("there is no table '{}' with {}-byte keys and {}-byte values", name,
                    key_byte_count, value_byte_count));
  }

  void visit_rows(std::string_view table_name,
                  const std::function<void(ByteView, ByteView)>& visit) override {
    for (const RawTable* table : get_tables(table_name)) {
      table->visit_rows([&](std::uint32_t, ByteView row) {
        visit(table->get_key(row.data()), row.last(get_value_byte_count(*table)));
      });
    }
  }

  void move_rows(std::string_view table_name,
                 const std::function<SavedTables*(ByteView)>& locate) override {
    for (RawTable* table : get_tables(table_name)) {
      std::vector<std::uint32_t> moved_slots;
      table->visit_rows([&](std::uint32_t slot, ByteView row) {
        const ByteView key = table->get_key(row.data());
        SavedTables* owner = locate(key);
        if (owner == nullptr) return;
        copy_row(
            row,
            *owner->declare_table(table_name, key.size(), get_value_byte_count(*table), {}).table);
        moved_slots.push_back(slot);
      });
      for (const std::uint32_t slot : moved_slots) table->erase_row(table->open_row(slot));
    }
  }

 private:
  static std::size_t get_value_byte_count(const RawTable& table) {
    return table.get_row_byte_count() - detail::kWordBytes - table.get_key_byte_count();
  }

  static void copy_row(ByteView row, RawTable& destination) {
    const ByteView key = destination.get_key(row.data());
    const detail::RawRow copy = destination.insert_row(
        key.data(), detail::hash_key(key, destination.get_lookup().hash_seed),
        detail::get_row_deadline(row.data()));
    const std::size_t value_offset = detail::kWordBytes + key.size();
    std::ranges::copy(row.subspan(value_offset), copy.data + value_offset);
  }

  // A FlowKeyTable has two tables with one name.
  std::vector<RawTable*> get_tables(std::string_view name) const {
    std::vector<RawTable*> tables;
    for (const TableSet::Entry& entry : tables_.get_entries()) {
      if (entry.name == name) tables.push_back(entry.table.get());
    }
    if (tables.empty()) throw std::logic_error(fmt::format("there is no table '{}'", name));
    return tables;
  }

  Snapshot& snapshot_;
  std::size_t function_index_;
  TableSet tables_{/*tracks_changes=*/false};
  TableDeclarations declarations_;
};

void migrate_function(const LoadedChain& chain, std::uint32_t function_index,
                      std::uint32_t saved_version, Time save_time,
                      std::map<GroupId, Snapshot>& snapshots) {
  const FunctionType& type = chain.types[function_index];
  SavedFunctionState state{
      .state_version = saved_version, .plan = chain.config.plan, .save_time = save_time};
  std::deque<SnapshotTables> groups;
  const auto executor = make_empty_executor(chain, function_index);
  for (auto& [group, snapshot] : snapshots) {
    if (group.is_partition()) {
      state.partitions.push_back(
          &groups.emplace_back(executor->get_tables(), snapshot, function_index));
    } else if (group.function_id == function_index) {
      state.shards.push_back(
          &groups.emplace_back(ShardExecutor(type).get_tables(), snapshot, function_index));
    }
  }
  type.migrate_state(state);
  for (SnapshotTables& group : groups) group.write_snapshot();
}

}  // namespace

void migrate_snapshots(const LoadedChain& chain, const TableLayouts& saved_layouts,
                       std::map<GroupId, Snapshot>& snapshots, Time save_time) {
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    if (const auto version = find_version_to_migrate(saved_layouts, chain, index)) {
      migrate_function(chain, index, *version, save_time, snapshots);
    }
  }
}

}  // namespace chainkeeper

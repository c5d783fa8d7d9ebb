#include "control/state_migration.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "chainkeeper/migration.h"
#include "state/table_set.h"

namespace chainkeeper {
namespace {

// The tables of a function's partitions, or of its shards.
struct TableMapping {
  TableMapping(std::vector<TableShape> saved, std::vector<TableShape> current)
      : saved_shapes(std::move(saved)), current_shapes(std::move(current)) {
    for (const TableShape& shape : saved_shapes) {
      std::optional<std::size_t> match;
      for (std::size_t index = 0; index < current_shapes.size() && !match; ++index) {
        if (current_shapes[index] == shape && std::ranges::count(current_indexes, index) == 0) {
          match = index;
        }
      }
      current_indexes.push_back(match);
    }
  }

  std::vector<TableShape> saved_shapes;
  std::vector<TableShape> current_shapes;
  std::vector<std::optional<std::size_t>> current_indexes;  // By saved index; none if retired.
};

// Returns the pages of the retired tables, with their saved indexes.
Snapshot renumber_pages(Snapshot& snapshot, std::size_t function_index,
                        const TableMapping& mapping) {
  Snapshot retired_pages;
  for (SnapshotPiece& piece : std::exchange(snapshot, {})) {
    if (piece.kind == PieceKind::kPage && piece.function_id == function_index) {
      if (piece.table_index >= mapping.saved_shapes.size()) {
        throw DecodeError(fmt::format("table index is {}, but the manifest lists {} tables",
                                      piece.table_index, mapping.saved_shapes.size()));
      }
      const std::optional<std::size_t> index = mapping.current_indexes[piece.table_index];
      if (!index) {
        retired_pages.push_back(std::move(piece));
        continue;
      }
      piece.table_index = static_cast<std::uint8_t>(*index);
    }
    snapshot.push_back(std::move(piece));
  }
  return retired_pages;
}

// One function's tables of one snapshot.
class SnapshotTables final : public SavedTables {
 public:
  // `snapshot` and `retired_pages` are the results of renumber_pages.
  SnapshotTables(const FunctionType& type, const TableMapping& mapping, Snapshot& snapshot,
                 const Snapshot& retired_pages, std::size_t function_index)
      : type_(type), snapshot_(snapshot), function_index_(function_index) {
    current_tables_.reserve_tables(mapping.current_shapes);
    load_pages(snapshot, function_index, current_tables_);
    retired_tables_.reserve_tables(mapping.saved_shapes);
    load_pages(retired_pages, function_index, retired_tables_);
    for (std::size_t index = 0; index < mapping.saved_shapes.size(); ++index) {
      if (mapping.current_indexes[index]) continue;
      add_table(retired_tables_.get_entries()[index], /*is_retired=*/true);
    }
    for (const TableSet::Entry& entry : current_tables_.get_entries()) {
      add_table(entry, /*is_retired=*/false);
    }
  }

  void write_snapshot() {
    std::erase_if(snapshot_, [&](const SnapshotPiece& piece) {
      return piece.kind == PieceKind::kPage && piece.function_id == function_index_;
    });
    const std::vector<TableSet::Entry>& entries = current_tables_.get_entries();
    for (std::size_t index = 0; index < entries.size(); ++index) {
      append_pages(snapshot_, function_index_, index, entries[index].table->share_pages());
    }
  }

  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    TableShape shape{std::string(name), phase, detail::round_up_to_words(key_byte_count),
                     detail::round_up_to_words(value_byte_count)};
    for (OpenTable& table : tables_) {
      shape.phase = table.shape.phase;
      if (table.shape == shape) return table.declaration;
    }
    if (!is_retired_name(name)) {
      throw std::logic_error(
          fmt::format("there is no table '{}' with {}-byte keys and {}-byte values", name,
                      key_byte_count, value_byte_count));
    }
    TableSet& absent_table = absent_tables_.emplace_back(/*tracks_changes=*/false);
    absent_table.reserve_tables({&shape, 1});
    return add_table(absent_table.get_entries().front(), /*is_retired=*/false);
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
  struct OpenTable {
    TableShape shape;
    bool is_retired = false;
    Declaration declaration;
  };

  Declaration& add_table(const TableSet::Entry& entry, bool is_retired) {
    return tables_
        .emplace_back(OpenTable{entry.get_shape(), is_retired, {.table = entry.table.get()}})
        .declaration;
  }

  bool is_retired_name(std::string_view name) const {
    return std::ranges::count(type_.retired_tables, name) > 0;
  }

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

  // A FlowKeyTable has two tables with one name. Retired tables hide their successors.
  std::vector<RawTable*> get_tables(std::string_view name) const {
    std::vector<RawTable*> tables;
    for (const bool is_retired : {true, false}) {
      for (const OpenTable& table : tables_) {
        if (table.shape.name != name || table.is_retired != is_retired) continue;
        tables.push_back(table.declaration.table);
      }
      if (!tables.empty()) return tables;
    }
    if (is_retired_name(name)) return {};
    throw std::logic_error(fmt::format("there is no table '{}'", name));
  }

  const FunctionType& type_;
  Snapshot& snapshot_;
  std::size_t function_index_;
  TableSet current_tables_{/*tracks_changes=*/false};
  TableSet retired_tables_{/*tracks_changes=*/false};  // By saved index.
  std::deque<TableSet> absent_tables_;                 // Retired, and not in the snapshot.
  std::deque<OpenTable> tables_;
};

}  // namespace

void migrate_snapshots(const LoadedChain& chain, const TableLayouts& saved_layouts,
                       std::map<GroupId, Snapshot>& snapshots, Time save_time, bool is_outdated) {
  const TableLayouts layouts = describe_table_layouts(chain);
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    const FunctionConfig& function = chain.config.functions[index];
    const TableMapping partition_mapping(list_partition_tables(saved_layouts, function),
                                         list_partition_tables(layouts, function));
    const TableMapping shard_mapping(list_shard_tables(saved_layouts, function),
                                     list_shard_tables(layouts, function));
    const auto version = find_version_to_migrate(saved_layouts, chain, index);
    const auto& discard_state = chain.types[index].discard_outdated_state;
    const bool discards_state = is_outdated && discard_state;
    SavedFunctionState state{
        .state_version = version.value_or(0), .plan = chain.config.plan, .save_time = save_time};
    std::deque<SnapshotTables> groups;
    for (auto& [group, snapshot] : snapshots) {
      if (!group.is_partition() && group.function_id != index) continue;
      const TableMapping& mapping = group.is_partition() ? partition_mapping : shard_mapping;
      const Snapshot retired_pages = renumber_pages(snapshot, index, mapping);
      if (!version && !discards_state) continue;
      (group.is_partition() ? state.partitions : state.shards)
          .push_back(
              &groups.emplace_back(chain.types[index], mapping, snapshot, retired_pages, index));
    }
    if (version) chain.types[index].migrate_state(state);
    if (discards_state) discard_state(state);
    for (SnapshotTables& group : groups) group.write_snapshot();
  }
}

}  // namespace chainkeeper

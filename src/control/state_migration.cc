#include "control/state_migration.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "chainkeeper/migration.h"
#include "runtime/function_executor.h"
#include "runtime/shard_executor.h"
#include "state/durable_tables.h"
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

void append_table_pages(Snapshot& snapshot, std::size_t function_index, const TableSet& tables) {
  const std::vector<TableSet::Entry>& entries = tables.get_entries();
  for (std::size_t index = 0; index < entries.size(); ++index) {
    append_pages(snapshot, function_index, index, entries[index].table->share_pages());
  }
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
    append_table_pages(snapshot_, function_index_, current_tables_);
  }

  bool has_rows() const {
    return std::ranges::any_of(current_tables_.get_entries(), [](const TableSet::Entry& entry) {
      return entry.table->get_row_count() > 0;
    });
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

// One function's tables of all groups.
class FunctionTables {
 public:
  // Renumbers the pages of `snapshots`. `saved_layouts` describes them until then.
  FunctionTables(const LoadedChain& chain, std::uint32_t function_index,
                 const TableLayouts& saved_layouts, const TableLayouts& layouts,
                 std::map<GroupId, Snapshot>& snapshots, bool opens_tables)
      : state{.plan = chain.config.plan} {
    const FunctionConfig& function = chain.config.functions[function_index];
    const TableMapping partition_mapping(list_partition_tables(saved_layouts, function),
                                         list_partition_tables(layouts, function));
    const TableMapping shard_mapping(list_shard_tables(saved_layouts, function),
                                     list_shard_tables(layouts, function));
    for (auto& [group, snapshot] : snapshots) {
      if (!group.is_partition() && group.function_id != function_index) continue;
      const TableMapping& mapping = group.is_partition() ? partition_mapping : shard_mapping;
      const Snapshot retired_pages = renumber_pages(snapshot, function_index, mapping);
      if (!opens_tables) continue;
      (group.is_partition() ? state.partitions : state.shards)
          .push_back(&groups_.emplace_back(chain.types[function_index], mapping, snapshot,
                                           retired_pages, function_index));
    }
  }

  bool has_rows() const { return std::ranges::any_of(groups_, &SnapshotTables::has_rows); }

  void write_snapshots() {
    for (SnapshotTables& group : groups_) group.write_snapshot();
  }

  SavedFunctionState state;

 private:
  std::deque<SnapshotTables> groups_;
};

// `tables` are those that the function declares.
void erase_volatile_pages(Snapshot& snapshot, std::size_t function_index, const TableSet& tables) {
  const std::uint64_t durable_mask = list_durable_tables(tables).mask;
  std::erase_if(snapshot, [&](const SnapshotPiece& piece) {
    return piece.kind == PieceKind::kPage && piece.function_id == function_index &&
           (durable_mask >> piece.table_index & 1U) == 0;
  });
}

// The other tables of a shard can refer to partitions.
void recover_shard(const FunctionType& type, std::size_t function_index, Snapshot& snapshot) {
  if (snapshot.empty()) throw DecodeError("the snapshot of a shard has no summary");
  ShardExecutor executor(type);
  erase_volatile_pages(snapshot, function_index, executor.get_tables());
  executor.advance_time(decode_from_bytes<ShardSummary>(snapshot.front().bytes).time);
  load_pages(snapshot, function_index, executor.get_tables());
  executor.process_recovery();
  snapshot.resize(1);
  append_table_pages(snapshot, function_index, executor.get_tables());
}

PartitionSummary merge_summaries(const std::map<GroupId, Snapshot>& partitions) {
  PartitionSummary merged;
  for (const auto& [group, snapshot] : partitions) {
    const auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
    merged = {std::max(merged.batch, summary.batch),
              std::max(merged.next_sequence, summary.next_sequence),
              std::max(merged.time, summary.time), summary.config_version};
  }
  return merged;
}

}  // namespace

void migrate_snapshots(const LoadedChain& chain, const TableLayouts& saved_layouts,
                       std::map<GroupId, Snapshot>& snapshots, Time save_time) {
  const TableLayouts layouts = describe_table_layouts(chain);
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    const auto version = find_version_to_migrate(saved_layouts, chain, index);
    FunctionTables tables(chain, index, saved_layouts, layouts, snapshots, version.has_value());
    if (!version) continue;
    tables.state.state_version = *version;
    tables.state.save_time = save_time;
    chain.types[index].migrate_state(tables.state);
    tables.write_snapshots();
  }
}

void repartition_snapshots(const LoadedChain& saved_chain, const LoadedChain& next_chain,
                           std::map<GroupId, Snapshot>& snapshots) {
  std::map<GroupId, Snapshot> saved_partitions;
  for (std::uint32_t index = 0; index < saved_chain.config.plan.partition_count; ++index) {
    saved_partitions.insert(snapshots.extract(GroupId::for_partition(index)));
  }
  for (auto& [shard, snapshot] : snapshots) {
    recover_shard(next_chain.types[shard.function_id], shard.function_id, snapshot);
  }
  const PartitionSummary summary = merge_summaries(saved_partitions);
  Snapshot empty_partition{{.bytes = encode_to_bytes(summary)}};
  // These are the gateways. Each registers with every partition, so the longest list is taken.
  for (const auto& [group, snapshot] : saved_partitions) {
    for (const SnapshotPiece& piece : snapshot) {
      if (piece.kind != PieceKind::kInternal) continue;
      empty_partition.resize(2);
      if (piece.bytes.size() > empty_partition[1].bytes.size()) empty_partition[1] = piece;
    }
  }
  for (std::uint32_t index = 0; index < next_chain.config.plan.partition_count; ++index) {
    // Different threads serve the partitions, so they must share no reference count.
    for (SnapshotPiece& piece : snapshots[GroupId::for_partition(index)] = empty_partition) {
      piece.bytes = SharedBytes::copy_from(piece.bytes.get_view());
    }
  }
  const TableLayouts layouts = describe_table_layouts(next_chain);
  for (std::uint32_t index = 0; index < next_chain.types.size(); ++index) {
    const auto executor = make_empty_executor(next_chain, index);
    for (auto& [group, snapshot] : saved_partitions)
      erase_volatile_pages(snapshot, index, executor->get_tables());
    FunctionTables saved(saved_chain, index, layouts, layouts, saved_partitions,
                         /*opens_tables=*/true);
    if (const auto& repartition_state = next_chain.types[index].repartition_state) {
      FunctionTables next(next_chain, index, layouts, layouts, snapshots, /*opens_tables=*/true);
      next.state.save_time = saved.state.save_time = summary.time;
      repartition_state(saved.state, next.state);
      next.write_snapshots();
    } else if (saved.has_rows()) {
      throw InputError(fmt::format(
          "cluster.partitions must stay {}: {} has durable rows, and no repartition_state",
          saved_chain.config.plan.partition_count, next_chain.config.functions[index].name));
    }
  }
}

Snapshot describe_durable_tables(const LoadedChain& chain) {
  Snapshot pieces;
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    pieces.push_back(
        {.kind = PieceKind::kDurableTables,
         .function_id = chain.config.functions[index].id,
         .bytes = encode_durable_tables(make_empty_executor(chain, index)->get_tables())});
  }
  return pieces;
}

void discard_outdated_rows(const LoadedChain& chain, std::map<GroupId, Snapshot>& snapshots,
                           Time earliest_save_time, Time save_time) {
  const TableLayouts layouts = describe_table_layouts(chain);
  for (std::uint32_t index = 0; index < chain.types.size(); ++index) {
    if (!chain.types[index].discard_outdated_state) continue;
    FunctionTables tables(chain, index, layouts, layouts, snapshots, /*opens_tables=*/true);
    tables.state.earliest_save_time = earliest_save_time;
    tables.state.save_time = save_time;
    chain.types[index].discard_outdated_state(tables.state);
    tables.write_snapshots();
  }
}

}  // namespace chainkeeper

// The methods of ShardState that write and read its image.
#include <algorithm>

#include "store/shard/shard_state.h"

namespace chainkeeper {

void ShardState::track_durable_tables() {
  durable_tables_ = list_durable_tables(executor_.get_tables());
  for (const DurableTable& table : durable_tables_.tables) get_table(table.index).track_changes();
}

void ShardState::record_durable_changes() {
  if (durable_tables_.tables.empty()) return;
  durable_delta_.clear();
  executor_.get_tables().write_delta(Phase::kProcess, durable_delta_);
  get_durable_changes().add_delta(function_id_, durable_tables_.mask, durable_delta_.get_view());
}

void ShardState::fill_image(disk::ImageHeader& header, disk::Update& update) {
  add_function_to_image(
      {.id = static_cast<FunctionId>(function_id_)}, durable_tables_,
      [&](std::size_t index) { return &get_table(index).get_rows(); }, header, update);
}

void ShardState::fill_mark(disk::Mark& mark) const { mark.checkpoint.time = get_time(); }

void ShardState::load_image(disk::Image& image) {
  executor_.advance_time(image.mark.checkpoint.time);
  if (image.header.functions.empty()) throw DecodeError("it has no function");
  const disk::StoredFunction& function = image.header.functions.front();
  for (const disk::StoredTable& stored : function.tables) {
    const auto table = std::ranges::find(durable_tables_.tables, stored.name, &DurableTable::name);
    if (table == durable_tables_.tables.end()) continue;
    for (const SharedBytes& page : image.tables.at({function.id, stored.index}).share_pages()) {
      executor_.get_tables().append_page(table->index, page);
    }
  }
  executor_.process_recovery();
  record_durable_changes();
}

}  // namespace chainkeeper

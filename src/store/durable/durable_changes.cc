#include "store/durable/durable_changes.h"

#include <algorithm>

namespace chainkeeper {

void DurableChanges::add_delta(FunctionId function_id, std::uint64_t table_mask, ByteView delta) {
  if (table_mask == 0) return;
  visit_delta_sections(delta, [&](const DeltaSection& section, ByteView changes) {
    if ((table_mask >> section.table_index & 1U) == 0) return;
    tables.push_back({function_id, static_cast<std::uint8_t>(section.table_index),
                      disk::encode_row_changes(section, changes)});
    must_precede_output = true;
  });
}

void add_function_to_image(const FunctionConfig& function, const DurableTables& tables,
                           const std::function<const RowStore*(std::size_t)>& find_rows,
                           disk::ImageHeader& header, disk::Update& update) {
  disk::StoredFunction& stored = header.functions.emplace_back(
      disk::StoredFunction{function.id, function.name, function.type});
  for (const DurableTable& table : tables.tables) {
    stored.tables.push_back({table.index, table.name, table.key_byte_count, table.row_byte_count});
    if (const RowStore* rows = find_rows(table.index)) {
      update.tables.push_back({function.id, table.index, disk::encode_rows(*rows)});
    }
  }
}

// A later function can take the ID of a removed one.
const disk::StoredFunction* find_stored_function(const disk::Image& image,
                                                 const FunctionConfig& function) {
  const std::vector<disk::StoredFunction>& functions = image.header.functions;
  const auto found = std::ranges::find_if(functions, [&](const disk::StoredFunction& stored) {
    return stored.id == function.id && stored.name == function.name && stored.type == function.type;
  });
  return found == functions.end() ? nullptr : &*found;
}

}  // namespace chainkeeper

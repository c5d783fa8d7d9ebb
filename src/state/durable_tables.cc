#include "state/durable_tables.h"

#include "base/codec.h"

namespace chainkeeper {

DurableTables list_durable_tables(const TableSet& tables) {
  DurableTables durable;
  for (std::size_t index = 0; index < tables.get_entries().size(); ++index) {
    const TableSet::Entry& entry = tables.get_entries()[index];
    if (!entry.table->is_durable()) continue;
    durable.mask |= std::uint64_t{1} << index;
    durable.tables.push_back({static_cast<std::uint8_t>(index), entry.name,
                              static_cast<std::uint16_t>(entry.table->get_key_byte_count()),
                              static_cast<std::uint16_t>(entry.table->get_row_byte_count())});
  }
  return durable;
}

SharedBytes encode_durable_tables(const TableSet& tables) {
  const DurableTables durable = list_durable_tables(tables);
  return durable.tables.empty() ? SharedBytes() : encode_to_bytes(durable);
}

DurableTables decode_durable_tables(ByteView encoded) {
  ByteReader reader(encoded);
  return encoded.empty() ? DurableTables{} : decode<DurableTables>(reader);
}

}  // namespace chainkeeper

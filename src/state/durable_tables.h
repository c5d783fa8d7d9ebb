// Tells a store replica, which runs no function, which tables of a function are durable.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "state/table_set.h"

namespace chainkeeper {

struct DurableTable {
  std::uint8_t index = 0;
  std::string name;
  std::uint16_t key_byte_count = 0;
  std::uint16_t row_byte_count = 0;
};

struct DurableTables {
  std::uint64_t mask = 0;  // One bit for each of `tables`, by its index.
  std::vector<DurableTable> tables;
};

static_assert(kMaxTableCount <= 64);

DurableTables list_durable_tables(const TableSet& tables);

// The encoding of a function without durable tables is empty.
SharedBytes encode_durable_tables(const TableSet& tables);
// Throws DecodeError.
DurableTables decode_durable_tables(ByteView encoded);

inline std::uint64_t get_durable_mask(ByteView encoded) {
  return encoded.size() < sizeof(std::uint64_t) ? 0 : load_unaligned<std::uint64_t>(encoded.data());
}

}  // namespace chainkeeper

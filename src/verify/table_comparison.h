#pragma once

#include <cstdint>

#include "protocol/snapshot.h"

namespace chainkeeper {

// Compares the tables of `phase` with the pages of one function in `stored`, slot by slot, and
// returns the number of rows. Throws Violation with the table and the first row that differs.
std::uint64_t compare_tables(const TableSet& expected, Phase phase, const Snapshot& stored,
                             std::size_t function_index);

}  // namespace chainkeeper

#pragma once

#include <cstdint>

#include "protocol/snapshot.h"

namespace chainkeeper {

// Compares the tables of `phase` with the pages of one function in `stored`, slot by slot.
// Throws Violation with the table and the first row that differs.
void compare_tables(const TableSet& expected, Phase phase, const Snapshot& stored,
                    std::size_t function_id);

}  // namespace chainkeeper

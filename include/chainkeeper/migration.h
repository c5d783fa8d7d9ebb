// The saved state of a function, as FunctionType::migrate_state converts it to the current version.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/table.h"

namespace chainkeeper {

// The tables of one partition or shard. Those that the function has appended since are empty. A
// Table that is constructed on this object opens the table with that name and row size. Each method
// throws std::logic_error if there is no such table.
class SavedTables : public TableSetup {
 public:
  // Calls `visit` for each row. It must not change that table.
  virtual void visit_rows(std::string_view table_name,
                          const std::function<void(ByteView key, ByteView value)>& visit) = 0;

  // Moves each row, with its deadline, to the table of the same name in `locate(key)`, unless that
  // is null.
  virtual void move_rows(std::string_view table_name,
                         const std::function<SavedTables*(ByteView key)>& locate) = 0;
};

struct SavedFunctionState {
  std::uint32_t state_version = 0;  // Of the program that saved it.
  AddressPlan plan;
  std::vector<SavedTables*> partitions;
  std::vector<SavedTables*> shards;
  Time save_time;  // The latest stamp time of any partition.
};

}  // namespace chainkeeper

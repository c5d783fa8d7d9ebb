// The saved state of a function, as FunctionType::migrate_state converts it to the current version.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/table.h"

namespace chainkeeper {

// The tables of one partition or shard: those that the function declares, which are empty if they
// are new, and the saved ones that it has retired. A Table that is constructed on this object opens
// the table with that name and row size. A table that is absent is an error (std::logic_error),
// unless its name is retired: then it is empty, since older builds may not have had it.
class SavedTables : public TableSetup {
 public:
  // Calls `visit` for each row. It must not change that table. If a retired table and a declared
  // one share the name, this and move_rows mean the retired one.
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
  Time save_time;           // The latest stamp time of any partition.
  Time earliest_save_time;  // Every partition has reached it.
};

// Implements FunctionType::repartition_state for a table whose keys are HostIds.
inline void move_subscriber_rows(const SavedFunctionState& saved, const SavedFunctionState& next,
                                 std::string_view table_name) {
  for (SavedTables* partition : saved.partitions) {
    partition->move_rows(table_name, [&](ByteView key) {
      const IpAddress subscriber = get_host_key(load_unaligned<HostId>(key.data()));
      return next.partitions.at(next.plan.get_partition(subscriber));
    });
  }
}

}  // namespace chainkeeper

// What state machines share to describe their durable part.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "chainkeeper/host_id.h"
#include "config/chain_config.h"
#include "disk/image.h"
#include "state/durable_tables.h"

namespace chainkeeper {

// The effect of log entries on the image of a replica.
struct DurableChanges {
  std::vector<disk::TableChanges> tables;
  std::vector<disk::RecordBatch> batches;
  // No output may leave before they are on disk. That holds for rows and for the records of
  // functions. The store's own events are exempt, or a report of a delay would cause the next one.
  bool must_precede_output = false;
  // Of one commit entry: only the packets of these hosts must wait. Without a value, all must.
  std::optional<std::vector<HostRange>> dependent_hosts;
  bool needs_new_image = false;  // They are no update of the previous one.

  // Adds the sections of a valid `delta` whose tables are in `table_mask`.
  void add_delta(FunctionId function_id, std::uint64_t table_mask, ByteView delta);
};

// Adds the rows of `tables` to a new image. `find_rows` takes a table's index, and may return null.
void add_function_to_image(const FunctionConfig& function, const DurableTables& tables,
                           const std::function<const RowStore*(std::size_t)>& find_rows,
                           disk::ImageHeader& header, disk::Update& update);

// Returns null unless `image` has rows of `function`.
const disk::StoredFunction* find_stored_function(const disk::Image& image,
                                                 const FunctionConfig& function);

}  // namespace chainkeeper

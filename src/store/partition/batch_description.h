#pragma once

#include "store/store_context.h"

namespace chainkeeper {

// What a leader derives from the records of a batch.
struct BatchDescription {
  SharedBytes descriptors;
  SharedBytes parser_actions;
};

inline BatchDescription describe_batch(ByteView records, StoreContext& store) {
  // Neither result depends on the batch's first sequence or end time.
  store.scratch_batch.parse_records(records, /*first_sequence=*/0, /*end_time=*/{});
  const auto copy_output = [&](void (ParsedBatch::*write)(ByteWriter&) const) {
    store.scratch_bytes.clear();
    (store.scratch_batch.*write)(store.scratch_bytes);
    return SharedBytes::copy_from(store.scratch_bytes.get_view());
  };
  return {copy_output(&ParsedBatch::write_descriptors),
          copy_output(&ParsedBatch::write_parser_actions)};
}

}  // namespace chainkeeper

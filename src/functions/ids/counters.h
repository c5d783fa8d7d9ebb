#pragma once

#include <cstdint>

#include "chainkeeper/table.h"

namespace chainkeeper::ids {

// The totals of one partition. docs/functions/ids.md describes each.
struct Counters {
  std::uint64_t payload_bytes = 0;
  std::uint64_t inspected_bytes = 0;
  std::uint64_t beyond_depth_bytes = 0;
  std::uint64_t flows = 0;
  std::uint64_t datagrams = 0;
  std::uint64_t matches = 0;
  std::uint64_t suppressed_matches = 0;
  std::uint64_t out_of_order_segments = 0;
  std::uint64_t stream_gaps = 0;
  std::uint64_t overlap_conflicts = 0;
  std::uint64_t bad_checksums = 0;
  std::uint64_t fragment_timeouts = 0;
  std::uint64_t flow_limit_hits = 0;
  std::uint64_t buffer_limit_hits = 0;
  std::uint64_t out_of_order_limit_hits = 0;
  std::uint64_t step_limit_hits = 0;
  std::uint64_t identification_limit_hits = 0;
  std::uint64_t midstream_flows = 0;
  std::uint64_t one_directional_flows = 0;

  // The Normalizer's state is in this row, which every packet reads anyway.
  std::uint64_t last_midstream_id = 0;  // No flow up to this Allocation::id is normalized.
  std::int64_t normalized_end = 0;      // The end of the copied positions, or 0 while passive.
};

class CounterTable {
 public:
  explicit CounterTable(TableSetup& setup);

  // The result is valid until the current callback returns.
  Counters& get_counters() { return *table_.find_or_insert(0); }

 private:
  Table<std::uint64_t, Counters> table_;
};

// The packets that the normalizer has changed, apart from fragments.
struct EditCounters {
  std::uint64_t shortened_segments = 0;
  std::uint64_t cleared_urgent_flags = 0;
  std::uint64_t renumbered_packets = 0;
  std::uint64_t removed_multipath_options = 0;
};

class EditCounterTable {
 public:
  explicit EditCounterTable(TableSetup& setup);

  // The result is valid until the current callback returns.
  EditCounters& get_counters() { return *table_.find_or_insert(0); }

 private:
  Table<std::uint64_t, EditCounters> table_;
};

}  // namespace chainkeeper::ids

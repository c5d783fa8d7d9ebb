#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/partition/partition_entries.h"

namespace chainkeeper {

// What runs a partition's batches: the chain, and each segment's build and instances. An aggregate,
// so that snapshots can encode it.
struct Deployment {
  void set_assignment(NamedAssignment next_assignment);
  void set_next_chain(ChainEntry entry);
  // The batches after `checkpoint` pass `new_chain`.
  void set_chain(Chain new_chain, BatchIndex checkpoint);
  // Returns whether it replaces another build.
  bool set_build(const BuildEntry& entry);
  void fill_report(PartitionReport& report) const;

  Chain chain;
  BatchIndex chain_start = 0;
  ChainEntry next_chain;  // The last one; it is obsolete unless its reload is stamped.
  std::optional<BatchIndex> chain_end;  // The uncommitted batch of that reload.
  std::vector<BuildId> builds;          // By segment.
  std::uint32_t build_entry_count = 0;
  ProtocolVersion protocol_version = kBaseProtocolVersion;
  NamedAssignment named_assignment;
  InstanceAssignment assignment;  // Follows from the named one and the chain.
};

}  // namespace chainkeeper

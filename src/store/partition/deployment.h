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

// Turns `elements`, which are by function of `previous`, into those of `next`. A new function gets
// the result of `make_empty()`.
template <typename Element, typename Factory>
void reorder_by_function(std::vector<Element>& elements, const Chain& previous, const Chain& next,
                         Factory make_empty) {
  std::vector<Element> old_elements = std::exchange(elements, {});
  for (const FunctionConfig& function : next.functions) {
    const auto index = find_function_index(previous.functions, function.id);
    elements.push_back(index ? std::move(old_elements[*index]) : make_empty());
  }
}

}  // namespace chainkeeper

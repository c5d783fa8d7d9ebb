#include "store/partition/deployment.h"

#include <utility>

#include "base/invariant.h"

namespace chainkeeper {

void Deployment::set_assignment(NamedAssignment next_assignment) {
  named_assignment = std::move(next_assignment);
  assignment.clear();
  for (const SegmentConfig& segment : chain.segments)
    assignment.push_back(named_assignment[segment.name]);
}

void Deployment::set_next_chain(ChainEntry entry) {
  CHECK_INVARIANT(!chain_end, "the chain changes again before batch {} is committed", *chain_end);
  next_chain = std::move(entry);
}

void Deployment::set_chain(Chain new_chain, BatchIndex checkpoint) {
  for (const SegmentConfig& segment : chain.segments) {
    if (!find_segment(new_chain.segments, segment.name)) named_assignment.erase(segment.name);
  }
  const std::vector<BuildId> old_builds = std::exchange(builds, {});
  for (const SegmentConfig& segment : new_chain.segments) {
    const std::optional<std::uint8_t> index = find_segment(chain.segments, segment.name);
    builds.push_back(index ? old_builds[*index] : BuildId{});
  }
  chain = std::move(new_chain);
  chain_start = checkpoint;
  next_chain = {};
  chain_end.reset();
  set_assignment(std::move(named_assignment));
}

bool Deployment::set_build(const BuildEntry& entry) {
  ++build_entry_count;
  const std::optional<std::uint8_t> index = find_segment(chain.segments, entry.segment);
  return index && std::exchange(builds[*index], entry.build) != BuildId{};
}

void Deployment::fill_report(PartitionReport& report) const {
  report.assignment = assignment;
  for (const SegmentConfig& segment : chain.segments) report.segment_names.push_back(segment.name);
  for (const auto& [name, instances] : named_assignment) {
    if (find_segment(chain.segments, name)) continue;
    report.segment_names.push_back(name);
    report.assignment.push_back(instances);
  }
}

}  // namespace chainkeeper

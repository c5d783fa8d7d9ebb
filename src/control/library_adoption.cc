#include "control/library_adoption.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// Only a partition's leader knows of an instance that the controller does not hear.
bool may_have_loaded_instance(const ClusterView& view, const std::string& segment) {
  const auto index = find_segment(view.spec.layout.segments, segment);
  const auto may_load = [&](const KnownNode* instance) {
    return instance->report.segment == segment && !view.has_failed_to_load(instance->report);
  };
  const auto may_be_served = [&](const GroupView& group) {
    const PartitionReport* report = group.find_partition_report();
    return report == nullptr || !report->segments[*index].warm_instances.empty();
  };
  return !index || std::ranges::any_of(view.instances, may_load) ||
         std::ranges::any_of(std::span(view.groups).first(view.spec.layout.partition_count),
                             may_be_served);
}

}  // namespace

void LibraryAdoption::erase_refused_libraries(const ClusterView& view, MonotonicTime now,
                                              std::optional<ClusterSpec>& next) {
  std::map<std::string, std::string> segments;  // By owner.
  for (const KnownNode* instance : view.instances) {
    const auto error = instance->report.load_errors.find(view.spec.config.version);
    if (error == instance->report.load_errors.end()) continue;
    if (const auto owner = find_refused_libraries(view.spec.table_layouts, error->second))
      segments[*owner] = instance->report.segment;
  }
  std::erase_if(segments,
                [&](const auto& entry) { return may_have_loaded_instance(view, entry.second); });
  std::erase_if(refusal_times_, [&](const auto& entry) { return !segments.contains(entry.first); });
  for (const auto& [owner, segment] : segments) {
    if (now < refusal_times_.try_emplace(owner, now).first->second + kLibraryAdoptionDelay)
      continue;
    spdlog::warn("no instance of {} has {} any more; adopting those of the next one that loads it",
                 segment, owner);
    if (!next) next = view.spec;
    next->table_layouts.erase(owner);
  }
}

}  // namespace chainkeeper

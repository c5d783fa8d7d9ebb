#include "control/finalization.h"

namespace chainkeeper {

void check_finalization(const ClusterView& view, const FinalizeRequest& request) {
  const ProgramVersion& program = request.program;
  const TableLayouts& running = view.spec.table_layouts;
  if (view.spec.bundles.size() > 1 || request.reload.replaced_version != view.spec.config.version) {
    throw InputError("a reload is in progress; wait for it first");
  }
  // Only this build is known to have those state versions, tables and operations.
  const bool needs_build = finalize_table_layouts(running, request.reload.table_layouts) != running;
  std::set<BuildId> builds;
  for (const auto& [id, node] : view.registry.get_nodes()) {
    if (!node.is_alive || !node.is_member_of(view.get_cluster_id())) continue;
    const ProgramVersion& version = node.report.version;
    builds.insert(version.build);
    if (version.protocols.contains(program.protocols.newest) &&
        (!needs_build || !node.is_live_server() || version.build == program.build)) {
      continue;
    }
    throw InputError(fmt::format("{} runs build {}, and this program is {}; upgrade it first",
                                 node.report.name, to_string(version.build),
                                 to_string(program.build)));
  }
  for (const GroupView& group : std::span(view.groups).first(view.spec.layout.partition_count)) {
    const PartitionReport* report = group.find_partition_report();
    if (report == nullptr ||
        std::ranges::any_of(report->segments, [&](const SegmentReport& segment) {
          return segment.build != BuildId{} && !builds.contains(segment.build);
        })) {
      throw InputError(fmt::format("partition {} may still need the previous build; see `status`",
                                   group.group.index));
    }
  }
}

TableLayouts find_common_operations(const ClusterView& view) {
  if (view.stores.empty()) return {};
  TableLayouts common =
      find_added_operations(view.spec.table_layouts, view.stores.front()->report.added_operations);
  std::erase_if(common, [&](const auto& operation) {
    return std::ranges::any_of(view.stores, [&](const KnownNode* store) {
      return std::ranges::count(store->report.added_operations, operation) == 0;
    });
  });
  return select_table_layouts(std::move(common), view.spec.layout.functions);
}

}  // namespace chainkeeper

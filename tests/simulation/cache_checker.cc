#include "simulation/cache_checker.h"

#include "instance/instance_node.h"
#include "simulation/require.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

using RowsBySlot = std::map<std::pair<std::size_t, std::uint32_t>, std::string_view>;

RowsBySlot list_cached_rows(const TableSet& tables) {
  RowsBySlot rows;
  for (std::size_t table = 0; table < tables.get_entries().size(); ++table) {
    tables.get_entries()[table].table->visit_rows([&](std::uint32_t slot, ByteView row) {
      rows[{table, slot}] = get_text(row);
    });
  }
  return rows;
}

RowsBySlot list_stored_rows(ReplicatedTables& tables) {
  RowsBySlot rows;
  for (std::size_t table = 0; table < tables.get_tables().size(); ++table) {
    const RowStore& store = tables.get_tables()[table];
    for (std::uint32_t slot = 0; slot < store.get_slot_count(); ++slot) {
      const std::string_view row = get_text({store.get_row(slot), store.get_row_byte_count()});
      if (row.find_first_not_of('\0') != std::string_view::npos) rows[{table, slot}] = row;
    }
  }
  return rows;
}

// Returns false if the cache is not at the leader's checkpoint.
bool compare_cache(const HostedReplica& leader, std::size_t segment_index,
                   const Process& instance) {
  if (!instance.is_alive()) return false;
  const std::uint16_t partition = leader.report.group.index;
  PartitionState& state = leader.process->get_node<StoreNode>().find_leader(partition)->get_state();
  const BatchIndex checkpoint = state.get_checkpoint().batch;
  const SegmentPipeline* cache = instance.get_node<InstanceNode>().find_loaded_pipeline(partition);
  if (cache == nullptr || cache->get_generation() != leader.report.generation ||
      cache->get_finished_batch() != checkpoint || cache->get_processed_batch() != checkpoint) {
    return false;
  }
  const SegmentConfig& segment = state.get_chain().segments[segment_index];
  for (std::size_t index = segment.first_function; index < segment.end_function; ++index) {
    require(list_cached_rows(cache->get_tables(index - segment.first_function)) ==
                list_stored_rows(state.get_tables(index)),
            "P5: the cache of partition {} on {} differs from the stored state at batch {}",
            partition, instance.get_name(), checkpoint);
  }
  return true;
}

}  // namespace

bool compare_caches(Cluster& cluster, std::set<CacheId>& compared) {
  bool is_complete = true;
  for (std::uint32_t partition = 0; partition < cluster.get_layout().partition_count; ++partition) {
    const std::optional<HostedReplica> leader =
        cluster.find_leader(GroupId::for_partition(partition));
    is_complete &= leader.has_value();
    if (!leader) continue;
    const std::vector<SegmentReport>& segments = leader->report.partition->segments;
    for (std::size_t segment_index = 0; segment_index < segments.size(); ++segment_index) {
      for (const NodeId& id : segments[segment_index].warm_instances) {
        if (compare_cache(*leader, segment_index, *cluster.get_network().find_process(id))) {
          compared.emplace(partition, id);
        }
        is_complete &= compared.contains({partition, id});
      }
    }
  }
  return is_complete;
}

}  // namespace chainkeeper::simulation

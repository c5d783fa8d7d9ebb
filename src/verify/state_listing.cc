#include "verify/state_listing.h"

#include <nlohmann/json.hpp>

#include "runtime/shard_executor.h"
#include "verify/chain_executors.h"

namespace chainkeeper {

void visit_state_rows(const LoadedChain& chain, const SnapshotMap& snapshots,
                      const std::function<void(const Json& row)>& visit) {
  Time latest_time;
  for (const auto& [group, snapshot] : snapshots) {
    if (!group.is_partition()) continue;
    latest_time = std::max(latest_time, read_summary<PartitionSummary>(snapshot).time);
  }
  const std::array chains{&chain};
  for (std::size_t function = 0; function < chain.types.size(); ++function) {
    Json row{{"function", chain.config.functions[function].name}};
    const RowVisitor add_row = [&](std::string_view table, const Json& key, const Json& value) {
      row["table"] = table;
      row["key"] = key;
      row["value"] = value;
      visit(row);
    };
    for (const auto& [group, snapshot] : snapshots) {
      if (group.is_partition()) {
        const auto executor =
            make_function_executor(chains, chain.version, group.index, function, /*random_seed=*/0);
        load_pages(snapshot, function, executor->get_tables());
        executor->describe_rows(read_summary<PartitionSummary>(snapshot).time, add_row);
      } else if (group.function_index == function) {
        ShardExecutor executor(chain.types[function]);
        load_pages(snapshot, function, executor.get_tables());
        executor.advance_time(std::max(latest_time, read_summary<ShardSummary>(snapshot).time));
        executor.describe_rows(add_row);
      }
    }
  }
}

std::string format_json_line(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace chainkeeper

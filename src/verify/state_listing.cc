#include "verify/state_listing.h"

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "runtime/shard_executor.h"
#include "verify/chain_executors.h"

namespace chainkeeper {

void visit_state_rows(const LoadedChain& chain, std::size_t function_index, const GroupId& group,
                      const Snapshot& snapshot, Time latest_time, const RowVisitor& visit,
                      std::string_view table_name) {
  const FunctionId function_id = chain.config.functions[function_index].id;
  if (group.is_partition()) {
    const std::array chains{&chain};
    const auto executor = make_function_executor(chains, chain.version, group.index, function_index,
                                                 /*random_seed=*/0);
    load_pages(snapshot, function_id, executor->get_tables());
    executor->describe_rows(read_summary<PartitionSummary>(snapshot).time, visit, table_name);
  } else if (group.function_id == function_id) {
    ShardExecutor executor(chain.types[function_index]);
    load_pages(snapshot, function_id, executor.get_tables());
    executor.advance_time(std::max(latest_time, read_summary<ShardSummary>(snapshot).time));
    executor.describe_rows(visit, table_name);
  }
}

StateRowFormatter::StateRowFormatter(std::string_view function_name)
    : prefix_(fmt::format(R"({{"function":{},"key":)", format_json_line(function_name))) {}

void StateRowFormatter::append_row(std::string_view table, const Json& key, const Json& value,
                                   std::string& text) {
  if (infix_.empty() || table != table_) {
    table_ = table;
    infix_ = fmt::format(R"(,"table":{},"value":)", format_json_line(table));
  }
  append_json_line(key, text.append(prefix_));
  append_json_line(value, text.append(infix_));
  text.append("}\n");
}

}  // namespace chainkeeper

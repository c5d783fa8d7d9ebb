#include "verify/state_listing.h"

#include <type_traits>

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "runtime/shard_executor.h"
#include "verify/chain_executors.h"

namespace chainkeeper {

namespace {

// Calls `visit` with an executor that has the function's rows, unless `group` has none of them.
template <typename Visitor>
void visit_executor(const LoadedChain& chain, std::size_t function_index, const GroupId& group,
                    const Snapshot& snapshot, Visitor visit) {
  const FunctionId function_id = chain.config.functions[function_index].id;
  if (group.is_partition()) {
    const std::array chains{&chain};
    const auto executor = make_function_executor(chains, chain.version, group.index, function_index,
                                                 /*random_seed=*/0);
    load_pages(snapshot, function_id, executor->get_tables());
    visit(*executor);
  } else if (group.function_id == function_id) {
    ShardExecutor executor(chain.types[function_index]);
    load_pages(snapshot, function_id, executor.get_tables());
    visit(executor);
  }
}

}  // namespace

void visit_state_rows(const LoadedChain& chain, std::size_t function_index, const GroupId& group,
                      const Snapshot& snapshot, Time latest_time, const RowVisitor& visit,
                      std::string_view table_name) {
  visit_executor(
      chain, function_index, group, snapshot, [&]<typename Executor>(Executor& executor) {
        if constexpr (std::is_same_v<Executor, ShardExecutor>) {
          executor.advance_time(std::max(latest_time, read_summary<ShardSummary>(snapshot).time));
          executor.describe_rows(visit, table_name);
        } else {
          executor.describe_rows(read_summary<PartitionSummary>(snapshot).time, visit, table_name);
        }
      });
}

void add_table_sizes(const LoadedChain& chain, std::size_t function_index, const GroupId& group,
                     const Snapshot& snapshot, std::map<std::string, TableSize>& sizes) {
  visit_executor(chain, function_index, group, snapshot, [&](auto& executor) {
    for (const TableSet::Entry& entry : executor.get_tables().get_entries()) {
      TableSize& size = sizes[entry.name];
      size.row_count += entry.table->get_row_count();
      size.byte_count += entry.table->get_row_count() * entry.table->get_row_byte_count();
    }
  });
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

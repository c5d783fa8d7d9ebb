// Describes how a program lays out its rows, so that state is never read in another layout.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/chain_config.h"

namespace chainkeeper {

class FunctionExecutor;

// By owner, such as "the partitions of nat": its state version, then one line for each table, by
// index.
// An owner such as "the libraries of ids" has the text of FunctionType::describe_libraries.
// One such as "shared operation 1 of nat" has the sizes of that operation and of its result.
// One such as "the provisional tables of the shards of nat" repeats the lines that builds have
// added since the last `upgrade --finalize`. A program may lack those.
using TableLayouts = std::map<std::string, std::vector<std::string>>;

// Both return the tables by index, or none if `layouts` lacks the function. They throw InputError.
std::vector<TableShape> list_partition_tables(const TableLayouts& layouts,
                                              const FunctionConfig& function);
std::vector<TableShape> list_shard_tables(const TableLayouts& layouts,
                                          const FunctionConfig& function);

// Gives the tables of `chain` the indexes that they have in `layouts`, whatever the order of their
// declarations, and its functions their state versions there. Throws InputError.
void bind_tables(LoadedChain& chain, const TableLayouts& layouts);
FunctionType bind_shard_tables(FunctionType type, std::vector<TableShape> shapes);

// Returns an executor that only declares the partition tables of a function. `chain` must outlive
// it.
std::unique_ptr<FunctionExecutor> make_empty_executor(const LoadedChain& chain,
                                                      std::uint32_t function_index);

// A function that can run with its state version in `running` is described with that one.
TableLayouts describe_table_layouts(const LoadedChain& chain, const TableLayouts& running = {});

// Only an instance's own libraries affect results, so the first one that loads a function sets
// them.
TableLayouts describe_libraries(std::span<const FunctionConfig> functions,
                                const FunctionRegistry& registry);

// Returns the function's state version in `saved`, if it is a lower one that it can migrate.
std::optional<std::uint32_t> find_version_to_migrate(const TableLayouts& saved,
                                                     const LoadedChain& chain,
                                                     std::uint32_t function_index);

// Throws InputError unless `current` has the versions and the final tables of `saved`, in any
// order.
void check_table_layouts(const TableLayouts& saved, const TableLayouts& current);

// Throws InputError unless `chain` can restore `saved`: it declares or retires each table.
void check_saved_table_layouts(TableLayouts saved, const LoadedChain& chain);

// Returns the layouts of `running` to which `current` adds tables, with those appended, and the
// libraries that `running` lacks.
TableLayouts find_extended_layouts(const TableLayouts& running, const TableLayouts& current);

// Applies a result of find_extended_layouts. The added tables are provisional.
void extend_table_layouts(TableLayouts& running, const TableLayouts& extended);

// Returns the shared operations that `current` has, and `running` lacks.
TableLayouts find_added_operations(const TableLayouts& running, const TableLayouts& current);

// Throws InputError if a function of `chain`, which `current` describes, could issue an operation
// that `running` lacks.
void check_added_operations(const TableLayouts& running, const TableLayouts& current,
                            const LoadedChain& chain);

// Returns `running` with the state versions and the operations of `program`, whose tables are no
// longer provisional.
TableLayouts finalize_table_layouts(TableLayouts running, const TableLayouts& program);

// Returns "nat 3" for each function.
std::vector<std::string> list_state_versions(const TableLayouts& layouts);

// Returns those of `layouts` that belong to one of `functions`.
TableLayouts select_table_layouts(TableLayouts layouts, std::span<const FunctionConfig> functions);

// The same for a node that joins a running cluster, and only for the owners in `current`.
// Their libraries and operations must be equal too.
void check_running_table_layouts(TableLayouts running, const TableLayouts& current);

// Returns the owner of the libraries in `running` for which that check has thrown `error`.
std::optional<std::string> find_refused_libraries(const TableLayouts& running,
                                                  std::string_view error);
// Returns whether that check has thrown `error` for libraries that `running` no longer has.
bool refuses_former_libraries(const TableLayouts& running, std::string_view error);

// `running` is as for describe_table_layouts.
TableLayouts describe_shard_layouts(std::span<const FunctionConfig> functions,
                                    const FunctionRegistry& registry,
                                    const TableLayouts& running = {});

}  // namespace chainkeeper

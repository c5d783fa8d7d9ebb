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

// By owner, such as "the partitions of nat": its state version, then one line for each table.
// An owner such as "the libraries of ids" has the text of FunctionType::describe_libraries.
// One such as "shared operation 1 of nat" has the sizes of that operation and of its result.
using TableLayouts = std::map<std::string, std::vector<std::string>>;

// Returns an executor that only declares the partition tables of a function. `chain` must outlive
// it.
std::unique_ptr<FunctionExecutor> make_empty_executor(const LoadedChain& chain,
                                                      std::uint32_t function_index);

// A function that can migrate its state in `saved` is described with the version that it has there.
TableLayouts describe_table_layouts(const LoadedChain& chain, const TableLayouts& saved = {});

// Only an instance's own libraries affect results, so the first one that loads a function sets
// them.
TableLayouts describe_libraries(std::span<const FunctionConfig> functions,
                                const FunctionRegistry& registry);

// Returns the function's state version in `saved`, if it is a lower one that it can migrate.
std::optional<std::uint32_t> find_version_to_migrate(const TableLayouts& saved,
                                                     const LoadedChain& chain,
                                                     std::uint32_t function_index);

// Throws InputError unless `current` equals `saved`, or only appends tables.
void check_table_layouts(const TableLayouts& saved, const TableLayouts& current);

// Returns those of `current` that append tables to their owner's layout in `running`, and the
// libraries that `running` lacks.
TableLayouts find_extended_layouts(const TableLayouts& running, TableLayouts current);

// Returns those of `layouts` that belong to one of `functions`.
TableLayouts select_table_layouts(TableLayouts layouts, std::span<const FunctionConfig> functions);

// The same for a node that joins a running cluster, and only for the owners in `current`.
// Their libraries and operations must be equal too.
void check_running_table_layouts(TableLayouts running, const TableLayouts& current);

TableLayouts describe_shard_layouts(std::span<const FunctionConfig> functions,
                                    const FunctionRegistry& registry);

}  // namespace chainkeeper

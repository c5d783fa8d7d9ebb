// What the commands print.
#pragma once

#include <filesystem>

#include "config/chain_config.h"

namespace chainkeeper {

// Prints `value` as one line of standard output. Invalid UTF-8 becomes U+FFFD.
void print_json(const Json& value);

// Throws std::system_error if any output so far could not be written.
void flush_standard_output();

using TextTable = std::vector<std::vector<std::string>>;

// Prints rows in aligned columns.
void print_table(const TextTable& rows);

// Returns a string without quotes, "-" for null, and any other value as JSON.
std::string format_cell(const Json& value);

// Prints the first and the last few of `warnings` to standard error.
void print_warnings(const std::vector<std::string>& warnings);

// Calls load_chain_file and print_warnings.
LoadedChain load_chain_and_warn(const std::filesystem::path& path,
                                const FunctionRegistry& registry);

}  // namespace chainkeeper

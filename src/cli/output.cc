#include "cli/output.h"

#include <cerrno>
#include <cstdio>
#include <system_error>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace chainkeeper {

void print_json(const Json& value) {
  fmt::print("{}\n", escape_terminal_controls(format_json_line(value)));
}

void flush_standard_output() {
  errno = EIO;  // The cause of an earlier failure is no longer known.
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return;
  throw std::system_error(errno, std::generic_category(), "cannot write the output");
}

void print_table(const TextTable& rows) {
  std::vector<std::size_t> widths;
  for (const std::vector<std::string>& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size() + 2);
    }
  }
  for (const std::vector<std::string>& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      fmt::print("{:<{}}", row[column], widths[column]);
    }
    fmt::print("\n");
  }
}

std::string format_cell(const Json& value) {
  if (value.is_string()) return value;
  return value.is_null() ? "-" : format_json_line(value);
}

void print_warnings(const std::vector<std::string>& warnings) {
  constexpr std::size_t kCountAtEachEnd = 4;
  for (std::size_t index = 0; index < warnings.size(); ++index) {
    if (index == kCountAtEachEnd && warnings.size() > 2 * kCountAtEachEnd + 1) {
      const std::size_t omitted_count = warnings.size() - 2 * kCountAtEachEnd;
      fmt::print(stderr, "warning: ({} more; `chainkeeper check` prints all)\n", omitted_count);
      index += omitted_count;
    }
    fmt::print(stderr, "warning: {}\n", warnings[index]);
  }
}

LoadedChain load_chain_and_warn(const std::filesystem::path& path,
                                const FunctionRegistry& registry) {
  LoadedChain chain = load_chain_file(path, registry);
  print_warnings(chain.warnings);
  return chain;
}

}  // namespace chainkeeper

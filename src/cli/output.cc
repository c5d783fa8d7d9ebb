#include "cli/output.h"

#include <cstdio>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace chainkeeper {

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(-1, ' ', false, Json::error_handler_t::replace));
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

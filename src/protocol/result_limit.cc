#include "protocol/result_limit.h"

#include <charconv>
#include <cstdlib>
#include <string_view>

#include <fmt/core.h>

#include "base/host_memory.h"
#include "chainkeeper/config.h"

namespace chainkeeper {

std::uint64_t read_result_limit() {
  constexpr const char* kVariable = "CHAINKEEPER_MEMORY_MIB";
  const char* variable = std::getenv(kVariable);
  const std::string_view text = variable != nullptr ? variable : "";
  if (text.empty()) return get_result_limit(get_host_memory_byte_count());
  std::uint32_t mebibytes = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), mebibytes);
  if (error != std::errc{} || end != text.end())
    throw InputError(fmt::format("${} is \"{}\", expected a number of MiB", kVariable, text));
  return get_result_limit(std::uint64_t{mebibytes} << 20U);
}

}  // namespace chainkeeper

#include "management/request_target.h"

#include <charconv>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

std::string decode_percent_escapes(std::string_view text) {
  std::string result;
  for (; !text.empty(); text.remove_prefix(1)) {
    auto byte = static_cast<std::uint8_t>(text.front());
    if (byte == '%') {
      const std::string_view digits = text.substr(1, 2);
      // NUL would end the text for a C function, which would then accept a prefix of it.
      if (digits.size() != 2 ||
          std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end() ||
          byte == 0) {
        throw InputError(fmt::format("the URL has the invalid escape \"%{}\"", digits));
      }
      text.remove_prefix(2);
    }
    result.push_back(static_cast<char>(byte));
  }
  return result;
}

}  // namespace

RequestTarget parse_request_target(std::string_view text) {
  using Pair = std::pair<std::string, std::string>;
  const Pair parts = absl::StrSplit(std::string(text), absl::MaxSplits('?', 1));
  RequestTarget target{decode_percent_escapes(parts.first)};
  for (const absl::string_view item : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    const Pair pair = absl::StrSplit(item, absl::MaxSplits('=', 1));
    const std::string name = decode_percent_escapes(pair.first);
    if (!target.parameters.emplace(name, decode_percent_escapes(pair.second)).second) {
      throw InputError(fmt::format("the parameter \"{}\" is repeated", name));
    }
  }
  return target;
}

std::optional<std::string> match_path(std::string_view pattern, std::string_view path) {
  const std::size_t start = pattern.find('{');
  if (start == std::string_view::npos) {
    return pattern == path ? std::optional(std::string()) : std::nullopt;
  }
  const std::string_view suffix = pattern.substr(pattern.find('}') + 1);
  if (path.size() <= start + suffix.size() || !path.starts_with(pattern.substr(0, start)) ||
      !path.ends_with(suffix)) {
    return std::nullopt;
  }
  return std::string(path.substr(start, path.size() - start - suffix.size()));
}

}  // namespace chainkeeper

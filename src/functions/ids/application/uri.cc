#include "uri.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

std::optional<unsigned> read_escape_digits(std::string_view text, std::size_t digit_count) {
  if (text.size() < digit_count) return std::nullopt;
  unsigned value = 0;
  const char* const end = text.data() + digit_count;
  if (std::from_chars(text.data(), end, value, 16).ptr != end) return std::nullopt;
  return value;
}

// Servers that accept %uXXXX read the full-width forms as ASCII.
char narrow_code_point(unsigned code_point) {
  constexpr unsigned kFullWidthOffset = 0xfee0;
  if (code_point > kFullWidthOffset + ' ' && code_point <= kFullWidthOffset + '~') {
    code_point -= kFullWidthOffset;
  }
  return code_point <= 0xff ? static_cast<char>(code_point) : '?';
}

// An invalid escape stays as it is.
void append_unescaped(std::string_view text, bool is_path, std::string& output) {
  while (true) {
    output += take_bytes(text, text.find('%'));
    if (text.empty()) return;
    text.remove_prefix(1);
    const bool is_wide = is_path && starts_ignoring_case(text, "u");
    const auto value =
        is_wide ? read_escape_digits(text.substr(1), 4) : read_escape_digits(text, 2);
    output += value ? narrow_code_point(*value) : '%';
    if (value) text.remove_prefix(is_wide ? 5 : 2);
  }
}

// RFC 3986 section 5.2.4, in place. Empty segments are removed too.
void remove_dot_segments(std::string& path) {
  const std::size_t root_size = path.starts_with('/') ? 1 : 0;
  std::size_t size = root_size;
  for (std::string_view rest = path; !rest.empty();) {
    const std::size_t rest_size = rest.size();
    const std::string_view segment = take_until(rest, '/');
    if (segment == "..") {
      if (size > root_size) --size;
      while (size > root_size && path[size - 1] != '/') --size;
    } else if (!segment.empty() && segment != ".") {
      std::char_traits<char>::move(&path[size], segment.data(), rest_size - rest.size());
      size += rest_size - rest.size();
    }
  }
  path.resize(size);
}

}  // namespace

RequestTarget split_request_target(std::string_view target) {
  std::string_view rest = target;
  const std::string_view scheme =
      take_bytes(rest, std::ranges::find_if_not(rest, is_ascii_letter) - rest.begin());
  if (scheme.empty() || take_bytes(rest, 3) != "://") return {.resource = target};
  const std::string_view authority = take_bytes(rest, rest.find_first_of("/?#"));
  return {authority.substr(authority.rfind('@') + 1), rest};
}

std::string_view remove_port(std::string_view authority) {
  const std::size_t host_end = authority.starts_with('[') ? authority.find(']') : 0;
  return authority.substr(0, authority.find(':', host_end));
}

void normalize_resource(std::string_view resource, std::string& output) {
  output.clear();
  append_unescaped(take_bytes(resource, std::min(resource.find('?'), resource.find('#'))),
                   /*is_path=*/true, output);
  std::ranges::replace(output, '\\', '/');
  remove_dot_segments(output);
  append_unescaped(resource, /*is_path=*/false, output);
}

}  // namespace chainkeeper::ids

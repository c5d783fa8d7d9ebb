// The path and the query of an HTTP request (RFC 3986).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace chainkeeper {

struct RequestTarget {
  std::string path;
  std::map<std::string, std::string> parameters;
};

// A '+' stays, since times have it and no value has a space. Throws InputError for a bad escape or
// a repeated parameter.
RequestTarget parse_request_target(std::string_view text);

// `pattern` has at most one "{...}", which matches any text, such as an IPv6 prefix with its slash.
// Returns that text, or nothing if `path` does not match.
std::optional<std::string> match_path(std::string_view pattern, std::string_view path);

}  // namespace chainkeeper

// Splits and normalizes the target of an HTTP request.
#pragma once

#include <string>
#include <string_view>

namespace chainkeeper::ids {

struct RequestTarget {
  std::string_view authority;  // The host and port of an absolute URI. Otherwise empty.
  std::string_view resource;   // The path, the query and the fragment.
};

RequestTarget split_request_target(std::string_view target);

std::string_view remove_port(std::string_view authority);

// Replaces `output` with the form of `resource` that Suricata's default configuration matches.
// Percent escapes are decoded once. In the path, %uXXXX is decoded too, a backslash is a slash, and
// repeated slashes and dot segments are removed.
void normalize_resource(std::string_view resource, std::string& output);

}  // namespace chainkeeper::ids

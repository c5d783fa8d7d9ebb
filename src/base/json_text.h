// Serializes JSON on one line. Invalid UTF-8 becomes U+FFFD, so users' text never throws.
#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace chainkeeper {

// Neither adds a newline.
void append_json_line(const nlohmann::json& value, std::string& text);
std::string format_json_line(const nlohmann::json& value);

}  // namespace chainkeeper

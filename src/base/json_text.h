// Serializes JSON on one line. Invalid UTF-8 becomes U+FFFD, so users' text never throws.
#pragma once

#include <string>
#include <string_view>

#include <nlohmann/json_fwd.hpp>

namespace chainkeeper {

// Neither adds a newline.
void append_json_line(const nlohmann::json& value, std::string& text);
std::string format_json_line(const nlohmann::json& value);

// Escapes the characters that JSON permits but a terminal interprets: DEL, the C1 controls, and the
// separators and bidirectional overrides of Unicode. JSON in `text` keeps its value.
std::string escape_terminal_controls(std::string_view text);

}  // namespace chainkeeper

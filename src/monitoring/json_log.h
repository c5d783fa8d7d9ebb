#pragma once

#include <memory>
#include <string>

#include <spdlog/formatter.h>

namespace chainkeeper {

// Formats each message as one line: an object with `time`, `level`, `node` and `message`. Invalid
// UTF-8 becomes U+FFFD.
std::unique_ptr<spdlog::formatter> make_json_log_formatter(std::string node_name);

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <vector>

#include "net/message_buffer.h"

namespace chainkeeper {

inline std::vector<std::uint8_t> flatten_message(const MessageBuffer& message) {
  std::vector<std::uint8_t> bytes;
  message.visit_parts([&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); });
  return bytes;
}

}  // namespace chainkeeper

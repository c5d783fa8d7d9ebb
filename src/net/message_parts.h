// A message that exceeds a frame travels in consecutive parts. Each part is authenticated by
// itself, so a forged frame header cannot make the receiver allocate more than kMaxMessageBytes.
#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "net/message_buffer.h"
#include "net/node.h"

namespace chainkeeper {

// Leaves room in the frame for the authentication tag.
inline constexpr std::size_t kMaxWholeMessageBytes = kMaxMessageBytes - 1024;

struct MessagePart {
  static constexpr std::uint8_t kType = 252;
  static constexpr std::size_t kMaxByteCount = std::size_t{1} << 20U;

  std::uint64_t message_byte_count = 0;
  ByteView bytes;
};

void split_message(const MessageBuffer& message,
                   absl::FunctionRef<void(const MessagePart&)> visit_part);

class MessageAssembler {
 public:
  // Returns the message that `part` completes, or else no bytes. Throws DecodeError.
  SharedBytes add_part(const MessagePart& part);

 private:
  SharedBytes message_;
  std::size_t offset_ = 0;
};

}  // namespace chainkeeper

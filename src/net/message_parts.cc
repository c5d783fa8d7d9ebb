#include "net/message_parts.h"

#include <algorithm>
#include <utility>

#include "base/host_memory.h"

namespace chainkeeper {

void split_message(const MessageBuffer& message,
                   absl::FunctionRef<void(const MessagePart&)> visit_part) {
  message.visit_parts([&](ByteView bytes) {
    while (!bytes.empty()) {
      const std::size_t byte_count = std::min(bytes.size(), MessagePart::kMaxByteCount);
      visit_part({message.size(), bytes.first(byte_count)});
      bytes = bytes.subspan(byte_count);
    }
  });
}

SharedBytes MessageAssembler::add_part(const MessagePart& part) {
  if (message_.empty()) {
    if (const std::uint64_t limit = get_host_memory_byte_count(); part.message_byte_count > limit) {
      throw DecodeError(fmt::format("the next message has {} bytes, and this host's memory has {}",
                                    part.message_byte_count, limit));
    }
    message_ = SharedBytes::allocate(part.message_byte_count);
    offset_ = 0;
  }
  if (part.message_byte_count != message_.size() || part.bytes.size() > message_.size() - offset_) {
    throw DecodeError(fmt::format("a part has {} of {} bytes, expected at most {} of {}",
                                  part.bytes.size(), part.message_byte_count,
                                  message_.size() - offset_, message_.size()));
  }
  std::copy_n(part.bytes.data(), part.bytes.size(), message_.get_mutable_data() + offset_);
  offset_ += part.bytes.size();
  return offset_ == message_.size() ? std::exchange(message_, {}) : SharedBytes{};
}

}  // namespace chainkeeper

#include "net/connection.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>

#include "net/node.h"

namespace chainkeeper {
namespace {

using LengthPrefix = std::uint32_t;

// Output is queued in parts of about this size, each released once it is written.
constexpr std::size_t kOutputPartBytes = std::size_t{1} << 20U;
constexpr std::size_t kMaxVectorCount = 512;

bool would_block() { return errno == EAGAIN || errno == EINTR; }

// Returns the size of the frame that `input` starts with, or of its prefix if that is incomplete.
std::size_t get_frame_byte_count(ByteView input) {
  if (input.size() < sizeof(LengthPrefix)) return sizeof(LengthPrefix);
  return sizeof(LengthPrefix) + load_unaligned<LengthPrefix>(input.data());
}

}  // namespace

void Connection::queue_message(const MessageBuffer& message) {
  if (output_.empty() || output_.back().size() >= kOutputPartBytes) output_.emplace_back();
  output_.back().write(static_cast<LengthPrefix>(message.size()));
  output_.back().append(message);
  queued_byte_count_ += sizeof(LengthPrefix) + message.size();
}

void Connection::allow_large_messages() { max_message_byte_count_ = kMaxMessageBytes; }

bool Connection::flush() {
  while (queued_byte_count_ > 0) {
    std::array<iovec, kMaxVectorCount> vectors;
    msghdr header{.msg_iov = vectors.data()};
    std::size_t skipped_byte_count = written_byte_count_;
    std::size_t offered_byte_count = 0;
    output_.front().visit_parts([&](ByteView part) {
      const std::size_t skip = std::min(skipped_byte_count, part.size());
      skipped_byte_count -= skip;
      if (skip == part.size() || header.msg_iovlen == vectors.size()) return;
      vectors[header.msg_iovlen++] = {const_cast<std::uint8_t*>(part.data()) + skip,
                                      part.size() - skip};
      offered_byte_count += part.size() - skip;
    });
    const ssize_t byte_count = sendmsg(socket_.get(), &header, MSG_NOSIGNAL);
    if (byte_count < 0) return would_block();
    queued_byte_count_ -= byte_count;
    written_byte_count_ += byte_count;
    if (written_byte_count_ == output_.front().size()) {
      written_byte_count_ = 0;
      output_.front().clear();
      if (output_.size() > 1) output_.pop_front();
    }
    if (static_cast<std::size_t>(byte_count) < offered_byte_count) break;
  }
  return true;
}

bool Connection::receive(MutableByteView scratch, const std::function<void(ByteView)>& handle) {
  const ssize_t byte_count = recv(socket_.get(), scratch.data(), scratch.size(), 0);
  if (byte_count <= 0) return byte_count < 0 && would_block();
  ByteView input = scratch.first(byte_count);
  while (!input.empty()) {
    if (partial_input_.empty() && get_frame_byte_count(input) <= input.size()) {
      const std::size_t frame_byte_count = get_frame_byte_count(input);
      handle(input.first(frame_byte_count).subspan(sizeof(LengthPrefix)));
      input = input.subspan(frame_byte_count);
      continue;
    }
    const std::size_t expected_byte_count = get_frame_byte_count(partial_input_.get_view());
    if (expected_byte_count > max_message_byte_count_) return false;
    const ByteView part =
        input.first(std::min(input.size(), expected_byte_count - partial_input_.size()));
    partial_input_.write_bytes(part);
    input = input.subspan(part.size());
    if (partial_input_.size() == get_frame_byte_count(partial_input_.get_view())) {
      handle(partial_input_.get_view().subspan(sizeof(LengthPrefix)));
      if (partial_input_.size() > kOutputPartBytes) partial_input_ = {};
      partial_input_.clear();
    }
  }
  return true;
}

}  // namespace chainkeeper

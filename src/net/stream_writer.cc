#include "net/stream_writer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace chainkeeper {
namespace {

// Output is queued in parts of about this size, each released on its own.
constexpr std::size_t kPartBytes = std::size_t{512} << 10U;
constexpr std::size_t kMaxVectorCount = 512;
// Below this size a copy is cheaper than the second system call.
constexpr std::size_t kMinLentBytes = std::size_t{24} << 10U;
constexpr int kPipeBytes = 1 << 20;

}  // namespace

void StreamWriter::queue(ByteView header, const MessageBuffer& message) {
  if (parts_.empty() || parts_.back().is_lent || parts_.back().bytes.size() >= kPartBytes) {
    parts_.push_back({.offset = queued_offset_});
  }
  parts_.back().bytes.write_bytes(header);
  parts_.back().bytes.append(message);
  queued_offset_ += header.size() + message.size();
}

bool StreamWriter::flush() {
  while (drain_pipe()) {
    if (taken_offset_ == queued_offset_) return true;
    if (!write_first_part()) break;
  }
  return would_block();
}

void StreamWriter::release_read_bytes(std::uint32_t read_byte_count) {
  has_peer_read_ |= read_byte_count > 0;
  const std::uint32_t unread_byte_count =
      static_cast<std::uint32_t>(taken_offset_) - read_byte_count;
  while (!lent_parts_.empty() &&
         lent_parts_.front().offset + lent_parts_.front().bytes.size() + unread_byte_count <=
             taken_offset_) {
    lent_parts_.pop_front();
  }
}

void StreamWriter::take_lent_pages(std::vector<MessageBuffer>& destination) {
  for (Part& part : lent_parts_) destination.push_back(std::move(part.bytes));
  if (!parts_.empty() && parts_.front().is_lent) {
    destination.push_back(std::move(parts_.front().bytes));
  }
}

bool StreamWriter::write_first_part() {
  Part& part = parts_.front();
  std::array<iovec, kMaxVectorCount> vectors;
  msghdr header{.msg_iov = vectors.data()};
  std::size_t skipped_byte_count = taken_offset_ - part.offset;
  part.bytes.visit_parts([&](ByteView bytes) {
    const std::size_t skip = std::min(skipped_byte_count, bytes.size());
    skipped_byte_count -= skip;
    if (skip == bytes.size() || header.msg_iovlen == vectors.size()) return;
    vectors[header.msg_iovlen++] = {const_cast<std::uint8_t*>(bytes.data()) + skip,
                                    bytes.size() - skip};
  });
  part.is_lent |=
      lends_pages_ && has_peer_read_ && part.bytes.size() >= kMinLentBytes && open_pipe();
  const ssize_t byte_count = part.is_lent ? vmsplice(pipe_input_.get(), vectors.data(),
                                                     header.msg_iovlen, SPLICE_F_NONBLOCK)
                                          : sendmsg(socket_, &header, MSG_NOSIGNAL);
  if (byte_count < 0) return false;
  taken_offset_ += byte_count;
  if (part.is_lent) piped_byte_count_ += byte_count;
  if (taken_offset_ < part.offset + part.bytes.size()) return true;
  if (!part.is_lent && parts_.size() == 1) {
    part.bytes.clear();  // Its buffers serve the next messages.
    part.offset = taken_offset_;
    return true;
  }
  if (part.is_lent) lent_parts_.push_back(std::move(part));
  parts_.pop_front();
  return true;
}

bool StreamWriter::drain_pipe() {
  while (piped_byte_count_ > 0) {
    const ssize_t byte_count =
        splice(pipe_output_.get(), nullptr, socket_, nullptr, piped_byte_count_, SPLICE_F_NONBLOCK);
    if (byte_count < 0) return false;
    piped_byte_count_ -= byte_count;
  }
  return true;
}

bool StreamWriter::open_pipe() {
  std::array<int, 2> descriptors{};
  if (!pipe_input_.is_open() && pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC) == 0) {
    pipe_output_ = FileDescriptor(descriptors[0]);
    pipe_input_ = FileDescriptor(descriptors[1]);
    fcntl(pipe_input_.get(), F_SETPIPE_SZ, kPipeBytes);  // A smaller pipe only takes more calls.
  }
  return pipe_input_.is_open();
}

}  // namespace chainkeeper

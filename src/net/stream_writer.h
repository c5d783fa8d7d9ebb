#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "net/file_descriptor.h"
#include "net/message_buffer.h"

namespace chainkeeper {

// The output queue of a stream socket.
//
// With `lends_pages`, large output is not copied: its pages pass to the socket through a pipe
// (vmsplice and splice). The kernel reads them until the receiving process has read the stream,
// which on one machine is later than the TCP acknowledgement. So they are kept unchanged until the
// peer reports that, or closes the connection.
class StreamWriter {
 public:
  StreamWriter(int socket, bool lends_pages) : socket_(socket), lends_pages_(lends_pages) {}

  bool lends_pages() const { return lends_pages_; }
  void disable_lending() { lends_pages_ = false; }

  void queue(ByteView header, const MessageBuffer& message);
  std::size_t get_queued_byte_count() const {
    return queued_offset_ - taken_offset_ + piped_byte_count_;
  }

  // Writes as much as the socket accepts. Returns false if the connection failed.
  bool flush();

  // `read_byte_count` is the peer's position in the stream, modulo 2^32.
  void release_read_bytes(std::uint32_t read_byte_count);
  bool has_lent_pages() const {
    return !lent_parts_.empty() || (!parts_.empty() && parts_.front().is_lent);
  }
  // Moves the lent pages to `destination`. The writer must not be used afterwards.
  void take_lent_pages(std::vector<MessageBuffer>& destination);

 private:
  struct Part {
    MessageBuffer bytes;
    std::uint64_t offset = 0;  // In the stream.
    bool is_lent = false;      // It must then not grow, because that could move it.
  };

  // These return false on an error, with errno set; EAGAIN if the socket is full.
  bool write_first_part();
  bool drain_pipe();
  bool open_pipe();

  int socket_;
  bool lends_pages_;
  bool has_peer_read_ = false;   // Only then does it know that pages may be lent.
  std::deque<Part> parts_;       // Not yet completely given to the kernel.
  std::deque<Part> lent_parts_;  // Completely given to the kernel, and possibly unread.
  std::uint64_t queued_offset_ = 0;
  std::uint64_t taken_offset_ = 0;  // By the kernel.
  FileDescriptor pipe_output_;
  FileDescriptor pipe_input_;
  std::size_t piped_byte_count_ = 0;
};

}  // namespace chainkeeper

#pragma once

#include <deque>
#include <functional>

#include "base/node_id.h"
#include "net/file_descriptor.h"
#include "net/message_buffer.h"

namespace chainkeeper {

// Length-prefixed messages on a non-blocking stream socket.
class Connection {
 public:
  explicit Connection(FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.get(); }
  std::size_t get_queued_byte_count() const { return queued_byte_count_; }

  void queue_message(const MessageBuffer& message);

  // Until this is called, only a few bytes are buffered for a peer that is not yet trusted.
  void allow_large_messages();

  // Writes as much as the socket accepts. Returns false if the connection failed.
  bool flush();

  // Reads once, using `scratch`, and calls `handle` for each complete message. Returns false if the
  // connection is closed or has failed, or if a message is too large.
  bool receive(MutableByteView scratch, const std::function<void(ByteView)>& handle);

 private:
  FileDescriptor socket_;
  std::deque<MessageBuffer> output_;
  std::size_t written_byte_count_ = 0;  // Of output_.front().
  std::size_t queued_byte_count_ = 0;
  std::size_t max_message_byte_count_ = 256;
  ByteWriter partial_input_;  // The start of a message, with its length prefix.
};

}  // namespace chainkeeper

#pragma once

#include <functional>

#include "net/file_descriptor.h"
#include "net/stream_writer.h"

namespace chainkeeper {

// Framed messages on a non-blocking stream socket. Each frame also says how much of the opposite
// stream its sender has read, which lets the peer release the pages that it lent to the kernel.
class Connection {
 public:
  // `owner` is null, or holds `message` and little else.
  using MessageHandler = std::function<void(MutableByteView message, const SharedBytes* owner)>;

  Connection(FileDescriptor socket, bool lends_pages)
      : socket_(std::move(socket)), writer_(socket_.get(), lends_pages) {}

  int get_descriptor() const { return socket_.get(); }
  std::size_t get_queued_byte_count() const { return writer_.get_queued_byte_count(); }

  void disable_lending() { writer_.disable_lending(); }

  // With length checks, a header has a check of its length instead of the count of read bytes, so
  // the connection must lend no pages. A corrupted length then ends the connection. It would else
  // swallow the following messages, since only a complete message can be authenticated. Both ends
  // enable them before the first frame, and disable them at the same frame.
  void set_length_checks(bool is_enabled) { has_length_checks_ = is_enabled; }

  // Returns true if the input may lie in memory of the peer.
  bool reads_lent_pages() const { return reads_lent_pages_; }

  // Until this is called, only a few bytes are buffered for a peer that is not yet trusted.
  void allow_large_messages();

  void queue_message(const MessageBuffer& message);

  // Returns true if the peer needs a frame, even an empty one, to learn what has been read.
  bool is_acknowledgement_due() const;

  // Writes as much as the socket accepts. Returns false if the connection failed.
  bool flush() { return writer_.flush(); }

  // Reads a bounded amount, and calls `handle` for each complete message that is not empty. Returns
  // false if the connection has ended, or if a message's length is too large or corrupt.
  bool receive(const MessageHandler& handle);

  // Ends the output. Returns true if the object may now be destroyed. Otherwise the peer may still
  // read lent pages, and the caller keeps it until discard_input() returns false.
  bool shut_down();
  bool discard_input();
  void take_lent_pages(std::vector<MessageBuffer>& destination) {
    writer_.take_lent_pages(destination);
  }

 private:
  struct FrameHeader {
    std::uint32_t message_byte_count : 31 = 0;
    std::uint32_t lends_pages : 1 = 0;
    std::uint32_t read_byte_count = 0;  // Modulo 2^32. Or else the length check.

    std::uint32_t compute_length_check() const;
  };

  bool check_length(const FrameHeader& header);
  bool handle_buffered_input(const MessageHandler& handle);

  FileDescriptor socket_;
  StreamWriter writer_;
  std::size_t max_message_byte_count_ = 1024;
  bool reads_lent_pages_ = false;
  bool has_length_checks_ = false;
  bool peer_sends_length_checks_ = false;  // Protocol 7 sends none, and ignores them.
  std::uint32_t read_byte_count_ = 0;
  std::uint32_t reported_byte_count_ = 0;

  // Small messages are handled in place. The rest of a large one is read straight into a buffer of
  // its own, which the node can keep.
  ByteWriter input_;
  SharedBytes large_message_;
  std::size_t large_message_offset_ = 0;
};

}  // namespace chainkeeper

#include "net/connection.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <array>

#include <spdlog/spdlog.h>

#include "net/node.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kInputBytes = std::size_t{12} << 10U;
constexpr std::size_t kMaxBytesPerReceive = std::size_t{512} << 10U;
constexpr std::uint32_t kMaxUnreportedBytes = std::uint32_t{1} << 20U;

}  // namespace

void Connection::allow_large_messages() { max_message_byte_count_ = kMaxMessageBytes; }

void Connection::queue_message(const MessageBuffer& message) {
  reported_byte_count_ = read_byte_count_;
  FrameHeader header{static_cast<std::uint32_t>(message.size()), writer_.lends_pages(),
                     read_byte_count_};
  if (has_length_checks_) header.read_byte_count = header.compute_length_check();
  writer_.queue(get_bytes(header), message);
}

// The odd factor makes it a bijection, and spreads a change of one bit over the word.
std::uint32_t Connection::FrameHeader::compute_length_check() const {
  return ~std::uint32_t{message_byte_count} * 0x9e37'79b1U;
}

// Only the handshake shows that the peer sends checks. A later count could equal one by chance.
bool Connection::check_length(const FrameHeader& header) {
  if (header.read_byte_count != header.compute_length_check()) return !peer_sends_length_checks_;
  peer_sends_length_checks_ |= max_message_byte_count_ != kMaxMessageBytes;
  return true;
}

bool Connection::is_acknowledgement_due() const {
  return read_byte_count_ - reported_byte_count_ >= kMaxUnreportedBytes;
}

bool Connection::receive(const MessageHandler& handle) {
  for (std::size_t total = 0; total < kMaxBytesPerReceive;) {
    const std::size_t large_byte_count = large_message_.size() - large_message_offset_;
    const std::size_t input_offset = input_.size();
    std::array<iovec, 2> vectors{
        {{large_message_.get_mutable_data() + large_message_offset_, large_byte_count},
         {input_.extend(kInputBytes), kInputBytes}}};
    msghdr header{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = recvmsg(socket_.get(), &header, 0);
    const std::size_t byte_count = std::max<ssize_t>(result, 0);
    input_.truncate(input_offset + byte_count - std::min(byte_count, large_byte_count));
    if (result <= 0) return result < 0 && would_block();
    total += byte_count;
    read_byte_count_ += byte_count;
    large_message_offset_ += std::min(byte_count, large_byte_count);
    if (byte_count < large_byte_count) return true;
    if (!large_message_.empty()) {
      const SharedBytes message = std::move(large_message_);
      large_message_ = {};
      large_message_offset_ = 0;
      handle({message.get_mutable_data(), message.size()}, &message);
    }
    if (!handle_buffered_input(handle)) return false;
    if (byte_count < large_byte_count + kInputBytes) break;
  }
  return true;
}

bool Connection::shut_down() {
  shutdown(socket_.get(), SHUT_WR);
  return !writer_.has_lent_pages();
}

bool Connection::discard_input() {
  const ssize_t result = recv(socket_.get(), nullptr, kMaxBytesPerReceive, MSG_TRUNC);
  return result > 0 || (result < 0 && would_block());
}

// Leaves less than a frame header in the input buffer.
bool Connection::handle_buffered_input(const MessageHandler& handle) {
  MutableByteView input(input_.data(), input_.size());
  while (input.size() >= sizeof(FrameHeader)) {
    const auto header = load_unaligned<FrameHeader>(input.data());
    // Before the handshake the peer can be anyone, and must not be able to fill the log.
    const spdlog::level::level_enum level =
        max_message_byte_count_ == kMaxMessageBytes ? spdlog::level::err : spdlog::level::debug;
    if (has_length_checks_ && !check_length(header)) {
      spdlog::log(level, "closing a connection: the header of its next message is corrupt");
      return false;
    }
    if (header.message_byte_count > max_message_byte_count_) {
      spdlog::log(level, "closing a connection: its next message has {} bytes, the limit is {}",
                  std::size_t{header.message_byte_count}, max_message_byte_count_);
      return false;
    }
    reads_lent_pages_ |= header.lends_pages;
    writer_.release_read_bytes(header.read_byte_count);
    input = input.subspan(sizeof(FrameHeader));
    if (header.message_byte_count > input.size()) {
      const SharedBytes buffer =
          SharedBytes::allocate(SharedBytes::round_batch_capacity(header.message_byte_count));
      large_message_ = buffer.slice(buffer.get_view().first(header.message_byte_count));
      large_message_offset_ = input.size();
      std::memcpy(large_message_.get_mutable_data(), input.data(), input.size());
      input = input.last(0);
    } else if (header.message_byte_count > 0) {
      handle(input.first(header.message_byte_count), nullptr);
      input = input.subspan(header.message_byte_count);
    }
  }
  std::memmove(input_.data(), input.data(), input.size());
  input_.truncate(input.size());
  return true;
}

}  // namespace chainkeeper

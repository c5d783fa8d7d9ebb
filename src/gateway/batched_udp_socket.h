// Batched UDP I/O: several datagrams per system call, and per pass through the kernel's stack.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/byte_writer.h"
#include "base/monotonic_time.h"
#include "base/node_id.h"
#include "chainkeeper/bytes.h"
#include "gateway/ecn.h"
#include "gateway/kernel_time.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

class BatchedUdpSocket {
 public:
  using DatagramHandler =
      std::function<void(const SocketAddress& from, Ecn ecn, MutableByteView datagram)>;

  // Other processes of this user may bind the same address; the kernel then divides the flows among
  // them. Datagrams are never fragmented. Throws std::system_error.
  explicit BatchedUdpSocket(const SocketAddress& address);
  explicit BatchedUdpSocket(FileDescriptor socket);

  int get_descriptor() const { return socket_.get(); }

  // Reads until no datagram waits, or until it has read at least `max_count`. Returns the count.
  std::size_t receive_datagrams(std::size_t max_count, const DatagramHandler& handle_datagram);

  // From now on, get_arrival_time returns when the kernel received the datagram being handled.
  void enable_timestamps();
  std::optional<MonotonicTime> get_arrival_time() const { return arrival_time_; }

  // Queues a datagram and returns its bytes, which the caller fills at once. The socket keeps a
  // buffer for each destination, so these must be few.
  MutableByteView append_datagram(const SocketAddress& to, std::size_t byte_count,
                                  Ecn ecn = Ecn::kNotEct);
  void flush();

  // Each returns the number of datagrams that were lost since its previous call.
  std::uint64_t take_receive_drop_count();
  std::uint64_t take_send_failure_count() { return std::exchange(send_failure_count_, 0); }

 private:
  // Consecutive datagrams, which the kernel splits (UDP_SEGMENT): all but the last have
  // `segment_byte_count` bytes.
  struct Run {
    bool can_append(std::size_t datagram_byte_count) const;

    std::size_t offset = 0;  // In SendQueue::bytes.
    std::size_t segment_byte_count = 0;
    Ecn ecn = Ecn::kNotEct;
    std::size_t byte_count = 0;
    std::size_t datagram_count = 0;
  };

  // Each destination has its own, so that the datagrams for another do not end a run.
  struct SendQueue {
    SocketAddress to;
    ByteWriter bytes;
    std::vector<Run> runs;
  };

  void flush_queue(SendQueue& queue);
  void send_runs(SendQueue& queue, std::span<const Run> runs);
  void handle_failed_run(SendQueue& queue, const Run& run);

  FileDescriptor socket_;
  std::vector<std::uint8_t> receive_buffer_;
  std::vector<SendQueue> send_queues_;
  std::optional<MonotonicTime> arrival_time_;
  KernelTimeConverter converter_;
  std::uint32_t receive_drop_total_ = 0;
  std::uint64_t send_failure_count_ = 0;
};

// Returns a UDP socket on a free port of `ip`, with the least receive buffer. Throws
// std::system_error.
FileDescriptor open_send_only_socket(std::uint32_t ip);

struct Route {
  std::uint32_t source_ip = 0;
  std::size_t mtu = 0;
};

// With `source_ip` 0 the kernel chooses the source. Sends nothing. Throws std::system_error.
Route find_route(std::uint32_t source_ip, const SocketAddress& peer);

}  // namespace chainkeeper

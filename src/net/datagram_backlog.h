#pragma once

#include <cstddef>
#include <deque>
#include <map>

#include "base/byte_writer.h"
#include "net/node.h"

namespace chainkeeper {

// The datagrams that wait one round trip for the challenge of their receiver.
class DatagramBacklog {
 public:
  struct Datagram {
    SharedBytes bytes;
    std::size_t max_padded_byte_count = 0;
    MonotonicTime time;
  };

  // Drops the oldest datagrams for `to`, so that an absent peer gets no stale burst later.
  void add_datagram(const SocketAddress& to, const BulkDatagram& datagram, MonotonicTime now) {
    ByteWriter bytes(datagram.size());
    bytes.write_bytes(datagram.header);
    bytes.write_bytes(datagram.body);
    Queue& queue = queues_[to];
    queue.datagrams.push_back({bytes.release(), datagram.max_padded_byte_count, now});
    queue.byte_count += datagram.size();
    while (queue.byte_count > kMaxPeerBytes || now - queue.datagrams.front().time > kMaxAge) {
      queue.byte_count -= queue.datagrams.front().bytes.size();
      queue.datagrams.pop_front();
    }
  }

  std::deque<Datagram> take_datagrams(const SocketAddress& to) {
    auto entry = queues_.extract(to);
    return entry ? std::move(entry.mapped().datagrams) : std::deque<Datagram>();
  }

  // Drops the queues that have not grown since `time`.
  void drop_idle_queues(MonotonicTime time) {
    std::erase_if(queues_,
                  [&](const auto& entry) { return entry.second.datagrams.back().time < time; });
  }

 private:
  static constexpr std::size_t kMaxPeerBytes = std::size_t{1} << 20U;
  static constexpr Duration kMaxAge = 200ms;

  struct Queue {
    std::deque<Datagram> datagrams;  // Not empty.
    std::size_t byte_count = 0;
  };

  std::map<SocketAddress, Queue> queues_;
};

}  // namespace chainkeeper

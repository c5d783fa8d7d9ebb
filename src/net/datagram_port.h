#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/byte_writer.h"
#include "net/cluster_key.h"
#include "net/sockets.h"

namespace chainkeeper {

// A node's UDP port. On the wire a datagram is followed by padding, its size and, with a cluster
// key, a tag. The padding makes consecutive datagrams equally long, so that they pass the network
// stack as one buffer (UDP segmentation and receive offload).
class DatagramPort {
 public:
  using Handler = std::function<void(const SocketAddress& from, ByteView datagram)>;

  // `sockets` and `key`, which may be null, must outlive the object.
  DatagramPort(const NodeSockets& sockets, const ClusterKey* key);

  // Returns the largest UDP payload that reaches `to` without IP fragmentation.
  std::size_t get_max_payload_bytes(const SocketAddress& to);

  // A small bulk datagram may wait for flush(). A failure is a loss, which the protocols repair.
  void send(const SocketAddress& to, ByteView datagram);
  void flush();

  // Reads a bounded amount from one of the two sockets, so that it cannot delay other input.
  void receive(int descriptor, MutableByteView scratch, const Handler& handle);

 private:
  void send_segments(const SocketAddress& to, std::span<const ByteView> datagrams);
  void receive_segment(const SocketAddress& from, ByteView segment, const Handler& handle) const;
  std::size_t get_trailer_byte_count() const;

  const NodeSockets& sockets_;
  SocketAddress address_;
  const ClusterKey* key_;
  std::map<std::uint32_t, std::size_t> max_payload_byte_counts_;  // By IP address.

  SocketAddress queue_destination_;
  ByteWriter queued_bytes_;
  std::vector<ByteView> queued_datagrams_;
  std::size_t largest_queued_byte_count_ = 0;
};

}  // namespace chainkeeper

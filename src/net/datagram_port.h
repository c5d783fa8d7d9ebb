#pragma once

#include <sys/uio.h>

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/byte_writer.h"
#include "net/datagram_key.h"
#include "net/node.h"
#include "net/sockets.h"

namespace chainkeeper {

// A node's UDP port. On the wire a datagram is followed by padding, its size and, with a cluster
// key, a tag. The padding makes consecutive datagrams equally long, so that they pass the network
// stack as one buffer (UDP segmentation and receive offload).
class DatagramPort {
 public:
  using Handler = std::function<void(const SocketAddress& from, ByteView datagram)>;

  // `sockets` must outlive the object. `key` may be null.
  DatagramPort(const NodeSockets& sockets, const ClusterKey* key);

  // Returns the largest UDP payload that the route to `to` allows.
  std::size_t get_max_payload_bytes(const SocketAddress& to);
  // Makes that ask the kernel again, because a route's MTU may have grown.
  void forget_routes() { max_payload_byte_counts_.clear(); }

  // A small bulk datagram may wait for flush(). A failure is a loss, which the protocols repair.
  void send(const SocketAddress& to, const BulkDatagram& datagram);
  void flush();

  // Sends a control datagram. Async-signal-safe, and callable from any thread.
  void send_at_once(const SocketAddress& to, const BulkDatagram& datagram) const;

  // Reads a bounded amount from one of the two sockets, so that it cannot delay other input.
  void receive(int descriptor, MutableByteView scratch, const Handler& handle);

 private:
  void write_trailer(const SocketAddress& to, const BulkDatagram& datagram,
                     std::uint8_t* trailer) const;
  bool send_parts(const SocketAddress& to, std::span<iovec> parts,
                  std::size_t segment_byte_count = 0);
  void receive_segment(const SocketAddress& from, ByteView segment, const Handler& handle) const;
  std::size_t get_trailer_byte_count() const;

  const NodeSockets& sockets_;
  SocketAddress address_;
  std::optional<DatagramKey> key_;
  std::map<std::uint32_t, std::size_t> max_payload_byte_counts_;  // By IP address.

  SocketAddress queue_destination_;
  ByteWriter queued_bytes_;
  std::vector<ByteView> queued_datagrams_;  // With their trailers, as are the sizes below.
  std::size_t largest_queued_byte_count_ = 0;
  std::size_t max_padded_byte_count_ = kMaxDatagramBytes;  // That every queued datagram allows.
};

}  // namespace chainkeeper

#pragma once

#include <sys/uio.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/byte_writer.h"
#include "net/datagram_backlog.h"
#include "net/datagram_decryptor.h"
#include "net/datagram_encryptor.h"
#include "net/key_ring.h"
#include "net/node.h"
#include "net/send_cost_meter.h"
#include "net/sockets.h"

namespace chainkeeper {

// A node's UDP port. On the wire a datagram is followed by padding and its size, or, with a cluster
// key, a DatagramTrailer. The padding makes consecutive datagrams equally long, so that they pass
// the network stack as one buffer (UDP segmentation and receive offload).
class DatagramPort {
 public:
  static constexpr Duration kRefreshInterval = 10s;

  using Handler = std::function<void(const SocketAddress& from, ByteView datagram)>;

  // `sockets` must outlive the object. `keys` may be null.
  DatagramPort(const NodeSockets& sockets, const KeyRing* keys);

  // Requires a port with keys.
  void set_keys(const KeyRing& keys);

  // With keys, lists the peers that have a session here.
  std::set<SocketAddress> list_senders() const;

  // Returns the largest UDP payload that the route to `to` allows.
  std::size_t get_max_payload_bytes(const SocketAddress& to);

  // Call it once per kRefreshInterval. It forgets the routes, whose MTU may have grown, and the
  // idle sessions.
  void refresh_peers(MonotonicTime now);

  // A small bulk datagram may wait for flush(), and the first ones to a peer for its challenge. A
  // failure is a loss, which the protocols repair.
  void send(const SocketAddress& to, const BulkDatagram& datagram);
  void flush();

  // Keeps a session to each of `recipients`, for send_notice.
  void set_notice_recipients(std::set<SocketAddress> recipients);
  // Sends a control datagram of at most kBaseDatagramBytes at once. Async-signal-safe, and callable
  // from one other thread at a time.
  void send_notice(const SocketAddress& to, const BulkDatagram& datagram);

  // Reads a bounded amount from one of the two sockets, so that it cannot delay other input.
  void receive(int descriptor, MutableByteView scratch, const Handler& handle);
  // Returns a time that was read after the latest datagram.
  MonotonicTime get_receive_time() const { return receive_time_; }
  Duration get_send_cost() const { return send_cost_meter_.get_cost(); }
  // Handles one UDP payload, and decrypts it in place.
  void receive_segment(const SocketAddress& from, MutableByteView segment, const Handler& handle);

 private:
  ByteView append_datagram(const SocketAddress& to, const BulkDatagram& datagram,
                           ByteWriter& output);
  void send_alone(const SocketAddress& to, ByteView bytes);
  bool send_parts(const SocketAddress& to, std::span<iovec> parts,
                  std::size_t segment_byte_count = 0);
  void handle_challenge(const SocketAddress& from, const DatagramTrailer& trailer);
  std::size_t get_trailer_byte_count() const;

  const NodeSockets& sockets_;
  std::optional<DatagramEncryptor> encryptor_;  // Both exist with a cluster key.
  std::optional<DatagramDecryptor> decryptor_;
  DatagramBacklog backlog_;
  std::set<SocketAddress> unprobed_peers_;  // Each gets a probe at the next flush.
  std::set<SocketAddress> notice_recipients_;
  std::optional<SessionId> challenged_session_;  // The last one, during a call of receive.
  MonotonicTime receive_time_;
  SendCostMeter send_cost_meter_;
  ByteWriter single_datagram_;
  std::map<std::uint32_t, std::size_t> max_payload_byte_counts_;  // By IP address.

  SocketAddress queue_destination_;
  ByteWriter queued_bytes_;
  std::vector<ByteView> queued_datagrams_;  // With their trailers, as are the sizes below.
  std::size_t largest_queued_byte_count_ = 0;
  std::size_t max_padded_byte_count_ = kMaxDatagramBytes;  // That every queued datagram allows.
};

}  // namespace chainkeeper

#pragma once

#include "net/cluster_key.h"
#include "net/node.h"
#include "net/packet_authentication.h"

namespace chainkeeper {

// Authenticates datagrams. A tag covers both addresses, the size, and either every byte or only the
// headers. The sender chooses; the lowest bit of the tag says which, and each has its own key.
class DatagramKey {
 public:
  explicit DatagramKey(const ClusterKey& key,
                       PacketAuthentication setting = get_packet_authentication());

  AuthenticationTag compute_tag(const SocketAddress& from, const SocketAddress& to,
                                const BulkDatagram& datagram) const;

  // Takes the same time wherever the tags differ. From another host it refuses a tag that covers
  // less than the setting requires, and logs that.
  bool verify_tag(const AuthenticationTag& tag, const SocketAddress& from, const SocketAddress& to,
                  ByteView datagram) const;

 private:
  AuthenticationTag compute_tag(const SocketAddress& from, const SocketAddress& to,
                                const BulkDatagram& datagram, bool is_whole) const;

  ClusterKey key_;
  AuthenticationTag header_key_;
  PacketAuthentication setting_;
  mutable MonotonicTime next_log_time_;
};

}  // namespace chainkeeper

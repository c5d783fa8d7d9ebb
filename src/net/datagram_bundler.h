#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "net/node.h"

namespace chainkeeper {

// Joins the datagrams with `may_share_packet` that one iteration sends to one peer, so that the
// small frames, queries, probes and answers of many groups cost one packet. A bundle is its type,
// and then a 16-bit size and the bytes of each datagram. It exceeds kBaseDatagramBytes only if each
// datagram may be padded to its size. A single datagram is sent unchanged. The bulk datagrams to
// one peer keep their order, and so do the bundled control datagrams.
class DatagramBundler {
 public:
  using Sender = std::function<void(const SocketAddress& to, const BulkDatagram& datagram)>;

  explicit DatagramBundler(Sender send) : send_(std::move(send)) {}

  void send(const SocketAddress& to, const BulkDatagram& datagram) {
    if (open_count_ == 0 && !datagram.may_share_packet) return send_(to, datagram);
    add_datagram(to, datagram);
  }
  void flush();

 private:
  struct Bundle {
    SocketAddress peer;
    std::uint8_t type = 0;
    ByteWriter bytes;
    std::size_t datagram_count = 0;
    std::size_t max_padded_byte_count = 0;  // The least of its datagrams.
  };

  void add_datagram(const SocketAddress& to, const BulkDatagram& datagram);
  void send_bundle(Bundle& bundle);

  Sender send_;
  std::vector<Bundle> bundles_;  // Those from `open_count_` on only keep their memory.
  std::size_t open_count_ = 0;
};

// Calls `handle` for each datagram of a bundle, or else for `packet` itself, which must not be
// empty. Throws DecodeError.
void visit_bundled_datagrams(ByteView packet, absl::FunctionRef<void(ByteView)> handle);

}  // namespace chainkeeper

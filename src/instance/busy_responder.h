#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "net/node.h"
#include "protocol/link_probes.h"

namespace chainkeeper {

// Answers heartbeats between the callbacks of a long batch, so that a busy instance does not look
// dead. One that hangs within a callback still does.
class BusyResponder {
 public:
  using Datagram = std::pair<SocketAddress, SharedBytes>;

  explicit BusyResponder(Transport& transport) : transport_(transport) {}

  void answer_heartbeats() {
    transport_.interrupt_long_handler([this](const SocketAddress& from, ByteView datagram) {
      if (!answer_probe_datagram(transport_, from, datagram) &&
          deferred_.size() < kMaxDeferredCount) {
        deferred_.emplace_back(from, SharedBytes::copy_from(datagram));
      }
    });
  }

  // Returns the other datagrams that arrived meanwhile.
  std::vector<Datagram> take_deferred_datagrams() { return std::exchange(deferred_, {}); }

 private:
  static constexpr std::size_t kMaxDeferredCount = 256;

  Transport& transport_;
  std::vector<Datagram> deferred_;
};

}  // namespace chainkeeper

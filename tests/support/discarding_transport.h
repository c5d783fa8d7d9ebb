#pragma once

#include "net/node.h"

namespace chainkeeper {

class DiscardingTransport : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {}
  void send_encoded_datagram(const SocketAddress& /*to*/, ByteView /*datagram*/) override {}
  void disconnect(const NodeId& /*peer*/) override {}

 private:
  NodeId id_{1};
};

}  // namespace chainkeeper

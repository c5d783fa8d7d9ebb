#pragma once

#include <array>
#include <optional>

#include "base/node_id.h"
#include "net/cluster_key.h"
#include "net/message_buffer.h"

namespace chainkeeper {

// The start of a connection. The initiator names both incarnations. With a cluster key each side
// then proves that it has the key, by a tag over both sides' random nonces, so a recorded
// connection cannot be replayed.
class Handshake {
 public:
  // `peer` is empty for an accepted connection. `key` may be null, and must outlive the object.
  Handshake(const NodeId& self, const NodeId& peer, const ClusterKey* key);

  // Returns the initiator's first message.
  MessageBuffer start();

  // Returns the message to send in reply, if any. Throws DecodeError if the peer is refused.
  std::optional<MessageBuffer> handle_message(ByteView message);

  bool is_complete() const { return state_ == State::kComplete; }
  // The connection was meant for an earlier process at this address. That is not an error.
  bool is_misdirected() const { return state_ == State::kMisdirected; }
  const NodeId& get_peer() const { return peer_; }

 private:
  using Nonce = std::array<std::uint8_t, 16>;

  enum class State : std::uint8_t {
    kAwaitsHello,
    kAwaitsChallenge,
    kAwaitsProof,
    kComplete,
    kMisdirected
  };

  struct Hello {
    std::uint64_t magic = 0;
    NodeId sender;
    std::uint64_t receiver_incarnation = 0;
    std::optional<Nonce> nonce;  // Present if the sender has a key.
  };

  struct Challenge {
    Nonce nonce{};
    AuthenticationTag tag{};
  };

  std::optional<MessageBuffer> handle_hello(ByteView message);
  AuthenticationTag compute_tag(ClusterKey::Purpose purpose) const;
  void check_tag(const AuthenticationTag& tag, ClusterKey::Purpose purpose) const;

  NodeId self_;
  NodeId peer_;
  const ClusterKey* key_;
  State state_ = State::kAwaitsHello;
  SharedBytes hello_;
  Nonce acceptor_nonce_{};
};

}  // namespace chainkeeper

#pragma once

#include <memory>
#include <optional>

#include "base/node_id.h"
#include "net/link_keys.h"
#include "net/message_buffer.h"
#include "net/packet_authentication.h"
#include "net/tls_session.h"

namespace chainkeeper {

// The start of a connection. The initiator names both incarnations. With a cluster key a TLS
// 1.3 handshake with X25519 follows. The initiator's Hello names its active key by the first 8
// bytes of H(16, kFingerprint), and the pre-shared key is H(16, kConnection, Hello).
//
// Two nodes can agree on plaintext, by ALPN. Otherwise 64 bytes from the exporter (label
// "EXPORTER-chainkeeper-messages", no context) are the initiator's secret and then the acceptor's.
// Each frame holds one message's ciphertext and tag, with an implicit counter and no associated
// data. A wrong tag closes the connection. The frame's header is not authenticated: a wrong size
// fails the tag, and an encrypted connection lends no pages, so its receipts release nothing.
//
// A sender that activates a key replaces its secret S by H(32, kLinkSecret, S), after a message
// with the proof H(16, kLinkProof, new secret). Retiring a key closes each connection whose peer
// has proved no other.
class Handshake {
 public:
  // `peer` is empty for an accepted connection. `keys` may be null, and must outlive the object.
  // Only nodes have a `setting`. If neither end's protects the link, its messages are
  // plaintext.
  Handshake(const NodeId& self, const NodeId& peer, const KeyRing* keys,
            std::optional<PacketAuthentication> setting = std::nullopt);

  // For an acceptor whose messages are the same in every protocol version.
  void accept_any_protocol() { accepts_any_protocol_ = true; }

  // Returns the initiator's first message.
  MessageBuffer start();

  // Returns the message to send in reply, if any. Throws DecodeError if the peer is refused.
  std::optional<MessageBuffer> handle_message(ByteView message);

  bool is_complete() const { return state_ == State::kComplete; }
  // The connection was meant for an earlier process at this address. That is not an error.
  bool is_misdirected() const { return state_ == State::kMisdirected; }
  const NodeId& get_peer() const { return peer_; }

  // As in TlsSession.
  std::optional<std::uint64_t> find_client_nonce() const {
    return tls_ ? tls_->find_client_nonce() : std::nullopt;
  }

  // Returns the cipher for all later messages, or null for plaintext. Requires is_complete().
  std::unique_ptr<StreamCipher> take_cipher() { return std::move(cipher_); }
  // Is empty without a cluster key. Requires is_complete().
  std::optional<LinkKeys>& get_link_keys() { return link_keys_; }

 private:
  enum class State : std::uint8_t { kAwaitsHello, kAwaitsTls, kComplete, kMisdirected };

  struct Hello {
    std::uint64_t magic = 0;
    NodeId sender;
    std::uint64_t receiver_incarnation = 0;
    std::optional<PacketAuthentication> setting;
    std::optional<KeyFingerprint> key;  // With it, the TLS ClientHello follows in the same message.
  };

  void handle_hello(const Hello& hello);
  void start_tls(const Hello& hello, bool is_client);

  NodeId self_;
  NodeId peer_;
  const KeyRing* keys_;
  std::optional<PacketAuthentication> setting_;
  bool accepts_any_protocol_ = false;
  State state_ = State::kAwaitsHello;
  std::unique_ptr<TlsSession> tls_;
  KeyFingerprint key_{};  // That `tls_` uses.
  std::unique_ptr<StreamCipher> cipher_;
  std::optional<LinkKeys> link_keys_;
};

}  // namespace chainkeeper

#include "net/handshake.h"

#include "base/codec.h"
#include "base/protocol_version.h"
#include "net/process_report.h"

namespace chainkeeper {

Handshake::Handshake(const NodeId& self, const NodeId& peer, const KeyRing* keys,
                     std::optional<PacketAuthentication> setting)
    : self_(self), peer_(peer), keys_(keys), setting_(setting) {}

MessageBuffer Handshake::start() {
  Hello hello{get_protocol_magic(), self_, peer_.incarnation, setting_};
  if (keys_ != nullptr) hello.key = keys_->active.get_fingerprint();
  MessageBuffer message;
  encode(message, hello);
  start_tls(hello, /*is_client=*/true);
  if (tls_) tls_->continue_handshake({}, message);
  return message;
}

std::optional<MessageBuffer> Handshake::handle_message(ByteView message) {
  ByteReader reader(message);
  if (state_ == State::kAwaitsHello) {
    if (!accepts_any_protocol_)
      check_protocol_magic(ByteReader(message).read<std::uint64_t>(), "the peer");
    handle_hello(decode<Hello>(reader));
  }
  if (state_ != State::kAwaitsTls) return std::nullopt;
  MessageBuffer reply;
  if (tls_->continue_handshake(reader.get_remaining(), reply)) {
    state_ = State::kComplete;
    const StreamSecrets secrets = tls_->export_secrets();
    link_keys_.emplace(key_, secrets);
    if (!tls_->has_negotiated_plaintext()) {
      cipher_ = std::make_unique<StreamCipher>(secrets.output, secrets.input);
    }
    tls_.reset();
  }
  return reply.size() == 0 ? std::nullopt : std::optional(std::move(reply));
}

void Handshake::handle_hello(const Hello& hello) {
  if (hello.sender.is_empty()) throw DecodeError("the peer has no node ID");
  if (hello.key.has_value() != (keys_ != nullptr)) {
    throw DecodeError(hello.key ? "the peer uses a cluster key, and this process has none"
                                : "the peer has no cluster key");
  }
  peer_ = hello.sender;
  if (setting_ && hello.setting && are_on_different_hosts(self_.address, peer_.address)) {
    const bool has_opted_out = setting_ == PacketAuthentication::kNever;
    if (has_opted_out != (hello.setting == PacketAuthentication::kNever)) {
      throw DecodeError(describe_authentication_mismatch(has_opted_out ? "this node" : "the peer"));
    }
  }
  state_ = State::kMisdirected;
  if (hello.receiver_incarnation == self_.incarnation ||
      hello.receiver_incarnation == kAnyIncarnation) {
    start_tls(hello, /*is_client=*/false);
  }
}

void Handshake::start_tls(const Hello& hello, bool is_client) {
  state_ = hello.key ? State::kAwaitsTls : State::kComplete;
  if (!hello.key) return;
  key_ = *hello.key;
  const ClusterKey* key = keys_->find_key(key_);
  if (key == nullptr) {
    throw DecodeError(fmt::format("the peer has a different cluster key, {}{}", to_string(key_),
                                  keys_->has_retired(key_) ? ", which is retired" : ""));
  }
  tls_ = std::make_unique<TlsSession>(TlsSession::Options{
      key->compute_tag(ClusterKey::Purpose::kConnection, {encode_to_bytes(hello).get_view()}),
      is_client, setting_ && !is_link_authenticated(*setting_, self_.address, peer_.address)});
}

}  // namespace chainkeeper

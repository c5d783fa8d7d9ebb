#include "net/handshake.h"

#include <sodium/randombytes.h>

#include "base/codec.h"

namespace chainkeeper {
namespace {

constexpr std::uint64_t kProtocolMagic = 0x0001'5045'454b'4843;  // "CHKEEP", version 1.

template <typename T>
MessageBuffer make_message(const T& value) {
  MessageBuffer message;
  encode(message, value);
  return message;
}

}  // namespace

Handshake::Handshake(const NodeId& self, const NodeId& peer, const ClusterKey* key)
    : self_(self), peer_(peer), key_(key) {}

MessageBuffer Handshake::start() {
  Hello hello{kProtocolMagic, self_, peer_.incarnation};
  if (key_ != nullptr) randombytes_buf(hello.nonce.emplace().data(), sizeof(Nonce));
  hello_ = encode_to_bytes(hello);
  state_ = key_ != nullptr ? State::kAwaitsChallenge : State::kComplete;
  return make_message(hello);
}

std::optional<MessageBuffer> Handshake::handle_message(ByteView message) {
  if (state_ == State::kAwaitsHello) return handle_hello(message);
  ByteReader reader(message);
  if (state_ == State::kAwaitsChallenge) {
    const auto challenge = decode<Challenge>(reader);
    acceptor_nonce_ = challenge.nonce;
    check_tag(challenge.tag, ClusterKey::Purpose::kAcceptor);
    state_ = State::kComplete;
    return make_message(compute_tag(ClusterKey::Purpose::kInitiator));
  }
  if (state_ == State::kAwaitsProof) {
    check_tag(decode<AuthenticationTag>(reader), ClusterKey::Purpose::kInitiator);
    state_ = State::kComplete;
  }
  return std::nullopt;
}

std::optional<MessageBuffer> Handshake::handle_hello(ByteView message) {
  ByteReader reader(message);
  const auto hello = decode<Hello>(reader);
  if (hello.magic != kProtocolMagic || hello.sender.is_empty()) {
    throw DecodeError("the peer does not use version 1 of the Chainkeeper protocol");
  }
  if (hello.nonce.has_value() != (key_ != nullptr)) {
    throw DecodeError(hello.nonce ? "the peer uses a cluster key, and this process has none"
                                  : "the peer has no cluster key");
  }
  peer_ = hello.sender;
  if (hello.receiver_incarnation != self_.incarnation) {
    state_ = State::kMisdirected;
    return std::nullopt;
  }
  state_ = key_ != nullptr ? State::kAwaitsProof : State::kComplete;
  if (key_ == nullptr) return std::nullopt;
  hello_ = SharedBytes::copy_from(message);
  randombytes_buf(acceptor_nonce_.data(), acceptor_nonce_.size());
  return make_message(Challenge{acceptor_nonce_, compute_tag(ClusterKey::Purpose::kAcceptor)});
}

AuthenticationTag Handshake::compute_tag(ClusterKey::Purpose purpose) const {
  return key_->compute_tag(purpose, {acceptor_nonce_, hello_.get_view()});
}

void Handshake::check_tag(const AuthenticationTag& tag, ClusterKey::Purpose purpose) const {
  if (!key_->verify_tag(tag, purpose, {acceptor_nonce_, hello_.get_view()})) {
    throw DecodeError("the peer has a different cluster key");
  }
}

}  // namespace chainkeeper

#include "net/datagram_decryptor.h"

#include <sodium.h>

namespace chainkeeper {
namespace {

constexpr int kMaxReceiverIdlePeriodCount = 6;

std::uint64_t generate_challenge() {
  std::uint64_t challenge = 0;
  while (challenge == 0) randombytes_buf(&challenge, sizeof(challenge));
  return challenge;
}

}  // namespace

DatagramDecryptor::DatagramDecryptor(const ClusterKey& key, const SocketAddress& address)
    : key_(key), key_id_(key.compute_id()), address_(address), challenge_(generate_challenge()) {}

DatagramDecryptor::Result DatagramDecryptor::decrypt_in_place(const SocketAddress& from,
                                                              MutableByteView datagram,
                                                              const DatagramTrailer& trailer) {
  if (trailer.key_id != key_id_ ||
      static_cast<std::size_t>(trailer.channel) >= kEncryptedChannelCount) {
    return Result::kRefused;
  }
  const std::pair session_key(pack_address(from), trailer.session);
  if (const auto found = sessions_.find(session_key); found != sessions_.end()) {
    return decrypt_in_session(found->second, from, datagram, trailer);
  }
  Session session{challenge_};
  if (decrypt_in_session(session, from, datagram, trailer) != Result::kAccepted) {
    return Result::kNeedsChallenge;
  }
  sessions_.emplace(session_key, std::move(session));
  return Result::kAccepted;
}

DatagramDecryptor::Result DatagramDecryptor::decrypt_in_session(
    Session& session, const SocketAddress& from, MutableByteView datagram,
    const DatagramTrailer& trailer) const {
  std::unique_ptr<Channel>& channel = session.channels[static_cast<std::size_t>(trailer.channel)];
  if (!channel) {
    const SessionParameters parameters{from, address_, trailer.session, session.challenge};
    channel = std::make_unique<Channel>(parameters.derive_secret(key_, trailer.channel));
  }
  // Only an authentic counter may move the window.
  if (!channel->decryptor.decrypt_in_place(trailer.counter, datagram.first(1), datagram.subspan(1),
                                           trailer.tag) ||
      !channel->window.insert_counter(trailer.counter)) {
    return Result::kRefused;
  }
  session.idle_period_count = 0;
  return Result::kAccepted;
}

SessionDatagram DatagramDecryptor::make_challenge(const SocketAddress& sender,
                                                  const SessionId& session) const {
  const SessionParameters parameters{sender, address_, session, challenge_};
  SessionDatagram datagram{kSessionDatagramType};
  store_unaligned(datagram.data() + 1,
                  DatagramTrailer{1, DatagramChannel::kChallenge, key_id_, session, challenge_,
                                  parameters.compute_challenge_tag(key_)});
  return datagram;
}

void DatagramDecryptor::expire_sessions() {
  const std::size_t session_count = sessions_.size();
  for (auto& [key, session] : sessions_) ++session.idle_period_count;
  absl::erase_if(sessions_, [](const auto& entry) {
    return entry.second.idle_period_count > kMaxReceiverIdlePeriodCount;
  });
  if (sessions_.size() != session_count) challenge_ = generate_challenge();
}

}  // namespace chainkeeper

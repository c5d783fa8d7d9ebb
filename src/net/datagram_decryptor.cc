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

DatagramDecryptor::DatagramDecryptor(std::vector<ClusterKey> keys, const SocketAddress& address)
    : keys_(std::move(keys)), address_(address), challenge_(generate_challenge()) {}

void DatagramDecryptor::set_keys(std::vector<ClusterKey> keys) {
  keys_ = std::move(keys);
  forget_sessions(
      [&](const Session& session) { return std::ranges::count(keys_, session.key) == 0; });
}

DatagramDecryptor::Result DatagramDecryptor::decrypt_in_place(const SocketAddress& from,
                                                              MutableByteView datagram,
                                                              const DatagramTrailer& trailer) {
  if (static_cast<std::size_t>(trailer.channel) >= kEncryptedChannelCount) return Result::kRefused;
  const auto found = sessions_.find(std::pair(pack_address(from), trailer.session));
  if (found == sessions_.end()) return start_session(from, datagram, trailer);
  if (trailer.key_id != found->second.key.get_id()) return Result::kRefused;
  return decrypt_in_session(found->second, from, datagram, trailer);
}

// Both keys can have the datagram's ID, and a failed attempt destroys its input.
DatagramDecryptor::Result DatagramDecryptor::start_session(const SocketAddress& from,
                                                           MutableByteView datagram,
                                                           const DatagramTrailer& trailer) {
  Result result = Result::kRefused;
  for (const ClusterKey& key : keys_) {
    if (key.get_id() != trailer.key_id) continue;
    result = Result::kNeedsChallenge;
    Session session{.challenge = challenge_, .key = key};
    std::vector copy(datagram.begin(), datagram.end());
    if (decrypt_in_session(session, from, copy, trailer) != Result::kAccepted) continue;
    std::ranges::copy(copy, datagram.begin());
    sessions_.emplace(std::pair(pack_address(from), trailer.session), std::move(session));
    return Result::kAccepted;
  }
  return result;
}

DatagramDecryptor::Result DatagramDecryptor::decrypt_in_session(
    Session& session, const SocketAddress& from, MutableByteView datagram,
    const DatagramTrailer& trailer) const {
  std::unique_ptr<Channel>& channel = session.channels[static_cast<std::size_t>(trailer.channel)];
  if (!channel) {
    const SessionParameters parameters{from, address_, trailer.session, session.challenge};
    channel = std::make_unique<Channel>(parameters.derive_secret(session.key, trailer.channel));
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

std::vector<SessionDatagram> DatagramDecryptor::make_challenges(
    const SocketAddress& sender, const DatagramTrailer& trailer) const {
  const SessionParameters parameters{sender, address_, trailer.session, challenge_};
  std::vector<SessionDatagram> datagrams;
  for (const ClusterKey& key : keys_) {
    if (key.get_id() != trailer.key_id) continue;
    store_unaligned(datagrams.emplace_back(SessionDatagram{kSessionDatagramType}).data() + 1,
                    DatagramTrailer{1, DatagramChannel::kChallenge, key.get_id(), trailer.session,
                                    challenge_, parameters.compute_challenge_tag(key)});
  }
  return datagrams;
}

std::set<SocketAddress> DatagramDecryptor::list_senders() const {
  std::set<SocketAddress> senders;
  for (const auto& [key, session] : sessions_) senders.insert(unpack_address(key.first));
  return senders;
}

void DatagramDecryptor::expire_sessions() {
  for (auto& [key, session] : sessions_) ++session.idle_period_count;
  forget_sessions([](const Session& session) {
    return session.idle_period_count > kMaxReceiverIdlePeriodCount;
  });
}

void DatagramDecryptor::forget_sessions(absl::FunctionRef<bool(const Session&)> is_forgotten) {
  const std::size_t session_count = sessions_.size();
  absl::erase_if(sessions_, [&](const auto& entry) { return is_forgotten(entry.second); });
  if (sessions_.size() != session_count) challenge_ = generate_challenge();
}

}  // namespace chainkeeper

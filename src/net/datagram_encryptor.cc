#include "net/datagram_encryptor.h"

#include <sodium.h>

#include <thread>

namespace chainkeeper {
namespace {

constexpr int kMaxSenderIdlePeriodCount = 3;

SessionId generate_session_id() {
  SessionId id{};
  randombytes_buf(id.data(), id.size());
  return id;
}

}  // namespace

DatagramEncryptor::Session::Session(const ClusterKey& key, const SessionParameters& parameters)
    : parameters(parameters),
      encryptors{Encryptor(parameters.derive_secret(key, DatagramChannel::kControl)),
                 Encryptor(parameters.derive_secret(key, DatagramChannel::kBulk)),
                 Encryptor(parameters.derive_secret(key, DatagramChannel::kNotice))} {}

DatagramEncryptor::DatagramEncryptor(const ClusterKey& key, const SocketAddress& address)
    : key_(key), address_(address) {}

bool DatagramEncryptor::set_key(const ClusterKey& key) {
  if (key == key_) return false;
  lock_sessions();
  key_ = key;
  sessions_.clear();
  is_locked_.clear();
  return true;
}

DatagramTrailer DatagramEncryptor::encrypt_in_place(const SocketAddress& to,
                                                    MutableByteView datagram) {
  const bool is_bulk = datagram[0] >= kFirstBulkDatagramType;
  return encrypt_in_channel(get_session(to),
                            is_bulk ? DatagramChannel::kBulk : DatagramChannel::kControl, datagram);
}

std::optional<DatagramTrailer> DatagramEncryptor::encrypt_notice(const SocketAddress& to,
                                                                 MutableByteView datagram) {
  if (is_locked_.test_and_set()) return std::nullopt;
  std::optional<DatagramTrailer> trailer;
  if (const auto found = sessions_.find(pack_address(to)); found != sessions_.end()) {
    trailer = encrypt_in_channel(*found->second, DatagramChannel::kNotice, datagram);
  }
  is_locked_.clear();
  return trailer;
}

SessionDatagram DatagramEncryptor::make_probe(const SocketAddress& to) {
  SessionDatagram probe{kSessionDatagramType};
  store_unaligned(probe.data() + 1, encrypt_in_place(to, std::span(probe).first(1)));
  return probe;
}

// An ID gets only one challenge. So a recorded challenge names an ID that is no longer in use, and
// cannot bring back earlier secrets, whose counters would start again.
bool DatagramEncryptor::handle_challenge(const SocketAddress& from,
                                         const DatagramTrailer& trailer) {
  const auto found = sessions_.find(pack_address(from));
  if (found == sessions_.end()) return false;
  const SessionParameters current = found->second->parameters;
  const SessionParameters offered{address_, from, current.id, trailer.counter};
  if (trailer.key_id != key_.get_id() || trailer.session != current.id || offered.challenge == 0 ||
      offered.challenge == current.challenge ||
      crypto_verify_16(trailer.tag.data(), offered.compute_challenge_tag(key_).data()) != 0) {
    return false;
  }
  start_session(from, current.challenge == 0 ? current.id : generate_session_id(),
                offered.challenge);
  return true;
}

void DatagramEncryptor::expire_sessions() {
  lock_sessions();
  absl::erase_if(sessions_, [](const auto& entry) {
    return ++entry.second->idle_period_count > kMaxSenderIdlePeriodCount;
  });
  is_locked_.clear();
}

DatagramEncryptor::Session& DatagramEncryptor::get_session(const SocketAddress& to) {
  const auto found = sessions_.find(pack_address(to));
  if (found == sessions_.end()) return start_session(to, generate_session_id(), 0);
  found->second->idle_period_count = 0;
  return *found->second;
}

DatagramEncryptor::Session& DatagramEncryptor::start_session(const SocketAddress& to,
                                                             const SessionId& id,
                                                             std::uint64_t challenge) {
  auto session = std::make_unique<Session>(key_, SessionParameters{address_, to, id, challenge});
  Session& result = *session;
  lock_sessions();
  sessions_[pack_address(to)] = std::move(session);
  is_locked_.clear();
  return result;
}

DatagramTrailer DatagramEncryptor::encrypt_in_channel(Session& session, DatagramChannel channel,
                                                      MutableByteView datagram) const {
  Encryptor& encryptor = session.encryptors[static_cast<std::size_t>(channel)];
  DatagramTrailer trailer{static_cast<std::uint16_t>(datagram.size()), channel, key_.get_id(),
                          session.parameters.id, encryptor.get_counter()};
  trailer.tag = encryptor.encrypt_in_place(datagram.first(1), datagram.subspan(1));
  return trailer;
}

void DatagramEncryptor::lock_sessions() {
  while (is_locked_.test_and_set()) std::this_thread::yield();
}

}  // namespace chainkeeper

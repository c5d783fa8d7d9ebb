#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "net/datagram_session.h"
#include "net/traffic_cipher.h"

namespace chainkeeper {

// The sending ends of a port's sessions, without I/O.
class DatagramEncryptor {
 public:
  DatagramEncryptor(const ClusterKey& key, const SocketAddress& address);

  // Returns true if the key is another one. Every session then needs a new challenge.
  bool set_key(const ClusterKey& key);

  // Returns false until a probe to `to` has been answered. No datagram is accepted before that.
  bool has_challenge(const SocketAddress& to) { return get_session(to).parameters.challenge != 0; }

  // Encrypts all of `datagram` but its first byte.
  DatagramTrailer encrypt_in_place(const SocketAddress& to, MutableByteView datagram);

  // The same for one other thread or signal handler at a time. Returns nothing if there is no
  // session, or if the owner's thread is changing the sessions.
  std::optional<DatagramTrailer> encrypt_notice(const SocketAddress& to, MutableByteView datagram);

  SessionDatagram make_probe(const SocketAddress& to);

  // Returns true if the challenge is authentic and new. The session then uses it.
  bool handle_challenge(const SocketAddress& from, const DatagramTrailer& trailer);

  // Forgets the sessions that were not used during the last few calls. A receiver waits longer.
  void expire_sessions();

 private:
  struct Session {
    Session(const ClusterKey& key, const SessionParameters& parameters);

    SessionParameters parameters;
    int idle_period_count = 0;
    std::array<Encryptor, kEncryptedChannelCount> encryptors;
  };

  Session& get_session(const SocketAddress& to);
  Session& start_session(const SocketAddress& to, const SessionId& id, std::uint64_t challenge);
  DatagramTrailer encrypt_in_channel(Session& session, DatagramChannel channel,
                                     MutableByteView datagram) const;
  void lock_sessions();

  ClusterKey key_;
  SocketAddress address_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Session>> sessions_;  // By packed address.
  std::atomic_flag is_locked_;  // While `sessions_` changes, and during encrypt_notice.
};

}  // namespace chainkeeper

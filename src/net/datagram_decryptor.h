#pragma once

#include <memory>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "net/datagram_session.h"
#include "net/replay_window.h"
#include "net/traffic_cipher.h"

namespace chainkeeper {

// The receiving ends of a port's sessions, without I/O. Only an authentic datagram adds state.
//
// Invariant: an unknown session is accepted only with the current challenge, and that changes
// whenever a session is forgotten. So no datagram is accepted twice, also after a restart.
class DatagramDecryptor {
 public:
  enum class Result : std::uint8_t { kAccepted, kRefused, kNeedsChallenge };

  DatagramDecryptor(const ClusterKey& key, const SocketAddress& address);

  // `datagram` must not be empty. It holds the plaintext only if the result is kAccepted.
  Result decrypt_in_place(const SocketAddress& from, MutableByteView datagram,
                          const DatagramTrailer& trailer);

  SessionDatagram make_challenge(const SocketAddress& sender, const SessionId& session) const;

  // Forgets the sessions that were not used during the last few calls.
  void expire_sessions();

 private:
  struct Channel {
    explicit Channel(const TrafficSecret& secret) : decryptor(secret) {}

    Decryptor decryptor;
    ReplayWindow window;
  };

  struct Session {
    std::uint64_t challenge = 0;
    int idle_period_count = 0;
    std::array<std::unique_ptr<Channel>, kEncryptedChannelCount> channels;
  };

  Result decrypt_in_session(Session& session, const SocketAddress& from, MutableByteView datagram,
                            const DatagramTrailer& trailer) const;

  ClusterKey key_;
  std::uint8_t key_id_;
  SocketAddress address_;
  std::uint64_t challenge_;
  // By the sender's packed address and the ID.
  absl::flat_hash_map<std::pair<std::uint64_t, SessionId>, Session> sessions_;
};

}  // namespace chainkeeper

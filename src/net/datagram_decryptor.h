#pragma once

#include <memory>
#include <set>
#include <utility>
#include <vector>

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

  DatagramDecryptor(std::vector<ClusterKey> keys, const SocketAddress& address);

  // Forgets the sessions of all other keys.
  void set_keys(std::vector<ClusterKey> keys);

  // `datagram` must not be empty. It holds the plaintext only if the result is kAccepted.
  Result decrypt_in_place(const SocketAddress& from, MutableByteView datagram,
                          const DatagramTrailer& trailer);

  // Returns one for each key with the ID of `trailer`.
  std::vector<SessionDatagram> make_challenges(const SocketAddress& sender,
                                               const DatagramTrailer& trailer) const;

  std::set<SocketAddress> list_senders() const;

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
    ClusterKey key;
  };

  Result start_session(const SocketAddress& from, MutableByteView datagram,
                       const DatagramTrailer& trailer);
  void forget_sessions(absl::FunctionRef<bool(const Session&)> is_forgotten);
  Result decrypt_in_session(Session& session, const SocketAddress& from, MutableByteView datagram,
                            const DatagramTrailer& trailer) const;

  std::vector<ClusterKey> keys_;
  SocketAddress address_;
  std::uint64_t challenge_;
  // By the sender's packed address and the ID.
  absl::flat_hash_map<std::pair<std::uint64_t, SessionId>, Session> sessions_;
};

}  // namespace chainkeeper

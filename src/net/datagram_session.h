// What the two ends of an encrypted datagram session share.
//
// A session carries the datagrams of one process to one address. Its keys depend on a random ID of
// the sender, which makes nonces unique, and on a random challenge of the receiver, which makes a
// recording useless once the receiver has forgotten its replay windows.
//
// With the SessionParameters P, a channel's secret is H(32, kDatagramSecret, P, channel). A
// datagram is its type, which is the associated data, the ciphertext of the rest, any padding, and
// a DatagramTrailer, whose key ID is the first byte of H(16, kId).
//
// 1. A sender holds its first datagrams, and sends a probe in a session whose challenge is 0.
// 2. A receiver tries an unknown session with its current challenge. If that fails, it keeps
//    nothing, and answers in kChallenge with that ID, the challenge and H(16, kChallenge, P).
// 3. The sender accepts an answer only for its current ID. It keeps that ID for the first
//    challenge, and draws a new one for any other.
// 4. The receiver accepts each counter once, within its ReplayWindow.
// 5. A sender forgets an idle session after 30 to 40 s, and a receiver after 60 to 70 s. The
//    receiver then draws a new challenge for unknown sessions.
//
// Activating a key starts new sessions, and retiring one ends its sessions.
#pragma once

#include <array>
#include <cstdint>

#include "net/cluster_key.h"
#include "net/node.h"

namespace chainkeeper {

using SessionId = std::array<std::uint8_t, 12>;

// Each but the last has its own secret, counter and replay window: the first two wait in different
// receive queues, and notices come from another thread.
enum class DatagramChannel : std::uint8_t { kControl, kBulk, kNotice, kChallenge };
inline constexpr std::size_t kEncryptedChannelCount = 3;

// The only byte of a challenge, and of a probe, which asks for one if the session needs it.
inline constexpr std::uint8_t kSessionDatagramType = 0;

struct DatagramTrailer {
  std::uint16_t datagram_byte_count = 0;
  DatagramChannel channel{};
  std::uint8_t key_id = 0;
  SessionId session{};
  std::uint64_t counter = 0;  // In DatagramChannel::kChallenge, the challenge.
  AuthenticationTag tag{};
};
static_assert(sizeof(DatagramTrailer) == kDatagramTrailerBytes);

// A probe or a challenge. No encrypted datagram is smaller, so a challenge amplifies nothing.
using SessionDatagram = std::array<std::uint8_t, 1 + sizeof(DatagramTrailer)>;

struct SessionParameters {
  TrafficSecret derive_secret(const ClusterKey& key, DatagramChannel channel) const {
    return key.derive_secret(ClusterKey::Purpose::kDatagramSecret,
                             {encode_to_bytes(*this).get_view(), get_bytes(channel)});
  }
  AuthenticationTag compute_challenge_tag(const ClusterKey& key) const {
    return key.compute_tag(ClusterKey::Purpose::kChallenge, {encode_to_bytes(*this).get_view()});
  }

  SocketAddress sender;
  SocketAddress receiver;
  SessionId id{};
  std::uint64_t challenge = 0;  // No receiver uses 0.
};

inline std::uint64_t pack_address(const SocketAddress& address) {
  return std::uint64_t{address.ip} << 16U | address.port;
}

inline SocketAddress unpack_address(std::uint64_t packed) {
  return {static_cast<std::uint32_t>(packed >> 16U), static_cast<std::uint16_t>(packed)};
}

}  // namespace chainkeeper

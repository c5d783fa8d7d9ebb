// What the two ends of an encrypted datagram session share. docs/wire-format.md specifies it.
//
// A session carries the datagrams of one process to one address. Its keys depend on a random ID of
// the sender, which makes nonces unique, and on a random challenge of the receiver, which makes a
// recording useless once the receiver has forgotten its replay windows.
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

// The payload of the `mobile` workload. It is generated once, so that a packet costs only a copy.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "bench/payload_pool.h"
#include "chainkeeper/packet.h"

namespace chainkeeper::bench {

enum class FlowProtocol : std::uint8_t { kRandomBytes, kTls, kQuic, kHttp, kDns };

// Bytes of the PayloadPool: a part of a stream, or one datagram.
struct PooledMessage {
  Direction direction = Direction::kOutbound;
  std::uint32_t offset = 0;
  std::uint32_t byte_count = 0;
};

// A handshake, or a request and its response.
using Exchange = std::vector<PooledMessage>;

class MobileContent {
 public:
  // After its handshake, a TLS stream has a record at each sequence number that is a multiple of
  // this.
  static constexpr std::uint32_t kTlsRecordBytes = 1U << 14U;

  // Appends the bytes to `pool`.
  MobileContent(std::uint64_t seed, PayloadPool& pool);

  // `selector` is any number. `protocol` is not kRandomBytes.
  const Exchange& get_exchange(FlowProtocol protocol, std::uint32_t selector) const {
    return exchanges_[static_cast<std::size_t>(protocol)][selector % kExchangeCount];
  }

  std::uint32_t get_tls_offset(std::uint32_t sequence) const {
    return tls_offset_ + sequence % kCiphertextBytes;
  }

  // Returns the offset of a packet with a short header.
  std::uint32_t choose_quic_offset(std::uint32_t random_bits) const {
    return quic_offset_ + random_bits * kQuicPacketSpacing % kCiphertextBytes;
  }

 private:
  static constexpr std::uint32_t kExchangeCount = 512;  // Of each protocol.
  static constexpr std::uint32_t kCiphertextBytes = 4 * kTlsRecordBytes;
  static constexpr std::uint32_t kQuicPacketSpacing = 64;

  std::array<std::vector<Exchange>, 5> exchanges_;  // By protocol.
  std::uint32_t tls_offset_ = 0;
  std::uint32_t quic_offset_ = 0;
};

}  // namespace chainkeeper::bench

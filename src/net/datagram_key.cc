#include "net/datagram_key.h"

#include <sodium.h>

#include <algorithm>
#include <array>

namespace chainkeeper {
namespace {

// Every header of a frame, and all of a heartbeat.
constexpr std::size_t kAuthenticatedHeaderBytes = 256;
constexpr std::uint8_t kWholeDatagramFlag = 1;

using TagPrefix = std::array<std::uint32_t, 4>;

// SipHash-2-4 is made for short input.
AuthenticationTag compute_header_tag(const AuthenticationTag& key, const TagPrefix& prefix,
                                     const BulkDatagram& datagram) {
  static_assert(sizeof(key) == crypto_shorthash_siphashx24_KEYBYTES);
  static_assert(sizeof(AuthenticationTag) == crypto_shorthash_siphashx24_BYTES);
  std::array<std::uint8_t, sizeof(prefix) + kAuthenticatedHeaderBytes> input;
  store_unaligned(input.data(), prefix);
  const std::size_t max_byte_count = datagram.header[0] == kContinuationDatagramType
                                         ? sizeof(prefix) + kAuthenticatedContinuationBytes
                                         : input.size();
  std::size_t byte_count = sizeof(prefix);
  for (const ByteView part : {datagram.header, datagram.body}) {
    const std::size_t count = std::min(part.size(), max_byte_count - byte_count);
    std::copy_n(part.data(), count, input.data() + byte_count);
    byte_count += count;
  }
  AuthenticationTag tag{};
  crypto_shorthash_siphashx24(tag.data(), input.data(), byte_count, key.data());
  return tag;
}

}  // namespace

DatagramKey::DatagramKey(const ClusterKey& key)
    : key_(key), header_key_(key.compute_tag(ClusterKey::Purpose::kDatagramHeader, {})) {}

AuthenticationTag DatagramKey::compute_tag(const SocketAddress& from, const SocketAddress& to,
                                           const BulkDatagram& datagram) const {
  const bool is_long_control_datagram =
      datagram.header[0] < kFirstBulkDatagramType && datagram.size() > kAuthenticatedHeaderBytes;
  return compute_tag(
      from, to, datagram,
      datagram.is_authenticated_whole || is_long_control_datagram || authenticates_packets_);
}

bool DatagramKey::verify_tag(const AuthenticationTag& tag, const SocketAddress& from,
                             const SocketAddress& to, ByteView datagram) const {
  const bool is_whole = (tag[0] & kWholeDatagramFlag) != 0;
  return crypto_verify_16(tag.data(), compute_tag(from, to, {datagram}, is_whole).data()) == 0;
}

AuthenticationTag DatagramKey::compute_tag(const SocketAddress& from, const SocketAddress& to,
                                           const BulkDatagram& datagram, bool is_whole) const {
  const TagPrefix prefix{from.ip, to.ip, std::uint32_t{from.port} << 16U | to.port,
                         static_cast<std::uint32_t>(datagram.size())};
  AuthenticationTag tag =
      is_whole ? key_.compute_tag(ClusterKey::Purpose::kWholeDatagram,
                                  {get_bytes(prefix), datagram.header, datagram.body})
               : compute_header_tag(header_key_, prefix, datagram);
  tag[0] = is_whole ? tag[0] | kWholeDatagramFlag : tag[0] & ~kWholeDatagramFlag;
  return tag;
}

}  // namespace chainkeeper

#include "net/datagram_key.h"

#include <sodium.h>

#include <algorithm>
#include <array>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// Every header of a frame, and all of a heartbeat.
constexpr std::size_t kAuthenticatedHeaderBytes = 256;
constexpr std::uint8_t kWholeDatagramFlag = 1;
constexpr Duration kMismatchLogInterval = 10s;

using TagPrefix = std::array<std::uint32_t, 4>;

std::size_t get_covered_byte_count(std::uint8_t type) {
  return type == kContinuationDatagramType ? kAuthenticatedContinuationBytes
                                           : kAuthenticatedHeaderBytes;
}

// SipHash-2-4 is made for short input.
AuthenticationTag compute_header_tag(const AuthenticationTag& key, const TagPrefix& prefix,
                                     const BulkDatagram& datagram) {
  static_assert(sizeof(key) == crypto_shorthash_siphashx24_KEYBYTES);
  static_assert(sizeof(AuthenticationTag) == crypto_shorthash_siphashx24_BYTES);
  std::array<std::uint8_t, sizeof(prefix) + kAuthenticatedHeaderBytes> input;
  store_unaligned(input.data(), prefix);
  const std::size_t max_byte_count = sizeof(prefix) + get_covered_byte_count(datagram.header[0]);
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

DatagramKey::DatagramKey(const ClusterKey& key, PacketAuthentication setting)
    : key_(key),
      header_key_(key.compute_tag(ClusterKey::Purpose::kDatagramHeader, {})),
      setting_(setting) {}

AuthenticationTag DatagramKey::compute_tag(const SocketAddress& from, const SocketAddress& to,
                                           const BulkDatagram& datagram) const {
  const bool is_long_control_datagram =
      datagram.header[0] < kFirstBulkDatagramType && datagram.size() > kAuthenticatedHeaderBytes;
  return compute_tag(from, to, datagram,
                     datagram.is_authenticated_whole || is_long_control_datagram ||
                         is_link_authenticated(setting_, from, to));
}

bool DatagramKey::verify_tag(const AuthenticationTag& tag, const SocketAddress& from,
                             const SocketAddress& to, ByteView datagram) const {
  const bool is_whole = (tag[0] & kWholeDatagramFlag) != 0;
  if (crypto_verify_16(tag.data(), compute_tag(from, to, {datagram}, is_whole).data()) != 0) {
    return false;
  }
  if (is_whole || setting_ == PacketAuthentication::kNever || !are_on_different_hosts(from, to) ||
      datagram.size() <= get_covered_byte_count(datagram[0])) {
    return true;
  }
  if (const MonotonicTime now = std::chrono::steady_clock::now(); now >= next_log_time_) {
    next_log_time_ = now + kMismatchLogInterval;
    spdlog::error("discarding packets: {}", describe_authentication_mismatch(to_string(from)));
  }
  return false;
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

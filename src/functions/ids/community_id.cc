#include "community_id.h"

#include <array>
#include <span>
#include <utility>

#include <openssl/evp.h>

#include "application/digest.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint8_t kSctpProtocol = 132;

// The types of a request and of its reply. Any other type is one-way.
using TypePair = std::pair<std::uint8_t, std::uint8_t>;
constexpr auto kIcmpTypePairs =
    std::to_array<TypePair>({{8, 0}, {13, 14}, {15, 16}, {10, 9}, {17, 18}});
constexpr auto kIcmpV6TypePairs = std::to_array<TypePair>(
    {{128, 129}, {130, 131}, {133, 134}, {135, 136}, {139, 140}, {144, 145}});

std::optional<std::uint8_t> find_counterpart_type(const EventSubject& subject) {
  for (const auto& [request, reply] : subject.protocol == kIcmp
                                          ? std::span<const TypePair>(kIcmpTypePairs)
                                          : std::span<const TypePair>(kIcmpV6TypePairs)) {
    if (subject.icmp_type == request) return reply;
    if (subject.icmp_type == reply) return request;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> compute_community_id(const EventSubject& subject) {
  const bool is_icmp = subject.protocol == kIcmp || subject.protocol == kIcmpV6;
  const bool is_tcp_or_udp = subject.protocol == kTcp || subject.protocol == kUdp;
  std::pair source(subject.source_address, subject.source_port);
  std::pair destination(subject.destination_address, subject.destination_port);
  if (subject.protocol == kSctpProtocol ||
      (is_tcp_or_udp && source.second == 0 && destination.second == 0)) {
    return std::nullopt;
  }
  // No link carries the mixed addresses of a NAT64 flow, so it has the ID of its IPv4 side.
  if (source.first.is_ipv4() != destination.first.is_ipv4()) {
    if (!is_tcp_or_udp || subject.public_address == 0) return std::nullopt;
    (source.first.is_ipv4() ? destination : source) = {IpAddress::from_ipv4(subject.public_address),
                                                       subject.public_port};
  }
  const std::optional<std::uint8_t> counterpart =
      is_icmp ? find_counterpart_type(subject) : std::nullopt;
  if (is_icmp) {
    source.second = subject.icmp_type;
    destination.second = counterpart.value_or(subject.icmp_code);
  }
  if ((!is_icmp || counterpart) && destination < source) std::swap(source, destination);

  std::string input(2, '\0');  // The seed.
  for (const IpAddress& address : {source.first, destination.first}) {
    input += get_text(ByteView(address.bytes).last(address.is_ipv4() ? 4 : 16));
  }
  input += {static_cast<char>(subject.protocol), '\0'};
  if (is_icmp || is_tcp_or_udp) {
    for (const std::uint16_t port : {source.second, destination.second}) {
      input += {static_cast<char>(port >> 8U), static_cast<char>(port)};
    }
  }
  std::string digest;
  append_digest("SHA1", input, digest);
  std::array<std::uint8_t, 29> text{};  // 20 bytes in base64, and a NUL.
  const int size = EVP_EncodeBlock(text.data(), get_text_bytes(digest).data(), std::ssize(digest));
  return "1:" + std::string(text.begin(), text.begin() + size);
}

}  // namespace chainkeeper::ids

#include "packet/icmp_translation.h"

#include <algorithm>
#include <array>

#include "packet/family_translation.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

namespace icmpv4 {
constexpr std::uint8_t kEchoReply = 0;
constexpr std::uint8_t kUnreachable = 3;
constexpr std::uint8_t kEchoRequest = 8;
constexpr std::uint8_t kTimeExceeded = 11;
constexpr std::uint8_t kParameterProblem = 12;
constexpr std::uint8_t kProtocolUnreachableCode = 2;
constexpr std::uint8_t kFragmentationNeededCode = 4;
}  // namespace icmpv4

namespace icmpv6 {
constexpr std::uint8_t kUnreachable = 1;
constexpr std::uint8_t kPacketTooBig = 2;
constexpr std::uint8_t kTimeExceeded = 3;
constexpr std::uint8_t kParameterProblem = 4;
constexpr std::uint8_t kEchoRequest = 128;
constexpr std::uint8_t kEchoReply = 129;
constexpr std::uint8_t kUnknownNextHeaderCode = 1;
}  // namespace icmpv6

constexpr std::uint32_t kHeaderGrowthBytes = ipv6::kHeaderBytes - ipv4::kMinHeaderBytes;

// In the tables below, the index is the original value.
constexpr int kNoEquivalent = -1;
constexpr std::array kIpv6UnreachableCodes{0, 0, -1, 4, -1, 0, 0, 0, 0, 1, 1, 0, 0, 1, -1, 1};
constexpr std::array kIpv4UnreachableCodes{1, 10, 1, 1, 3};
// Figures 3 and 6.
constexpr std::array kIpv6Pointers{0,  1,  4, 4, -1, -1, -1, -1, 7,  6,
                                   -1, -1, 8, 8, 8,  8,  24, 24, 24, 24};
constexpr auto kIpv4Pointers = [] {
  std::array<int, ipv6::kHeaderBytes> pointers{0, 1, -1, -1, 2, 2, 9, 8};
  std::fill_n(&pointers[ipv6::kSourceOffset], sizeof(IpAddress), ipv4::kSourceOffset);
  std::fill_n(&pointers[ipv6::kDestinationOffset], sizeof(IpAddress), ipv4::kDestinationOffset);
  return pointers;
}();

std::optional<std::uint8_t> find_equivalent(std::span<const int> table, std::uint32_t value) {
  if (value >= table.size() || table[value] == kNoEquivalent) return std::nullopt;
  return table[value];
}

// A router that predates RFC 1191 reports 0, and then a plateau of its section 7 applies.
std::uint32_t get_ipv6_mtu(std::uint32_t ipv4_mtu, std::size_t quoted_byte_count) {
  std::uint32_t mtu = ipv4_mtu;
  for (const std::uint32_t plateau : {1492, 2002, 4352, 8166, 17914, 32000}) {
    if (ipv4_mtu == 0 && plateau < quoted_byte_count) mtu = plateau;
  }
  return std::max<std::uint32_t>(kMinIpv6Mtu, mtu + kHeaderGrowthBytes);
}

std::optional<IcmpHeader> translate_ipv4_unreachable(const IcmpHeader& header,
                                                     std::size_t quoted_byte_count) {
  if (header.code == icmpv4::kProtocolUnreachableCode) {
    return {{icmpv6::kParameterProblem, icmpv6::kUnknownNextHeaderCode, ipv6::kNextHeaderOffset}};
  }
  if (header.code == icmpv4::kFragmentationNeededCode) {
    return {{icmpv6::kPacketTooBig, 0, get_ipv6_mtu(header.rest & 0xffffU, quoted_byte_count)}};
  }
  const auto code = find_equivalent(kIpv6UnreachableCodes, header.code);
  return code ? std::optional(IcmpHeader{icmpv6::kUnreachable, *code}) : std::nullopt;
}

}  // namespace

std::optional<IcmpHeader> translate_to_icmpv6(const IcmpHeader& header,
                                              std::size_t quoted_byte_count) {
  switch (header.type) {
    case icmpv4::kEchoRequest:
      return {{icmpv6::kEchoRequest, header.code, header.rest}};
    case icmpv4::kEchoReply:
      return {{icmpv6::kEchoReply, header.code, header.rest}};
    case icmpv4::kUnreachable:
      return translate_ipv4_unreachable(header, quoted_byte_count);
    case icmpv4::kTimeExceeded:
      return {{icmpv6::kTimeExceeded, header.code}};
    case icmpv4::kParameterProblem: {
      const auto pointer = find_equivalent(kIpv6Pointers, header.rest >> 24U);
      if (!pointer || (header.code != 0 && header.code != 2)) return std::nullopt;
      return {{icmpv6::kParameterProblem, 0, *pointer}};
    }
    default:
      return std::nullopt;
  }
}

std::optional<IcmpHeader> translate_to_icmpv4(const IcmpHeader& header, bool is_quote_fragment) {
  switch (header.type) {
    case icmpv6::kEchoRequest:
      return {{icmpv4::kEchoRequest, header.code, header.rest}};
    case icmpv6::kEchoReply:
      return {{icmpv4::kEchoReply, header.code, header.rest}};
    case icmpv6::kUnreachable: {
      const auto code = find_equivalent(kIpv4UnreachableCodes, header.code);
      return code ? std::optional(IcmpHeader{icmpv4::kUnreachable, *code}) : std::nullopt;
    }
    case icmpv6::kPacketTooBig:
      // RFC 8201 section 4: no path has a lower MTU than kMinIpv6Mtu.
      return {{icmpv4::kUnreachable, icmpv4::kFragmentationNeededCode,
               std::clamp<std::uint32_t>(header.rest, kMinIpv6Mtu, kMaxIpPacketBytes) -
                   kHeaderGrowthBytes -
                   static_cast<std::uint32_t>(is_quote_fragment ? ipv6::kFragmentHeaderBytes : 0)}};
    case icmpv6::kTimeExceeded:
      return {{icmpv4::kTimeExceeded, header.code}};
    case icmpv6::kParameterProblem: {
      if (header.code == icmpv6::kUnknownNextHeaderCode) {
        return {{icmpv4::kUnreachable, icmpv4::kProtocolUnreachableCode}};
      }
      const auto pointer = find_equivalent(kIpv4Pointers, header.rest);
      if (!pointer || header.code != 0) return std::nullopt;
      return {{icmpv4::kParameterProblem, 0, std::uint32_t{*pointer} << 24U}};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace chainkeeper

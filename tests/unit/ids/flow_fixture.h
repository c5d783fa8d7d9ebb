// Additions to ids_fixture.h for tests of verdicts, budgets and TCP headers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {

inline const std::string kUnlimitedAlerts =
    "max_alerts_per_flow = 1000000000\nmax_alerts_per_host = 1000000000\n";

// Offsets in an IPv4 packet without IP options.
inline constexpr std::size_t kTcpFlagsWordOffset = 32;
inline constexpr std::size_t kTcpChecksumOffset = 36;
inline constexpr std::size_t kUrgentPointerOffset = 38;

inline HarnessInput make_datagram(std::string_view payload, Direction direction = kOut,
                                  Endpoint local = kClient, Endpoint remote = kServer) {
  return {direction, build_packet({.source = direction == kOut ? local : remote,
                                   .destination = direction == kOut ? remote : local,
                                   .payload = payload})};
}

// Returns one character for each packet: '.' or 'a' if it is forwarded without or with an alert,
// and 'd' or 'D' if it is dropped without or with one. Fails over after each.
inline std::string trace_packets(Detector& detector, const std::vector<HarnessInput>& packets) {
  std::string trace;
  for (const HarnessInput& packet : packets) {
    const std::string_view symbols = detector.send(packet).is_forwarded ? ".a" : "dD";
    trace += symbols[detector.take_alerts().empty() ? 0 : 1];
    detector.fail_over();
  }
  return trace;
}

// Replaces a word of the TCP header of an IPv4 segment, and adjusts the checksum (RFC 1624).
inline HarnessInput replace_tcp_word(HarnessInput segment, std::size_t offset,
                                     std::uint16_t value) {
  std::uint8_t* bytes = segment.bytes.data();
  const std::uint32_t sum = load_big_endian16(bytes + kTcpChecksumOffset) +
                            load_big_endian16(bytes + offset) + (0xffff - value);
  store_big_endian16(bytes + kTcpChecksumOffset, sum % 0xffff);
  store_big_endian16(bytes + offset, value);
  return segment;
}

inline HarnessInput corrupt_tcp_checksum(HarnessInput segment) {
  segment.bytes[kTcpChecksumOffset] ^= 0x55U;
  return segment;
}

// The size of `options` is a multiple of 4.
inline HarnessInput make_option_segment(const Connection& connection, Direction direction,
                                        std::int64_t offset, std::string options,
                                        std::string_view payload, std::uint8_t flags) {
  const std::size_t header_word_count = 5 + options.size() / 4;
  return replace_tcp_word(
      connection.make_segment(direction, offset, options.append(payload), flags),
      kTcpFlagsWordOffset, header_word_count << 12U | flags);
}

inline HarnessInput make_timestamped_segment(const Connection& connection, Direction direction,
                                             std::int64_t offset, std::uint32_t timestamp,
                                             std::string_view payload,
                                             std::uint8_t flags = kTcpAck) {
  std::string options("\x01\x01\x08\x0a\0\0\0\0\0\0\0\0", 12);
  store_big_endian32(reinterpret_cast<std::uint8_t*>(&options[4]), timestamp);
  return make_option_segment(connection, direction, offset, options, payload, flags);
}

inline HarnessInput make_urgent_segment(const Connection& connection, std::int64_t offset,
                                        std::string_view payload, std::uint16_t pointer) {
  return replace_tcp_word(connection.make_segment(kOut, offset, payload, kTcpAck | kTcpUrg),
                          kUrgentPointerOffset, pointer);
}

// Returns the source of an IPv4 packet without IP options.
inline Endpoint read_source(const PacketBytes& bytes) {
  return {IpAddress::from_ipv4(load_big_endian32(&bytes[12])), load_big_endian16(&bytes[20])};
}

}  // namespace chainkeeper::ids_testing

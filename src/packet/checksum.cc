#include "packet/checksum.h"

#include "chainkeeper/packet.h"
#include "packet/headers.h"

namespace chainkeeper {

std::uint64_t sum_words(ByteView bytes) {
  std::uint64_t sum = 0;
  const std::size_t word_count = bytes.size() / 4;
  for (std::size_t index = 0; index < word_count; ++index) {
    sum += load_unaligned<std::uint32_t>(bytes.data() + 4 * index);
  }
  for (std::size_t offset = 4 * word_count; offset < bytes.size(); ++offset) {
    sum += std::uint64_t{bytes[offset]} << (8 * (offset % 2));
  }
  return sum;
}

std::uint64_t sum_pseudo_header(const IpAddress& source, const IpAddress& destination,
                                std::uint8_t protocol, std::size_t transport_byte_count) {
  if (protocol == kIcmp) return 0;
  // The IPv4-mapped prefix sums to 0xffff, which is zero in one's complement arithmetic.
  return sum_words(source.bytes) + sum_words(destination.bytes) + __builtin_bswap16(protocol) +
         __builtin_bswap32(static_cast<std::uint32_t>(transport_byte_count));
}

void set_ipv4_checksum(MutableByteView header) {
  store_unaligned(&header[ipv4::kChecksumOffset], std::uint16_t{0});
  store_unaligned(&header[ipv4::kChecksumOffset], finish_checksum(sum_words(header)));
}

void set_transport_checksum(const IpAddress& source, const IpAddress& destination,
                            std::uint8_t protocol, MutableByteView message) {
  std::uint8_t* field = &message[protocol == kTcp   ? tcp::kChecksumOffset
                                 : protocol == kUdp ? udp::kChecksumOffset
                                                    : icmp::kChecksumOffset];
  store_unaligned(field, std::uint16_t{0});
  const std::uint16_t checksum = finish_checksum(
      sum_pseudo_header(source, destination, protocol, message.size()) + sum_words(message));
  // RFC 768: a computed UDP checksum of 0 is sent as 0xffff.
  store_unaligned<std::uint16_t>(field, protocol == kUdp && checksum == 0 ? 0xffff : checksum);
}

}  // namespace chainkeeper

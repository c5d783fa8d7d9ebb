#include "packet/checksum.h"

#include "chainkeeper/packet.h"
#include "packet/headers.h"

namespace chainkeeper {

namespace {

constexpr std::size_t kBlockBytes = 64;
using Block [[gnu::vector_size(kBlockBytes)]] = std::uint64_t;

// Returns the sum of the 32-bit words of `block_count` blocks.
[[gnu::always_inline]] inline std::uint64_t sum_blocks(const std::uint8_t* bytes,
                                                       std::size_t block_count) {
  Block sums{};
  for (std::size_t index = 0; index < block_count; ++index) {
    Block block;
    std::memcpy(&block, bytes + index * kBlockBytes, kBlockBytes);
    sums += (block & 0xffffffffU) + (block >> 32U);
  }
  return __builtin_reduce_add(sums);
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]] std::uint64_t sum_blocks_with_avx2(const std::uint8_t* bytes,
                                                                        std::size_t block_count) {
  return sum_blocks(bytes, block_count);
}
#endif

std::uint64_t sum_blocks_on_this_cpu(const std::uint8_t* bytes, std::size_t block_count) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return sum_blocks_with_avx2(bytes, block_count);
#endif
  return sum_blocks(bytes, block_count);
}

}  // namespace

std::uint64_t sum_words(ByteView bytes) {
  std::size_t offset = bytes.size() / kBlockBytes * kBlockBytes;
  std::uint64_t sum = offset == 0 ? 0 : sum_blocks_on_this_cpu(bytes.data(), offset / kBlockBytes);
#pragma clang loop vectorize(disable) unroll(disable)
  for (; offset + 8 <= bytes.size(); offset += 8) {
    const auto words = load_unaligned<std::uint64_t>(bytes.data() + offset);
    sum += (words & 0xffffffffU) + (words >> 32U);
  }
  if (offset == bytes.size()) return sum;
  std::uint64_t rest = 0;
  if (offset == 0) {
    std::memcpy(&rest, bytes.data(), bytes.size());
  } else {
    rest = load_unaligned<std::uint64_t>(bytes.data() + bytes.size() - 8) >>
           (8 * (offset + 8 - bytes.size()));
  }
  return sum + (rest & 0xffffffffU) + (rest >> 32U);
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

#include "packet/checksum.h"

#include <algorithm>
#include <array>

#include "chainkeeper/packet.h"
#include "packet/headers.h"

namespace chainkeeper {

namespace {

constexpr std::size_t kBlockBytes = 64;
using Block [[gnu::vector_size(kBlockBytes)]] = std::uint64_t;

// The block at offset n selects the last n bytes of another.
constexpr auto kTailMasks = [] {
  std::array<std::uint8_t, 2 * kBlockBytes> masks{};
  std::fill(masks.begin() + kBlockBytes, masks.end(), 0xff);
  return masks;
}();

// Requires at least one block. The last block overlaps its predecessor, so that the tail needs no
// loop, whose length would be unpredictable.
[[gnu::always_inline]] inline std::uint64_t sum_blocks(ByteView bytes) {
  const std::size_t even_byte_count = bytes.size() / 2 * 2;
  Block sums;  // Modulo 2^64; the high halves are subtracted at the end.
  Block mask;
  std::memcpy(&sums, &bytes[even_byte_count - kBlockBytes], kBlockBytes);
  std::memcpy(&mask, &kTailMasks[even_byte_count % kBlockBytes], kBlockBytes);
  sums &= mask;
  Block high_sums = sums >> 32U;
#pragma clang loop unroll(disable)
  for (std::size_t index = 0; index < bytes.size() / kBlockBytes; ++index) {
    Block block;
    std::memcpy(&block, &bytes[index * kBlockBytes], kBlockBytes);
    sums += block;
    high_sums += block >> 32U;
  }
  return __builtin_reduce_add(sums - (high_sums << 32U) + high_sums) +
         bytes.size() % 2 * bytes.back();
}

#ifdef __x86_64__
[[gnu::target("avx2,tune=haswell")]] std::uint64_t sum_blocks_with_avx2(ByteView bytes) {
  return sum_blocks(bytes);
}
#endif

std::uint64_t sum_blocks_on_this_cpu(ByteView bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return sum_blocks_with_avx2(bytes);
#endif
  return sum_blocks(bytes);
}

}  // namespace

std::uint64_t sum_words(ByteView bytes) {
  if (bytes.size() >= kBlockBytes) return sum_blocks_on_this_cpu(bytes);
  std::size_t offset = 0;
  std::uint64_t sum = 0;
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

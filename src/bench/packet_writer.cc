#include "bench/packet_writer.h"

#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper::bench {
namespace {

constexpr std::uint32_t kTtl = 64;
constexpr std::uint32_t kTcpWindow = 65535;
constexpr std::uint32_t kNoOperationOptions = 0x01010101;

// Writes 32-bit words in network byte order, and sums them as they lie in memory.
class WordWriter {
 public:
  explicit WordWriter(std::uint8_t* output) : position_(output) {}

  // Returns the contribution of `value` to a checksum.
  std::uint64_t write_word(std::uint32_t value) {
    const std::uint32_t word = __builtin_bswap32(value);
    store_unaligned(position_, word);
    position_ += sizeof(word);
    return word;
  }

  std::uint64_t write_ipv6_address(std::uint64_t address, bool is_embedded) {
    constexpr std::uint64_t kNat64Network = 0x0064'ff9b'0000'0000;
    const std::uint64_t network = is_embedded ? kNat64Network : address;
    std::uint64_t sum = write_word(network >> 32U);
    sum += write_word(network);
    write_word(0);
    return sum + write_word(is_embedded ? address : 1);
  }

  std::uint8_t* get_position() const { return position_; }

 private:
  std::uint8_t* position_;
};

// Returns the sum of the two addresses.
std::uint64_t write_ip_header(const PacketSpec& spec, std::uint32_t protocol, WordWriter& writer) {
  if (spec.is_ipv6) {
    writer.write_word(0x6000'0000);
    writer.write_word((spec.ip_byte_count - ipv6::kHeaderBytes) << 16U | protocol << 8U | kTtl);
    const bool is_outbound = spec.direction == Direction::kOutbound;
    const std::uint64_t source_sum =
        writer.write_ipv6_address(spec.source.address, spec.is_nat64 && !is_outbound);
    return source_sum +
           writer.write_ipv6_address(spec.destination.address, spec.is_nat64 && is_outbound);
  }
  std::uint8_t* header = writer.get_position();
  std::uint64_t sum = writer.write_word(0x4500'0000U | spec.ip_byte_count);
  sum += writer.write_word(ipv4::kDontFragment);
  sum += writer.write_word(kTtl << 24U | protocol << 16U);
  std::uint64_t address_sum = writer.write_word(spec.source.address);
  address_sum += writer.write_word(spec.destination.address);
  store_unaligned(header + ipv4::kChecksumOffset, finish_checksum(sum + address_sum));
  return address_sum;
}

}  // namespace

void write_packet(const PacketSpec& spec, const PayloadPool& payloads, std::uint8_t* output) {
  const std::uint32_t protocol = spec.is_tcp ? kTcp : kUdp;
  WordWriter writer(output);
  std::uint64_t sum = write_ip_header(spec, protocol, writer);
  std::uint8_t* const transport = writer.get_position();
  std::uint8_t* const payload = output + spec.ip_byte_count - spec.payload_byte_count;
  const std::uint32_t transport_byte_count = output + spec.ip_byte_count - transport;
  sum += __builtin_bswap32(protocol << 16U | transport_byte_count);  // The pseudo-header's rest.
  // A table of sums is slower: the packets evict it from the cache.
  sum += sum_words({payloads.get_data(spec.payload_offset), spec.payload_byte_count});
  sum += writer.write_word(std::uint32_t{spec.source.port} << 16U | spec.destination.port);
  if (spec.is_tcp) {
    const std::uint32_t header_word_count = (payload - transport) / 4;
    sum += writer.write_word(spec.tcp_sequence);
    sum += writer.write_word(spec.tcp_acknowledgement);
    sum += writer.write_word(header_word_count << 28U | spec.tcp_flags << 16U | kTcpWindow);
    writer.write_word(0);
    while (writer.get_position() < payload) sum += writer.write_word(kNoOperationOptions);
    store_unaligned(transport + tcp::kChecksumOffset, finish_checksum(sum));
  } else {
    sum += writer.write_word(transport_byte_count << 16U);
    const std::uint16_t checksum = finish_checksum(sum);
    // RFC 768: a computed checksum of 0 is sent as all ones.
    store_unaligned<std::uint16_t>(transport + udp::kChecksumOffset, checksum ? checksum : 0xffff);
  }
  std::memcpy(payload, payloads.get_data(spec.payload_offset), spec.payload_byte_count);
}

}  // namespace chainkeeper::bench

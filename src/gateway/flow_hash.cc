#include "gateway/flow_hash.h"

#include "chainkeeper/packet.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

bool has_ipv6_header(ByteView packet) {
  return packet.size() >= ipv6::kHeaderBytes && packet[0] >> 4U == 6;
}

std::uint64_t hash_addresses(ByteView packet) {
  if (has_ipv6_header(packet)) return hash_bytes(packet.subspan(ipv6::kSourceOffset, 32));
  if (packet.size() < ipv4::kMinHeaderBytes) return 0;
  return hash_bytes(packet.subspan(ipv4::kSourceOffset, 8));
}

}  // namespace

FlowHash hash_flow(ByteView packet) {
  FlowHash hash{hash_addresses(packet)};
  std::size_t offset = ipv4::get_header_byte_count(packet);
  std::uint8_t protocol = 0;
  if (offset != 0) {
    protocol = packet[ipv4::kProtocolOffset];
    hash.is_fragment =
        (load_big_endian16(&packet[ipv4::kFragmentOffset]) & ~ipv4::kDontFragment) != 0;
  } else if (has_ipv6_header(packet)) {
    offset = ipv6::kHeaderBytes;
    protocol = packet[ipv6::kNextHeaderOffset];
    hash.is_fragment = protocol == ipv6::kFragmentHeader;
  }
  if (!hash.is_fragment && (protocol == kTcp || protocol == kUdp) && offset + 4 <= packet.size()) {
    hash.value = hash_bytes(packet.subspan(offset, 4), mix_hash(hash.value, protocol));
  }
  return hash;
}

std::size_t choose_sending_thread(ByteView packet, std::uint32_t partition,
                                  std::uint32_t partition_count, std::size_t thread_count) {
  const std::uint64_t position =
      std::uint64_t{partition} << 32U | static_cast<std::uint32_t>(hash_addresses(packet));
  return static_cast<std::uint32_t>(position * thread_count >> 32U) / partition_count;
}

}  // namespace chainkeeper

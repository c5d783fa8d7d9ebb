#include "runtime/family_change.h"

#include "packet/headers.h"
#include "packet/rewrite.h"

namespace chainkeeper {

void FamilyChange::add_action(const Action& action, ByteView body) {
  if (action.kind == ActionKind::kAddressPart) {
    codec_.add_part(action);
  } else if (action.kind == ActionKind::kTranslateToIpv6) {
    addresses_ = codec_.take_addresses(action);
  } else if (body.size() >= ipv6::kHeaderBytes) {
    // Each embedding overwrites the address of this packet's receiver.
    addresses_ = {load_unaligned<IpAddress>(&body[ipv6::kSourceOffset]),
                  {load_unaligned<IpAddress>(&body[ipv6::kDestinationOffset]), action.code}};
  }
}

IpAddress FamilyChange::translate_remote_address(const IpAddress& remote_address) const {
  return remote_address.is_ipv4() ? embed_ipv4_address(addresses_.prefix, remote_address.to_ipv4())
                                  : extract_ipv4_address(remote_address, addresses_.prefix.length);
}

MutableByteView FamilyChange::make_ipv4_packet(ByteView packet, const Action& action,
                                               std::uint64_t sequence, ByteWriter& writer) {
  // RFC 7915 section 5.1. The NAT replaces it if a router may fragment the packet, and the IDS
  // reserves the highest bit.
  const auto ip_id = static_cast<std::uint16_t>(mix_hash(action.address, sequence) & 0x7fffU);
  const std::size_t offset = writer.size();
  if (action.address == 0 || !translate_to_ipv4(packet, Direction::kOutbound, action.address,
                                                action.code, ip_id, writer)) {
    return {};
  }
  const MutableByteView result(writer.data() + offset, writer.size() - offset);
  rewrite_local_endpoint(result, Direction::kOutbound, action.address, action.port);
  return result;
}

ByteView FamilyChange::make_ipv6_packet(ByteView packet, ByteWriter& writer) const {
  const std::size_t offset = writer.size();
  translate_to_ipv6(packet, Direction::kInbound, addresses_, writer);
  return writer.get_view().subspan(offset);
}

void FamilyChange::write_icmp_error(ByteView original, const Action& action,
                                    ByteWriter& writer) const {
  ByteWriter packet;
  if (!translate_to_ipv4(original, Direction::kOutbound, /*local_address=*/0,
                         addresses_.prefix.length, /*ip_id=*/0, packet)) {
    return;
  }
  ByteWriter error;
  build_icmp_error(packet.get_view(), action.code, action.port, action.address, error);
  make_ipv6_packet(error.get_view(), writer);
}

}  // namespace chainkeeper

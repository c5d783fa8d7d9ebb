// Applies the NAT64 actions of one record at the edge. Every other action applies to the packet's
// IPv4 form: after the translation of an outbound packet, and before that of an inbound one.
#pragma once

#include <cstdint>

#include "base/byte_writer.h"
#include "runtime/nat64_action.h"

namespace chainkeeper {

// It is safe on any actions and bytes.
class FamilyChange {
 public:
  // Requires is_family_action(action.kind). `body` is the packet as it arrived.
  void add_action(const Action& action, ByteView body);

  const Ipv6Addresses& get_addresses() const { return addresses_; }

  // Returns the address that `remote_address`, as it arrived, has on the other side.
  IpAddress translate_remote_address(const IpAddress& remote_address) const;

  // Applies a kTranslateToIpv4. Returns the result at the end of `writer`, or no bytes for a drop.
  static MutableByteView make_ipv4_packet(ByteView packet, const Action& action,
                                          std::uint64_t sequence, ByteWriter& writer);
  // The same for an inbound `packet`, which does not point into `writer`.
  ByteView make_ipv6_packet(ByteView packet, ByteWriter& writer) const;

  // Appends the result of a kIcmpError for the outbound IPv6 packet `original`, if there is one.
  void write_icmp_error(ByteView original, const Action& action, ByteWriter& writer) const;

 private:
  Ipv6ActionCodec codec_;
  Ipv6Addresses addresses_;
};

}  // namespace chainkeeper

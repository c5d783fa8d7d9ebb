#include "gateway/ecn.h"

#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

// The field is in the second byte of both headers.
unsigned get_ecn_shift(ByteView packet) { return packet[0] >> 4U == 4 ? 0 : 4; }

void set_ecn(MutableByteView packet, Ecn ecn) {
  const unsigned shift = get_ecn_shift(packet);
  const std::uint16_t old_word_complement = ~load_unaligned<std::uint16_t>(packet.data());
  packet[1] = (packet[1] & ~(kEcnMask << shift)) | static_cast<unsigned>(ecn) << shift;
  if (shift != 0) return;
  // RFC 1624 equation 3, which leaves an invalid checksum invalid.
  std::uint8_t* field = &packet[ipv4::kChecksumOffset];
  const std::uint16_t old_sum = ~load_unaligned<std::uint16_t>(field);
  store_unaligned(field, finish_checksum(old_sum + old_word_complement +
                                         load_unaligned<std::uint16_t>(packet.data())));
}

}  // namespace

Ecn get_ecn(ByteView packet) {
  if (packet.size() < ipv4::kMinHeaderBytes) return Ecn::kNotEct;
  return static_cast<Ecn>(packet[1] >> get_ecn_shift(packet) & kEcnMask);
}

// RFC 6040 section 4.2, figure 4.
bool decapsulate_ecn(Ecn outer, MutableByteView packet) {
  if (outer == Ecn::kNotEct || outer == Ecn::kEct0) return true;
  const Ecn inner = get_ecn(packet);
  // A drop is the only signal of congestion that such a transport understands.
  if (inner == Ecn::kNotEct) return outer != Ecn::kCe;
  if (inner != Ecn::kCe && inner != outer) set_ecn(packet, outer);
  return true;
}

}  // namespace chainkeeper

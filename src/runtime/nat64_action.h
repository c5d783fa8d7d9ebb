// The encoding of Ipv6Addresses in actions, which have a fixed size.
//
// ActionKind::kTranslateToIpv6 has the first four bytes of the prefix. The local address and the
// rest of the prefix precede it in kAddressPart actions, without their trailing zeros.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <utility>

#include "packet/family_translation.h"
#include "runtime/action.h"

namespace chainkeeper {

class Ipv6ActionCodec {
 public:
  // Calls `add(Action)` for each action that gives an inbound packet `addresses` and the local
  // `port`.
  template <typename Add>
  static void encode(std::uint16_t record_index, const Ipv6Addresses& addresses, std::uint16_t port,
                     Add add) {
    const std::uint8_t* prefix = addresses.prefix.address.bytes.data();
    Bytes bytes{};
    store_unaligned(bytes.data(), addresses.local_address);
    std::memcpy(&bytes[sizeof(IpAddress)], prefix + kHeadBytes, kTailBytes);
    for (std::size_t offset = 0; offset < bytes.size(); offset += kPartBytes) {
      const Action part{record_index, ActionKind::kAddressPart, bytes[offset],
                        load_unaligned<std::uint32_t>(&bytes[offset + 1]),
                        load_unaligned<std::uint16_t>(&bytes[offset + 5])};
      if (offset + kPartBytes < bytes.size() || (part.code | part.address) != 0) add(part);
    }
    add(Action{record_index, ActionKind::kTranslateToIpv6, addresses.prefix.length,
               load_unaligned<std::uint32_t>(prefix), port});
  }

  // The two methods below receive the actions of their kinds in order. They are safe on any action.

  void add_part(const Action& part) {
    if (offset_ == bytes_.size()) return;
    bytes_[offset_] = part.code;
    store_unaligned(&bytes_[offset_ + 1], part.address);
    store_unaligned(&bytes_[offset_ + 5], part.port);
    offset_ += kPartBytes;
  }

  Ipv6Addresses take_addresses(const Action& translation) {
    Ipv6Addresses addresses{load_unaligned<IpAddress>(bytes_.data()), {{}, translation.code}};
    std::uint8_t* prefix = addresses.prefix.address.bytes.data();
    store_unaligned(prefix, translation.address);
    std::memcpy(prefix + kHeadBytes, &bytes_[sizeof(IpAddress)], kTailBytes);
    *this = {};
    return addresses;
  }

 private:
  static constexpr std::size_t kPartBytes = 7;
  static constexpr std::size_t kHeadBytes = 4;
  static constexpr std::size_t kTailBytes = 8;  // The longest prefix is a /96.

  using Bytes = std::array<std::uint8_t, 4 * kPartBytes>;

  Bytes bytes_{};
  std::size_t offset_ = 0;
};

}  // namespace chainkeeper

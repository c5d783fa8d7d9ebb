// Input: a direction byte, a translated address and port, and a packet or a descriptor.
#include "support/packet_properties.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  try {
    ByteReader reader(ByteView(data, size));
    const auto direction = static_cast<Direction>(reader.read<std::uint8_t>() & 1U);
    const auto address = reader.read<std::uint32_t>();
    const auto port = reader.read<std::uint16_t>();
    check_packet_properties(reader.get_remaining(), direction, address, port);
    Packet packet;
    decode_descriptor(reader, packet);
  } catch (const DecodeError&) {
    // Too short for a descriptor, which is the only way for one to be invalid.
  }
  return 0;
}

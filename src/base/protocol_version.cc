#include "base/protocol_version.h"

#include <fmt/core.h>

#include "base/byte_reader.h"

namespace chainkeeper {

void check_protocol_magic(std::uint64_t magic, std::string_view source) {
  if (magic == kProtocolMagic) return;
  const bool has_version = magic << 16U == kProtocolMagic << 16U;
  throw DecodeError(fmt::format(
      "{} uses {} of the Chainkeeper protocol, and this program version {}; changing it needs a "
      "planned stop",
      source, has_version ? fmt::format("version {}", magic >> 48U) : "no known version",
      kProtocolVersion));
}

}  // namespace chainkeeper

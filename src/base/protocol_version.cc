#include "base/protocol_version.h"

#include <fmt/core.h>

#include "base/byte_reader.h"

namespace chainkeeper {
namespace {

constexpr std::uint64_t kMagicText = 0x5045'454b'4843U;

}  // namespace

ProtocolRange get_program_protocols() {
#ifdef CHAINKEEPER_NEXT_RELEASE  // The test build of a later release; see tests/next_release.
  return {8, 9};
#else
  return {7, 8};
#endif
}

std::string to_string(const ProtocolRange& range) {
  return range.oldest == range.newest ? std::to_string(range.newest)
                                      : fmt::format("{} and {}", range.oldest, range.newest);
}

// The two bytes after the text are the newest version and the number of older ones.
std::uint64_t get_protocol_magic() {
  const auto [oldest, newest] = get_program_protocols();
  return kMagicText | std::uint64_t{newest} << 48U | (std::uint64_t{newest} - oldest) << 56U;
}

void check_protocol_magic(std::uint64_t magic, std::string_view source) {
  const bool has_version = magic << 16U == kMagicText << 16U;
  const auto newest = static_cast<ProtocolVersion>(magic >> 48U);
  const ProtocolRange range{static_cast<ProtocolVersion>(newest - (magic >> 56U)), newest};
  if (has_version && range.overlaps(get_program_protocols())) return;
  throw DecodeError(fmt::format(
      "{} uses {} of the Chainkeeper protocol, and this program version {}; use a release in "
      "between, or a planned stop",
      source, has_version ? "version " + to_string(range) : "no known version",
      to_string(get_program_protocols())));
}

ProtocolVersionError::ProtocolVersionError(ProtocolVersion active, const ProtocolRange& supported)
    : std::runtime_error(fmt::format(
          "the cluster writes version {} of the Chainkeeper protocol, and this program has {}; {}",
          active, to_string(supported),
          active > supported.newest ? "the upgrade is final, so install the newer program"
                                    : "run `upgrade --finalize` with the previous release first")) {
}

}  // namespace chainkeeper

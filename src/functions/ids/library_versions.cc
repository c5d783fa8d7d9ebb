#include "library_versions.h"

#include <array>

#include <brotli/decode.h>
#include <fmt/format.h>
#include <magic.h>
#include <nghttp2/nghttp2.h>
#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>
#include <zlib.h>
#include <zstd.h>

#include "application/file_magic.h"

namespace chainkeeper::ids {

std::string describe_library_versions() {
  std::array<char, 64> pcre2_version{};
  pcre2_config(PCRE2_CONFIG_VERSION, pcre2_version.data());
  const std::uint32_t brotli_version = BrotliDecoderVersion();
  return fmt::format(
      "PCRE2 {}, zlib {}, Brotli {}.{}.{}, zstd {}, nghttp2 {}, libmagic {} with database {:016x}",
      pcre2_version.data(), zlibVersion(), brotli_version >> 24U, (brotli_version >> 12U) & 0xfffU,
      brotli_version & 0xfffU, ZSTD_versionString(), nghttp2_version(0)->version_str,
      magic_version(), hash_magic_database());
}

}  // namespace chainkeeper::ids

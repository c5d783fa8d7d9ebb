#include "config/text_file.h"

#include <zlib.h>

#include <cerrno>
#include <cstring>
#include <memory>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {

std::string read_text_file(const std::filesystem::path& path, std::size_t max_byte_count) {
  constexpr unsigned kChunkBytes = 1U << 18U;
  const auto make_error = [&](std::string_view cause) {
    return InputError(fmt::format("cannot read {}: {}", path.string(), cause));
  };
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rbe"), gzclose);
  if (!file) throw make_error(std::strerror(errno));
  std::string content;
  for (int byte_count = 1; byte_count > 0;) {
    const std::size_t offset = content.size();
    if (offset > max_byte_count) {
      throw make_error(fmt::format("its content exceeds the limit of {} bytes", max_byte_count));
    }
    content.resize(offset + kChunkBytes);
    byte_count = gzread(file.get(), &content[offset], kChunkBytes);
    content.resize(offset + std::max(byte_count, 0));
  }
  int status = Z_OK;
  gzerror(file.get(), &status);
  if (status == Z_ERRNO) throw make_error(std::strerror(errno));
  if (status != Z_OK) throw make_error("its gzip data is truncated or damaged");
  if (content.starts_with("\xff\xfe") || content.starts_with("\xfe\xff")) {
    throw make_error("it is encoded as UTF-16, expected UTF-8");
  }
  if (content.starts_with("\xef\xbb\xbf")) content.erase(0, 3);
  return content;
}

}  // namespace chainkeeper

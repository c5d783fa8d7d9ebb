#include "config/text_file.h"

#include <zlib.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>
#include <optional>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kTextChunkBytes = 1U << 18U;
constexpr std::string_view kGzipMagic = "\x1f\x8b";

// Stops once the result exceeds `max_byte_count`. Unlike gzread, it ignores no bytes after a
// member, apart from zeros: they may be rules that were appended as text.
std::optional<std::string> inflate_members(std::string_view input, std::size_t max_byte_count) {
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(input.data())),
                  .avail_in = static_cast<uInt>(input.size())};
  if (inflateInit2(&stream, MAX_WBITS + 16) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> guard(&stream, inflateEnd);
  std::string output;
  while (output.size() <= max_byte_count) {
    output.resize(output.size() + kTextChunkBytes);
    stream.next_out = reinterpret_cast<Bytef*>(&output[output.size() - kTextChunkBytes]);
    stream.avail_out = kTextChunkBytes;
    const int status = inflate(&stream, Z_NO_FLUSH);
    output.resize(output.size() - stream.avail_out);
    if (status == Z_OK) continue;
    if (status != Z_STREAM_END) return std::nullopt;
    if (input.find_first_not_of('\0', input.size() - stream.avail_in) == std::string_view::npos)
      break;
    inflateReset(&stream);
  }
  return output;
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path, std::size_t max_byte_count) {
  const auto make_error = [&](std::string_view cause) {
    return InputError(fmt::format("cannot read {}: {}", path.string(), cause));
  };
  const std::unique_ptr<FILE, decltype(&std::fclose)> file(std::fopen(path.c_str(), "rbe"),
                                                           std::fclose);
  if (!file) throw make_error(std::strerror(errno));
  std::string content;
  while (content.size() <= max_byte_count && std::feof(file.get()) == 0) {
    const std::size_t offset = content.size();
    content.resize(offset + kTextChunkBytes);
    content.resize(offset + std::fread(&content[offset], 1, kTextChunkBytes, file.get()));
    if (std::ferror(file.get()) != 0) throw make_error(std::strerror(errno));
  }
  if (content.size() <= max_byte_count && content.starts_with(kGzipMagic)) {
    std::optional<std::string> text = inflate_members(content, max_byte_count);
    if (!text) throw make_error("its gzip data is truncated or damaged, or other bytes follow it");
    content = std::move(*text);
  }
  if (content.size() > max_byte_count) {
    throw make_error(fmt::format("its content exceeds the limit of {} bytes", max_byte_count));
  }
  if (content.starts_with("\xff\xfe") || content.starts_with("\xfe\xff")) {
    throw make_error("it is encoded as UTF-16, expected UTF-8");
  }
  if (content.starts_with("\xef\xbb\xbf")) content.erase(0, 3);
  return content;
}

}  // namespace chainkeeper

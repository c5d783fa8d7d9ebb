#include "collector/hashed_file.h"

#include <fstream>
#include <string>

#include "base/byte_reader.h"
#include "base/byte_writer.h"
#include "net/durable_file.h"

namespace chainkeeper {

std::optional<SharedBytes> read_hashed_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const std::string bytes{std::istreambuf_iterator<char>(file), {}};
  if (bytes.size() < sizeof(std::uint64_t)) return std::nullopt;
  ByteReader reader(get_text_bytes(bytes));
  const auto hash = reader.read<std::uint64_t>();
  if (hash != hash_bytes(reader.get_remaining())) return std::nullopt;
  return SharedBytes::copy_from(reader.get_remaining());
}

void write_hashed_file(const std::filesystem::path& path, ByteView content) {
  ByteWriter bytes;
  bytes.write(hash_bytes(content));
  bytes.write_bytes(content);
  replace_file_durably(path, bytes.get_view());
}

}  // namespace chainkeeper

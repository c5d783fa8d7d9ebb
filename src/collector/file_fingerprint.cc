#include "collector/file_fingerprint.h"

#include <algorithm>
#include <fstream>

#include <fmt/core.h>
#include <xxhash.h>

namespace chainkeeper {
namespace {

constexpr std::uint64_t kHashedTailBytes = 1024;

std::string format_hash(const std::string& text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

}  // namespace

std::string hash_first_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  return std::getline(file, line).good() ? format_hash(line) : "";
}

std::string hash_file_tail(const std::filesystem::path& path, std::uint64_t end) {
  std::string tail(std::min(end, kHashedTailBytes), '\0');
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(end - tail.size()));
  return file.read(tail.data(), std::ssize(tail)) ? format_hash(tail) : "";
}

}  // namespace chainkeeper

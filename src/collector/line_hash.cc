#include "collector/line_hash.h"

#include <algorithm>
#include <array>
#include <fstream>

#include <fmt/compile.h>
#include <xxhash.h>

namespace chainkeeper {
namespace {

constexpr std::string_view kHashKey = R"(,"line_hash":")";

// The field, and the closing brace of its object.
using HashSuffix = std::array<char, kLineHashBytes + 1>;

HashSuffix format_hash_suffix(std::string_view content, std::uint64_t offset) {
  HashSuffix suffix;
  const auto hash =
      static_cast<std::uint32_t>(XXH3_64bits_withSeed(content.data(), content.size(), offset));
  fmt::format_to(suffix.data(), FMT_COMPILE("{}{:08x}\"}}"), kHashKey, hash);
  return suffix;
}

}  // namespace

std::string add_line_hashes(std::string_view lines, std::uint64_t offset) {
  std::string hashed;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
    const std::string_view content = line.substr(0, line.size() - 1);
    const HashSuffix suffix = format_hash_suffix(content, offset + hashed.size());
    hashed.append(content).append(suffix.data(), suffix.size()).push_back('\n');
  }
  return hashed;
}

std::string remove_line_hashes(std::string lines, std::uint64_t offset) {
  std::string original;
  for (std::size_t start = 0; start < lines.size();) {
    const std::size_t end = std::min(lines.find('\n', start), lines.size());
    const std::span<char> line(&lines[start], end - start);
    const std::string_view text(line.data(), line.size());
    original += is_line_hash_valid(text, offset + start) ? remove_line_hash(line) : text;
    original += '\n';
    start = end + 1;
  }
  return original;
}

bool has_line_hash(std::string_view line) {
  return line.size() > sizeof(HashSuffix) &&
         line.substr(line.size() - sizeof(HashSuffix)).starts_with(kHashKey);
}

bool is_line_hash_valid(std::string_view line, std::uint64_t offset) {
  if (!has_line_hash(line)) return false;
  const HashSuffix suffix =
      format_hash_suffix(line.substr(0, line.size() - sizeof(HashSuffix)), offset);
  return line.ends_with({suffix.data(), suffix.size()});
}

std::string_view remove_line_hash(std::span<char> line) {
  line = line.first(line.size() - kLineHashBytes);
  line.back() = '}';
  return {line.data(), line.size()};
}

bool is_hashed_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  return std::getline(file, line) && has_line_hash(line);
}

}  // namespace chainkeeper

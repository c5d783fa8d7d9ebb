#include "rule_archive.h"

#include <archive.h>
#include <archive_entry.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include <fmt/format.h>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kTarMagicOffset = 257;
constexpr std::string_view kTarMagic = "ustar";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

bool is_tar_archive(std::string_view content) {
  return content.size() > kTarMagicOffset && content.find('\0') < kTarMagicOffset &&
         content.substr(kTarMagicOffset).starts_with(kTarMagic);
}

}  // namespace

std::optional<std::vector<ConfigFile>> extract_rule_files(const ConfigFile& file,
                                                          const ConfigReader& config) {
  if (!is_tar_archive(file.content)) return std::nullopt;
  const auto reject = [&](std::string_view cause) {
    config.reject("rules", fmt::format("{}: {}", file.path, cause));
  };
  const std::unique_ptr<archive, decltype(&archive_read_free)> reader(archive_read_new(),
                                                                      archive_read_free);
  archive_read_support_format_tar(reader.get());
  int status = archive_read_open_memory(reader.get(), file.content.data(), file.content.size());
  std::vector<ConfigFile> members;
  std::size_t remaining_byte_count = file.content.size();  // A sparse member could claim more.
  // A warning concerns only the character set of a name.
  while (status == ARCHIVE_OK || status == ARCHIVE_WARN) {
    archive_entry* entry = nullptr;
    status = archive_read_next_header(reader.get(), &entry);
    if (status != ARCHIVE_OK && status != ARCHIVE_WARN) break;
    const char* name = archive_entry_pathname(entry);
    const std::filesystem::path path(name != nullptr ? name : "");
    // macOS adds a binary "._NAME" beside each file.
    if (path.extension() != ".rules" || path.filename().string().starts_with('.')) continue;
    const auto byte_count = static_cast<std::size_t>(archive_entry_size(entry));
    if (byte_count > remaining_byte_count) reject("the archive is truncated");
    remaining_byte_count -= byte_count;
    std::string content(byte_count, '\0');
    if (archive_read_data(reader.get(), content.data(), byte_count) != std::ssize(content)) {
      reject("the archive is truncated");
    }
    if (content.starts_with(kByteOrderMark)) content.erase(0, kByteOrderMark.size());
    members.push_back({fmt::format("{}({})", file.path, path.string()), std::move(content)});
  }
  if (status != ARCHIVE_EOF) reject("the archive is truncated or damaged");
  if (members.empty()) reject("the archive has no member named *.rules");
  return members;
}

}  // namespace chainkeeper::ids

#include "rule_archive.h"

#include <archive.h>
#include <archive_entry.h>

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include <fmt/format.h>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kTarMagicOffset = 257;
constexpr int kMaxLinkDepth = 8;
constexpr std::string_view kTarMagic = "ustar";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

bool is_tar_archive(std::string_view content) {
  return content.size() > kTarMagicOffset && content.find('\0') < kTarMagicOffset &&
         content.substr(kTarMagicOffset).starts_with(kTarMagic);
}

struct ArchiveMember {
  std::string content;
  std::filesystem::path link_target;  // From the archive's root. Empty unless it is a link.
};

bool is_rule_file(const std::filesystem::path& path) {
  // macOS adds a binary "._NAME" beside each file.
  return path.extension() == ".rules" && !path.filename().string().starts_with('.');
}

}  // namespace

std::optional<std::vector<ConfigFile>> extract_rule_files(const ConfigFile& file,
                                                          ConfigReader& config) {
  if (!is_tar_archive(file.content)) return std::nullopt;
  const auto reject = [&](std::string_view cause) {
    config.reject("rules", fmt::format("{}: {}", file.path, cause));
  };
  const std::unique_ptr<archive, decltype(&archive_read_free)> reader(archive_read_new(),
                                                                      archive_read_free);
  archive_read_support_format_tar(reader.get());
  int status = archive_read_open_memory(reader.get(), file.content.data(), file.content.size());
  // As in an extraction, the last version of a path counts.
  std::map<std::filesystem::path, ArchiveMember> members;
  std::vector<std::filesystem::path> rule_paths;
  std::size_t remaining_byte_count = file.content.size();  // A sparse member could claim more.
  // A warning concerns only the character set of a name.
  while (status == ARCHIVE_OK || status == ARCHIVE_WARN) {
    archive_entry* entry = nullptr;
    status = archive_read_next_header(reader.get(), &entry);
    if (status != ARCHIVE_OK && status != ARCHIVE_WARN) break;
    const char* name = archive_entry_pathname(entry);
    const std::filesystem::path path(name != nullptr ? name : "");
    const auto [position, is_new] =
        members.insert_or_assign(path.lexically_normal(), ArchiveMember{});
    ArchiveMember& member = position->second;
    if (is_new && is_rule_file(path)) rule_paths.push_back(path);
    if (const char* target = archive_entry_symlink(entry)) {
      member.link_target = path.parent_path() / target;
    } else if (const char* original = archive_entry_hardlink(entry)) {
      member.link_target = original;
    }
    const auto byte_count = static_cast<std::size_t>(archive_entry_size(entry));
    if (byte_count > remaining_byte_count && !is_rule_file(path)) continue;
    if (byte_count > remaining_byte_count) reject("the archive is truncated");
    remaining_byte_count -= byte_count;
    std::string content(byte_count, '\0');
    if (archive_read_data(reader.get(), content.data(), byte_count) != std::ssize(content)) {
      reject("the archive is truncated");
    }
    if (content.starts_with(kByteOrderMark)) content.erase(0, kByteOrderMark.size());
    member.content = std::move(content);
  }
  if (status != ARCHIVE_EOF) reject("the archive is truncated or damaged");
  if (rule_paths.empty()) reject("the archive has no member named *.rules");

  std::vector<ConfigFile> files;
  std::set<const ArchiveMember*> loaded_members;
  for (const std::filesystem::path& path : rule_paths) {
    auto found = members.find(path.lexically_normal());
    const auto is_link = [&] {
      return found != members.end() && !found->second.link_target.empty();
    };
    for (int depth = 0; depth < kMaxLinkDepth && is_link(); ++depth)
      found = members.find(found->second.link_target.lexically_normal());
    const std::string name = fmt::format("{}({})", file.path, path.string());
    if (found == members.end() || is_link()) {
      config.warn("rules", name + " is a link to no file of the archive");
    } else if (loaded_members.insert(&found->second).second) {
      files.push_back({name, std::move(found->second.content)});
    }
  }
  return files;
}

}  // namespace chainkeeper::ids

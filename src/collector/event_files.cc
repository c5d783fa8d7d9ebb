#include "collector/event_files.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

// The names of one kind of numbered files.
struct FileNames {
  std::string_view prefix;
  std::string_view suffix;

  std::string format_name(std::uint32_t number) const {
    return fmt::format("{}{:08}{}", prefix, number, suffix);
  }

  // Returns 0 for a name with another prefix.
  std::uint32_t parse_number(std::string_view name) const {
    std::uint32_t number = 0;
    if (name.starts_with(prefix)) {
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    }
    return number;
  }

  void add_files(const std::filesystem::path& directory,
                 std::map<std::uint32_t, std::filesystem::path>& paths) const {
    if (!std::filesystem::is_directory(directory)) {
      throw InputError(fmt::format("{}: no collector has written events here", directory.string()));
    }
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
      const std::string name = path.filename();
      if (!name.ends_with(suffix)) continue;
      if (const std::uint32_t number = parse_number(name); name == format_name(number)) {
        paths[number] = path;
      }
    }
  }
};

constexpr FileNames kPlainFiles{"events-", ".jsonl"};
constexpr FileNames kSealedFiles{"events-", ".jsonl.zst"};
constexpr FileNames kCoverageFiles{"coverage-", ".json"};

// A later kind replaces an earlier one of the same number.
std::map<std::uint32_t, std::filesystem::path> find_numbered_files(
    const std::filesystem::path& directory, std::initializer_list<FileNames> kinds) {
  std::map<std::uint32_t, std::filesystem::path> paths;
  for (const FileNames& names : kinds) names.add_files(directory, paths);
  return paths;
}

std::vector<std::filesystem::path> list_numbered_files(const std::filesystem::path& directory,
                                                       std::initializer_list<FileNames> kinds) {
  std::vector<std::filesystem::path> paths;
  for (auto& [number, path] : find_numbered_files(directory, kinds)) {
    paths.push_back(std::move(path));
  }
  return paths;
}

}  // namespace

std::filesystem::path get_plain_path(const std::filesystem::path& directory, std::uint32_t number) {
  return directory / kPlainFiles.format_name(number);
}

std::uint32_t get_file_number(const std::filesystem::path& event_path) {
  return kPlainFiles.parse_number(event_path.filename().string());
}

bool is_sealed_path(const std::filesystem::path& event_path) {
  return event_path.native().ends_with(kSealedFiles.suffix);
}

std::filesystem::path get_sealed_path(const std::filesystem::path& event_path) {
  return event_path.parent_path() / kSealedFiles.format_name(get_file_number(event_path));
}

std::filesystem::path get_coverage_path(const std::filesystem::path& event_path) {
  return event_path.parent_path() / kCoverageFiles.format_name(get_file_number(event_path));
}

// Sealing creates one name before it removes the other, so two passes in this order miss no file.
std::vector<std::filesystem::path> list_event_files(const std::filesystem::path& directory) {
  return list_numbered_files(directory, {kPlainFiles, kSealedFiles});
}

std::vector<std::filesystem::path> list_coverage_files(const std::filesystem::path& directory) {
  return list_numbered_files(directory, {kCoverageFiles});
}

std::uint32_t find_last_file_number(const std::filesystem::path& directory) {
  const auto paths = find_numbered_files(directory, {kPlainFiles, kCoverageFiles, kSealedFiles});
  return paths.empty() ? 0 : paths.rbegin()->first;
}

std::vector<std::filesystem::path> add_copy_directories(
    const std::vector<std::filesystem::path>& directories) {
  std::vector<std::filesystem::path> all;
  for (const std::filesystem::path& directory : directories) {
    all.push_back(directory);
    if (!is_directory(directory / kCopiesDirectory)) continue;
    std::set<std::filesystem::path> copies;
    for (const auto& entry : std::filesystem::directory_iterator(directory / kCopiesDirectory)) {
      if (entry.is_directory()) copies.insert(entry.path());
    }
    all.insert(all.end(), copies.begin(), copies.end());
  }
  return all;
}

void read_unless_removed(const std::filesystem::path& path,
                         const std::function<void(const std::filesystem::path&)>& read) {
  try {
    read(path);
  } catch (const std::exception&) {
    if (exists(symlink_status(path))) throw;
    if (get_file_number(path) != 0 && !is_sealed_path(path)) {
      read_unless_removed(get_sealed_path(path), read);
    }
  }
}

}  // namespace chainkeeper

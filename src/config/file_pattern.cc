#include "config/file_pattern.h"

#include <fnmatch.h>
#include <glob.h>

#include <cerrno>
#include <memory>
#include <span>
#include <string_view>
#include <system_error>

#include <fmt/core.h>

namespace chainkeeper {
namespace {

constexpr std::string_view kWildcards = "*?[";

std::string escape_wildcards(std::string_view path) {
  std::string escaped;
  for (const char character : path) {
    if (character == '\\' || kWildcards.find(character) != std::string_view::npos) escaped += '\\';
    escaped += character;
  }
  return escaped;
}

// An unreadable directory may hold files that match.
int is_fatal_glob_error(const char* /*path*/, int error) {
  return static_cast<int>(error != ENOENT && error != ENOTDIR);
}

}  // namespace

std::vector<std::string> expand_file_pattern(const std::filesystem::path& directory,
                                             const std::string& pattern) {
  std::error_code error;
  if (pattern.find_first_of(kWildcards) == std::string::npos ||
      std::filesystem::exists(directory / pattern, error)) {
    return {pattern};
  }
  const std::string prefix = pattern.starts_with('/') ? "" : (directory / "").string();
  glob_t matches{};
  const std::unique_ptr<glob_t, decltype(&globfree)> owner(&matches, globfree);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only the expansion of "~" is, and it is off.
  const int status =
      glob((escape_wildcards(prefix) + pattern).c_str(), GLOB_MARK, is_fatal_glob_error, &matches);
  if (status != 0 && status != GLOB_NOMATCH) {
    throw InputError(fmt::format("cannot list a directory of {}{}", prefix, pattern));
  }
  std::vector<std::string> paths;
  for (const std::string_view path : std::span(matches.gl_pathv, matches.gl_pathc)) {
    if (!path.ends_with('/')) paths.emplace_back(path.substr(prefix.size()));
  }
  if (paths.empty()) throw InputError(fmt::format("no file matches {}{}", prefix, pattern));
  return paths;
}

std::vector<ConfigFile> select_files(const std::map<std::string, std::string>& contents,
                                     const std::string& pattern) {
  if (const auto file = contents.find(pattern); file != contents.end()) {
    return {{file->first, file->second}};
  }
  std::vector<ConfigFile> files;
  for (const auto& [path, content] : contents) {
    if (fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_PERIOD) == 0) {
      files.push_back({path, content});
    }
  }
  if (files.empty()) {
    throw InputError(fmt::format("the configuration does not include the file {}", pattern));
  }
  return files;
}

}  // namespace chainkeeper

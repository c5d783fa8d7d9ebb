#include "launcher/descriptor_path.h"

#include <fcntl.h>

#include <mutex>
#include <vector>

#include <fmt/core.h>

#include "net/file_descriptor.h"

namespace chainkeeper {

std::filesystem::path open_descriptor_path(const std::filesystem::path& directory) {
  static std::mutex mutex;
  static std::vector<std::filesystem::path> open_paths;
  const std::scoped_lock lock(mutex);
  for (const std::filesystem::path& path : open_paths) {
    if (std::filesystem::equivalent(path, directory)) return path;
  }
  const int descriptor = check_system_call(open(directory.c_str(), O_PATH | O_DIRECTORY),
                                           "cannot open " + directory.string());
  return open_paths.emplace_back(fmt::format("/proc/self/fd/{}", descriptor));
}

std::filesystem::path resolve_path(const std::filesystem::path& path) {
  const std::filesystem::path absolute = std::filesystem::absolute(path);
  std::error_code error;  // The first use of the path reports it.
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(absolute, error);
  return error ? absolute : resolved;
}

}  // namespace chainkeeper

#include "launcher/kept_programs.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>

#include <charconv>

#include "net/durable_file.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

// The running one, the next, and those of a rollback.
constexpr std::size_t kMaxKeptProgramCount = 4;

// With std::filesystem::copy_file, a child that another thread starts would inherit the descriptor.
// A file that is open for writing cannot be executed (ETXTBSY).
void copy_running_program(const std::filesystem::path& path, const std::string& description) {
  constexpr std::size_t kCopyChunkBytes = std::size_t{1} << 30U;
  const FileDescriptor source(
      check_system_call(open("/proc/self/exe", O_RDONLY | O_CLOEXEC), description));
  const FileDescriptor target(check_system_call(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0700), description));
  while (check_system_call(sendfile(target.get(), source.get(), nullptr, kCopyChunkBytes),
                           description) > 0) {
  }
  std::filesystem::permissions(path, std::filesystem::status("/proc/self/exe").permissions());
  check_system_call(fdatasync(target.get()), description);
}

}  // namespace

// A hard link would change with a `cp` over the installed file.
void keep_running_program(const std::filesystem::path& directory, BuildId build) {
  std::filesystem::create_directories(directory);
  const std::string description = "cannot keep the program in " + directory.string();
  const FileDescriptor lock(
      check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), description));
  check_system_call(flock(lock.get(), LOCK_EX), description);
  const std::filesystem::path path = directory / to_string(build);
  if (!std::filesystem::exists(path)) {
    const std::filesystem::path partial = directory / "partial";
    std::filesystem::remove(partial);
    copy_running_program(partial, description);
    std::filesystem::rename(partial, path);
    sync_directory(directory);
  }
  std::filesystem::last_write_time(path, std::filesystem::file_time_type::clock::now());
  std::vector<std::filesystem::path> paths;
  for (const BuildId kept : list_kept_programs(directory)) {
    paths.push_back(directory / to_string(kept));
  }
  std::ranges::sort(paths, std::greater(),
                    [](const auto& file) { return std::filesystem::last_write_time(file); });
  for (; paths.size() > kMaxKeptProgramCount; paths.pop_back()) {
    std::filesystem::remove(paths.back());
  }
}

std::set<BuildId> list_kept_programs(const std::filesystem::path& directory) {
  std::set<BuildId> builds;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory, error), end; file != end;
       file.increment(error)) {
    const std::string name = file->path().filename();
    std::uint64_t build = 0;
    std::from_chars(name.data(), name.data() + name.size(), build, 16);
    if (name == to_string(BuildId{build})) builds.insert(BuildId{build});
  }
  return builds;
}

}  // namespace chainkeeper

#include "net/secret_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

std::string read_secret_file(const std::filesystem::path& path, std::string_view description) {
  const auto make_error = [&](std::string_view cause) {
    return InputError(fmt::format("{} {}: {}", description, path.string(), cause));
  };
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || fstat(file.get(), &status) != 0) {
    throw make_error(std::generic_category().message(errno));
  }
  if ((status.st_mode & S_IRWXO) != 0) {
    throw make_error("other users can access it; run chmod o= on it");
  }
  std::string text(4096, '\0');
  const ssize_t byte_count = read(file.get(), text.data(), text.size());
  if (byte_count < 0) throw make_error(std::generic_category().message(errno));
  text.resize(byte_count);
  return text.substr(text.starts_with("\xef\xbb\xbf") ? 3 : 0);
}

}  // namespace chainkeeper

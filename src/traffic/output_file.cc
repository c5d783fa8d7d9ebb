#include "traffic/output_file.h"

#include <system_error>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{256} << 10U;

[[noreturn]] void throw_creation_error(const std::filesystem::path& path, std::error_code error) {
  throw InputError(fmt::format("{}: cannot create: {}", path.string(), error.message()));
}

}  // namespace

OutputFile::OutputFile(const std::filesystem::path& path)
    : path_(path),
      buffer_(std::make_unique_for_overwrite<char[]>(kBufferBytes)),
      file_(std::fopen(path.c_str(), "we"), std::fclose) {
  if (!file_) throw_creation_error(path, {errno, std::generic_category()});
  std::setvbuf(file_.get(), buffer_.get(), _IOFBF, kBufferBytes);
}

void OutputFile::flush() {
  if (std::fflush(file_.get()) != 0 || std::ferror(file_.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), path_.string() + ": cannot write");
  }
}

void create_output_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) throw_creation_error(path, error);
}

}  // namespace chainkeeper

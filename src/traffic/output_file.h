#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string_view>

namespace chainkeeper {

class OutputFile {
 public:
  // Replaces the file at `path`. Throws InputError if it cannot be created.
  explicit OutputFile(const std::filesystem::path& path);

  void write(std::string_view text) { std::fwrite(text.data(), 1, text.size(), file_.get()); }

  // Throws std::system_error if any write has failed.
  void flush();

  std::FILE* get_stream() const { return file_.get(); }

 private:
  std::filesystem::path path_;
  std::unique_ptr<char[]> buffer_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
};

// Creates the directory `path` and its parents. Throws InputError.
void create_output_directory(const std::filesystem::path& path);

}  // namespace chainkeeper

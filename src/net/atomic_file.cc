#include "net/atomic_file.h"

#include <fstream>

#include "net/file_descriptor.h"

namespace chainkeeper {

void write_file_atomically(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path partial_path = path.string() + ".partial";
  std::ofstream file(partial_path, std::ios::binary);
  file << content;
  file.close();
  check_system_call(file ? 0 : -1, "cannot write " + partial_path.string());
  std::filesystem::rename(partial_path, path);
}

}  // namespace chainkeeper

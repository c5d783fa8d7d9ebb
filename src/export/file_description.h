#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "collector/coverage.h"
#include "collector/event_files.h"
#include "collector/sealed_file.h"

namespace chainkeeper {

struct FileDescription {
  std::string header;
  // A file without coverage has only a first line, or is from commit 8ec9552.
  std::optional<Coverage> coverage;
};

// Takes a plain or a sealed event file. Throws InputError and std::system_error.
inline FileDescription read_file_description(const std::filesystem::path& path) {
  if (is_sealed_path(path)) {
    const SealedFile file(path);
    return {file.get_summary().header, file.get_summary().coverage};
  }
  FileDescription description;
  std::getline(*open_event_stream(path), description.header);
  if (exists(get_coverage_path(path)) || !exists(path))
    description.coverage = read_coverage(get_coverage_path(path));
  return description;
}

}  // namespace chainkeeper

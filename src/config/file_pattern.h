// Expands patterns such as "rules/*.rules", on disk and in a configuration bundle. A file whose
// name equals the pattern is its only match.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper {

// Returns paths that are relative to `directory`, unless `pattern` is absolute. Returns a path
// without wildcards as it is. Throws InputError if a pattern matches no file.
std::vector<std::string> expand_file_pattern(const std::filesystem::path& directory,
                                             const std::string& pattern);

// `contents` is by path. Throws InputError if none matches.
std::vector<ConfigFile> select_files(const std::map<std::string, std::string>& contents,
                                     const std::string& pattern);

}  // namespace chainkeeper

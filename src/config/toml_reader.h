// A ConfigReader for any TOML document.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxTomlBytes = std::size_t{4} << 20U;

// Returns the content of a file, given its path as written in the document. Throws InputError.
using FileLoader = std::function<std::string(const std::string& path)>;

// Usage: TomlDocument document(path, read_text_file(path, kMaxTomlBytes)); read the keys through
// get_root(); then call reject_unknown_keys().
class TomlDocument {
 public:
  // `path` is for messages. `load_file` is required only for ConfigReader::get_files. Throws
  // InputError if `text` is not valid TOML.
  TomlDocument(std::string path, std::string_view text, FileLoader load_file = nullptr);
  ~TomlDocument();

  ConfigReader& get_root();

  // Throws InputError for a key that no getter has read.
  void reject_unknown_keys() const;

  // The messages of ConfigReader::warn, each with its file, line and key.
  const std::vector<std::string>& get_warnings() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace chainkeeper

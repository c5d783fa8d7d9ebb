// A ConfigReader for any TOML document.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxTomlBytes = std::size_t{4} << 20U;

// Returns the files that a path or pattern of the document names. Throws InputError.
using FileLoader = std::function<std::vector<ConfigFile>(const std::string& pattern)>;

// The arguments of ConfigReader::record_item_count, by the key's full name.
using ItemCounts = std::map<std::string, std::uint64_t>;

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
  // The same for ConfigReader::inform.
  const std::vector<std::string>& get_notices() const;

  // Sets the result of ConfigReader::get_chain_plans.
  void set_chain_plans(ChainPlans plans);

  const ItemCounts& get_item_counts() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace chainkeeper

// Typed access to one table of the chain configuration.
#pragma once

#include <cstdint>
#include <map>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

// Invalid user input. The message names the file, the key or frame, and the cause. Commands print
// it and exit with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct ConfigFile {
  std::string path;     // As written in the configuration, with any pattern expanded.
  std::string content;  // Decompressed if it was gzip; no byte-order mark.
};

// The results of FunctionType::list_plans, by the function's name.
using ChainPlans = std::map<std::string, std::vector<std::string>>;

// Each getter returns `fallback` if `key` is absent, and throws InputError if its value has the
// wrong type or range. A key that no getter has read when loading ends is reported as unknown.
class ConfigReader {
 public:
  virtual ~ConfigReader() = default;

  virtual bool has_key(std::string_view key) const = 0;
  virtual std::vector<std::string> get_keys() const = 0;

  virtual bool get_bool(std::string_view key, bool fallback) = 0;
  virtual std::int64_t get_integer(std::string_view key, std::int64_t fallback,
                                   std::int64_t minimum, std::int64_t maximum) = 0;
  // Accepts integers too.
  virtual double get_number(std::string_view key, double fallback, double minimum,
                            double maximum) = 0;
  virtual std::string get_string(std::string_view key, std::string_view fallback) = 0;
  // Returns the index of the value in `choices`. The first choice is the default.
  virtual std::size_t get_choice(std::string_view key,
                                 const std::vector<std::string_view>& choices) = 0;
  // "150ms", "3s", "5m", "2h". The value is at most 365 days.
  virtual Duration get_duration(std::string_view key, Duration fallback) = 0;
  // 1500, "256kB", "1MiB".
  virtual std::uint64_t get_byte_count(std::string_view key, std::uint64_t fallback) = 0;
  // "8kbit/s", "50Mbit/s", "1.5Gbit/s".
  virtual std::uint64_t get_bits_per_second(std::string_view key, std::uint64_t fallback) = 0;

  // The list getters return an empty list if `key` is absent.
  virtual std::vector<std::string> get_strings(std::string_view key) = 0;
  virtual std::vector<Prefix> get_prefixes(std::string_view key) = 0;
  // Reads the listed files, each once. A pattern such as "*.rules" names at least one file, in the
  // order of their paths. Their content travels with the configuration to every node.
  virtual std::vector<ConfigFile> get_files(std::string_view key) = 0;

  // Nested readers belong to this reader. An absent table reads as an empty one.
  virtual ConfigReader& get_table(std::string_view key) = 0;
  virtual std::vector<ConfigReader*> get_tables(std::string_view key) = 0;

  // Returns the plans that the functions of the whole chain define.
  virtual const ChainPlans& get_chain_plans() const = 0;

  // Throws InputError with the file, the line, `key` and `cause`.
  [[noreturn]] virtual void reject(std::string_view key, std::string_view cause) const = 0;
  // Tells the user who loads the configuration about an accepted value.
  virtual void warn(std::string_view key, std::string_view message) = 0;
  // Gives `check` and `init` a consequence of a correct value to print, such as a capacity.
  virtual void inform(std::string_view key, std::string_view message) = 0;
  // States how many items, such as rules, were loaded from `key`. A `reload` that loses over half
  // of them needs `--force`.
  virtual void record_item_count(std::string_view key, std::uint64_t count) = 0;
};

}  // namespace chainkeeper

#include "config/toml_reader.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "config/suggestion.h"
#include "config/units.h"

namespace chainkeeper {
namespace {

// What all readers of one document share.
struct DocumentContext {
  std::string path;
  FileLoader load_file;
  std::vector<std::string> warnings;
  std::vector<std::string> notices;
  ItemCounts item_counts;
  ChainPlans chain_plans;
};

std::string_view describe_type(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "an array";
  if (node.is_string()) return "a string";
  if (node.is_integer()) return "an integer";
  if (node.is_floating_point()) return "a floating-point number";
  return node.is_boolean() ? "a boolean" : "a date or time";
}

// toml++ recurses once per component of a dotted key, and has no limit on their number.
void check_key_depth(const std::string& path, std::string_view text) {
  constexpr std::size_t kMaxPeriodsPerLine = 4000;
  std::size_t line = 1;
  std::size_t period_count = 0;
  for (const char character : text) {
    if (character == '\n') ++line;
    if (character == '\n' || character == ',') period_count = 0;
    if (character == '.' && ++period_count > kMaxPeriodsPerLine) {
      throw InputError(fmt::format("{}:{}: invalid TOML: a key has more than {} components", path,
                                   line, kMaxPeriodsPerLine));
    }
  }
}

toml::table parse_toml(const std::string& path, std::string_view text) {
  check_key_depth(path, text);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: invalid TOML: {}", path, error.source().begin.line,
                                 error.description()));
  }
}

class TableReader final : public ConfigReader {
 public:
  // `key_prefix` is empty for the root, and otherwise the table's dotted path and a period.
  TableReader(DocumentContext& context, const toml::table& table, std::string key_prefix)
      : context_(context), table_(table), key_prefix_(std::move(key_prefix)) {}

  bool has_key(std::string_view key) const override {
    is_read_by_key_.emplace(key, false);
    return table_.contains(key);
  }

  std::vector<std::string> get_keys() const override {
    std::vector<std::string> keys;
    for (const auto& [key, node] : table_) keys.emplace_back(key.str());
    return keys;
  }

  bool get_bool(std::string_view key, bool fallback) override {
    return read_value<bool>(key, "true or false").value_or(fallback);
  }

  std::int64_t get_integer(std::string_view key, std::int64_t fallback, std::int64_t minimum,
                           std::int64_t maximum) override {
    const auto value = read_value<std::int64_t>(key, "an integer");
    return value ? check_range(key, *value, minimum, maximum) : fallback;
  }

  double get_number(std::string_view key, double fallback, double minimum,
                    double maximum) override {
    const auto integer = read_if_integer(key);
    const auto value =
        integer ? static_cast<double>(*integer) : read_value<double>(key, "a number");
    return value ? check_range(key, *value, minimum, maximum) : fallback;
  }

  std::string get_string(std::string_view key, std::string_view fallback) override {
    return read_value<std::string>(key, "a string").value_or(std::string(fallback));
  }

  std::size_t get_choice(std::string_view key,
                         const std::vector<std::string_view>& choices) override {
    const std::string value = get_string(key, choices.front());
    const auto choice = std::ranges::find(choices, value);
    if (choice == choices.end()) {
      reject(key,
             fmt::format("is \"{}\", expected one of \"{}\"", value, fmt::join(choices, "\", \"")));
    }
    return choice - choices.begin();
  }

  Duration get_duration(std::string_view key, Duration fallback) override {
    return read_quantity(key, fallback, "a string such as \"30s\"", parse_duration);
  }

  std::uint64_t get_byte_count(std::string_view key, std::uint64_t fallback) override {
    if (const auto value = read_if_integer(key)) {
      return check_range<std::int64_t>(key, *value, 0, kMaxByteCount);
    }
    return read_quantity(key, fallback, "an integer or a string such as \"256kB\"",
                         parse_byte_count);
  }

  std::uint64_t get_bits_per_second(std::string_view key, std::uint64_t fallback) override {
    return read_quantity(key, fallback, "a string such as \"50Mbit/s\"", parse_bits_per_second);
  }

  std::vector<std::string> get_strings(std::string_view key) override {
    std::vector<std::string> strings;
    for (const toml::node* element :
         read_array(key, toml::node_type::string, "an array of strings, such as [\"a\", \"b\"]")) {
      strings.push_back(element->as_string()->get());
    }
    return strings;
  }

  std::vector<Prefix> get_prefixes(std::string_view key) override {
    std::vector<Prefix> prefixes;
    for (const std::string& text : get_strings(key)) {
      const std::optional<Prefix> prefix = parse_prefix(text);
      if (!prefix) {
        reject(key, fmt::format("\"{}\" is not an IP prefix such as \"100.64.0.0/10\"", text));
      }
      if (parse_address(text.substr(0, text.find('/'))) != prefix->address) {
        warn(key, fmt::format("\"{}\" has host bits, and means {}", text, to_string(*prefix)));
      }
      prefixes.push_back(*prefix);
    }
    return prefixes;
  }

  std::vector<ConfigFile> get_files(std::string_view key) override {
    std::vector<ConfigFile> files;
    for (const std::string& pattern : get_strings(key)) {
      for (ConfigFile& file : convert(key, context_.load_file, pattern)) {
        if (std::ranges::count(files, file.path, &ConfigFile::path) > 0) continue;
        files.push_back(std::move(file));
      }
    }
    return files;
  }

  ConfigReader& get_table(std::string_view key) override {
    static const toml::table empty_table;
    const toml::node* node = read_node(key);
    if (node != nullptr && !node->is_table()) {
      reject_type(key, describe_type(*node), fmt::format("a [{}] table", key));
    }
    return get_child(node != nullptr ? *node->as_table() : empty_table, std::string(key));
  }

  std::vector<ConfigReader*> get_tables(std::string_view key) override {
    std::vector<ConfigReader*> readers;
    for (const toml::node* element :
         read_array(key, toml::node_type::table, fmt::format("[[{}]] tables", key))) {
      readers.push_back(
          &get_child(*element->as_table(), fmt::format("{}[{}]", key, readers.size())));
    }
    return readers;
  }

  [[noreturn]] void reject(std::string_view key, std::string_view cause) const override {
    std::string message = format_message(key, cause);
    // A required key is often absent because it is misspelled.
    if (!table_.contains(key)) {
      if (const auto similar_key = find_similar_word(key, get_unread_keys())) {
        message += fmt::format(" (line {} has the similar key \"{}\")", get_line(*similar_key),
                               *similar_key);
      }
    }
    throw InputError(message);
  }

  void warn(std::string_view key, std::string_view message) override {
    context_.warnings.push_back(format_message(key, message));
  }

  void inform(std::string_view key, std::string_view message) override {
    context_.notices.push_back(format_message(key, message));
  }

  const ChainPlans& get_chain_plans() const override { return context_.chain_plans; }

  void record_item_count(std::string_view key, std::uint64_t count) override {
    context_.item_counts[key_prefix_ + std::string(key)] = count;
  }

  void reject_unknown_keys() const {
    const std::vector<std::string> unread_keys = get_unread_keys();
    if (!unread_keys.empty()) {
      reject_unknown_key(std::ranges::min(
          unread_keys, {}, [this](const std::string& key) { return get_line(key); }));
    }
    for (const auto& [name, child] : children_) child->reject_unknown_keys();
  }

 private:
  const toml::node* read_node(std::string_view key) {
    is_read_by_key_[std::string(key)] = true;
    return table_.get(key);
  }

  template <typename T>
  std::optional<T> read_value(std::string_view key, std::string_view expected) {
    const toml::node* node = read_node(key);
    if (node == nullptr) return std::nullopt;
    if (!node->is<T>()) reject_type(key, describe_type(*node), expected);
    return node->as<T>()->get();
  }

  std::optional<std::int64_t> read_if_integer(std::string_view key) {
    const toml::node* node = read_node(key);
    return node != nullptr ? node->value_exact<std::int64_t>() : std::nullopt;
  }

  template <typename T>
  T read_quantity(std::string_view key, T fallback, std::string_view expected,
                  T (*parse)(std::string_view)) {
    const auto text = read_value<std::string>(key, expected);
    return text ? convert(key, parse, *text) : fallback;
  }

  std::vector<const toml::node*> read_array(std::string_view key, toml::node_type element_type,
                                            std::string_view expected) {
    const toml::node* node = read_node(key);
    if (node == nullptr) return {};
    if (!node->is_array()) reject_type(key, describe_type(*node), expected);
    std::vector<const toml::node*> elements;
    for (const toml::node& element : *node->as_array()) {
      if (element.type() != element_type) {
        reject_type(key, fmt::format("an array with {}", describe_type(element)), expected);
      }
      elements.push_back(&element);
    }
    return elements;
  }

  // Returns converter(text), and adds the location of `key` to an InputError from it.
  template <typename Converter>
  std::invoke_result_t<Converter, std::string> convert(std::string_view key,
                                                       const Converter& converter,
                                                       const std::string& text) const {
    try {
      return converter(text);
    } catch (const InputError& error) {
      reject(key, error.what());
    }
  }

  template <typename T>
  T check_range(std::string_view key, T value, T minimum, T maximum) const {
    if (value >= minimum && value <= maximum) return value;  // False for NaN.
    reject(key, fmt::format("is {}, expected {} to {}", value, minimum, maximum));
  }

  [[noreturn]] void reject_type(std::string_view key, std::string_view actual,
                                std::string_view expected) const {
    reject(key, fmt::format("is {}, expected {}", actual, expected));
  }

  [[noreturn]] void reject_unknown_key(const std::string& key) const {
    std::vector<std::string> known_keys;
    for (const auto& [known_key, is_read] : is_read_by_key_) {
      if (known_key != key) known_keys.push_back(known_key);
    }
    if (const auto similar_key = find_similar_word(key, known_keys)) {
      reject(key, fmt::format("unknown key; did you mean \"{}\"?", *similar_key));
    }
    reject(key, fmt::format("unknown key; the keys here are {}", fmt::join(known_keys, ", ")));
  }

  TableReader& get_child(const toml::table& table, const std::string& name) {
    std::unique_ptr<TableReader>& child = children_[name];
    if (!child) child = std::make_unique<TableReader>(context_, table, key_prefix_ + name + ".");
    return *child;
  }

  std::vector<std::string> get_unread_keys() const {
    std::vector<std::string> keys = get_keys();
    std::erase_if(keys, [this](const std::string& key) {
      const auto entry = is_read_by_key_.find(key);
      return entry != is_read_by_key_.end() && entry->second;
    });
    return keys;
  }

  // Returns the line of `key`, else that of its table, else 0.
  std::uint32_t get_line(std::string_view key) const {
    if (const toml::node* node = table_.get(key)) return node->source().begin.line;
    return key_prefix_.empty() ? 0 : table_.source().begin.line;
  }

  std::string format_message(std::string_view key, std::string_view message) const {
    const std::uint32_t line = get_line(key);
    return fmt::format("{}{}: {}{}: {}", context_.path, line != 0 ? fmt::format(":{}", line) : "",
                       key_prefix_, key, message);
  }

  DocumentContext& context_;
  const toml::table& table_;
  std::string key_prefix_;
  // Every key that the caller asked about, present or not: the candidates for a suggestion.
  mutable std::map<std::string, bool> is_read_by_key_;
  std::map<std::string, std::unique_ptr<TableReader>> children_;
};

}  // namespace

struct TomlDocument::State {
  State(DocumentContext document_context, std::string_view text)
      : context(std::move(document_context)),
        table(parse_toml(context.path, text)),
        root(context, table, "") {}

  DocumentContext context;
  toml::table table;
  TableReader root;
};

TomlDocument::TomlDocument(std::string path, std::string_view text, FileLoader load_file)
    : state_(
          std::make_unique<State>(DocumentContext{std::move(path), std::move(load_file)}, text)) {}

TomlDocument::~TomlDocument() = default;

ConfigReader& TomlDocument::get_root() { return state_->root; }

void TomlDocument::reject_unknown_keys() const { state_->root.reject_unknown_keys(); }

const std::vector<std::string>& TomlDocument::get_warnings() const {
  return state_->context.warnings;
}

const std::vector<std::string>& TomlDocument::get_notices() const {
  return state_->context.notices;
}

void TomlDocument::set_chain_plans(ChainPlans plans) {
  state_->context.chain_plans = std::move(plans);
}

const ItemCounts& TomlDocument::get_item_counts() const { return state_->context.item_counts; }

}  // namespace chainkeeper

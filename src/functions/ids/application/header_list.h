// The header fields of an HTTP message or a MIME entity.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace chainkeeper::ids {

class HeaderList {
 public:
  struct Field {
    std::string_view name;
    std::string_view value;
    std::string* joined_value = nullptr;  // Holds `value` if that comes from several lines.
  };

  // Reads the lines of `text` up to an empty one, and returns the bytes after that. Folded lines
  // are joined with a space, and the values of a repeated name with ", " (RFC 9110 section 5.3).
  std::string_view parse_fields(std::string_view text);

  const std::vector<Field>& get_fields() const { return fields_; }

  // Ignores the case of `name`.
  std::optional<std::string_view> find_value(std::string_view name) const;

 private:
  void extend_value(Field& field, std::string_view separator, std::string_view text);

  std::vector<Field> fields_;
  std::deque<std::string> joined_values_;
};

// Returns what it may cost to parse `text` as header fields, or as the parts of a MIME entity.
std::int64_t count_mime_steps(std::string_view text);

// Returns the parameter `name` of a value such as `form-data; filename="a.txt"`, without quotes.
std::optional<std::string_view> find_header_parameter(std::string_view value,
                                                      std::string_view name);

}  // namespace chainkeeper::ids

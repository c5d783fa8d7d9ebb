// A parsed message, whose buffers are computed when a rule first needs them.
#pragma once

#include <array>
#include <bitset>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "buffers.h"
#include "file_magic.h"
#include "protocol_text.h"
#include "protocols.h"

namespace chainkeeper::ids {

// One object serves one message after another, and keeps its memory.
class Transaction {
 public:
  explicit Transaction(Application application) : application_(application) {}
  virtual ~Transaction() = default;

  Application get_application() const { return application_; }

  // Returns no value if the message lacks the buffer. The views are valid until the next message.
  std::span<const std::string_view> get_values(Buffer buffer) {
    const auto index = static_cast<std::size_t>(buffer);
    Values& values = values_[index];
    if (!is_computed_[index]) {
      is_computed_[index] = true;
      values.views.clear();
      values.text.clear();
      buffer == Buffer::kFileMagic ? describe_files(values) : compute_values(buffer, values);
    }
    return values.views;
  }

  bool has_computed(Buffer buffer) const { return is_computed_[static_cast<std::size_t>(buffer)]; }

  // Returns the first value, or no bytes.
  std::string_view get_value(Buffer buffer) {
    const auto values = get_values(buffer);
    return values.empty() ? std::string_view() : values.front();
  }

  // Appends the fields that an alert reports (alert_details.h).
  virtual void add_details(std::string& details) = 0;

 protected:
  struct Values {
    std::vector<std::string_view> views;
    std::string text;  // Holds the bytes that are not in the message itself.

    void add_view(std::string_view view) { views.push_back(view); }
    void add_text() { views.emplace_back(text); }
    void add_text_lines() {
      for (std::string_view lines = text; !lines.empty();) add_view(take_line(lines));
    }
  };

  void clear_values() { is_computed_.reset(); }
  void clear_values(Buffer buffer) { is_computed_[static_cast<std::size_t>(buffer)] = false; }

 private:
  virtual void compute_values(Buffer buffer, Values& values) = 0;

  void describe_files(Values& values) {
    for (const std::string_view data : get_values(Buffer::kFileData)) {
      append_file_description(data, values.text);
      values.text += '\n';
    }
    values.add_text_lines();
  }

  Application application_;
  std::bitset<kBufferCount> is_computed_;
  std::array<Values, kBufferCount> values_;
};

}  // namespace chainkeeper::ids

// A message whose parser has already found all of its buffers.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "alert_details.h"
#include "transaction.h"

namespace chainkeeper::ids {

class ListedTransaction : public Transaction {
 public:
  using Transaction::Transaction;

  void start_message(std::string_view payload) {
    clear_values();
    entries_.assign({{Buffer::kPayload, payload}});
  }

  // Alerts report `value` as `detail`.
  void add_value(Buffer buffer, std::string_view value, std::optional<Detail> detail = {}) {
    entries_.push_back({buffer, value, detail});
  }

  void add_details(std::string& details) override {
    for (const Entry& entry : entries_) {
      if (entry.detail && find_detail(details, *entry.detail).empty()) {
        add_detail(details, *entry.detail, entry.value);
      }
    }
  }

 private:
  struct Entry {
    Buffer buffer = Buffer::kPayload;
    std::string_view value;
    std::optional<Detail> detail;
  };

  void compute_values(Buffer buffer, Values& values) override {
    for (const Entry& entry : entries_) {
      if (entry.buffer == buffer) values.add_view(entry.value);
    }
  }

  std::vector<Entry> entries_;
};

}  // namespace chainkeeper::ids

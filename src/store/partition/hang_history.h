#pragma once

#include <algorithm>
#include <vector>

#include "protocol/data_messages.h"

namespace chainkeeper {

// The last HangNotice of each instance that has hung or crashed in a batch of one partition. Every
// replica keeps them, so that a new leader does not give that batch to further instances.
class HangHistory {
 public:
  struct Entry {
    NodeId instance;
    HangNotice notice;
    MonotonicTime time;
  };

  void add_entry(const Entry& entry) {
    std::erase_if(entries_, [&](const Entry& other) { return other.instance == entry.instance; });
    if (entries_.size() == kMaxEntryCount) entries_.erase(entries_.begin());
    entries_.push_back(entry);
  }

  const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  static constexpr std::size_t kMaxEntryCount = 16;

  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace chainkeeper

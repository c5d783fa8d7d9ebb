#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/shared_bytes.h"

namespace chainkeeper {

// The committed events of a partition, one entry per batch that has any. An aggregate, so that
// snapshots can encode it.
struct EventLog {
  // Acknowledged entries are kept up to this size, for readers that do not acknowledge.
  static constexpr std::uint64_t kMaxAcknowledgedBytes = std::uint64_t{1} << 20U;
  // Beyond this size the partition stamps no packets, because an event is never discarded unread.
  static constexpr std::uint64_t kMaxUnacknowledgedBytes = std::uint64_t{64} << 20U;
  static constexpr std::uint64_t kEntryOverheadBytes = 48;

  std::uint64_t first_index = 0;
  std::uint64_t acknowledged_index = 0;
  std::uint64_t acknowledged_byte_count = 0;
  std::uint64_t unacknowledged_byte_count = 0;
  std::deque<SharedBytes> entries;

  std::uint64_t get_end_index() const { return first_index + entries.size(); }
  bool is_full() const { return unacknowledged_byte_count >= kMaxUnacknowledgedBytes; }

  void append(SharedBytes entry) {
    unacknowledged_byte_count += entry.size() + kEntryOverheadBytes;
    entries.push_back(std::move(entry));
  }

  void acknowledge(std::uint64_t index) {
    for (; acknowledged_index < std::min(index, get_end_index()); ++acknowledged_index) {
      const std::size_t byte_count =
          entries[acknowledged_index - first_index].size() + kEntryOverheadBytes;
      unacknowledged_byte_count -= byte_count;
      acknowledged_byte_count += byte_count;
    }
    for (; acknowledged_byte_count > kMaxAcknowledgedBytes; ++first_index) {
      acknowledged_byte_count -= entries.front().size() + kEntryOverheadBytes;
      entries.pop_front();
    }
  }
};

}  // namespace chainkeeper

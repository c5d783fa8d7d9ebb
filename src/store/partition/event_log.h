#pragma once

#include <cstdint>
#include <deque>

#include "protocol/event_messages.h"

namespace chainkeeper {

struct LoggedBatch {
  static constexpr std::uint64_t kOverheadBytes = 64;

  EventPosition position;
  SharedBytes events;

  std::uint64_t count_bytes() const { return events.size() + kOverheadBytes; }
};

// The committed events of a partition. An aggregate, so that snapshots can encode it.
struct EventLog {
  // Acknowledged batches are kept up to this size, for readers that do not acknowledge.
  static constexpr std::uint64_t kMaxAcknowledgedBytes = std::uint64_t{1} << 20U;
  // Beyond this size the partition stamps no packets, because an event is never discarded unread.
  static constexpr std::uint64_t kMaxUnacknowledgedBytes = std::uint64_t{64} << 20U;

  EventPosition start;  // `batches` has every batch with events after this position.
  EventPosition acknowledged;
  CollectorId collector = 0;  // The active one; 0 until there has been one.
  std::uint64_t acknowledged_byte_count = 0;
  std::uint64_t unacknowledged_byte_count = 0;
  std::deque<LoggedBatch> batches;

  bool is_full() const { return unacknowledged_byte_count >= kMaxUnacknowledgedBytes; }

  void append(LoggedBatch batch);
  void acknowledge(const EventPosition& position);
};

}  // namespace chainkeeper

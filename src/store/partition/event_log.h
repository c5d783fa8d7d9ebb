#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "protocol/event_messages.h"
#include "runtime/event.h"

namespace chainkeeper {

struct LoggedBatch {
  static constexpr std::uint64_t kOverheadBytes = 64;

  EventPosition position;
  SharedBytes events;
  std::uint64_t record_byte_count = 0;  // With the overhead, if the batch has a record.

  std::uint64_t count_bytes() const { return events.size() + kOverheadBytes; }
};

// The committed events of a partition. An aggregate, so that snapshots can encode it.
struct EventLog {
  // Acknowledged batches are kept up to this size, for readers that nothing waits for.
  static constexpr std::uint64_t kMaxAcknowledgedBytes = std::uint64_t{1} << 20U;
  // With this much unacknowledged, new events are counted and discarded. The verifier's entries and
  // the notices of the counts continue a little longer.
  static constexpr std::uint64_t kMaxBytesForEvents = std::uint64_t{64} << 20U;
  static constexpr std::uint64_t kMaxBytesForNotices = std::uint64_t{72} << 20U;
  // A record is never discarded unread, so with this much of them the partition stops stamping.
  static constexpr std::uint64_t kMaxRecordBytes = std::uint64_t{64} << 20U;

  EventPosition start;  // `batches` has every batch with events after this position.
  EventPosition acknowledged;
  EventPosition last_event;  // The last batch with more than entries for the verifier.
  std::vector<RegisteredCollector> collectors;  // Empty until there has been one.
  std::uint64_t acknowledged_byte_count = 0;
  std::uint64_t unacknowledged_byte_count = 0;
  std::uint64_t unacknowledged_record_byte_count = 0;
  std::uint64_t discarded_event_count = 0;
  // The discarded events that no notice has reported yet, by function and phase.
  std::map<std::pair<std::uint8_t, Phase>, std::uint64_t> unreported_counts;
  std::deque<LoggedBatch> batches;

  bool is_full() const { return unacknowledged_record_byte_count >= kMaxRecordBytes; }

  // Adds a committed batch. `events` has those of the store, which count as records, and
  // `function_events` has those of each function, and may have further entries for the verifier.
  void append(std::uint32_t partition, const EventPosition& position, ByteWriter events,
              std::span<const ByteView> function_events);
  // Removes the batches after `position`, which are unacknowledged, and appends their events to
  // `events`.
  void withdraw_batches(const EventPosition& position, ByteWriter& events);
  void acknowledge(const EventPosition& position);
};

}  // namespace chainkeeper

#include "store/partition/event_log.h"

#include <algorithm>

#include "base/invariant.h"

namespace chainkeeper {
namespace {

// Has the encoding of a FunctionEvent.
struct FunctionEventView {
  std::uint8_t function_id = 0;
  Phase phase = Phase::kProcess;
  ByteView json;
  EventKind kind = EventKind::kEvent;
  std::uint64_t count = 0;
};

// Calls `visit(event, encoded)` for each FunctionEvent of one result, and returns the SharedOrder
// entries that follow them. Applying a committed entry must not fail, so damaged bytes are left
// out.
template <typename Visitor>
ByteView visit_function_events(ByteView events, Visitor visit) {
  static_assert(std::is_same_v<std::variant_alternative_t<0, LoggedEvent>, FunctionEvent>);
  try {
    while (!events.empty() && events[0] == 0) {
      ByteReader reader(events.subspan(1));
      const auto event = decode<FunctionEventView>(reader);
      visit(event, events.first(events.size() - reader.get_remaining().size()));
      events = reader.get_remaining();
    }
  } catch (const DecodeError&) {
    return {};
  }
  return events;
}

}  // namespace

void EventLog::append(std::uint32_t partition, const EventPosition& position, ByteWriter events,
                      std::span<const ByteView> function_events) {
  CHECK_INVARIANT(position > acknowledged, "batch {} is committed, but {} is acknowledged",
                  position.batch, acknowledged.batch);
  if (start.time == Time{}) start.time = position.time;
  const bool keeps_events = unacknowledged_byte_count < kMaxBytesForEvents;
  const bool keeps_notices = unacknowledged_byte_count < kMaxBytesForNotices;
  std::uint64_t record_byte_count = events.size();
  const auto write_notices = [&] {
    if (!keeps_notices || unreported_counts.empty()) return;
    for (const auto& [source, count] : std::exchange(unreported_counts, {})) {
      encode(events, LoggedEvent{DiscardNotice{source.first, source.second, count, position.time,
                                               partition, position.next_sequence}});
    }
  };
  const auto add_event = [&](const FunctionEventView& event, ByteView encoded) {
    const bool is_notice = event.kind == EventKind::kDiscardNotice;
    const bool is_record = !is_notice && event.kind != EventKind::kEvent;
    if (is_record) record_byte_count += encoded.size();
    if (is_notice) discarded_event_count += event.count;
    if (is_record || keeps_events) return events.write_bytes(encoded);
    if (!is_notice) ++discarded_event_count;
    unreported_counts[{event.function_id, event.phase}] += is_notice ? event.count : 1;
  };

  write_notices();
  std::size_t byte_count = events.size();
  for (const ByteView bytes : function_events) byte_count += bytes.size();
  if (keeps_events) events.reserve(byte_count);
  std::size_t verifier_byte_count = 0;
  for (const ByteView bytes : function_events) {
    const ByteView orders = visit_function_events(bytes, add_event);
    if (!keeps_notices) continue;
    events.write_bytes(orders);
    verifier_byte_count += orders.size();
  }
  write_notices();
  if (events.empty()) return;
  if (events.size() > verifier_byte_count) last_event = position;

  const bool is_exact = events.size() == events.capacity();
  batches.push_back({position,
                     is_exact ? events.release() : SharedBytes::copy_from(events.get_view()),
                     record_byte_count == 0 ? 0 : record_byte_count + LoggedBatch::kOverheadBytes});
  unacknowledged_byte_count += batches.back().count_bytes();
  unacknowledged_record_byte_count += batches.back().record_byte_count;
}

void EventLog::withdraw_batches(const EventPosition& position, ByteWriter& events) {
  const auto first = std::ranges::upper_bound(batches, position, {}, &LoggedBatch::position);
  for (auto batch = first; batch != batches.end(); ++batch) {
    events.write_bytes(batch->events.get_view());
    unacknowledged_byte_count -= batch->count_bytes();
    unacknowledged_record_byte_count -= batch->record_byte_count;
  }
  batches.erase(first, batches.end());
}

void EventLog::acknowledge(const EventPosition& position) {
  for (auto batch = std::ranges::upper_bound(batches, acknowledged, {}, &LoggedBatch::position);
       batch != batches.end() && batch->position <= position; ++batch) {
    unacknowledged_byte_count -= batch->count_bytes();
    unacknowledged_record_byte_count -= batch->record_byte_count;
    acknowledged_byte_count += batch->count_bytes();
  }
  acknowledged = std::max(acknowledged, position);
  for (; acknowledged_byte_count > kMaxAcknowledgedBytes; batches.pop_front()) {
    acknowledged_byte_count -= batches.front().count_bytes();
    start = batches.front().position;
  }
}

}  // namespace chainkeeper

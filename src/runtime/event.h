// The entries of a partition's event log.
#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "base/codec.h"
#include "chainkeeper/progress.h"
#include "chainkeeper/table.h"
#include "config/chain_config.h"
#include "runtime/store_notice.h"

namespace chainkeeper {

// The event_type with which the store reports that the stamps from `sequence` on were lost.
inline constexpr std::string_view kPartitionRecoveredEvent = "partition_recovered";

// The event_type that reports an exception of a function.
inline constexpr std::string_view kFunctionErrorEvent = "function_error";

// The event_type with which the store reports that a reload has added or removed functions.
inline constexpr std::string_view kChainChangedEvent = "chain_changed";

// The event_type with which the store reports that a segment runs on another build from `sequence`
// on.
inline constexpr std::string_view kBuildChangedEvent = "build_changed";

// The event_type with which the store reports that stamp time and the hosts' wall clocks differ by
// more than kMaxClockOffset, or by kMaxClockLag if it is behind, since that adds to an unreported
// delay. It is repeated at least every kClockOffsetInterval.
inline constexpr std::string_view kClockOffsetEvent = "clock_offset";
inline constexpr Duration kMaxClockOffset = std::chrono::milliseconds(50);
inline constexpr Duration kMaxClockLag = std::chrono::milliseconds(5);
inline constexpr Duration kClockOffsetInterval = std::chrono::seconds(10);

// The event_type with which protocol 6 reported that the next batches only ran overdue timers, and
// had times in the past. Only archives have it.
inline constexpr std::string_view kTimerBacklogEvent = "timer_backlog";

// The event_type with which the store reports that packets may have left more than
// kMaxUnreportedDelay after their stamps. While that lasts, it is repeated at most
// kDelayReportInterval after its `until`.
inline constexpr std::string_view kPacketsDelayedEvent = "packets_delayed";
inline constexpr Duration kMaxUnreportedDelay = std::chrono::milliseconds(50);
inline constexpr Duration kDelayReportInterval = std::chrono::milliseconds(100);

// The type of the function whose records a port look-up reads.
inline constexpr std::string_view kLeaseFunctionType = "nat";

// Starts the field that the events of a deferred timer have with a live clock.
inline constexpr std::string_view kTimerDeadlineKey = R"("timer_deadline":)";

// Returns one EVE object. `fields` is an object or null.
std::string format_event(Time time, std::string_view event_type, std::uint32_t partition,
                         std::uint64_t sequence, const Json& fields);

enum class EventKind : std::uint8_t {
  kEvent,          // Gives way if a batch's result or the partition's log is full.
  kRecord,         // Never discarded.
  kDiscardNotice,  // Stands for `count` discarded events.
  kRefusalNotice,  // ResultLimiter refused the packets among `count` stamps from its sequence on.
};

// Events of one partition, function and phase are in stamp order.
struct FunctionEvent {
  std::uint8_t function_id = 0;
  Phase phase = Phase::kProcess;
  std::string json;  // One complete EVE object, without a newline.
  EventKind kind = EventKind::kEvent;
  std::uint64_t count = 0;
};

// Stands for `count` discarded events. Replicas log it as a value, like a StoreNotice.
struct DiscardNotice {
  std::uint8_t function_id = 0;
  Phase phase = Phase::kProcess;
  std::uint64_t count = 0;
  Time time;
  std::uint32_t partition = 0;
  std::uint64_t sequence = 0;
};

FunctionEvent format_discard_notice(const DiscardNotice& notice);

// The exceptions of a shard's operation and expiry handlers.
struct ShardErrors {
  std::uint64_t count = 0;
  std::string first_message;
};

// Returns a kFunctionErrorEvent.
std::string format_shard_errors(const ShardErrors& errors, std::uint8_t function_id,
                                std::uint16_t shard, Time time, std::uint32_t partition,
                                std::uint64_t sequence);

// Says when a shard executed the next `operation_count` operations of this partition, function and
// phase. Together, these entries of all partitions give each shard's whole order.
struct SharedOrder {
  std::uint8_t function_id = 0;
  Phase phase = Phase::kProcess;
  std::uint16_t shard = 0;
  std::uint32_t operation_count = 0;
  std::uint64_t first_position = 0;  // The number of operations that the shard had executed before.
  std::optional<Time> time;          // The `logged_time` of ShardExecutor::execute_operations.
  // Where the batch that issued the operations ends. Operations of the complete phase can precede
  // those of the next batch's process phase, so a re-execution must end a batch there too.
  std::uint64_t batch_next_sequence = 0;
  Time batch_end_time;
  Duration clock_step{};  // Of the shard, before the first operation.
};

// Written by the store or for a shard, so it is no result of a partition's functions.
struct StoreEvent {
  std::string json;  // As in FunctionEvent.
};

// Says that a batch has a reload. With it, an edge that did not send that record can be verified.
struct ReloadStamp {
  ConfigVersion version{};
  Time batch_end_time;
};

// A progress record, which no edge sees. It precedes the record `next_sequence`, and its time is
// later than that of every earlier record.
struct ProgressStamp {
  std::uint64_t next_sequence = 0;
  Time time;
  Progress progress;
};

using LoggedEvent = std::variant<FunctionEvent, SharedOrder, StoreEvent, ReloadStamp, ProgressStamp,
                                 StoreNotice, DiscardNotice>;

// Returns null for an entry that is not for users.
const std::string* find_event_json(const LoggedEvent& event);

// Calls `visit(LoggedEvent&&)` for each encoded event. A StoreNotice becomes a StoreEvent, and a
// DiscardNotice a FunctionEvent. Throws DecodeError.
template <typename Visitor>
void visit_logged_events(ByteView events, Visitor visit) {
  for (ByteReader reader(events); !reader.is_at_end();) {
    auto event = decode<LoggedEvent>(reader);
    if (const auto* notice = std::get_if<StoreNotice>(&event))
      event = StoreEvent{format_store_notice(*notice)};
    if (const auto* notice = std::get_if<DiscardNotice>(&event))
      event = format_discard_notice(*notice);
    visit(std::move(event));
  }
}

}  // namespace chainkeeper

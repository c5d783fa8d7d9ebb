#include "collector/lease_history.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

// The store reports an offset at most this long after it has begun.
constexpr Duration kClockOffsetDelay = 1s;

ClockOffsetInterval parse_clock_offset(const Json& event) {
  const Time time = parse_time_field(event, "timestamp");
  const double limit = to_seconds(kNever.time_since_epoch()) - 1;
  const std::chrono::duration<double> offset(
      std::clamp(event.at("offset_seconds").get<double>(), -limit, limit));
  return {{time - kClockOffsetDelay, time + kClockOffsetInterval + kClockOffsetDelay},
          std::chrono::duration_cast<Duration>(offset)};
}

PortHolder parse_holder(const Json& event) {
  PortHolder holder{event.at("subscriber_ip"), event.at("first_port"), event.at("last_port"),
                    event.contains("identity") ? event.at("identity").dump() : ""};
  holder.is_verified = event.value("verified", true);
  return holder;
}

}  // namespace

LeaseHistory::LeaseHistory(const GenerationLog& log, const SavedPartition& origin,
                           PortHolder holder, Time start_time)
    : origin_(origin), position_(origin), first_holder_(std::move(holder)) {
  intervals_.push_back({{start_time}, first_holder_});
  if (!log.has_start) {
    apply_change(
        {ChangeKind::kGap,
         position_,
         {.unknown_cause = origin.generation == 0 ? "the files begin after the start of the cluster"
                                                  : "the files begin after a `recover`"}},
        start_time);
  }
  for (const LogRun& run : log.runs) {
    if (&run != &log.runs.front()) handle_gap(run.gap_cause);
    handle_run(run, &run != &log.runs.front() || !log.has_start);
  }
  // A recovery drops the packets in flight.
  for (TimeInterval& delay : delays_) {
    if (log.has_start) delay.start = std::max(delay.start, start_time);
  }
  changes_.push_back({ChangeKind::kGap,
                      position_,
                      {.unknown_cause = "the files end before the restored or recovered state"}});
  intervals_.back().end = std::max(intervals_.back().start, position_.time + kTimestampResolution);
}

void LeaseHistory::handle_run(const LogRun& run, bool follows_gap) {
  for (const Json& event : run.events) {
    const Json& type = event.at("event_type");
    if (type == kBlockEvent) {
      handle_block(event, run.start_time);
    } else if (type == kHeldBlockEvent) {
      handle_held_block(event);
    } else if (type == kRestoredBlockEvent) {
      confirm_lease(parse_current_holder(event));
    } else if (type == kChainChangedEvent) {
      // The rest of its batch precedes it, and the file may end within that.
      if (parse_time_field(event, "timestamp") <= run.end.time) handle_chain_change(event);
    } else if (type == kPacketsDelayedEvent) {
      handle_delay(event, run.end.time);
    } else if (type == kClockOffsetEvent) {
      clock_offsets_.push_back(parse_clock_offset(event));
      // The previous report may be in the gap.
      Time& start = clock_offsets_.back().start;
      if (follows_gap && start - run.start_time <= kClockOffsetInterval)
        start = std::min(start, run.start_time);
    }
  }
  position_.next_sequence = std::max(position_.next_sequence, run.end.next_sequence);
  position_.time = std::max(position_.time, run.end.time);
  lease_starts_.push_back({position_.time + kTimestampResolution});
}

void LeaseHistory::handle_block(const Json& event, Time run_start_time) {
  const SavedPartition position{position_.generation, event.at("sequence"),
                                parse_time_field(event, "timestamp")};
  const bool is_release = event.at("action") == "release";
  const PortHolder named = is_release ? parse_current_holder(event) : parse_holder(event);
  if (is_release) confirm_lease(named);
  reject_contradicted_holder(is_release ? named : PortHolder{});
  HolderInterval& previous = intervals_.back();
  previous.has_release = is_release;
  if (is_release) {
    lease_ends_.push_back({position.time, named.subscriber, named.identity});
  } else if (!previous.holder.is_known()) {
    // The missing events may end with a release, unless this is the first record.
    if (position.next_sequence != 0) lease_ends_.push_back({run_start_time});
  } else if (is_identity_added(named, position)) {
    lease_ends_.pop_back();
  }
  if (!is_release) lease_starts_.push_back({position.time, named.subscriber, named.identity});
  apply_change({is_release ? ChangeKind::kRelease : ChangeKind::kAllocation, position,
                is_release ? PortHolder{} : named},
               position.time);
  intervals_.back().has_allocation = !is_release && intervals_.back().start == position.time;
}

// For an event within a lease. The identity of an old archive's lease is in no record after the
// upgrade.
PortHolder LeaseHistory::parse_current_holder(const Json& event) const {
  PortHolder named = parse_holder(event);
  const PortHolder& holder = intervals_.back().holder;
  if (named.identity.empty() && named.subscriber == holder.subscriber)
    named.identity = holder.identity;
  return named;
}

void LeaseHistory::handle_held_block(const Json& event) {
  PortHolder named = parse_current_holder(event);
  confirm_lease(named);
  reject_contradicted_holder(named);
  if (intervals_.back().holder.is_known()) return;
  const SavedPartition position{position_.generation, event.at("sequence"),
                                parse_time_field(event, "timestamp")};
  named.is_allocation_missing = true;
  apply_change({ChangeKind::kConfirmation, position, std::move(named)}, position.time);
}

// An event says that `expected` had the block just before it.
void LeaseHistory::reject_contradicted_holder(const PortHolder& expected) {
  PortHolder& holder = intervals_.back().holder;
  if (!holder.is_known() || holder.is_same_holder(expected)) return;
  holder = {.unknown_cause = "the block's events do not alternate, so some are missing"};
  (changes_.empty() ? first_holder_ : changes_.back().holder) = holder;
}

// Returns whether one record has released the block without an identity, and allocated it to the
// same subscriber as `named`. The flows continue then, so the block has not changed hands.
bool LeaseHistory::is_identity_added(const PortHolder& named,
                                     const SavedPartition& position) const {
  if (changes_.empty() || changes_.back().kind != ChangeKind::kRelease) return false;
  const SavedPartition& release = changes_.back().position;
  return release.next_sequence == position.next_sequence && release.time == position.time &&
         lease_ends_.back().subscriber == named.subscriber && lease_ends_.back().identity.empty();
}

// The blocks end with their function's tables.
void LeaseHistory::handle_chain_change(const Json& event) {
  const SavedPartition position{position_.generation, event.at("first_sequence"),
                                parse_time_field(event, "timestamp")};
  PortHolder holder;
  if (const auto types = event.find("removed_types"); types != event.end()) {
    if (std::ranges::find(*types, Json(kLeaseFunctionType)) == types->end()) return;
    intervals_.back().has_release = true;
    const PortHolder& last = intervals_.back().holder;
    if (!last.subscriber.empty() || !last.is_known())
      lease_ends_.push_back({position.time, last.subscriber, last.identity});
  } else {
    // Commit 2b51db1 did not name the removed functions.
    holder = intervals_.back().holder;
    if (holder.subscriber.empty()) return;
    holder.survival_flags.push_back(std::make_shared<bool>(false));
    holder.unknown_cause = "a reload may have replaced the NAT";
  }
  apply_change({ChangeKind::kChainChange, position, holder}, position.time);
}

// The NAT still has the lease of `named`, so no chain change since its allocation has replaced it.
void LeaseHistory::confirm_lease(const PortHolder& named) {
  const PortHolder& holder = intervals_.back().holder;
  if (!holder.is_same_holder(named)) return;
  for (const std::shared_ptr<bool>& flag : holder.survival_flags) *flag = true;
}

void LeaseHistory::handle_delay(const Json& event, Time run_end_time) {
  TimeInterval delay{parse_time_field(event, "since"),
                     parse_time_field(event, "until") + kTimestampResolution};
  if (event.value("before_stamp", false)) {
    const Time report_time =
        std::min(parse_time_field(event, "timestamp"), delay.end - kDelayReportInterval);
    return edge_waits_.push_back({delay, report_time - kMaxUnreportedDelay});
  }
  // The delay may have continued, and the run then ends before the next report.
  if (delay.end + 2 * kDelayReportInterval > run_end_time) {
    delay.end = std::max(delay.end, run_end_time + kTimestampResolution);
  }
  delays_.push_back({delay.start, delay.end + kMaxDepartureLag});
}

// Events after the current position are missing.
void LeaseHistory::handle_gap(const std::string& cause) {
  const PortHolder& holder = intervals_.back().holder;
  if (!holder.is_known() && holder.survival_flags.empty()) return;
  apply_change({ChangeKind::kGap, position_, {.unknown_cause = cause}},
               position_.time + kTimestampResolution);
}

// The first batch after a restore or a recovery can have events with earlier timestamps.
void LeaseHistory::apply_change(Change change, Time time) {
  time = intervals_.back().end = std::max(time, intervals_.back().start);
  intervals_.push_back({{time}, change.holder});
  changes_.push_back(std::move(change));
}

PortHolder LeaseHistory::find_holder(const SavedPartition& position) const {
  if (position.time < origin_.time || position.next_sequence < origin_.next_sequence) {
    return {.unknown_cause = "the files begin after the restored or recovered state"};
  }
  PortHolder holder = first_holder_;
  for (const Change& change : changes_) {
    const std::optional<bool> is_in_state = is_included(change, position);
    if (!is_in_state) {
      holder = {.unknown_cause =
                    "the restored or recovered state may precede or follow an event of the block"};
    } else if (*is_in_state) {
      holder = change.holder;
    } else {
      break;
    }
  }
  return holder;
}

PortHolder LeaseHistory::find_last_holder(std::uint64_t next_sequence) const {
  // The last change is the end of the files.
  if (changes_.size() > 1 &&
      changes_[changes_.size() - 2].position.next_sequence >= next_sequence) {
    return {.unknown_cause = "`recover` may have undone the block's last event"};
  }
  return intervals_.back().holder;
}

// Returns nothing if the positions do not determine the order, or contradict each other.
std::optional<bool> LeaseHistory::is_included(const Change& change, const SavedPartition& state) {
  const std::strong_ordering time_order = change.position.time <=> state.time;
  const std::strong_ordering sequence_order = change.position.next_sequence <=> state.next_sequence;
  if (change.kind == ChangeKind::kGap) return std::is_lt(time_order) || std::is_lt(sequence_order);
  if (std::is_lt(sequence_order))
    return std::is_gt(time_order) ? std::nullopt : std::optional(true);
  if (std::is_gt(sequence_order) || change.kind == ChangeKind::kAllocation) {
    return std::is_lt(time_order) ? std::nullopt : std::optional(false);
  }
  if (change.kind == ChangeKind::kChainChange) return std::is_lteq(time_order);
  // A timer has the sequence number of the next record, on either side of `state`.
  return std::is_eq(time_order) ? std::nullopt : std::optional(std::is_lt(time_order));
}

}  // namespace chainkeeper

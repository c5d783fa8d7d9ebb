#include "collector/lease_history.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "collector/event_query.h"

namespace chainkeeper {
namespace {

constexpr Duration kTimestampResolution = 1us;

}  // namespace

LeaseHistory::LeaseHistory(ClockMode clock_mode, const SavedPartition& start, PortHolder holder)
    : clock_mode_(clock_mode), position_(start), first_holder_(std::move(holder)) {
  intervals_.push_back({{start.time}, first_holder_});
}

void LeaseHistory::handle_block(const Json& event) {
  const SavedPartition position{position_.generation, event.at("sequence"),
                                parse_time_field(event, "timestamp")};
  const bool is_release = event.at("action") == "release";
  const PortHolder named{event.at("subscriber_ip"), event.at("first_port"), event.at("last_port"),
                         event.contains("identity") ? event.at("identity").dump() : ""};
  HolderInterval& previous = intervals_.back();
  if (previous.holder.is_known() &&
      !previous.holder.is_same_holder(is_release ? named : PortHolder{})) {
    previous.holder = {.unknown_cause = "the block's events do not alternate, so some are missing"};
    (changes_.empty() ? first_holder_ : changes_.back().holder) = previous.holder;
  }
  previous.has_release = is_release;

  const PortHolder holder = is_release ? PortHolder{} : named;
  changes_.push_back(
      {is_release ? ChangeKind::kRelease : ChangeKind::kAllocation, position, holder});
  start_interval(position.time, holder);
  intervals_.back().has_allocation = !is_release;
  advance_to(position);
}

// Packets of the lost batches may have left, whether or not their events were collected.
void LeaseHistory::handle_recovery(const Json& event) {
  SavedPartition kept{position_.generation, event.at("sequence")};
  PortHolder holder;
  if (event.contains("kept_until")) {
    kept.time = parse_time_field(event, "kept_until");
    advance_to(kept);
    holder = find_holder(kept);
  } else if (kept.next_sequence > 0) {
    // Format 1 has no time of the last batch that was kept.
    holder = changes_.empty() || changes_.back().position.next_sequence < kept.next_sequence
                 ? intervals_.back().holder
                 : PortHolder{.unknown_cause = "`recover` may have undone the block's last event"};
  }
  start_interval(position_.time + kTimestampResolution,
                 {.unknown_cause = "`recover` lost the partition's last batches"});
  changes_.push_back({ChangeKind::kGap, position_, intervals_.back().holder});

  position_ = {event.at("generation"), kept.next_sequence, parse_time_field(event, "timestamp")};
  changes_.push_back({ChangeKind::kRecovery, position_, holder});
  start_interval(position_.time, holder);
  if (clock_mode_ == ClockMode::kCapture) intervals_.back().start = position_.time;
}

void LeaseHistory::advance_to(const SavedPartition& position) {
  if (position.generation > position_.generation) {
    position_ = position;
  } else if (position.generation == position_.generation) {
    position_.next_sequence = std::max(position_.next_sequence, position.next_sequence);
    position_.time = std::max(position_.time, position.time);
  }
}

void LeaseHistory::handle_gap(const std::string& cause) {
  if (!intervals_.back().holder.is_known()) return;
  changes_.push_back({ChangeKind::kGap, position_, {.unknown_cause = cause}});
  start_interval(position_.time + kTimestampResolution, changes_.back().holder);
}

PortHolder LeaseHistory::find_holder(SavedPartition position) const {
  // A generation that has stamped nothing has the state of the one before.
  if (position.next_sequence == position_.next_sequence && position.time == position_.time) {
    position.generation = std::min(position.generation, position_.generation);
  }
  PortHolder holder = first_holder_;
  for (const Change& change : changes_) {
    const std::optional<bool> is_in_state = is_included(change, position);
    if (!is_in_state) {
      holder = {.unknown_cause = "the restored state may precede or follow the block's release"};
    } else if (*is_in_state) {
      holder = change.holder;
    } else {
      break;
    }
  }
  return holder;
}

// Returns nothing if the positions do not determine the order.
std::optional<bool> LeaseHistory::is_included(const Change& change,
                                              const SavedPartition& state) const {
  const SavedPartition& position = change.position;
  // A recovery can set capture time back.
  if (clock_mode_ == ClockMode::kCapture &&
      (position.generation != state.generation || change.kind == ChangeKind::kRecovery)) {
    return position.generation <= state.generation;
  }
  if (position.time != state.time) return position.time < state.time;
  if (position.next_sequence != state.next_sequence) {
    return position.next_sequence < state.next_sequence;
  }
  // A timer has the sequence number of the next record, on either side of `state`.
  if (change.kind == ChangeKind::kRelease) return std::nullopt;
  return change.kind == ChangeKind::kRecovery;
}

// A timer that fell due before a restore or a recovery has its deadline as the timestamp.
void LeaseHistory::start_interval(Time start, PortHolder holder) {
  start = intervals_.back().end = std::max(start, intervals_.back().start);
  intervals_.push_back({{start}, std::move(holder)});
}

}  // namespace chainkeeper

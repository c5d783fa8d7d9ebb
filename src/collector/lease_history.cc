#include "collector/lease_history.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_query.h"

namespace chainkeeper {

void PortHistory::restrict_to_time(Time time) {
  const auto excludes_time = [&](const TimeInterval& interval) { return !interval.contains(time); };
  std::erase_if(leases, excludes_time);
  std::erase_if(unknown_intervals, excludes_time);
  if (std::ranges::adjacent_find(leases, std::not_equal_to{}, &PortLease::subscriber) !=
      leases.end()) {
    unknown_intervals.push_back(
        {{time, time + Duration{1}},
         "the clocks of several clusters may have covered this time, with different subscribers"});
  }
  if (!unknown_intervals.empty()) leases.clear();
}

void LeaseHistory::handle_file_header(const Json& event) {
  const std::uint32_t expected_number = std::exchange(file_number_, event.at("file")) + 1;
  const bool follows_missing_file = file_number_ > expected_number;
  if (follows_missing_file) handle_missing_files(expected_number, file_number_ - 1);
  // A collector that has lost its checkpoint repeats the kClusterStartEvent of the same cluster.
  if (event.at("cluster_id") != cluster_id_) start_cluster(event, follows_missing_file);
  std::uint32_t partition = 0;
  for (const Json& generation : event.value("generations", Json::array())) {
    generations_[partition] = std::max<Generation>(generations_[partition], generation);
    ++partition;
  }
  are_generations_known_ |= partition > 0;
}

void LeaseHistory::handle_block(const Json& event) {
  const Time time = parse_time_field(event, "timestamp");
  const std::uint32_t partition = event.at("partition");
  const std::uint64_t sequence = event.at("sequence");
  const bool is_release = event.at("action") == "release";
  const bool has_port = event.at("first_port") <= port_ && event.at("last_port") >= port_;
  if (has_port && is_release) {
    replace_holder({}, time, time);
  } else if (has_port) {
    if (const std::optional<InferredEnd> inferred = std::exchange(inferred_end_, std::nullopt)) {
      std::optional<Time>& end = holders_[inferred->holder_index].lease.end;
      end = std::min(*end, std::max(time, inferred->min_end));
    }
    get_holder().lease.is_end_inferred = true;
    replace_holder(
        {{{}, event.at("subscriber_ip"), event.at("first_port"), event.at("last_port")}, sequence},
        time, time);
  }
  partitions_[cluster_id_] = partition;
  // A timer that fell due before a restore has its deadline as the timestamp.
  last_time_ = uses_capture_time_ ? time : std::max(last_time_, time);
  last_block_event_ = {get_holder(),
                       is_release ? ChangeKind::kRelease : ChangeKind::kAllocation,
                       generations_[partition],
                       sequence,
                       time,
                       are_generations_known_};
  if (has_port) changes_[cluster_id_].push_back(*last_block_event_);
}

void LeaseHistory::handle_recovery(const Json& event) {
  const std::uint32_t partition = event.at("partition");
  generations_[partition] = event.at("generation");
  if (!get_holder().is_subscriber() || partition != partitions_.at(cluster_id_) ||
      event.at("sequence") > get_holder().sequence) {
    return;
  }
  const Time time = parse_time_field(event, "timestamp");
  get_holder().lease.is_end_inferred = true;
  inferred_end_ = {holders_.size() - 1, get_holder().lease.start};
  replace_holder({}, time, std::max(time, get_holder().lease.start));
  last_block_event_.reset();
  changes_[cluster_id_].push_back({{}, ChangeKind::kRecovery, generations_[partition]});
}

PortHistory LeaseHistory::make_history() const {
  PortHistory history;
  for (const auto& [lease, sequence, unknown_cause] : holders_) {
    // A restored block that expired before the restore was never in use in the new cluster.
    if (lease.end && *lease.end < lease.start) continue;
    if (!lease.subscriber.empty()) history.leases.push_back(lease);
    if (!unknown_cause.empty()) {
      history.unknown_intervals.push_back({{lease.start, lease.end}, unknown_cause});
    }
  }
  return history;
}

std::optional<bool> LeaseHistory::Change::precedes(const SavedPartition& saved,
                                                   bool uses_capture_time) const {
  if (kind == ChangeKind::kUnordered) return true;
  if (is_generation_known || kind == ChangeKind::kRecovery) {
    // A recovery reuses sequence numbers.
    if (kind == ChangeKind::kRecovery || generation != saved.generation) {
      return generation <= saved.generation;
    }
    // A timer has the sequence number of the next record, on either side of the save.
    if (kind == ChangeKind::kAllocation || sequence != saved.next_sequence) {
      return sequence < saved.next_sequence;
    }
  } else if (uses_capture_time) {
    return std::nullopt;  // A recovery can set capture time back.
  }
  if (time == saved.time) return std::nullopt;
  return time < saved.time;
}

void LeaseHistory::handle_missing_files(std::uint32_t first_number, std::uint32_t last_number) {
  const std::string cause =
      first_number == last_number
          ? fmt::format("event file {} is missing", first_number)
          : fmt::format("event files {} to {} are missing", first_number, last_number);
  are_generations_known_ = false;
  get_holder().lease.is_end_missing = true;
  replace_holder({.unknown_cause = cause}, last_time_, last_time_);
  // The missing files do not affect a set that was saved before this event.
  if (last_block_event_) changes_[cluster_id_].push_back(*last_block_event_);
  last_block_event_.reset();
  changes_[cluster_id_].push_back({get_holder()});
}

void LeaseHistory::start_cluster(const Json& event, bool follows_missing_file) {
  const std::string previous_id = std::exchange(cluster_id_, event.at("cluster_id"));
  const bool used_capture_time = std::exchange(uses_capture_time_, event.at("clock") == "capture");
  generations_.clear();
  last_block_event_.reset();
  // A cluster that started in a missing file may have covered any capture time.
  if (follows_missing_file && uses_capture_time_ &&
      event.value("previous_cluster_id", Json()) != previous_id) {
    get_holder().lease.start = last_time_ = Time{};
    replace_holder(get_holder(), Time{}, /*previous_end=*/std::nullopt);
  }
  // Without previous_cluster_id, the event may repeat one that is in a missing file.
  if (event.at("event_type") == kFileStartEvent ||
      (follows_missing_file && !event.contains("previous_cluster_id"))) {
    changes_[cluster_id_].push_back({get_holder()});
    return;
  }

  are_generations_known_ = true;
  // The collector may start later than the cluster, so its timestamp is only an upper bound.
  Time wall_time = parse_time_field(event, "timestamp");
  Time start = uses_capture_time_ ? Time{} : std::min(last_time_, wall_time);
  Holder holder;
  bool is_continuation = false;
  if (event.contains("restored_from")) {
    const std::string restored_id = event.at("restored_from");
    if (partitions_.contains(restored_id)) partitions_[cluster_id_] = partitions_[restored_id];
    const SavedPartition saved = get_saved_partition(event);
    holder = find_saved_holder(restored_id, saved);
    wall_time = parse_time_field(event, "restored_at");
    start = uses_capture_time_ ? saved.time : std::max(saved.time, wall_time);
    // A copy of a set can be outdated without the mark, so the holders are compared too.
    is_continuation = restored_id == previous_id && event.at("outdated") == false &&
                      holder.is_subscriber() && holder.sequence == get_holder().sequence &&
                      holder.lease.subscriber == get_holder().lease.subscriber;
  }
  if (!is_continuation) {
    // Capture time starts again in each cluster, so it does not bound the previous one's leases.
    std::optional<Time> previous_end;
    if (!used_capture_time || !uses_capture_time_) previous_end = std::max(last_time_, wall_time);
    inferred_end_.reset();
    if (!uses_capture_time_) inferred_end_ = {holders_.size() - 1, last_time_};
    get_holder().lease.is_end_inferred = previous_end.has_value();
    replace_holder(holder, start, previous_end);
  }
  last_time_ = start;
  changes_[cluster_id_].push_back({holder});
}

// If no event has named the address's partition, the one with the earliest time stands in for it.
SavedPartition LeaseHistory::get_saved_partition(const Json& event) const {
  std::vector<SavedPartition> partitions;
  for (const Json& saved : event.at("saved_partitions")) {
    partitions.push_back(
        {saved.at("generation"), saved.at("next_sequence"), parse_time_field(saved, "time")});
  }
  if (partitions.empty()) throw InputError("saved_partitions is empty");
  const auto owner = partitions_.find(cluster_id_);
  return owner != partitions_.end() ? partitions.at(owner->second)
                                    : std::ranges::min(partitions, {}, &SavedPartition::time);
}

LeaseHistory::Holder LeaseHistory::find_saved_holder(const std::string& cluster_id,
                                                     const SavedPartition& saved) const {
  Holder holder{.unknown_cause =
                    fmt::format("the state was restored from cluster {}, whose events are missing",
                                cluster_id)};
  const auto changes = changes_.find(cluster_id);
  if (changes == changes_.end()) return holder;
  for (const Change& change : changes->second) {
    const std::optional<bool> precedes_save = change.precedes(saved, uses_capture_time_);
    if (!precedes_save) {
      holder = {
          .unknown_cause = fmt::format(
              "an event of the block may precede or follow the save of cluster {}", cluster_id)};
    } else if (*precedes_save) {
      holder = change.holder;
    } else {
      break;
    }
  }
  // A recovery lost the allocation, and its event was still waiting for the next stamp.
  if (holder.is_subscriber() && holder.sequence >= saved.next_sequence) return {};
  return holder;
}

void LeaseHistory::replace_holder(Holder holder, Time start, std::optional<Time> previous_end) {
  get_holder().lease.end = previous_end;
  holder.lease.start = start;
  holders_.push_back(std::move(holder));
}

}  // namespace chainkeeper

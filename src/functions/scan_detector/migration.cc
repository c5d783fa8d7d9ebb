#include "migration.h"

#include <algorithm>
#include <chrono>
#include <limits>

#include "attempt_set.h"
#include "attempt_tracker.h"
#include "evidence.h"
#include "old_rows.h"
#include "reload_tracker.h"
#include "server_cache.h"
#include "settings.h"
#include "source_rows.h"

namespace chainkeeper::scan_detector {
namespace {

template <typename Key, typename Value, typename Visitor>
void visit_table(SavedTables& tables, const char* name, Visitor visit) {
  Table<Key, Value>(tables, name).visit_rows_if([](const Value&) { return true; }, visit);
}

// Calls `void(Time, std::uint16_t count)` with the end of each slice.
template <typename Row, typename Visitor>
void visit_answers(const Row& row, Duration window, Time now, Visitor visit) {
  const Duration slice = window / 63 + Duration{1};
  for (std::int64_t index = std::ssize(row.answer_counts) - 1; index >= 0; --index) {
    const Time time = std::clamp(row.slice_end - index * slice - Duration{1}, Time{}, now);
    if (row.answer_counts[index] > 0) visit(time, row.answer_counts[index]);
  }
}

void convert_sources(SavedTables& tables, Time now) {
  Table<HostId, Source> sources(tables, "sources");
  Table<HostId, OldSource> old_sources(tables, "sources");
  Evidence evidence(tables);
  visit_table<HostId, OldSource>(tables, "sources", [&](const auto& old) {
    *sources.insert(old.get_key(), old.get_deadline()) = {.attempt_count = old->totals[0],
                                                          .answered_count = old->totals[1],
                                                          .failed_count = old->totals[2],
                                                          .refused_count = old->totals[3],
                                                          .idle_deadline = old->idle_deadline,
                                                          .block_end = old->block_end,
                                                          .window = old->window,
                                                          .is_provisional = old->is_provisional,
                                                          .block_kind = old->block_kind};
    visit_answers(*old, old->window, now, [&](Time time, std::uint16_t count) {
      evidence.add_answers(old.get_key(), time, count, old->window, now);
    });
  });
  visit_table<HostId, OldPresumedAnswers>(tables, "presumed_answers", [&](const auto& old) {
    const OldSource* source = old_sources.peek(old.get_key());
    if (source == nullptr) return;
    visit_answers(*old, source->window, now, [&](Time time, std::uint16_t count) {
      evidence.add_unknown_attempts(old.get_key(), time, count, source->window, now);
    });
  });
  visit_table<Evidence::TargetKey, std::uint64_t>(tables, "targets", [&](const auto& old) {
    const OldSource* source = old_sources.peek(old.get_key().source);
    if (source == nullptr || source->generation != *old) return;
    RecordFailure failure;
    failure.source = old.get_key().source;
    failure.time = old.get_deadline() - source->window;
    failure.parameters.window = source->window;
    failure.max_target_row_count = std::numeric_limits<std::uint32_t>::max();
    failure.target = old.get_key().target;
    evidence.add_target(failure, now);
  });
  Table<HostId, Block> manual_blocks(tables, "manual_blocks");
  visit_table<HostId, Block>(tables, "blocks", [&](const auto& block) {
    if (const OldSource* source = old_sources.peek(block.get_key())) block->window = source->window;
    if (block->kind == BlockKind::kManual)
      *manual_blocks.insert(block.get_key(), block.get_deadline()) = *block;
  });
}

// The stop is a loss, so with a live clock its review cancels a detection that still waits.
void convert_detections(SavedTables& tables) {
  Table<HostId, RecentDetection> detections(tables, "recent_detections");
  visit_table<HostId, OldDetection>(tables, "recent_detections", [&](const auto& old) {
    const bool is_reported = old->detection.event_kind == EventKind::kNone;
    *detections.insert(old.get_key(), old.get_deadline()) = {
        .detection = old->detection,
        .span = {old->attempt_time, old->attempt_time},
        .report_time = is_reported ? old.get_deadline() - old->detection.window : old->report_time,
        .window_start_time = is_reported ? kNever : old->attempt_time,
        .target_count = old->target_count,
        .late_answer_count = old->answer_count - old->detection.window_answer_count};
  });
}

// A pending flow's refresh_second is the second after its last transmission. Any arrival time
// before the stop makes its attempt unknown.
void convert_flows(SavedTables& tables, const char* name, Time save_time) {
  using Flow = AttemptTracker::Flow;
  FlowKeyTable<Flow>(tables, name)
      .visit_rows_if([](const Flow& flow) { return !flow.has_outcome(); },
                     [&](const FlowKeyTable<Flow>::Row& flow) {
                       const Time arrival_time = std::min(
                           save_time, Time{std::chrono::seconds{flow->refresh_second - 1}});
                       flow->set_age(flow.get_deadline() - arrival_time);
                     });
}

void convert_servers(SavedTables& tables, Time now) {
  ServerCache servers(tables);
  visit_table<std::uint64_t, ServerCache::FlowBits>(tables, "udp_servers", [&](const auto& old) {
    servers.add_flows(old.get_key(), *old,
                      std::min(now, old.get_deadline() - ServerCache::kLifetime));
  });
}

// The key of each of these tables starts with the source.
void move_sources(SavedTables& shard, const SavedFunctionState& state) {
  for (const char* table_name : {"sources", "targets", "samples", "blocks"}) {
    shard.move_rows(table_name, [&](ByteView key) {
      const auto partition =
          find_subscriber_partition(state.plan, load_unaligned<HostId>(key.data()));
      return partition ? state.partitions[*partition] : nullptr;
    });
  }
}

// The set does not name sources. A subscriber's attempt is one that is pending in its flow table.
void move_refused_attempts(std::uint32_t partition, const SavedFunctionState& state) {
  AttemptSet refused_attempts(*state.partitions[partition]);
  state.partitions[partition]->visit_rows("subscriber_flows", [&](ByteView, ByteView value) {
    const auto flow = load_unaligned<AttemptTracker::Flow>(value.data());
    if (flow.state != AttemptTracker::State::kPending) return;
    const AttemptId attempt{flow.attempt_sequence, partition};
    for (SavedTables* shard : state.shards) {
      if (AttemptSet(*shard).erase(attempt)) refused_attempts.insert(attempt);
    }
  });
}

}  // namespace

void migrate_state(const SavedFunctionState& state) {
  if (state.state_version == 3) return;  // Version 4 only adds tables and operations.
  if (state.state_version == 0) {
    for (SavedTables* shard : state.shards) move_sources(*shard, state);
    for (std::uint32_t partition = 0; partition < state.partitions.size(); ++partition)
      move_refused_attempts(partition, state);
  }
  for (std::uint32_t partition = 0; partition < state.partitions.size(); ++partition) {
    SavedTables& tables = *state.partitions[partition];
    if (state.state_version < 2)
      ReloadTracker::StartTable(tables, ReloadTracker::kStartTableName).find_or_insert({});
    convert_sources(tables, state.save_time);
    convert_detections(tables);
    for (const char* name : {"subscriber_flows", "remote_flows"})
      convert_flows(tables, name, state.save_time);
    convert_servers(tables, state.save_time);
  }
  for (SavedTables* shard : state.shards) {
    convert_sources(*shard, state.save_time);
    convert_detections(*shard);
  }
}

void discard_outdated_state(const SavedFunctionState& state) {
  for (SavedTables* partition : state.partitions) {
    ReloadTracker::StartTable start_times(*partition, ReloadTracker::kStartTableName);
    if (const auto start_time = start_times.find({})) start_time.erase();
  }
}

void repartition_state(const SavedFunctionState& saved, const SavedFunctionState& next) {
  move_subscriber_rows(saved, next, "manual_blocks");
  const auto open_table = [](SavedTables* partition) {
    return ReloadTracker::PrefixChangeTable(*partition, ReloadTracker::kPrefixChangeTableName);
  };
  Time deadline;
  for (SavedTables* partition : saved.partitions) {
    if (const auto change = open_table(partition).find({}))
      deadline = std::max(deadline, change.get_deadline());
  }
  if (deadline == Time{}) return;
  for (SavedTables* partition : next.partitions) open_table(partition).insert({}, deadline);
}

std::vector<std::string> list_retired_tables() {
  return {"sources",
          "targets",
          "recent_detections",
          "udp_servers",
          "presumed_answers",
          "queueing_delay",
          "edge_loss",
          "last_packet",
          "hairpin_sources",
          "late_targets",
          "late_target_counts",
          "forgotten_answers",
          "unknown_answer_time",
          "old_answers"};
}

}  // namespace chainkeeper::scan_detector

#include "state_migration.h"

#include <string_view>

#include "assignment_directory.h"
#include "deferred_buckets.h"
#include "error_policer.h"
#include "grant_ledger.h"
#include "plan_assignments.h"
#include "subscriber.h"

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::string_view kSavedAggregateTableName = "aggregate_buckets";

constexpr PlanId kUnknownPlan{1};

struct SavedSubscriber {
  std::uint32_t generation = 0;
  PlanTag assigned_plan{};
  TokenBucket bucket;  // Under an aggregate, it has at most the tokens of the shard's copy.
  Counters counters;
  PlanId shared_plan{};
};

// Calls `void(const Key&, const Value&, Time deadline)` for each row of a retired table.
template <typename Key, typename Value, typename Visitor>
void visit_retired_rows(SavedTables& tables, std::string_view table_name, Visitor visit) {
  Table<Key, Value>(tables, table_name)
      .visit_rows_if([](const Value&) { return true; },
                     [&](const auto& row) { visit(row.get_key(), *row, row.get_deadline()); });
}

// Only the partitions have the assignments of version 0.
void publish_assignments(SavedTables& partition, const SavedFunctionState& state) {
  partition.visit_rows(PlanAssignments::kTableName, [&](ByteView key, ByteView value) {
    const FindAssignment lookup{load_unaligned<HostId>(key.data())};
    SavedTables& shard = *state.shards.at(lookup.get_shard_key() % state.shards.size());
    *Table<HostId, PlanTag>(shard, AssignmentDirectory::kTableName)
         .find_or_insert(lookup.subscriber) = load_unaligned<PlanTag>(value.data());
  });
}

void convert_subscribers(SavedTables& partition, Time save_time) {
  Table<SubscriberKey, Subscriber> subscribers(partition, Subscriber::kTableName);
  Table<SubscriberKey, DeferredBuckets::Value> deferred_buckets(partition,
                                                                DeferredBuckets::kTableName);
  visit_retired_rows<SubscriberKey, SavedSubscriber>(
      partition, Subscriber::kTableName,
      [&](const SubscriberKey& key, const SavedSubscriber& saved, Time deadline) {
        const auto row = subscribers.insert(key, deadline);
        row->generation = saved.generation;
        row->assigned_plan = saved.assigned_plan;
        row->bucket = ArrivalBucket(saved.bucket);
        row->counters = saved.counters;
      });
  visit_retired_rows<SubscriberKey, Counters>(
      partition, DeferredBuckets::kTableName,
      [&](const SubscriberKey& key, const Counters& counters, Time) {
        const auto row = subscribers.find(key);
        if (!row) return;
        row->aggregate_plan = kUnknownPlan;
        *deferred_buckets.insert(key) = {row->bucket, counters};
        row->bucket.record_arrival(save_time);
      });
}

void convert_error_buckets(SavedTables& partition) {
  Table<HostId, ArrivalBucket> buckets(partition, ErrorPolicer::kTableName);
  visit_retired_rows<HostId, TokenBucket>(
      partition, ErrorPolicer::kTableName,
      [&](HostId sender, const TokenBucket& saved, Time deadline) {
        *buckets.insert(sender, deadline) = ArrivalBucket(saved);
      });
}

void convert_aggregates(SavedTables& shard, Time save_time) {
  GrantLedger::AccountTable accounts(shard, GrantLedger::kAccountTableName);
  visit_retired_rows<PlanKey, TokenBucket>(
      shard, kSavedAggregateTableName, [&](const PlanKey& key, const TokenBucket& saved, Time) {
        *accounts.insert(key) = {.bucket = saved,
                                 .latest_time = save_time,
                                 .limit_time = save_time,
                                 .history_start = saved.get_full_time(save_time)};
      });
}

}  // namespace

void migrate_saved_state(const SavedFunctionState& state) {
  if (state.state_version >= 2) return;
  for (SavedTables* partition : state.partitions) {
    if (state.state_version == 0) publish_assignments(*partition, state);
    convert_subscribers(*partition, state.save_time);
    convert_error_buckets(*partition);
  }
  for (SavedTables* shard : state.shards) convert_aggregates(*shard, state.save_time);
}

std::vector<std::string> list_retired_tables() {
  return {std::string(Subscriber::kTableName),
          std::string(DeferredBuckets::kTableName),
          std::string(ErrorPolicer::kTableName),
          std::string(kSavedAggregateTableName),
          "aggregate_backlog_debts",
          "aggregate_interval_debts",
          "backlog_debts",
          "error_senders",
          "expected_imports",
          "import_capacities",
          "partition_lags",
          "pending_imports",
          "recent_delay",
          "recent_lag",
          "reserved_tokens",
          "shared_subscriber_buckets",
          "subscriber_delays",
          "untracked_delays"};
}

}  // namespace chainkeeper::rate_limiter

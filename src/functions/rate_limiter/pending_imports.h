// The complete phase's side of a bucket's move between shards.
#pragma once

#include "aggregate_policer.h"
#include "chainkeeper/context.h"

namespace chainkeeper::rate_limiter {

// The complete phase knows the exported tokens one round trip before the new shard does.
class PendingImports {
 public:
  PendingImports(TableSetup& setup, std::uint32_t max_row_count)
      : imports_(setup, "pending_imports",
                 {.max_row_count = max_row_count, .phase = Phase::kComplete}) {}

  // Requires the result of an ExportBucket.
  void import_bucket(const OperationResult& result, Context& context) {
    const auto move = result.get_operation<ExportBucket>();
    auto [exported, import_capacity] =
        result.get_result<ExportBucket>().value_or(ExportedBucket{move.lower_bound});
    // The exporting shard may not have received the tokens of the previous move.
    if (const auto previous = imports_.find(move.key); previous && import_capacity > 0) {
      exported.add_tokens(std::min(import_capacity, count_unspent_tokens(previous)),
                          move.stamp_time);
    }
    context.post(ImportBucket{.plan = move.next_plan,
                              .key = move.key,
                              .stamp_time = move.stamp_time,
                              .lower_bound = move.lower_bound,
                              .exported_bucket = exported});
    if (const auto row = imports_.find_or_insert(move.key)) {
      *row = {exported, move.lower_bound};
      row.set_deadline(move.stamp_time + kRetention);
    }
  }

  // Returns the final verdict for Verdict::kAwaitsImport.
  Verdict decide_packet(const PolicePacket& operation, Context& context) {
    const auto row = imports_.find({operation.subscriber, operation.direction});
    if (row && count_unspent_tokens(row) >= operation.byte_count) {
      row->spent_count += operation.byte_count;
      return Verdict::kPass;
    }
    if (operation.aggregate_limit != RateLimit{})
      context.post(RefundAggregate{{operation.plan, operation.direction}, operation.byte_count});
    return Verdict::kOverSubscriberRate;
  }

 private:
  static constexpr std::chrono::seconds kRetention{60};

  struct Import {
    TokenBucket exported_bucket;
    TokenBucket lower_bound;
    std::uint64_t spent_count = 0;
  };

  using ImportTable = Table<SubscriberKey, Import>;

  static std::uint64_t count_unspent_tokens(const ImportTable::Row& row) {
    const Time move_time = row.get_deadline() - kRetention;
    return count_surplus_tokens(row->exported_bucket, row->lower_bound, row->spent_count,
                                move_time);
  }

  ImportTable imports_;
};

}  // namespace chainkeeper::rate_limiter

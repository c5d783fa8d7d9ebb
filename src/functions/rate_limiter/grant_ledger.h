// A shard's aggregate buckets. Partitions run at different times, so a request can precede others
// that the shard has already granted. It then gets only tokens that leave those covered too.
//
// Invariant: the tokens granted for the times of any interval T are at most burst + rate * T.
#pragma once

#include <cstdint>
#include <string_view>

#include "chainkeeper/table.h"
#include "chainkeeper/token_bucket.h"
#include "keys.h"
#include "token_grants.h"

namespace chainkeeper::rate_limiter {

class GrantLedger {
 public:
  struct Account {
    TokenBucket bucket;  // After all grants.
    Time latest_time;    // Of any grant.
    Time limit_time;     // Of the last change of the limit. An earlier request counts at this time.
    Time history_start;  // An earlier request would need an evicted slot.
    std::uint64_t limit_generation = 0;
  };

  using AccountTable = Table<PlanKey, Account>;
  using AccountRow = AccountTable::Row;

  static constexpr std::string_view kAccountTableName = "aggregate_accounts";

  explicit GrantLedger(TableSetup& setup);

  // Returns the account of `key`, with `limit` applied from `time` on. A new one is full. Returns
  // no row if the table is full. `slot_deadline` is that of a slot that this call adds.
  //
  // With kAddsIncrease, a larger burst adds its increase to the tokens, since the partitions at
  // once take reserves of the new size. They change their limit one by one, so requests alternate
  // between two bursts. Until `excess_deadline`, a return to an earlier burst therefore adds only
  // the tokens that the smaller one has removed.
  AccountRow open_account(const PlanKey& key, const RateLimit& limit, Time time, Time slot_deadline,
                          BurstChange change = BurstChange::kUntracked, Time excess_deadline = {});

  // Returns how many tokens, up to `max_count`, can be granted for `time`.
  std::uint64_t count_tokens(const AccountRow& account, Time time, std::uint64_t max_count) const;

  // Requires that count_tokens has returned at least `count`.
  void take_tokens(const AccountRow& account, Time time, std::uint64_t count, Time slot_deadline);

 private:
  using Units = TokenBucket::Units;

  struct SlotKey {
    PlanKey account;
    std::uint64_t limit_generation = 0;
    std::int64_t index = 0;
  };

  // The grants of a short period. They take their tokens at `last_time`, and need them by
  // `first_time`, which is the worst case for a late request.
  struct Slot {
    Time first_time;
    Time last_time;
    std::uint64_t token_count = 0;
    TokenBucket bucket;  // Has at most the tokens that remain after this slot.
  };

  // What a smaller burst has removed from an account.
  struct Excess {
    std::uint64_t max_burst_byte_count = 0;
    std::uint64_t token_count = 0;
  };

  void apply_burst_change(const AccountRow& account, const TokenBucket& previous,
                          BurstChange change, Time excess_deadline);

  // Calls `bool(key, slot, credit)` for the slot of `time`, extended to that time, and then for
  // each later one that `count` more tokens would affect, until it returns false. `credit` is the
  // full credit after that slot, if the bucket has not been full since `time`. Returns whether the
  // search has reached its end.
  template <typename Visitor>
  bool visit_affected_slots(const AccountRow& account, Time time, std::uint64_t count,
                            Visitor visit) const;
  void record_latest_grant(const AccountRow& account, std::uint64_t count, Time slot_deadline);
  void store_slot(const SlotKey& key, const Slot& slot, Time deadline);
  void evict_slot(const SlotKey& key);

  AccountTable accounts_;
  Table<SlotKey, Slot> slots_;
  Table<std::uint32_t, SlotKey> slot_ring_;     // In the order of insertion. It has the deadlines.
  Table<bool, std::uint32_t> next_ring_index_;  // One row.
  Table<PlanKey, Excess> excesses_;
};

}  // namespace chainkeeper::rate_limiter

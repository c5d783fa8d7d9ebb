#include "grant_ledger.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "chainkeeper/context.h"

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::uint32_t kMaxAccountCount = 1'000'000;

// Of all accounts of a shard. A replay has no bound on the time between partitions, but on the
// packets between them.
constexpr std::uint32_t kMaxLedgerSlotCount = 131'072;

// An empty bucket refills within this many slots.
constexpr std::int64_t kSlotsPerRefill = 32;

// Bounds the search for one request. Arrivals within 90% of the rate fill the bucket much sooner.
constexpr std::int64_t kMaxAffectedSlotCount = 32 * kSlotsPerRefill;

Duration get_slot_duration(const TokenBucket& bucket) {
  return get_refill_duration(bucket.get_limit()) / kSlotsPerRefill + Duration{1};
}

}  // namespace

GrantLedger::GrantLedger(TableSetup& setup)
    : accounts_(setup, kAccountTableName, {.max_row_count = kMaxAccountCount}),
      slots_(setup, "grant_slots"),
      slot_ring_(setup, "grant_slot_ring", {.expiry = Expiry::kDeferred}),
      next_ring_index_(setup, "next_grant_slot"),
      excesses_(setup, "aggregate_excesses", {.expiry = Expiry::kDeferred}) {
  slot_ring_.set_expiry_handler([this](const auto& row, const Context&) { evict_slot(*row); });
}

GrantLedger::AccountRow GrantLedger::open_account(const PlanKey& key, const RateLimit& limit,
                                                  Time time, Time slot_deadline, BurstChange change,
                                                  Time excess_deadline) {
  AccountRow account = accounts_.find(key);
  if (!account) {
    account = accounts_.insert(key);
    if (account) account->bucket = TokenBucket(limit, Time{});
  } else if (account->bucket.get_limit() != limit) {
    account->latest_time = account->limit_time = std::max(account->latest_time, time);
    const TokenBucket previous = account->bucket;
    account->bucket.set_limit(limit, account->limit_time);
    if (change != BurstChange::kUntracked)
      apply_burst_change(account, previous, change, excess_deadline);
    account->history_start = {};
    ++account->limit_generation;
    record_latest_grant(account, 0, slot_deadline);
  }
  return account;
}

void GrantLedger::apply_burst_change(const AccountRow& account, const TokenBucket& previous,
                                     BurstChange change, Time excess_deadline) {
  const Time time = account->limit_time;
  const std::uint64_t previous_burst = previous.get_limit().burst_byte_count;
  const std::uint64_t burst = account->bucket.get_limit().burst_byte_count;
  const auto excess = excesses_.find_or_insert(account.get_key());
  excess.set_deadline(excess_deadline);
  excess->max_burst_byte_count = std::max(excess->max_burst_byte_count, previous_burst);
  if (burst <= previous_burst) {
    excess->token_count += previous.get_token_count(time) - account->bucket.get_token_count(time);
    return;
  }
  if (change != BurstChange::kAddsIncrease) return;
  const std::uint64_t new_count = burst - std::min(burst, excess->max_burst_byte_count);
  const std::uint64_t returned_count =
      std::min(excess->token_count, burst - previous_burst - new_count);
  excess->token_count -= returned_count;
  account->bucket.add_tokens(new_count + returned_count, time);
}

template <typename Visitor>
bool GrantLedger::visit_affected_slots(const AccountRow& account, Time time, std::uint64_t count,
                                       Visitor visit) const {
  const TokenBucket& bucket = account->bucket;
  const Duration duration = get_slot_duration(bucket);
  const std::int64_t first_index = time.time_since_epoch() / duration;
  const std::int64_t last_index = account->latest_time.time_since_epoch() / duration;
  SlotKey key{account.get_key(), account->limit_generation, first_index};
  const Slot* stored_slot = slots_.peek(key);
  Slot slot =
      stored_slot != nullptr ? *stored_slot : Slot{time, time, 0, {bucket.get_limit(), time}};
  slot.first_time = std::min(slot.first_time, time);
  slot.last_time = std::max(slot.last_time, time);

  Units credit = bucket.get_credit(slot.last_time);
  for (SlotKey earlier = key; earlier.index-- >= first_index - kSlotsPerRefill;) {
    if (const Slot* previous = slots_.peek(earlier)) {
      credit = std::max(credit, previous->bucket.get_full_credit());
      break;
    }
  }
  credit += slot.token_count * TokenBucket::kUnitsPerByte;
  if (!visit(key, slot, credit)) return false;

  while (++key.index <= last_index) {
    const Units start_credit = bucket.get_credit(Time{duration * key.index});
    if (start_credit >= credit + count * TokenBucket::kUnitsPerByte) break;
    if (key.index - first_index > kMaxAffectedSlotCount) return false;
    if (const Slot* later = slots_.peek(key)) {
      credit += later->token_count * TokenBucket::kUnitsPerByte;
      if (!visit(key, Slot(*later), credit)) return false;
    }
  }
  return true;
}

std::uint64_t GrantLedger::count_tokens(const AccountRow& account, Time time,
                                        std::uint64_t max_count) const {
  time = std::max(time, account->limit_time);
  TokenBucket bucket = account->bucket;
  if (time >= account->latest_time) return std::min(max_count, bucket.get_token_count(time));
  if (time < account->history_start) return 0;
  std::uint64_t count = max_count;
  const bool is_complete = visit_affected_slots(
      account, time, max_count, [&](const SlotKey&, const Slot& slot, Units credit) {
        bucket.set_full_credit(credit);
        count = std::min(count, bucket.get_token_count(slot.first_time));
        return count > 0;
      });
  return is_complete ? count : 0;
}

void GrantLedger::take_tokens(const AccountRow& account, Time time, std::uint64_t count,
                              Time slot_deadline) {
  if (count == 0) return;
  time = std::max(time, account->limit_time);
  if (time >= account->latest_time) {
    account->bucket.try_take(count, time);
    account->latest_time = time;
    return record_latest_grant(account, count, slot_deadline);
  }
  const auto raise_full_credit = [&](TokenBucket& bucket, Units credit) {
    bucket.set_full_credit(
        std::max(bucket.get_full_credit(), credit + count * TokenBucket::kUnitsPerByte));
  };
  // A new slot can evict another, so it is stored after the search.
  std::optional<std::pair<SlotKey, Slot>> own_slot;
  visit_affected_slots(account, time, count, [&](const SlotKey& key, Slot slot, Units credit) {
    raise_full_credit(account->bucket, credit);
    raise_full_credit(slot.bucket, credit);
    if (own_slot) {
      *slots_.find(key) = slot;
    } else {
      slot.token_count += count;
      own_slot = {key, slot};
    }
    return true;
  });
  store_slot(own_slot->first, own_slot->second, slot_deadline);
}

void GrantLedger::record_latest_grant(const AccountRow& account, std::uint64_t count,
                                      Time slot_deadline) {
  const Time time = account->latest_time;
  const SlotKey key{account.get_key(), account->limit_generation,
                    time.time_since_epoch() / get_slot_duration(account->bucket)};
  const Slot* slot = slots_.peek(key);
  store_slot(key,
             {slot != nullptr ? slot->first_time : time, time,
              (slot != nullptr ? slot->token_count : 0) + count, account->bucket},
             slot_deadline);
}

void GrantLedger::store_slot(const SlotKey& key, const Slot& slot, Time deadline) {
  if (const auto row = slots_.find(key)) {
    *row = slot;
    return;
  }
  *slots_.insert(key) = slot;
  const std::uint32_t ring_index = (*next_ring_index_.find_or_insert({}))++ % kMaxLedgerSlotCount;
  if (const auto oldest = slot_ring_.find(ring_index)) {
    evict_slot(*oldest);
    oldest.erase();
  }
  *slot_ring_.insert(ring_index, deadline) = key;
}

void GrantLedger::evict_slot(const SlotKey& key) {
  const auto slot = slots_.find(key);
  const AccountRow account = accounts_.find(key.account);
  if (account->limit_generation == key.limit_generation) {
    const Duration span = get_slot_duration(account->bucket) * (kSlotsPerRefill + 2);
    account->history_start =
        std::max(account->history_start, add_saturating(slot->last_time, span));
  }
  slot.erase();
}

}  // namespace chainkeeper::rate_limiter

// Returns the tokens that a full bucket discarded while its packets waited in the cluster.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "chainkeeper/host_id.h"
#include "chainkeeper/table.h"
#include "chainkeeper/token_bucket.h"
#include "token_debt.h"

namespace chainkeeper::rate_limiter {

// The longest queueing delay of the last second. A backlog leaves buckets nearly empty, so the
// packets just after it need credit too.
class RecentDelay {
 public:
  RecentDelay(TableSetup& setup, std::string_view table_name) : delay_(setup, table_name) {}

  void record_delay(Duration delay, Time now) {
    if (delay == Duration::zero() || delay < get_delay()) [[likely]]
      return;
    const auto row = delay_.find_or_insert({});
    *row = delay;
    row.set_deadline(now + std::chrono::seconds{1});
  }

  Duration get_delay() const {
    const Duration* delay = delay_.peek({});
    return delay == nullptr ? Duration::zero() : *delay;
  }

 private:
  Table<bool, Duration> delay_;  // One row.
};

// Like RecentDelay, for each subscriber. The packets of other subscribers may come from an edge
// without a backlog.
class SubscriberDelays {
 public:
  SubscriberDelays(TableSetup& setup, std::string_view table_name, std::uint32_t max_row_count)
      : delays_(setup, table_name, {.max_row_count = max_row_count}) {}

  // Returns the longest delay of `subscriber` in about the last second, including `delay`.
  // A stamp cannot tell how long its own packet will wait. If the subscriber's last packet was
  // stamped in a stall, it may have waited until now, for at most `partition_delay`.
  Duration record_delay(HostId subscriber, Duration delay, Duration partition_delay, Time now) {
    if (delay == Duration::zero() && delays_.get_row_count() == 0) [[likely]]
      return delay;
    return update_row(subscriber, delay, partition_delay, now);
  }

 private:
  static constexpr std::chrono::seconds kRetention{1};
  static constexpr std::chrono::milliseconds kRefreshInterval{250};
  static constexpr std::chrono::milliseconds kMinStallDelay{125};
  static constexpr std::chrono::seconds kStallRetention{60};

  [[gnu::noinline]] Duration update_row(HostId subscriber, Duration delay, Duration partition_delay,
                                        Time now) {
    const Entry* known = delays_.peek(subscriber);
    if (known != nullptr && now >= known->get_end_time()) {
      delay = std::max(delay, known->get_stall_delay(partition_delay, now));
      delays_.find(subscriber).erase();
      known = nullptr;
    }
    if (known == nullptr && delay == Duration::zero()) return delay;
    if (known != nullptr &&
        (delay < known->delay || (delay == known->delay && now < known->time + kRefreshInterval))) {
      if (delay == known->delay || known->delay < kMinStallDelay) return known->delay;
      const auto row = delays_.find(subscriber);
      if (row.get_deadline() > row->get_end_time()) {  // The stall has ended.
        *row = {std::max(row->delay, row->get_stall_delay(partition_delay, now)), now};
        row.set_deadline(row->get_end_time());
      }
      return row->delay;
    }
    const Time deadline =
        delay >= kMinStallDelay ? now + kStallRetention : Entry{delay, now}.get_end_time();
    if (const auto row = delays_.find_or_insert(subscriber, deadline)) {
      *row = {delay, now};
      row.set_deadline(deadline);
    }
    return delay;
  }

  struct Entry {
    Duration delay{};
    Time time;  // Of the last write.

    Time get_end_time() const { return time + kRetention + kRefreshInterval; }
    Duration get_stall_delay(Duration partition_delay, Time now) const {
      return std::min(partition_delay, now - time + delay);
    }
  };

  Table<HostId, Entry> delays_;
};

// How far each partition's stamps are behind a shard's time. A constant lag is an offset between
// clocks. Only one that shrinks is a backlog, whose packets reach the shard closer than they were
// stamped.
class PartitionLags {
 public:
  explicit PartitionLags(TableSetup& setup) : ranges_(setup, "partition_lags") {}

  // Returns by how much the lag has shrunk since its recent maximum, or zero below 15 ms.
  Duration record_lag(std::uint16_t partition, Duration lag, Time now) {
    const Range* known = ranges_.peek(partition);
    Range range = known == nullptr || lag > known->maximum ? Range{lag, lag} : *known;
    if (known == nullptr || lag > known->maximum || lag <= range.minimum - kMinStep) {
      range.minimum = lag;
      const auto row = ranges_.find_or_insert(partition);
      *row = range;
      row.set_deadline(now + std::chrono::seconds{1});
    }
    return lag <= range.maximum - kMinStep ? range.maximum - lag : Duration::zero();
  }

 private:
  static constexpr std::chrono::milliseconds kMinStep{15};

  struct Range {
    Duration minimum{};  // Since the maximum.
    Duration maximum{};
  };

  Table<std::uint16_t, Range> ranges_;  // A row expires when its range stops growing.
};

// Packets that are stamped within a time T have arrived within T + delay. A bucket that runs empty
// may therefore borrow rate * delay. It repays with the tokens that it discards when it is full, so
// a sender above the rate borrows only once.
template <PlainData Key, PlainData Debt = TotalDebt>
class BacklogCredit {
 public:
  BacklogCredit(TableSetup& setup, std::string_view table_name, std::uint32_t max_row_count)
      : debts_(setup, table_name, {.max_row_count = max_row_count}) {}

  // Call it before a packet takes `byte_count` tokens from `bucket`. Returns how many it has added.
  std::uint64_t lend_tokens(const Key& key, TokenBucket& bucket, std::uint64_t byte_count,
                            Duration delay, Time now) {
    if (delay == Duration::zero() && debts_.get_row_count() == 0) [[likely]]
      return 0;
    const bool is_empty = !TokenBucket(bucket).try_take(byte_count, now);
    return settle_debt(key, bucket, is_empty ? UINT64_MAX : 0, delay, now);
  }

  // Likewise for a bucket that undelayed packets share. It adds only this packet's tokens, even if
  // the bucket is not empty, so that the others neither gain nor lose any.
  void lend_packet_tokens(const Key& key, TokenBucket& bucket, std::uint64_t byte_count,
                          Duration delay, Time now) {
    if (delay != Duration::zero()) settle_debt(key, bucket, byte_count, delay, now);
  }

  void erase_debt(const Key& key) {
    if (const auto debt = debts_.find(key)) debt.erase();
  }

 private:
  static constexpr std::chrono::seconds kRetention{60};

  [[gnu::noinline]] std::uint64_t settle_debt(const Key& key, TokenBucket& bucket,
                                              std::uint64_t max_lent_count, Duration delay,
                                              Time now) {
    if (const std::uint64_t discarded_count = bucket.discard_overflow(now); discarded_count > 0) {
      if (const auto debt = debts_.find(key)) {
        if (debt->repay_tokens(discarded_count)) debt.erase();
      }
    }
    if (delay == Duration::zero() || max_lent_count == 0) return 0;
    const auto debt = debts_.find_or_insert(key, now + kRetention);
    if (!debt) return 0;
    if (debt.get_deadline() < now + kRetention / 2) debt.set_deadline(now + kRetention);
    const RateLimit& limit = bucket.get_limit();
    const std::uint64_t lent_count = debt->borrow_tokens(
        std::min(max_lent_count, limit.burst_byte_count - bucket.get_token_count(now)), limit,
        delay);
    bucket.add_tokens(lent_count, now);
    return lent_count;
  }

  Table<Key, Debt> debts_;
};

}  // namespace chainkeeper::rate_limiter

// Ready-made shared operations: add, compare-and-set and token bucket.
//
//   type.create_shared_state = [](SharedSetup& setup) {
//     return std::make_unique<SharedCounters<IpAddress>>(setup, "connections");
//   };
//   context.call(SharedCounters<IpAddress>::Add{.key = server, .amount = 1});
//
// To combine several, make them members of one SharedState and give each its own codes. The size of
// `Key` is a multiple of 8 bytes. An operation has no result if it needs a new row in a full table.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "chainkeeper/context.h"
#include "chainkeeper/shared.h"
#include "chainkeeper/token_bucket.h"

namespace chainkeeper {

inline constexpr std::uint32_t kDefaultMaxSharedRowCount = 1U << 20U;

// Signed 64-bit counters. An absent counter is 0, and a counter that returns to 0 frees its row.
// Uses the operation codes `FirstCode` and `FirstCode + 1`.
template <PlainData Key, std::uint8_t FirstCode = 240>
class SharedCounters : public SharedState {
 public:
  // Returns the new value. The sum wraps around; an `amount` of 0 reads the counter.
  struct Add {
    static constexpr std::uint8_t kCode = FirstCode;
    using Result = std::int64_t;
    Key key{};
    std::int64_t amount = 0;
    std::uint64_t get_shard_key() const { return hash_value(key); }
  };

  // Stores `desired` if the counter equals `expected`. Returns the previous value.
  struct CompareAndSet {
    static constexpr std::uint8_t kCode = FirstCode + 1;
    using Result = std::int64_t;
    Key key{};
    std::int64_t expected = 0;
    std::int64_t desired = 0;
    std::uint64_t get_shard_key() const { return hash_value(key); }
  };

  SharedCounters(SharedSetup& setup, std::string_view table_name,
                 std::uint32_t max_row_count = kDefaultMaxSharedRowCount)
      : counters_(setup, table_name, {.max_row_count = max_row_count}) {
    setup.add_operation<Add>([this](const Add& operation, Time) { return add_amount(operation); });
    setup.add_operation<CompareAndSet>(
        [this](const CompareAndSet& operation, Time) { return compare_and_set(operation); });
    const auto prefetch_counter = [this](const auto& operation) {
      counters_.prefetch(operation.key);
    };
    setup.add_prefetcher<Add>(prefetch_counter);
    setup.add_prefetcher<CompareAndSet>(prefetch_counter);
  }

  // For Table::set_describer, and for the handlers of other operations.
  Table<Key, std::int64_t>& get_table() { return counters_; }

 private:
  using Row = typename Table<Key, std::int64_t>::Row;

  std::optional<std::int64_t> add_amount(const Add& operation) {
    const Row row = counters_.find(operation.key);
    const auto sum = static_cast<std::int64_t>(static_cast<std::uint64_t>(row ? *row : 0) +
                                               static_cast<std::uint64_t>(operation.amount));
    if (!store_value(row, operation.key, sum)) return std::nullopt;
    return sum;
  }

  std::optional<std::int64_t> compare_and_set(const CompareAndSet& operation) {
    const Row row = counters_.find(operation.key);
    const std::int64_t previous = row ? *row : 0;
    if (previous == operation.expected && !store_value(row, operation.key, operation.desired)) {
      return std::nullopt;
    }
    return previous;
  }

  // Returns false if `row` is absent and the table is full.
  bool store_value(Row row, const Key& key, std::int64_t value) {
    if (value == 0) {
      if (row) row.erase();
      return true;
    }
    if (!row) row = counters_.insert(key);
    if (row) *row = value;
    return static_cast<bool>(row);
  }

  Table<Key, std::int64_t> counters_;
};

// Token buckets on the shard's time. An absent bucket is full, and a bucket that has refilled frees
// its row. Uses the operation code `Code`.
template <PlainData Key, std::uint8_t Code = 242>
class SharedTokenBuckets : public SharedState {
 public:
  // Applies `limit` as TokenBucket::set_limit does, then takes `byte_count` tokens or none. Returns
  // whether it took them.
  struct Take {
    static constexpr std::uint8_t kCode = Code;
    using Result = bool;
    Key key{};
    RateLimit limit;
    std::uint64_t byte_count = 0;
    std::uint64_t get_shard_key() const { return hash_value(key); }
  };

  SharedTokenBuckets(SharedSetup& setup, std::string_view table_name,
                     std::uint32_t max_row_count = kDefaultMaxSharedRowCount)
      : buckets_(setup, table_name, {.max_row_count = max_row_count}) {
    setup.add_operation<Take>(
        [this](const Take& operation, Time now) { return take_tokens(operation, now); });
    setup.add_prefetcher<Take>([this](const Take& operation) { buckets_.prefetch(operation.key); });
    buckets_.set_expiry_handler([](const auto& row, const Context& context) {
      row.set_deadline(row->get_full_time(context.get_time()));
    });
  }

  // Executes `operation`. The handler of another operation may call this.
  std::optional<bool> take_tokens(const Take& operation, Time now) {
    auto row = buckets_.find(operation.key);
    if (!row) {
      row = buckets_.insert(operation.key, now + kRetention);
      if (!row) return std::nullopt;
      *row = TokenBucket(operation.limit, now);
    }
    row->set_limit(operation.limit, now);
    row.set_deadline(now + kRetention);
    return row->try_take(operation.byte_count, now);
  }

  Table<Key, TokenBucket>& get_table() { return buckets_; }

 private:
  // How long an unused row stays before its level is checked.
  static constexpr std::chrono::seconds kRetention{60};

  Table<Key, TokenBucket> buckets_;
};

}  // namespace chainkeeper

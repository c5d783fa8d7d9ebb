// State that all partitions share, and the operations on it.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <optional>

#include "chainkeeper/bytes.h"
#include "chainkeeper/table.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxOperationBytes = 255;

// An operation is a struct of its arguments. It carries every configured parameter that it needs,
// because the store that executes it has no configuration.
//
//   struct Increment {
//     static constexpr std::uint8_t kCode = 1;  // Unique within the function type.
//     using Result = std::uint64_t;
//     IpAddress key;
//     std::uint64_t get_shard_key() const { return hash_value(key); }
//   };
//
// Operations with equal shard keys execute in one order, on the same tables.
template <typename T>
concept SharedOperation =
    PlainData<T> && PlainData<typename T::Result> && sizeof(T) <= kMaxOperationBytes &&
    sizeof(typename T::Result) <= kMaxOperationBytes && requires(const T& operation) {
      { T::kCode } -> std::convertible_to<std::uint8_t>;
      { operation.get_shard_key() } -> std::convertible_to<std::uint64_t>;
    };

// An executed operation and its result.
struct OperationResult {
  std::uint8_t code = 0;
  ByteView operation_bytes;
  ByteView result_bytes;
  bool is_deferred = false;  // By Context::defer_operation, so it has no result.

  template <SharedOperation Operation>
  bool is() const {
    return code == Operation::kCode && operation_bytes.size() == sizeof(Operation);
  }

  // Requires is<Operation>().
  template <SharedOperation Operation>
  Operation get_operation() const {
    return load_unaligned<Operation>(operation_bytes.data());
  }

  // Returns nothing if the handler returned nothing or threw.
  template <SharedOperation Operation>
  std::optional<typename Operation::Result> get_result() const {
    using Result = typename Operation::Result;
    if (!is<Operation>() || result_bytes.size() != sizeof(Result)) return std::nullopt;
    return load_unaligned<Result>(result_bytes.data());
  }
};

// Receives the tables and operation handlers of one shard. Expiry handlers of shared tables may use
// only Context::get_time.
class SharedSetup : public TableSetup {
 public:
  // Registers `handler(const Operation&, Time now)`, which returns a Result or an optional one.
  // It runs inside the store, on every replica, in log order. It must be deterministic, quick, and
  // safe for any bytes in `Operation`. `now` is the shard's time.
  template <SharedOperation Operation, typename Handler>
  void add_operation(Handler handler) {
    add_raw_operation(Operation::kCode, sizeof(Operation), sizeof(typename Operation::Result),
                      [handler](const std::uint8_t* operation, Time now, std::uint8_t* result) {
                        const std::optional<typename Operation::Result> value =
                            handler(load_unaligned<Operation>(operation), now);
                        if (!value) return std::size_t{0};
                        store_unaligned(result, *value);
                        return sizeof(*value);
                      });
  }

  // Registers `prefetcher(const Operation&)`, which calls Table::prefetch for the rows that the
  // handler will use. It affects only speed.
  template <SharedOperation Operation, typename Prefetcher>
  void add_prefetcher(Prefetcher prefetcher) {
    add_raw_prefetcher(Operation::kCode, [prefetcher](const std::uint8_t* operation) {
      prefetcher(load_unaligned<Operation>(operation));
    });
  }

 protected:
  // Returns the number of bytes written to `result`.
  using RawHandler =
      std::function<std::size_t(const std::uint8_t* operation, Time now, std::uint8_t* result)>;
  using RawPrefetcher = std::function<void(const std::uint8_t* operation)>;

  virtual void add_raw_operation(std::uint8_t code, std::size_t operation_byte_count,
                                 std::size_t result_byte_count, RawHandler handler) = 0;
  virtual void add_raw_prefetcher(std::uint8_t code, RawPrefetcher prefetcher) = 0;
};

// Owns the tables of one shard. Its constructor declares them and registers the handlers.
class SharedState {
 public:
  virtual ~SharedState() = default;

  // Runs after a power cut, before any operation or timer. Only the durable tables have rows, and
  // `time` is the shard's time when they were written.
  virtual void process_recovery(Time /*time*/) {}

  // Runs before an operation if the shard's time has jumped since the previous one, as in
  // Progress::clock_step.
  virtual void process_clock_step(Duration /*step*/) {}
};

}  // namespace chainkeeper

#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "chainkeeper/function.h"
#include "runtime/event.h"
#include "runtime/operation.h"
#include "state/table_set.h"

namespace chainkeeper {

// Executes the shared operations of one shard, in the order given.
class ShardExecutor : private SharedSetup {
 public:
  // Requires `type.create_shared_state`.
  explicit ShardExecutor(const FunctionType& type);

  // Appends the results to `results`. Before each operation the shard's time advances to
  // `logged_time` or, without one, to the operation's stamp time. An unknown operation, or one
  // whose handler throws, has an empty result and counts as an error. Throws DecodeError if
  // `operations` is truncated.
  void execute_operations(ByteView operations, std::optional<Time> logged_time,
                          ByteWriter& results);

  // Expires the rows that are due, unless they are deferred. An earlier `time` changes nothing.
  void advance_time(Time time);
  Time get_time() const { return time_; }

  // Call it after loading only the durable tables.
  void process_recovery();
  void process_clock_step(Duration step);

  // The exceptions since the caller last reset them.
  ShardErrors& get_errors() { return errors_; }

  void describe_rows(const RowVisitor& visit, std::string_view table_name = {}) const;
  // Returns the sizes of each operation and of its result, by code.
  std::map<std::size_t, std::string> describe_operations() const;
  TableSet& get_tables() { return tables_; }
  const TableSet& get_tables() const { return tables_; }

 private:
  struct Handler {
    std::size_t operation_byte_count = 0;
    std::size_t result_byte_count = 0;
    RawHandler execute;
    RawPrefetcher prefetch;
  };

  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override;
  void reserve_tables(std::span<const TableShape> shapes) override {
    tables_.reserve_tables(shapes);
  }
  void add_raw_operation(std::uint8_t code, std::size_t operation_byte_count,
                         std::size_t result_byte_count, RawHandler handler) override;
  void add_raw_prefetcher(std::uint8_t code, RawPrefetcher prefetcher) override;

  Handler& get_or_add_handler(std::uint8_t code);
  const Handler* find_handler(const EncodedOperation& operation) const;
  template <typename Callback>
  void run_handler(Callback callback);
  void expire_row(std::size_t table_index, detail::RawRow row);
  void execute_operation(const EncodedOperation& operation, ByteWriter& results);

  TableSet tables_{/*tracks_changes=*/false};
  TableDeclarations declarations_;
  std::vector<Handler> handlers_;  // By code.
  std::unique_ptr<SharedState> state_;
  Time time_;
  ShardErrors errors_;
};

}  // namespace chainkeeper

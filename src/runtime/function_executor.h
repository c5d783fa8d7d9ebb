#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "runtime/batch.h"
#include "runtime/callback_context.h"
#include "runtime/function_output.h"

namespace chainkeeper {

// Returns the loaded function of a configuration. It may return null only for the version of a
// reload that removes the function, and so is its last record.
using FactoryResolver = std::function<std::shared_ptr<const FunctionFactory>(ConfigVersion)>;

// Runs one function over the batches of one partition. Tables, actions, events and operations do
// not depend on where the batches are cut, or on how far the process phase is ahead, within the
// bounds of ResultLimiter.
class FunctionExecutor : private TableSetup {
 public:
  // `type` must outlive the executor. Deltas are empty unless `tracks_changes`.
  FunctionExecutor(const FunctionType& type, const FunctionPosition& position,
                   FactoryResolver resolve_factory, ConfigVersion version, bool tracks_changes);

  // Sets the configuration for the next batch, for a caller that skipped a reload by applying
  // deltas. It does not call Function::process_reload.
  void select_config(ConfigVersion version);

  // Runs the process phase, and overwrites `output`.
  void process_batch(const ParsedBatch& batch, FunctionOutput& output);

  // Runs the complete phase; call it once for each batch, in order. `results` has, by shard, the
  // results of the process phase's operations. Throws DecodeError if they are too few.
  void complete_batch(const ParsedBatch& batch, std::span<const ByteView> results,
                      FunctionOutput& output);

  void describe_rows(Time now, const RowVisitor& visit, std::string_view table_name = {}) const;
  const FunctionType& get_type() const { return type_; }
  ResultLimiter& get_limiter(Phase phase) { return limiters_[to_index(phase)]; }
  TableSet& get_tables() { return tables_; }
  const TableSet& get_tables() const { return tables_; }
  std::vector<ResourceUsage> get_usage() const { return current_->function->get_usage(); }
  const Function& get_function_object() const { return *current_->function; }

 private:
  using OperationCounts = Table<std::uint64_t, std::uint64_t>;  // By shard.

  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override;
  void reserve_tables(std::span<const TableShape> shapes) override {
    tables_.reserve_tables(shapes);
  }

  void reset_output(FunctionOutput& output) const;
  void prefetch_rows(std::span<const ParsedRecord> records,
                     std::span<const std::uint16_t> train_indexes);
  void process_records(const ParsedBatch& batch, std::size_t begin_index, std::size_t end_index,
                       CallbackContext& context, FunctionOutput& output);
  // Returns the index of the first record that is not a packet, or that a timer precedes.
  template <bool kNeedsPayload>
  std::size_t process_packets(const ParsedBatch& batch, std::size_t index, std::size_t end_index,
                              CallbackContext& context);
  void prefetch_completion_rows(const ParsedBatch& batch, const FunctionOutput& output);
  void run_timers(Phase phase, const BoundFunction& bound, std::size_t record_index,
                  std::uint64_t sequence, Time now, CallbackContext& context);
  // Runs the timers that follow the last record.
  void run_last_timers(Phase phase, const BoundFunction& bound, const ParsedBatch& batch,
                       CallbackContext& context);
  void run_deferred_timers(Phase phase, const BoundFunction& bound, std::size_t record_index,
                           std::uint64_t sequence, CallbackContext& context);
  static void run_expiry_handler(Phase phase, const BoundFunction& bound, std::size_t table_index,
                                 detail::RawRow row, std::size_t record_index,
                                 std::uint64_t sequence, CallbackContext& context);
  bool is_progress(const ParsedRecord& record) const {
    return record.kind == RecordKind::kProgress ||
           (record.kind == RecordKind::kLoss && !type_.reads_loss_reports);
  }
  static Progress read_progress(const ParsedRecord& record, const Progress& previous);
  void process_progress_record(const ParsedRecord& record, std::size_t index,
                               CallbackContext& context);
  void process_control_record(const ParsedRecord& record, CallbackContext& context,
                              FunctionOutput& output);
  void run_completions(const ParsedBatch& batch, std::span<const ByteView> results,
                       FunctionOutput& output);
  void finish_phase(Phase phase, FunctionOutput& output);

  const FunctionType& type_;
  FunctionPosition position_;
  FactoryResolver resolve_factory_;
  TableSet tables_;
  std::array<ResultLimiter, kPhaseCount> limiters_{
      {{tables_, Phase::kProcess}, {tables_, Phase::kComplete}}};
  std::shared_ptr<BoundFunction> current_;  // Of the process phase.
  ConfigVersion version_{};
  std::uint64_t deferred_table_mask_ = 0;          // Of current_.
  std::vector<OperationCounts> operation_counts_;  // By phase; declared with current_.
  // As of the last record; declared with current_.
  std::optional<Table<bool, FunctionOutput::ProgressRow>> progress_;
  std::vector<ByteReader> result_readers_;
  std::vector<OperationResult> callback_results_;
};

}  // namespace chainkeeper

#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <set>
#include <span>

#include "verify/history.h"
#include "verify/table_comparison.h"
#include "verify/verifier.h"

namespace chainkeeper {

// The operations of one batch and phase for one shard.
struct OperationRequest {
  ByteView operations;
  std::uint32_t operation_count = 0;
  std::uint64_t first_sequence = 0;  // Of the batch.
  bool precedes_snapshot = false;    // The partition's final snapshot includes the batch.
  ByteWriter* results = nullptr;     // Null for the complete phase, which needs none.
  // Decremented once all operations are executed. At zero `waiting_step` is woken.
  std::atomic<std::uint32_t>* pending_request_count = nullptr;
  std::size_t waiting_step = 0;
};

struct RequestRoute {
  std::uint32_t partition = 0;
  GroupId shard;
  Phase phase = Phase::kProcess;
};

// Of a partition that cannot advance.
struct PipelineState {
  bool has_unread_batches = false;
  bool has_checked_all = false;
  std::set<std::uint8_t> waiting_functions;  // Those with a batch between their two phases.
  Time read_time;                            // The stamp time up to which it has read.
};

// What the partitions and shards of one verification share.
struct ReexecutionContext {
  const ClusterLayout& layout;
  std::span<const LoadedChain* const> chains;
  const StoreHistory& history;
  std::size_t pipeline_record_count = 0;   // What a partition may hold without a stall.
  std::set<FunctionId> removed_functions;  // As in VerifierOptions.
  // Makes a step of a partition run again. Safe in any thread.
  std::function<void(std::uint32_t partition, std::size_t step)> wake_step;
  // Passes operations to their shard. Safe in any thread.
  std::function<void(const RequestRoute& route, const OperationRequest& request)> submit_request;

  std::atomic<std::uint64_t> record_count = 0;
  std::atomic<std::uint64_t> event_count = 0;
  std::atomic<std::uint64_t> operation_count = 0;
  std::mutex row_counts_mutex;
  RowCounts row_counts;

  void finish_request(std::uint32_t partition, const OperationRequest& request) const {
    if (--*request.pending_request_count == 0) wake_step(partition, request.waiting_step);
  }

  // Throws Violation unless the tables of `phase` equal those of one function in `stored`.
  void check_tables(const TableSet& expected, Phase phase, const Snapshot& stored,
                    FunctionId function_id) {
    compare_tables(expected, phase, stored, function_id);
    const std::lock_guard lock(row_counts_mutex);
    for (const TableSet::Entry& entry : expected.get_entries()) {
      if (entry.phase == phase)
        row_counts[{function_id, entry.name}] += entry.table->get_row_count();
    }
  }

  const FunctionType& get_type(FunctionId function_id) const {
    const std::string& name = layout.find_function(function_id)->type;
    for (const LoadedChain* chain : chains) {
      const auto type = std::ranges::find(chain->types, name, &FunctionType::name);
      if (type != chain->types.end()) return *type;
    }
    throw Violation(fmt::format("no configuration has a function of type {}", name));
  }

  const Snapshot& get_final_snapshot(const GroupId& group) const {
    const auto found = history.final_snapshots.find(group);
    if (found == history.final_snapshots.end()) throw Violation("the final snapshot is missing");
    return found->second;
  }

  // Returns null for a new cluster.
  const Snapshot* find_initial_snapshot(const GroupId& group) const {
    const auto found = history.initial_snapshots.find(group);
    return found == history.initial_snapshots.end() ? nullptr : &found->second;
  }
};

// A Violation whose message starts with its group.
class LocatedViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Calls `action`, and attributes a Violation or DecodeError from it to `group`.
template <typename Action>
void run_in_group(const ClusterLayout& layout, const GroupId& group, Action action) {
  try {
    action();
  } catch (const Violation& violation) {
    throw LocatedViolation(fmt::format("{}: {}", layout.format_group(group), violation.what()));
  } catch (const DecodeError& error) {
    throw LocatedViolation(
        fmt::format("{}: malformed history: {}", layout.format_group(group), error.what()));
  }
}

// Calls `action`, and returns the counts of `context` with any LocatedViolation from it.
template <typename Action>
VerificationResult run_verification(const ReexecutionContext& context, Action action) {
  std::optional<std::string> violation;
  try {
    action();
  } catch (const LocatedViolation& error) {
    violation = error.what();
  }
  return {violation, context.record_count, context.event_count, context.operation_count,
          context.row_counts};
}

inline std::string_view get_phase_name(Phase phase) {
  return phase == Phase::kProcess ? "process" : "complete";
}

}  // namespace chainkeeper

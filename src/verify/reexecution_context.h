#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <span>

#include "verify/history.h"
#include "verify/table_comparison.h"

namespace chainkeeper {

// What the partitions and shards of one verification share.
struct ReexecutionContext {
  const ClusterLayout& layout;
  std::span<const LoadedChain* const> chains;
  const StoreHistory& history;
  std::size_t pipeline_record_count = 0;  // What a partition may hold without a stall.
  // Makes a stage of a partition run again. Safe in any thread.
  std::function<void(std::uint32_t partition, std::size_t stage)> wake_stage;

  std::atomic<std::uint64_t> record_count = 0;
  std::atomic<std::uint64_t> event_count = 0;
  std::atomic<std::uint64_t> operation_count = 0;
  std::mutex row_counts_mutex;
  RowCounts row_counts;

  // Throws Violation unless the tables of `phase` equal those of one function in `stored`.
  void check_tables(const TableSet& expected, Phase phase, const Snapshot& stored,
                    std::size_t function_index) {
    compare_tables(expected, phase, stored, function_index);
    const std::lock_guard lock(row_counts_mutex);
    for (const TableSet::Entry& entry : expected.get_entries()) {
      if (entry.phase == phase)
        row_counts[{function_index, entry.name}] += entry.table->get_row_count();
    }
  }

  const FunctionType& get_type(std::size_t function_index) const {
    return chains.front()->types[function_index];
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

inline std::string_view get_phase_name(Phase phase) {
  return phase == Phase::kProcess ? "process" : "complete";
}

}  // namespace chainkeeper

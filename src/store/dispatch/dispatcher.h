#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "store/dispatch/segment_router.h"

namespace chainkeeper {

// Sends each stamped batch through the segments in turn, holds their results, and proposes the
// commit entry when the last one has answered. Many batches are in flight at once, but
// only those of one chain.
class Dispatcher {
 public:
  explicit Dispatcher(LeaderContext& context);

  void handle_position(const NodeId& from, const InstancePosition& position);
  // Throws DecodeError.
  void handle_result(const NodeId& from, BatchResult& result);
  void handle_halt(const HaltPartition& halt) { halt_partition(halt.reason); }
  void handle_disconnect(const NodeId& peer);
  // Requires a notice for this partition, or for none.
  void handle_hang(const NodeId& instance, const HangNotice& notice);
  MonotonicTime poll();

  // Returns the last batch whose commit entry is proposed.
  BatchIndex get_proposed_batch() const { return proposed_batch_; }
  // Returns why the partition is halted or suspended, if it is.
  std::optional<AlarmEntry> find_alarm() const;
  // Returns null unless the batch after the checkpoint must be split.
  const SplitEntry* find_due_split() const;
  InstanceAssignment list_eligible_instances() const;
  void fill_report(PartitionReport& report) const;

 private:
  struct InFlightBatch {
    SharedBytes descriptors;
    CommitEntry commit;                  // Has the results so far.
    std::uint64_t timer_byte_count = 0;  // Of those.
  };

  void validate_result(const SegmentConfig& segment, const BatchResult& result) const;
  // Returns whether `result` fits the commit entry. Otherwise it prepares a split, or halts.
  bool check_result_size(std::size_t segment_index, const BatchResult& result);
  void describe_piece(const StampedBatch& batch, std::size_t segment_index);
  void halt_partition(std::string_view reason);
  InFlightBatch& get_in_flight_batch(BatchIndex batch);
  // Returns the last batch that is ready for a segment.
  BatchIndex get_input_batch(std::size_t segment_index) const;
  // Returns true if it stopped with work left.
  bool dispatch_batches(std::size_t segment_index);
  // Returns the next deadline.
  MonotonicTime propose_commits();

  LeaderContext& context_;
  std::vector<SegmentRouter> routers_;           // By segment.
  std::deque<InFlightBatch> in_flight_batches_;  // Consecutive, and after the checkpoint.
  bool needs_descriptors_ = context_.state.get_chain().needs_descriptors();
  BatchIndex proposed_batch_;
  ProcessBatch message_;             // Reused for its vector.
  std::optional<SplitEntry> split_;  // Of the first batch that needs one.
  std::string halt_reason_;
};

}  // namespace chainkeeper

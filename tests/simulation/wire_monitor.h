#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/data_messages.h"
#include "protocol/edge_frames.h"
#include "simulation/network.h"

namespace chainkeeper::simulation {

// Checks two invariants that the verifier cannot see, and throws Violation:
// - P1: no outcome is sent before a majority of store nodes has received the commit entry of its
//   batch. A replay of a batch that was released too early produces the same outcomes.
// - All instances of a function return the same bytes for a batch within a recovery epoch. The
//   leader uses only the first.
class WireMonitor {
 public:
  WireMonitor(Network& network, std::uint32_t partition_count, std::size_t replica_count);

  // Returns the number of results that a second instance has reproduced.
  std::uint64_t get_reproduced_count() const { return reproduced_count_; }

 private:
  struct Partition {
    std::map<BatchIndex, std::uint64_t> first_sequences;  // Of the dispatched batches.
    std::map<BatchIndex, std::set<const Process*>> commit_holders;
    BatchIndex replicated_batch = 0;
  };

  struct FirstResult {
    const Process* instance = nullptr;
    SharedBytes bytes;
  };

  void observe_delivery(const Envelope& envelope);
  void check_frame(const Envelope& envelope, const EgressHeader& egress);
  void check_result(const Process& instance, BatchResult result);

  std::size_t majority_count_;
  std::vector<Partition> partitions_;
  // The index of the first function that an instance runs, by partition, generation and batch.
  std::map<std::tuple<const Process*, std::uint16_t, Generation, BatchIndex>, std::size_t>
      function_indexes_;
  // The end of the last egress frame, by edge, partition and term.
  std::map<std::tuple<std::uint64_t, std::uint16_t, std::uint64_t>, std::uint64_t> stream_ends_;
  // By partition, its generation and recovery epoch, function and batch.
  std::map<std::tuple<std::uint16_t, Generation, RecoveryEpoch, std::size_t, BatchIndex>,
           FirstResult>
      first_results_;
  std::uint64_t reproduced_count_ = 0;
};

}  // namespace chainkeeper::simulation

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/data_messages.h"
#include "simulation/network.h"
#include "verify/verifier.h"

namespace chainkeeper::simulation {

// Collects what the edges sent and received, and checks it with the verifier (P2 to P5).
//
// Some stamped records reach no simulated edge: those of a dead or expired edge, and the reloads
// that a controller submits. The oracle takes those from the batches that the leaders dispatch.
class Oracle {
 public:
  Oracle(Network& network, const ClusterLayout& layout);

  // Throws Violation if another record has the same stamp.
  void add_outcome(std::uint32_t partition, const Record& record, const Outcome& outcome);

  // Allows one stamped packet of `partition` whose outcome no edge received.
  void add_unanswered_record(std::uint32_t partition) { ++partitions_[partition].unanswered_count; }

  // Allows sequences to repeat, as they may after a group has lost committed state.
  void record_data_loss() { is_history_intact_ = false; }

  // Returns the build of the instances that were last sent a record for `function`.
  BuildId get_build(const std::string& function, std::uint32_t partition,
                    std::uint64_t sequence) const;

  // Returns, by partition, the latest position of any outcome.
  std::vector<StampPosition> get_positions() const;

  // `functions` has those of all chains. Throws Violation.
  VerificationResult verify(std::span<const LoadedChain* const> chains,
                            const std::vector<FunctionConfig>& functions,
                            const StoreHistory& history, const VerifierOptions& options) const;

 private:
  struct StampedRecord {
    SharedBytes record;         // With its stamp time.
    SharedBytes history_entry;  // Empty if no edge received the outcome.
  };
  using RecordMap = std::map<std::uint64_t, StampedRecord>;  // By sequence.

  // For the first segment that needs payload, or else the first.
  struct DispatchedMessage {
    SharedBytes bytes;
    bool has_payload = false;  // Without it, an unanswered packet cannot be verified.
  };

  struct DispatchedBuild {
    BuildId build{};
    std::uint64_t first_sequence = 0;
  };

  struct Partition {
    std::map<std::string, std::map<BatchIndex, DispatchedBuild>> builds;  // By function.
    RecordMap records;
    std::vector<DispatchedMessage> dispatched_messages;  // With repeats.
    std::uint64_t unanswered_count = 0;
    StampPosition position;
  };

  class Source;

  void record_build(const ProcessBatch& message, const Chain& chain, BuildId build);
  RecordMap complete_records(std::uint32_t partition, std::uint64_t end_sequence) const;

  ClusterLayout layout_;

  std::vector<Partition> partitions_;
  std::map<const Process*, BuildId> instance_builds_;
  bool is_history_intact_ = true;
};

}  // namespace chainkeeper::simulation

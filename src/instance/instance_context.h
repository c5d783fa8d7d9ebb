#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "instance/busy_responder.h"
#include "instance/hang_reporter.h"
#include "instance/segment_loader.h"
#include "instance/shard_backlogs.h"
#include "instance/shard_links.h"
#include "instance/shard_request_sender.h"
#include "protocol/data_messages.h"
#include "protocol/group_locator.h"
#include "protocol/message_tunnels.h"
#include "runtime/batch.h"
#include "runtime/function_output.h"

namespace chainkeeper {

// One function's part of an open batch.
struct FunctionBatch {
  // The operations of one phase for one shard.
  struct Request {
    Phase phase = Phase::kProcess;
    std::uint16_t shard = 0;
    std::uint32_t attempt = 0;  // In which it was last sent.
    NodeId destination;         // To which it was last sent.
    std::optional<ShardReply> reply;
    MonotonicTime send_time;  // In `attempt`.
  };

  FunctionOutput output;
  std::vector<Request> requests;
  std::size_t unanswered_count = 0;
  SharedBytes result;  // An encoded FunctionResult, once the function has finished the batch.
};

// A batch that has entered the segment, and whose result is not yet sent.
struct OpenBatch {
  BatchIndex index = 0;
  ConfigVersion config_version{};                           // At the start of the batch.
  bool enters_chain = false;                                // This segment is the first.
  ProtocolVersion protocol_version = kBaseProtocolVersion;  // As in LeaderHeader.
  bool is_renumbered = false;                               // As in ShardRequest.
  SharedBytes input;
  ParsedBatch parsed;  // Shows the actions of each function that has completed it.
  std::vector<FunctionBatch> functions;  // By function of the segment.
  std::size_t peak_record_count = 0;     // Of any use, for which the buffers are still sized.
  MonotonicTime start_time;              // From Transport::read_stopwatch.
  Duration initial_shard_time{};         // SegmentPipeline's total at that time.
};

// Keeps finished batches for their buffers. Buffers never shrink, so the bound is on their total
// size. Otherwise each backlog would leave more large ones behind.
class BatchPool {
 public:
  static constexpr std::size_t kMaxRecordCount = 4 * kMaxBatchRecordCount;

  std::unique_ptr<OpenBatch> take_batch() {
    if (batches_.empty()) return std::make_unique<OpenBatch>();
    std::unique_ptr<OpenBatch> batch = std::move(batches_.back());
    batches_.pop_back();
    record_count_ -= batch->peak_record_count;
    return batch;
  }

  void return_batch(std::unique_ptr<OpenBatch> batch) {
    batch->peak_record_count =
        std::max({batch->peak_record_count, batch->parsed.get_records().size(), kMinRecordCount});
    if (record_count_ + batch->peak_record_count > kMaxRecordCount) return;
    record_count_ += batch->peak_record_count;
    batches_.push_back(std::move(batch));
  }

 private:
  static constexpr std::size_t kMinRecordCount = 256;  // Bounds the number of small batches.

  std::vector<std::unique_ptr<OpenBatch>> batches_;
  std::size_t record_count_ = 0;  // The sum of their peaks.
};

// What the partitions of one instance share.
struct InstanceContext {
  Transport& transport;
  const FunctionRegistry& registry;
  BuildId build;
  SegmentLoader loader;
  PeerMonitor peers;
  ClusterLayout layout;  // Its functions may be outdated: each leader names those of its partition.
  std::optional<GroupLocator> locator;    // Set when the instance joins a cluster.
  std::optional<ShardLinks> shard_links;  // Set with `locator`.
  ShardRequestSender shard_requests{transport};
  ShardBacklogs shard_backlogs;
  MessageTunnels tunnels{transport};
  BusyResponder busy_responder{transport};
  HangReporter hangs{transport, build};
  NodeCounters counters;
  MonotonicTime now;  // Without this node's long pauses and long batches.
  BatchPool free_batches;
};

}  // namespace chainkeeper

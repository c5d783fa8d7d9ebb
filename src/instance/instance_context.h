#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "instance/function_loader.h"
#include "instance/shard_request_sender.h"
#include "protocol/data_messages.h"
#include "protocol/group_locator.h"
#include "runtime/batch.h"
#include "runtime/function_output.h"

namespace chainkeeper {

// A batch whose process phase has run, and whose result is not yet sent.
struct OpenBatch {
  // The operations of one phase for one shard.
  struct Request {
    Phase phase = Phase::kProcess;
    std::uint16_t shard = 0;
    std::uint32_t epoch = 0;  // In which it was last sent.
    std::optional<ShardReply> reply;
  };

  BatchIndex index = 0;
  SharedBytes input;
  ParsedBatch parsed;
  FunctionOutput output;
  std::vector<Request> requests;
  std::size_t unanswered_count = 0;
};

// What the partitions of one instance share.
struct InstanceContext {
  Transport& transport;
  FunctionLoader loader;
  ClusterLayout layout;
  std::vector<const FunctionType*> function_types;  // Parallel to layout.functions.
  std::optional<GroupLocator> locator;              // Set when the instance joins a cluster.
  ShardRequestSender shard_requests{transport};
  NodeCounters counters;
  MonotonicTime now;
  std::vector<std::unique_ptr<OpenBatch>> free_batches;  // Reused for their buffers.
};

}  // namespace chainkeeper

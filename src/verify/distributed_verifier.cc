#include "verify/distributed_verifier.h"

#include "verify/shard_set.h"

namespace chainkeeper {
namespace {

constexpr Duration kLookahead = 1s;

class RoundCoordinator {
 public:
  RoundCoordinator(ReexecutionContext& context, std::size_t worker_count)
      : context_(context), shards_(context), inputs_(worker_count) {
    // A remote request has no step here, so `waiting_step` carries its key.
    context.wake_step = [this](std::uint32_t /*partition*/, std::size_t key) {
      finished_keys_.push_back(key);
    };
  }

  std::vector<RoundInput> take_inputs() {
    return std::exchange(inputs_, std::vector<RoundInput>(inputs_.size()));
  }

  // Returns false if the verification is complete.
  bool handle_outputs(std::vector<RoundOutput>& outputs) {
    for (std::size_t worker = 0; worker < outputs.size(); ++worker) {
      for (const auto& [partition, state] : outputs[worker].states) {
        partitions_[partition] = {worker, state};
      }
      for (RemoteOperations& request : outputs[worker].requests) {
        submit_request(worker, std::move(request));
      }
    }
    if (partitions_.size() != context_.layout.partition_count ||
        partitions_.rbegin()->first >= partitions_.size()) {
      throw DecodeError("the workers do not verify exactly the partitions of the cluster");
    }
    if (finished_keys_.empty()) return extend_pipelines();
    for (const std::size_t key : std::exchange(finished_keys_, {})) {
      const auto entry = requests_.extract(key);
      const OpenRequest& request = entry.mapped();
      inputs_[request.worker].results[request.remote.id] = get_text(request.results.get_view());
    }
    return true;
  }

 private:
  struct OpenRequest {
    std::size_t worker = 0;
    RemoteOperations remote;
    ByteWriter results;
    std::atomic<std::uint32_t> pending_count = 1;
  };

  struct RemotePartition {
    std::size_t worker = 0;
    PipelineState state;
  };

  void submit_request(std::size_t worker, RemoteOperations remote) {
    const RequestRoute route = remote.route;
    if (route.partition >= context_.layout.partition_count || route.shard.is_partition() ||
        !context_.layout.has_group(route.shard) || to_index(route.phase) >= kPhaseCount) {
      throw DecodeError("a worker's request names an unknown partition, shard or phase");
    }
    const std::size_t key = next_key_++;
    OpenRequest& request = requests_[key];
    request.worker = worker;
    request.remote = std::move(remote);
    context_.submit_request(
        route,
        {get_text_bytes(request.remote.operations), request.remote.operation_count,
         request.remote.first_sequence, request.remote.precedes_snapshot,
         route.phase == Phase::kProcess ? &request.results : nullptr, &request.pending_count, key});
  }

  bool extend_pipelines() {
    const std::vector<std::uint32_t> partitions = shards_.resolve_stall(
        [this](std::uint32_t partition) { return partitions_.at(partition).state; });
    if (partitions.empty()) return false;
    // After an outage of one partition, all others must read past it. Extending them one per round
    // would leave all workers but one idle.
    Time read_time = Time::min();
    for (const std::uint32_t partition : partitions) {
      read_time = std::max(read_time, partitions_.at(partition).state.read_time);
    }
    for (const auto& [index, partition] : partitions_) {
      if (partition.state.has_unread_batches &&
          partition.state.read_time - kLookahead <= read_time) {
        inputs_[partition.worker].extended_partitions.push_back(index);
      }
    }
    return true;
  }

  ReexecutionContext& context_;
  ShardSet shards_;
  std::vector<RoundInput> inputs_;  // By worker.
  std::map<std::uint32_t, RemotePartition> partitions_;
  std::unordered_map<std::size_t, OpenRequest> requests_;
  std::size_t next_key_ = 0;
  std::vector<std::size_t> finished_keys_;
};

void add_totals(const VerificationResult& part, VerificationResult& sum) {
  if (!sum.violation) sum.violation = part.violation;
  sum.record_count += part.record_count;
  sum.event_count += part.event_count;
  sum.operation_count += part.operation_count;
  for (const auto& [table, row_count] : part.row_counts) sum.row_counts[table] += row_count;
}

}  // namespace

VerifierWorker::VerifierWorker(const ClusterLayout& layout,
                               std::span<const LoadedChain* const> chains,
                               std::span<PartitionSource* const> sources,
                               const StoreHistory& history, std::size_t pipeline_record_count)
    : context_{layout, chains, history, pipeline_record_count},
      runner_(context_, sources, /*options=*/{}) {
  for (std::uint32_t partition = 0; partition < sources.size(); ++partition) {
    if (sources[partition] != nullptr) partitions_.push_back(partition);
  }
  context_.submit_request = [this](const RequestRoute& route, const OperationRequest& request) {
    new_requests_.push_back({next_id_, route, std::string(get_text(request.operations)),
                             request.operation_count, request.first_sequence,
                             request.precedes_snapshot});
    open_requests_[next_id_++] = {route.partition, request};
  };
}

RoundOutput VerifierWorker::run_round(const RoundInput& input) {
  apply_input(input);
  RoundOutput output;
  output.totals = run_verification(context_, [&] {
    runner_.run([] { return std::vector<std::uint32_t>{}; });
    for (const std::uint32_t partition : partitions_) {
      output.states[partition] = runner_.get_state(partition);
    }
  });
  output.requests = std::exchange(new_requests_, {});
  return output;
}

void VerifierWorker::apply_input(const RoundInput& input) {
  for (const auto& [id, results] : input.results) {
    const auto entry = open_requests_.extract(id);
    if (entry.empty()) throw DecodeError(fmt::format("request {} is not open", id));
    const auto& [partition, request] = entry.mapped();
    if (request.results != nullptr) request.results->write_bytes(get_text_bytes(results));
    context_.finish_request(partition, request);
  }
  for (const std::uint32_t partition : input.extended_partitions) {
    if (!std::ranges::binary_search(partitions_, partition)) {
      throw DecodeError(fmt::format("partition {} belongs to another worker", partition));
    }
    runner_.extend_pipeline(partition);
  }
}

VerificationResult coordinate_verification(
    const ClusterLayout& layout, std::span<const LoadedChain* const> chains,
    const StoreHistory& history, std::size_t worker_count, const RoundRunner& run_round,
    const std::function<void(std::uint64_t record_count)>& report_progress) {
  ReexecutionContext context{layout, chains, history};
  VerificationResult totals;
  const VerificationResult shard_totals = run_verification(context, [&] {
    RoundCoordinator coordinator(context, worker_count);
    std::vector<RoundOutput> outputs;
    do {
      outputs = run_round(coordinator.take_inputs());
      totals = {};
      for (const RoundOutput& output : outputs) add_totals(output.totals, totals);
      report_progress(totals.record_count);
    } while (totals.is_verified() && coordinator.handle_outputs(outputs));
  });
  add_totals(shard_totals, totals);
  return totals;
}

}  // namespace chainkeeper

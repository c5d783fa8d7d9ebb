#include "verify/verifier.h"

#include "verify/partition_runner.h"
#include "verify/shard_set.h"

namespace chainkeeper {
namespace {

// The recorded order has runs of operations from one partition. The other partitions can use their
// threads meanwhile only by reading ahead, which costs memory: about 1 kB for each record.
std::size_t choose_pipeline_record_count(std::size_t thread_count, std::size_t partition_count) {
  constexpr std::size_t kMinCount = 2048;
  constexpr std::size_t kTotalCount = 786'432;
  return thread_count == 1 ? kMinCount : std::max(kMinCount, kTotalCount / partition_count);
}

}  // namespace

VerificationResult verify_history(const ClusterLayout& layout,
                                  std::span<const LoadedChain* const> chains,
                                  std::span<PartitionSource* const> sources,
                                  const StoreHistory& history, const VerifierOptions& options) {
  CHECK_INVARIANT(!chains.empty() && sources.size() == layout.partition_count &&
                      history.partitions.size() == layout.partition_count,
                  "{} chains, {} sources and {} event logs for {} partitions", chains.size(),
                  sources.size(), history.partitions.size(), layout.partition_count);
  ReexecutionContext context{
      layout, chains, history,
      choose_pipeline_record_count(options.thread_count, layout.partition_count),
      options.removed_functions};
  return run_verification(context, [&] {
    ShardSet shards(context);
    PartitionRunner runner(context, sources, options);
    runner.run([&] {
      return shards.resolve_stall(std::bind_front(&PartitionRunner::get_state, &runner));
    });
  });
}

}  // namespace chainkeeper

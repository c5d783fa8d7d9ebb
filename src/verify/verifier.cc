#include "verify/verifier.h"

#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>
#include <thread>

#include "verify/partition_reexecutor.h"

namespace chainkeeper {
namespace {

// The recorded order has runs of operations from one partition. The other partitions can use their
// threads meanwhile only by reading ahead, which costs memory: about 1 kB for each record.
std::size_t choose_pipeline_record_count(std::size_t thread_count, std::size_t partition_count) {
  constexpr std::size_t kMinCount = 2048;
  constexpr std::size_t kTotalCount = 524'288;
  return thread_count == 1 ? kMinCount : std::max(kMinCount, kTotalCount / partition_count);
}

// Runs the stages of the partitions that can advance, on any number of threads. A shard runs in the
// thread that submits operations to it.
class Verifier {
 public:
  Verifier(ReexecutionContext& context, std::span<PartitionSource* const> sources,
           const VerifierOptions& options)
      : context_(context),
        sources_(sources),
        options_(options),
        stage_count_(PartitionReexecutor::get_stage_count(context.layout.functions.size())),
        partitions_(sources.size()),
        tasks_(sources.size() * stage_count_) {
    context.wake_stage = [this](std::uint32_t partition, std::size_t stage) {
      const std::lock_guard lock(mutex_);
      if (schedule_stage(partition, stage)) condition_.notify_one();
    };
  }

  void run() {
    create_shards();
    for (std::size_t partition = 0; partition < partitions_.size(); ++partition) {
      schedule_stage(partition, 0);
    }
    {
      std::vector<std::jthread> threads;
      while (threads.size() + 1 < std::min(options_.thread_count, tasks_.size())) {
        threads.emplace_back([this] { run_worker(); });
      }
      run_worker();
    }
    if (error_) std::rethrow_exception(error_);
  }

 private:
  // One stage of one partition.
  struct Task {
    bool is_running = false;
    bool is_scheduled = false;  // It is in the queue, or enters it when it stops running.
  };

  void create_shards() {
    const ClusterLayout& layout = context_.layout;
    std::map<GroupId, ShardOrder> orders;
    for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
      for (const OrderStream& stream : context_.history.partitions[partition].order_streams) {
        const SharedOrder& order = stream.last_entry;
        const GroupId group = GroupId::for_shard(order.function_index, order.shard);
        if (group.is_partition() || !layout.has_group(group) ||
            to_index(order.phase) >= kPhaseCount) {
          throw LocatedViolation(fmt::format(
              "partition {}: the log names the unknown shard {} of function {} in phase {}",
              partition, order.shard, order.function_index, to_index(order.phase)));
        }
        run_in_group(layout, group, [&] { orders[group].add_stream(partition, stream); });
      }
    }
    shards_.resize(layout.functions.size());
    for (const GroupId& group : layout.list_groups()) {
      if (group.is_partition()) continue;
      run_in_group(layout, group, [&] {
        shards_[group.function_index].push_back(
            std::make_unique<ShardReexecutor>(context_, group, std::move(orders[group])));
      });
    }
  }

  // Returns whether the stage entered the queue. Requires `mutex_` once threads run.
  bool schedule_stage(std::uint32_t partition, std::size_t stage, bool is_urgent = false) {
    const std::size_t index = partition * stage_count_ + stage;
    if (std::exchange(tasks_[index].is_scheduled, true) || tasks_[index].is_running) return false;
    queue_.insert(is_urgent ? queue_.begin() : queue_.end(), index);
    return true;
  }

  void run_worker() {
    std::unique_lock lock(mutex_);
    try {
      while (!is_finished_) {
        if (!queue_.empty()) {
          run_next_task(lock);
          if (options_.report_progress) options_.report_progress(context_.record_count);
        } else if (running_count_ > 0) {
          condition_.wait(lock);
        } else if (!resolve_stall()) {
          is_finished_ = true;
        }
      }
    } catch (...) {
      if (!lock.owns_lock()) lock.lock();
      if (!error_) error_ = std::current_exception();
      is_finished_ = true;
    }
    condition_.notify_all();
  }

  void run_next_task(std::unique_lock<std::mutex>& lock) {
    const std::uint32_t partition = queue_.front() / stage_count_;
    const std::size_t stage = queue_.front() % stage_count_;
    Task& task = tasks_[queue_.front()];
    queue_.pop_front();
    task = {.is_running = true};
    ++running_count_;
    const bool has_other_tasks = !queue_.empty();
    lock.unlock();
    if (has_other_tasks) condition_.notify_one();
    PartitionReexecutor::Progress progress;
    run_in_group(context_.layout, GroupId::for_partition(partition), [&] {
      if (!partitions_[partition]) {
        partitions_[partition] = std::make_unique<PartitionReexecutor>(
            context_, partition, *sources_[partition], shards_);
      }
      progress = partitions_[partition]->advance_stage(stage);
    });
    lock.lock();
    --running_count_;
    if (std::exchange(task, {}).is_scheduled || progress.has_more_work) {
      schedule_stage(partition, stage);
    }
    // This thread has the batch in its cache, so it continues with the next stage.
    if (progress.has_output) {
      schedule_stage(partition, (stage + 1) % stage_count_, /*is_urgent=*/true);
    }
  }

  // Called when no partition can advance. Returns false if the verification is complete.
  //
  // The shards of a function wait only for that function and earlier ones. So the first function
  // with queued requests waits for batches that a partition has yet to read, or the order is wrong.
  // Growing a pipeline only then keeps memory near the skew that the recorded run really had.
  bool resolve_stall() {
    for (const auto& function_shards : shards_) {
      const ShardReexecutor* blocked_shard = nullptr;
      for (const auto& shard : function_shards) {
        if (!shard->has_queued_requests()) continue;
        blocked_shard = shard.get();
        extend_awaited_partition(*shard);
      }
      if (!queue_.empty()) return true;
      if (blocked_shard != nullptr) check_shard_end(*blocked_shard);
    }
    for (const auto& function_shards : shards_) {
      for (const auto& shard : function_shards) check_shard_end(*shard);
    }
    CHECK_INVARIANT(std::ranges::all_of(partitions_, &PartitionReexecutor::has_checked_all),
                    "the verifier stopped with unchecked batches after {} records",
                    context_.record_count.load());
    return false;
  }

  void extend_awaited_partition(const ShardReexecutor& shard) {
    const ShardOrder::Cursor* entry = shard.find_awaited_entry();
    if (entry == nullptr) return;
    PartitionReexecutor& partition = *partitions_[entry->partition];
    const bool awaits_other_shard = entry->get_entry().phase == Phase::kComplete &&
                                    partition.awaits_results(shard.get_group().function_index);
    if (!awaits_other_shard && partition.extend_pipeline()) schedule_stage(entry->partition, 0);
  }

  void check_shard_end(const ShardReexecutor& shard) const {
    run_in_group(context_.layout, shard.get_group(), [&] { shard.check_end(); });
  }

  ReexecutionContext& context_;
  std::span<PartitionSource* const> sources_;
  const VerifierOptions& options_;
  std::size_t stage_count_;
  ShardsByFunction shards_;
  std::vector<std::unique_ptr<PartitionReexecutor>> partitions_;

  std::mutex mutex_;  // Guards the rest. It is taken after a shard's mutex.
  std::condition_variable condition_;
  std::vector<Task> tasks_;  // By partition, then stage.
  std::deque<std::size_t> queue_;
  std::size_t running_count_ = 0;
  bool is_finished_ = false;
  std::exception_ptr error_;
};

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
      choose_pipeline_record_count(options.thread_count, layout.partition_count)};
  std::optional<std::string> violation;
  try {
    Verifier(context, sources, options).run();
  } catch (const LocatedViolation& error) {
    violation = error.what();
  }
  return {violation, context.record_count, context.event_count, context.operation_count,
          context.row_counts};
}

}  // namespace chainkeeper

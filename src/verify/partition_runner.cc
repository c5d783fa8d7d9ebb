#include "verify/partition_runner.h"

#include <thread>

namespace chainkeeper {

PartitionRunner::PartitionRunner(ReexecutionContext& context,
                                 std::span<PartitionSource* const> sources,
                                 const VerifierOptions& options)
    : context_(context),
      sources_(sources.begin(), sources.end()),
      options_(options),
      step_count_(PartitionReexecutor::get_step_count(context.layout.functions.size())),
      partitions_(sources.size()),
      tasks_(sources.size() * step_count_) {
  context.wake_step = [this](std::uint32_t partition, std::size_t step) {
    const std::lock_guard lock(mutex_);
    if (schedule_step(partition, step)) condition_.notify_one();
  };
  for (std::size_t partition = 0; partition < sources.size(); ++partition) {
    if (sources[partition] != nullptr) schedule_step(partition, 0);
  }
}

void PartitionRunner::run(const std::function<std::vector<std::uint32_t>()>& resolve_stall) {
  is_finished_ = false;
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(options_.thread_count, tasks_.size())) {
      threads.emplace_back([&] { run_worker(resolve_stall); });
    }
    run_worker(resolve_stall);
  }
  if (error_) std::rethrow_exception(error_);
}

void PartitionRunner::extend_pipeline(std::uint32_t partition) {
  if (partitions_[partition]) partitions_[partition]->extend_pipeline();
  schedule_step(partition, 0);
}

// Returns whether the step entered the queue. Requires `mutex_` once threads run.
bool PartitionRunner::schedule_step(std::uint32_t partition, std::size_t step, bool is_urgent) {
  const std::size_t index = partition * step_count_ + step;
  if (std::exchange(tasks_[index].is_scheduled, true) || tasks_[index].is_running) return false;
  queue_.insert(is_urgent ? queue_.begin() : queue_.end(), index);
  return true;
}

void PartitionRunner::run_worker(const std::function<std::vector<std::uint32_t>()>& resolve_stall) {
  std::unique_lock lock(mutex_);
  try {
    while (!is_finished_) {
      if (!queue_.empty()) {
        run_next_task(lock);
        if (options_.report_progress) options_.report_progress(context_.record_count);
      } else if (running_count_ > 0) {
        condition_.wait(lock);
      } else {
        for (const std::uint32_t partition : resolve_stall()) extend_pipeline(partition);
        is_finished_ = queue_.empty();
      }
    }
  } catch (...) {
    if (!lock.owns_lock()) lock.lock();
    if (!error_) error_ = std::current_exception();
    is_finished_ = true;
  }
  condition_.notify_all();
}

void PartitionRunner::run_next_task(std::unique_lock<std::mutex>& lock) {
  const std::uint32_t partition = queue_.front() / step_count_;
  const std::size_t step = queue_.front() % step_count_;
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
      partitions_[partition] =
          std::make_unique<PartitionReexecutor>(context_, partition, *sources_[partition]);
    }
    progress = partitions_[partition]->advance_step(step);
  });
  lock.lock();
  --running_count_;
  if (std::exchange(task, {}).is_scheduled || progress.has_more_work) {
    schedule_step(partition, step);
  }
  // This thread continues with the same batch, which keeps the pipelines short.
  if (progress.has_output) {
    schedule_step(partition, (step + 1) % step_count_, /*is_urgent=*/true);
  }
}

}  // namespace chainkeeper

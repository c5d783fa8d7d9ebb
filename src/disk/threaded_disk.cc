#include "disk/threaded_disk.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::disk {

ThreadedDisk::ThreadedDisk(std::unique_ptr<FileSystem> files,
                           std::function<void()> announce_results)
    : files_(std::move(files)),
      announce_results_(std::move(announce_results)),
      thread_([this](const std::stop_token& stop) { run_writer(stop); }) {}

void ThreadedDisk::submit_request(WriteRequest request) {
  {
    const std::scoped_lock lock(mutex_);
    requests_.push_back(std::move(request));
  }
  has_requests_.notify_one();
}

std::vector<WriteResult> ThreadedDisk::take_results() {
  if (!has_results_.load(std::memory_order_acquire)) return {};
  const std::scoped_lock lock(mutex_);
  has_results_ = false;
  finished_requests_.clear();
  std::vector<WriteResult> results = results_;
  results_.clear();
  return results;
}

void ThreadedDisk::run_writer(const std::stop_token& stop) {
  FrameWriter writer(*files_);
  std::unique_lock lock(mutex_);
  while (has_requests_.wait(lock, stop, [&] { return !requests_.empty(); })) {
    std::vector<WriteRequest> requests = std::exchange(requests_, {});
    lock.unlock();
    const std::vector<WriteResult> results = writer.execute_requests(requests);
    const bool is_awaited = std::ranges::any_of(
        requests, [](const WriteRequest& request) { return request.kind != WriteKind::kAppend; });
    lock.lock();
    finished_requests_.push_back(std::move(requests));
    results_.insert(results_.end(), results.begin(), results.end());
    has_results_ = true;
    lock.unlock();
    if (is_awaited) announce_results_();
    lock.lock();
  }
}

}  // namespace chainkeeper::disk

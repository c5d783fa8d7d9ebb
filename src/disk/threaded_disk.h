#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "disk/disk.h"

namespace chainkeeper::disk {

// Writes on a thread of its own, so that the event loop never waits for the disk.
class ThreadedDisk final : public Disk {
 public:
  // That thread calls `announce_results` after each result that a node may wait for.
  ThreadedDisk(std::unique_ptr<FileSystem> files, std::function<void()> announce_results);

  FileSystem& get_files() override { return *files_; }
  void submit_request(WriteRequest request) override;
  std::vector<WriteResult> take_results() override;

 private:
  void run_writer(const std::stop_token& stop);

  std::unique_ptr<FileSystem> files_;
  std::function<void()> announce_results_;
  std::mutex mutex_;
  std::condition_variable_any has_requests_;
  std::vector<WriteRequest> requests_;
  std::vector<WriteResult> results_;
  // Each thread frees what it has allocated, because a node reports its heap from the event loop's
  // counts of allocated and freed bytes.
  std::vector<std::vector<WriteRequest>> finished_requests_;
  std::atomic<bool> has_results_ = false;
  std::jthread thread_;
};

}  // namespace chainkeeper::disk

// Disks that lose and tear the writes that are not flushed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "disk/disk.h"
#include "simulation/network.h"

namespace chainkeeper::simulation {

// One data directory. It outlives the processes that hold it.
class SimulatedFiles final : public disk::FileSystem {
 public:
  // Ends a write in the middle.
  struct Interruption {};

  explicit SimulatedFiles(std::uint64_t directory_id) : directory_id_(directory_id) {}

  std::uint64_t get_directory_id() const override { return directory_id_; }
  void announce_holder(std::uint64_t /*incarnation*/) override {}
  bool is_holder_running(std::uint64_t /*incarnation*/) const override { return false; }
  std::string get_path() const override { return "/data"; }
  std::vector<std::string> list_files() const override;
  SharedBytes read_file(const std::string& name) const override;
  void create_file(const std::string& name) override;
  void write_file(const std::string& name, std::uint64_t offset, ByteView bytes) override;
  void flush_file(const std::string& name) override;
  void rename_file(const std::string& name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void flush_directory() override;

  // Keeps or undoes each sector, size and name that is not flushed.
  void cut_power(Random& random);
  // Returns a directory that has only what is flushed.
  SimulatedFiles copy_flushed_files() const;

  // After this many more changes, the next throws Interruption.
  std::optional<int> remaining_change_count;
  std::function<void()> observe_change;  // Runs before each change, and may throw.
  bool is_full = false;
  bool ignores_flushes = false;

 private:
  struct Content {
    std::vector<std::uint8_t> current;
    std::vector<std::uint8_t> flushed;
  };
  using Names = std::map<std::string, std::shared_ptr<Content>>;

  Content& get_content(const std::string& name) const;
  void count_change();

  std::uint64_t directory_id_;
  Names names_;
  Names flushed_names_;
};

// The writer thread of one process.
class SimulatedDisk final : public disk::Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, Process& process, SimulatedFiles& files)
      : scheduler_(scheduler), process_(process), files_(files) {}

  disk::FileSystem& get_files() override { return files_; }
  void submit_request(disk::WriteRequest request) override;
  std::vector<disk::WriteResult> take_results() override { return std::exchange(results_, {}); }

  // Executes a random part of the waiting requests, and no later one.
  void stop();
  // No write finishes within `duration`. With `reports_success` the disk claims at once that they
  // have.
  void stall(Duration duration, bool reports_success = false);

  Duration max_latency = 1ms;

 private:
  void execute_requests();

  Scheduler& scheduler_;
  Process& process_;
  SimulatedFiles& files_;
  disk::FrameWriter writer_{files_};
  Random random_{process_.get_id().incarnation};
  std::vector<disk::WriteRequest> requests_;
  std::vector<disk::WriteResult> results_;
  std::size_t reported_count_ = 0;  // Of `requests_`, before their execution.
  Duration stall_end_{};
  bool reports_early_ = false;
  bool is_stopped_ = false;
};

// The directories of the store nodes, by their index.
class SimulatedDisks {
 public:
  explicit SimulatedDisks(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Stops the previous holder's writes.
  SimulatedDisk& attach_process(std::size_t index, Process& process);
  SimulatedDisk& get_disk(std::size_t index) { return *holders_.at(index); }
  SimulatedFiles& get_files(std::size_t index) {
    return files_.try_emplace(index, index).first->second;
  }

 private:
  Scheduler& scheduler_;
  std::map<std::size_t, SimulatedFiles> files_;
  std::deque<SimulatedDisk> disks_;
  std::map<std::size_t, SimulatedDisk*> holders_;
};

}  // namespace chainkeeper::simulation

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "instance/stand_in_runner.h"
#include "launcher/process_group.h"

namespace chainkeeper {

// Runs stand-ins as child processes. A thread of its own does all I/O.
class StandInProcesses final : public StandInRunner {
 public:
  // Each is named after `parent_name`, and gets `arguments`, which any adjacent release must
  // accept.
  StandInProcesses(std::filesystem::path program_directory, std::string parent_name,
                   std::vector<std::string> arguments);

  std::set<BuildId> list_builds() const override;
  void run_stand_ins(const std::set<StandIn>& stand_ins) override;

 private:
  struct Child {
    StartedProcess process;
    MonotonicTime start_time;
  };

  void run_thread(const std::stop_token& token);
  void update_children(const std::set<StandIn>& stand_ins);

  std::filesystem::path program_directory_;
  std::string parent_name_;
  std::vector<std::string> arguments_;

  // Only for the thread.
  std::optional<ProcessGroup> group_;
  std::map<StandIn, Child> children_;
  std::map<BuildId, MonotonicTime>
      retry_times_;  // Of the programs that have ended as they started.

  mutable std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::set<BuildId> builds_;
  std::set<StandIn> stand_ins_;
  std::jthread thread_;
};

}  // namespace chainkeeper

#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <filesystem>
#include <future>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/node_id.h"
#include "launcher/interrupt.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

struct ProcessSpec {
  std::string name;
  std::string role;                    // CPU time is summed by role.
  std::string program;                 // Looked up in $PATH unless it has a slash.
  std::vector<std::string> arguments;  // From argv[0].
  // Linux divides the scheduling weight of a session among its busy CPUs (autogroup). With 31 of
  // them, a kernel thread keeps a node off its CPU for 128 ms instead of 9.3 ms.
  bool has_own_session = false;
  // Environment variables that start with it are not inherited.
  std::optional<std::string> excluded_variable_prefix;
};

struct StartedProcess {
  pid_t pid = 0;
  FileDescriptor output;  // The read end of its standard output.

  // Waits for the ID that a node prints once it listens. Returns nothing if it fails to start.
  std::optional<NodeId> read_node_id() const;
};

// Child processes that cannot outlive this object or this process, even if they are stopped or this
// process gets SIGKILL. All methods are thread-safe.
class ProcessGroup {
 public:
  // The standard error of each process is appended to a file in `log_directory`, or inherited if
  // that is empty. The running ones are listed in `list_path`, unless that is empty.
  ProcessGroup(std::filesystem::path log_directory, std::filesystem::path list_path);
  ~ProcessGroup();

  // Throws std::system_error.
  StartedProcess start_process(const ProcessSpec& spec);

  // These do nothing for a process that has exited. Pauses may overlap.
  void kill_process(pid_t pid);
  void pause_process(pid_t pid);
  void resume_process(pid_t pid);

  bool is_running(pid_t pid) const;
  // Returns whether the process has exited with status 0.
  bool has_succeeded(pid_t pid) const;
  // Requires a process that has been killed or has exited.
  void wait_for_exit(pid_t pid);

  std::string read_log_tail(const std::string& name) const;

  // Writes the list now and after each later change.
  void publish_list();

  std::map<std::string, double> get_cpu_seconds() const;
  // By role, of the running processes.
  std::map<std::string, std::uint64_t> get_resident_byte_counts() const;

  // Describes each process that exited without kill_process, with the end of its log.
  std::vector<std::string> get_crashes() const;
  // Frees the records of the processes that have exited, and returns their crashes.
  std::vector<std::string> remove_exited_processes();

 private:
  struct Child {
    std::string name;
    std::string role;
    pid_t pid = 0;
    int pause_count = 0;
    bool is_killed = false;
    std::optional<int> wait_status;  // Once it is set, `pid` may belong to another process.
    double final_cpu_seconds = 0;

    bool is_running() const { return !is_killed && !wait_status; }
  };

  void run_parent_thread();
  StartedProcess fork_child(const ProcessSpec& spec);
  bool reap_child(Child& child, int wait_options);
  Child* find_running_child(pid_t pid);
  void kill_children();
  void write_list() const;
  std::filesystem::path get_log_path(std::string name) const;

  std::filesystem::path log_directory_;
  std::filesystem::path list_path_;
  mutable std::mutex mutex_;
  std::condition_variable wakeup_;
  std::list<Child> children_;
  std::vector<std::string> crashes_;
  std::vector<std::packaged_task<StartedProcess()>> fork_requests_;
  bool is_list_published_ = false;
  bool is_stopping_ = false;
  // PR_SET_PDEATHSIG fires when the forking thread ends, so one lasting thread forks every child.
  std::thread parent_thread_;
  InterruptCleanup cleanup_;
};

}  // namespace chainkeeper

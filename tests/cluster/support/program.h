// Runs the `chainkeeper` program of this build.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/monotonic_time.h"
#include "launcher/interrupt.h"

namespace chainkeeper {

struct ProgramResult {
  int exit_status = 0;  // 128 plus the signal's number if a signal ended it.
  std::string standard_output;
  std::string standard_error;
};

class RunningProgram {
 public:
  explicit RunningProgram(const std::vector<std::string>& arguments);
  // Kills the program if it still runs.
  ~RunningProgram();

  void send_signal(int signal) const;
  ProgramResult wait_for_exit();

 private:
  TemporaryDirectory stream_directory_;
  pid_t pid_ = 0;  // 0 after the exit.
};

inline ProgramResult run_program(const std::vector<std::string>& arguments) {
  return RunningProgram(arguments).wait_for_exit();
}

// Returns false if `condition` is still false after `timeout`.
bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s);

// A zombie counts as ended.
bool is_process_running(pid_t pid);

// Returns whether SIGSTOP has taken effect.
bool is_process_stopped(pid_t pid);

// Returns an empty string if there is no such file.
std::string read_file(const std::filesystem::path& path);

}  // namespace chainkeeper

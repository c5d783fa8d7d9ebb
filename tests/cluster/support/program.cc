#include "cluster/support/program.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "net/socket_transport.h"

namespace chainkeeper {

RunningProgram::RunningProgram(const std::vector<std::string>& arguments) {
  std::vector<const char*> argv{CHAINKEEPER_PROGRAM};
  for (const std::string& argument : arguments) argv.push_back(argument.c_str());
  argv.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    const std::filesystem::path path = stream_directory_.get_path() / std::to_string(descriptor);
    posix_spawn_file_actions_addopen(&actions, descriptor, path.c_str(), O_WRONLY | O_CREAT, 0600);
  }
  // The program keeps ignoring a signal that the test runner ignores, as under nohup.
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  const int error =
      posix_spawn(&pid_, argv[0], &actions, &attributes, const_cast<char**>(argv.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), argv[0]);
}

RunningProgram::~RunningProgram() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void RunningProgram::send_signal(int signal) const {
  CHECK_INVARIANT(pid_ != 0, "the program has exited");
  check_system_call(kill(pid_, signal), "kill");
}

ProgramResult RunningProgram::wait_for_exit() {
  int status = 0;
  check_system_call(waitpid(std::exchange(pid_, 0), &status, 0), "waitpid");
  const auto read_stream = [&](int descriptor) {
    return read_file(stream_directory_.get_path() / std::to_string(descriptor));
  };
  return {WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status),
          read_stream(STDOUT_FILENO), read_stream(STDERR_FILENO)};
}

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!condition()) {
    if (get_monotonic_time() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

bool is_process_running(pid_t pid) {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid));
  // The main thread becomes a zombie before the last thread releases the files and their locks.
  const bool has_exited = status.find("State:\tZ") != std::string::npos &&
                          status.find("Threads:\t1\n") != std::string::npos;
  return !status.empty() && !has_exited;
}

bool is_process_stopped(pid_t pid) {
  return read_file(fmt::format("/proc/{}/status", pid)).find("T (stopped)") != std::string::npos;
}

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  return content.str();
}

}  // namespace chainkeeper

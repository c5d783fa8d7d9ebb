#include "launcher/process_group.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "control/controller_client.h"
#include "net/atomic_file.h"

namespace chainkeeper {
namespace {

constexpr Duration kReapInterval = 50ms;
constexpr Duration kProcessStartTimeout = 60s;
constexpr std::streamoff kLogTailBytes = 1500;

struct ExecArguments {
  const char* program = nullptr;
  std::vector<char*> argv;
  int output = -1;
  int log = -1;
  pid_t parent = 0;
  bool has_own_session = false;
  std::vector<char*> environment;
  volatile int error = 0;  // Set by the child, which shares this memory until it execs.
};

// Runs between vfork and exec, so it makes only system calls.
[[noreturn]] void exec_child(ExecArguments& exec) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // The terminal's Ctrl-C then reaches only the parent, which ends the children in order.
  exec.has_own_session ? setsid() : setpgid(0, 0);
  const bool is_ready = getppid() == exec.parent && dup2(exec.output, STDOUT_FILENO) >= 0 &&
                        dup2(exec.log, STDERR_FILENO) >= 0;
  if (is_ready) execvpe(exec.program, exec.argv.data(), exec.environment.data());
  exec.error = errno;
  _exit(127);
}

// fork would copy the page tables of a benchmark's gigabytes while it sends traffic.
pid_t spawn_child(ExecArguments& exec) {
  const pid_t pid = vfork();
  if (pid == 0) exec_child(exec);
  return check_system_call(pid, "vfork");
}

double read_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

std::uint64_t read_resident_byte_count(pid_t pid) {
  std::uint64_t mapped_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

}  // namespace

// The node prints its ID in one write, with --json as the key `id`.
std::optional<NodeId> StartedProcess::read_node_id() const {
  pollfd request{.fd = output.get(), .events = POLLIN};
  std::array<char, 64> line{};
  if (TEMP_FAILURE_RETRY(poll(&request, 1, kProcessStartTimeout / 1ms)) <= 0 ||
      read(output.get(), line.data(), line.size() - 1) <= 0) {
    return std::nullopt;
  }
  const std::string_view text = line.data();
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (json.is_object()) return parse_node_id(json.value("id", ""));
  return parse_node_id(text.substr(0, text.find('\n')));
}

ProcessGroup::ProcessGroup(std::filesystem::path log_directory, std::filesystem::path list_path)
    : log_directory_(std::move(log_directory)),
      list_path_(std::move(list_path)),
      parent_thread_([this] { run_parent_thread(); }),
      cleanup_([this] {
        // The lock stays taken, so that no other thread starts a child or reports these as crashed.
        mutex_.lock();
        kill_children();
      }) {}

ProcessGroup::~ProcessGroup() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    kill_children();
  }
  wakeup_.notify_one();
  parent_thread_.join();
}

StartedProcess ProcessGroup::start_process(const ProcessSpec& spec) {
  std::unique_lock lock(mutex_);
  auto result = fork_requests_.emplace_back([&] { return fork_child(spec); }).get_future();
  lock.unlock();
  wakeup_.notify_one();
  return result.get();
}

void ProcessGroup::kill_process(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  Child* child = find_running_child(pid);
  if (child == nullptr) return;
  kill(pid, SIGKILL);
  child->is_killed = true;
  write_list();
}

void ProcessGroup::pause_process(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  Child* child = find_running_child(pid);
  if (child != nullptr && child->pause_count++ == 0) kill(pid, SIGSTOP);
}

void ProcessGroup::resume_process(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  Child* child = find_running_child(pid);
  if (child != nullptr && --child->pause_count == 0) kill(pid, SIGCONT);
}

bool ProcessGroup::is_running(pid_t pid) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      children_, [&](const Child& child) { return child.pid == pid && child.is_running(); });
}

bool ProcessGroup::has_succeeded(pid_t pid) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      children_, [&](const Child& child) { return child.pid == pid && child.wait_status == 0; });
}

void ProcessGroup::wait_for_exit(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  for (Child& child : children_) {
    if (child.pid == pid && child.is_killed) reap_child(child, 0);
  }
}

std::string ProcessGroup::read_log_tail(const std::string& name) const {
  std::ifstream file(get_log_path(name), std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kLogTailBytes));
  return {std::istreambuf_iterator<char>(file), {}};
}

void ProcessGroup::publish_list() {
  const std::scoped_lock lock(mutex_);
  is_list_published_ = !list_path_.empty();
  write_list();
}

std::map<std::string, double> ProcessGroup::get_cpu_seconds() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, double> seconds;
  for (const Child& child : children_) {
    seconds[child.role] +=
        child.wait_status ? child.final_cpu_seconds : read_cpu_seconds(child.pid);
  }
  return seconds;
}

std::map<std::string, std::uint64_t> ProcessGroup::get_resident_byte_counts() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::uint64_t> byte_counts;
  for (const Child& child : children_) {
    if (child.is_running()) byte_counts[child.role] += read_resident_byte_count(child.pid);
  }
  return byte_counts;
}

std::vector<std::string> ProcessGroup::get_crashes() const {
  const std::scoped_lock lock(mutex_);
  return crashes_;
}

std::vector<std::string> ProcessGroup::remove_exited_processes() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(children_, [](const Child& child) { return child.wait_status.has_value(); });
  return std::exchange(crashes_, {});
}

void ProcessGroup::run_parent_thread() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    for (auto& request : std::exchange(fork_requests_, {})) request();
    bool has_changed = false;
    for (Child& child : children_) has_changed |= reap_child(child, WNOHANG);
    if (has_changed) write_list();
    wakeup_.wait_for(lock, kReapInterval);
  }
}

StartedProcess ProcessGroup::fork_child(const ProcessSpec& spec) {
  const std::string log_path = get_log_path(spec.name);
  const FileDescriptor log(check_system_call(
      log_directory_.empty()
          ? fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)
          : open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
      "cannot open " + log_path));
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  StartedProcess started{.output = FileDescriptor(ends[0])};
  const FileDescriptor write_end(ends[1]);

  ExecArguments exec{spec.program.c_str(), {}, write_end.get(), log.get(), getpid(),
                     spec.has_own_session};
  for (const std::string& text : spec.arguments)
    exec.argv.push_back(const_cast<char*>(text.c_str()));
  exec.argv.push_back(nullptr);
  const std::optional<std::string>& prefix = spec.excluded_variable_prefix;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!prefix || !std::string_view(*entry).starts_with(*prefix))
      exec.environment.push_back(*entry);
  }
  exec.environment.push_back(nullptr);
  started.pid = spawn_child(exec);
  children_.push_back(
      {.name = spec.name, .role = spec.role, .pid = started.pid, .is_killed = exec.error != 0});
  if (exec.error != 0) {
    throw std::system_error(exec.error, std::generic_category(),
                            fmt::format("cannot start {} as {}", spec.program, spec.name));
  }
  write_list();
  return started;
}

// Returns whether the child has just been found dead.
bool ProcessGroup::reap_child(Child& child, int wait_options) {
  int status = 0;
  rusage usage{};
  if (child.wait_status || wait4(child.pid, &status, wait_options, &usage) <= 0) return false;
  child.wait_status = status;
  for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
    child.final_cpu_seconds += time.tv_sec + time.tv_usec * 1e-6;
  }
  if (child.is_killed) return true;
  const std::string cause = WIFSIGNALED(status)
                                ? fmt::format("got signal {}", WTERMSIG(status))
                                : fmt::format("exited with status {}", WEXITSTATUS(status));
  crashes_.push_back(fmt::format("{} {}", child.name, cause));
  if (!log_directory_.empty())
    crashes_.back() += "; its log ends with:\n" + read_log_tail(child.name);
  return true;
}

ProcessGroup::Child* ProcessGroup::find_running_child(pid_t pid) {
  const auto found = std::ranges::find_if(
      children_, [&](const Child& child) { return child.pid == pid && child.is_running(); });
  return found == children_.end() ? nullptr : &*found;
}

void ProcessGroup::kill_children() {
  for (Child& child : children_) {
    if (child.is_running()) kill(child.pid, SIGKILL);
    child.is_killed = true;
  }
  for (Child& child : children_) reap_child(child, 0);
}

void ProcessGroup::write_list() const {
  if (!is_list_published_) return;
  nlohmann::json list = nlohmann::json::array();
  for (const Child& child : children_) {
    if (child.is_running()) list.push_back({{"name", child.name}, {"pid", child.pid}});
  }
  try {
    write_file_atomically(list_path_, list.dump() + "\n");
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

std::filesystem::path ProcessGroup::get_log_path(std::string name) const {
  std::ranges::replace(name, ':', '-');
  return log_directory_ / (name + ".log");
}

}  // namespace chainkeeper

// chainkeeper_simulate: runs a range of seeds. Workers are processes, so that a failed invariant
// check or a crash is reported with its seed and the other seeds still run.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <map>

#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "base/monotonic_time.h"
#include "net/file_descriptor.h"
#include "simulation/random_run.h"

namespace chainkeeper::simulation {
namespace {

constexpr int kMaxJobCount = 256;
constexpr unsigned kSeedTimeoutSeconds = 300;

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  int job_count = 1;
  std::uint64_t max_failure_count = 10;
  bool is_verbose = false;
};

// In memory that the workers share.
struct Progress {
  std::atomic<std::uint64_t> started_count;
  std::atomic<std::uint64_t> passed_count;
  std::atomic<std::uint64_t> failure_count;
  std::atomic<std::uint64_t> record_count;
  std::atomic<std::uint64_t> fault_count;
  std::atomic<std::uint64_t> simulated_milliseconds;
  std::atomic<std::uint64_t> trace_digest;  // A sum, so the order of the seeds does not matter.
  std::array<std::atomic<std::uint64_t>, kMaxJobCount> current_seeds;
};

void report_failure(Progress& progress, std::uint64_t seed, std::string_view cause) {
  ++progress.failure_count;
  fmt::print("seed {} failed: {}\n", seed, cause);
  std::fflush(stdout);
}

void run_worker(const Options& options, Progress& progress, int job) {
  while (progress.failure_count < options.max_failure_count) {
    const std::uint64_t index = progress.started_count++;
    if (index >= options.seed_count) return;
    if (index > 0 && index % 10'000 == 0) fmt::print(stderr, "{} seeds started\n", index);
    const std::uint64_t seed = progress.current_seeds[job] = options.first_seed + index;
    alarm(kSeedTimeoutSeconds);
    const RunResult result = run_seed(seed);
    if (result.violation) report_failure(progress, seed, *result.violation);
    if (!result.violation) ++progress.passed_count;
    progress.record_count += result.verified_record_count;
    progress.fault_count += result.fault_count;
    progress.simulated_milliseconds += result.simulated_duration / 1ms;
    progress.trace_digest += result.trace_digest;
  }
}

void run_workers(const Options& options, Progress& progress) {
  std::map<pid_t, int> jobs;
  const auto start_worker = [&](int job) {
    const pid_t worker = check_system_call(fork(), "fork");
    if (worker == 0) {
      run_worker(options, progress, job);
      std::exit(0);
    }
    jobs[worker] = job;
  };
  for (int job = 0; job < options.job_count; ++job) start_worker(job);
  while (!jobs.empty()) {
    int status = 0;
    const int job = jobs.extract(check_system_call(wait(&status), "wait")).mapped();
    if (status == 0) continue;
    report_failure(progress, progress.current_seeds[job],
                   WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the worker exited");
    start_worker(job);
  }
}

int run_command(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Runs simulated clusters under random faults, and verifies each run.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The first seed");
  app.add_option("--seed-count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "The number of worker processes")
      ->check(CLI::Range(1, kMaxJobCount));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.is_verbose, "Print each fault and the nodes' log messages");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_pattern("%v");
  spdlog::set_level(options.is_verbose ? spdlog::level::info : spdlog::level::off);

  void* memory =
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  Progress& progress = *new (memory) Progress();
  run_workers(options, progress);
  fmt::print(
      "{} seeds passed, {} failed; {} faults, {} verified records, {} simulated seconds; "
      "trace digest {:016x}\n",
      progress.passed_count.load(), progress.failure_count.load(), progress.fault_count.load(),
      progress.record_count.load(), progress.simulated_milliseconds / 1000,
      progress.trace_digest.load());
  return progress.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace chainkeeper::simulation

int main(int argument_count, char** arguments) {
  try {
    return chainkeeper::simulation::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 2;
  }
}

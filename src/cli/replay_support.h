// What `run` and `replay` have in common.
#pragma once

#include <atomic>
#include <future>

#include "cli/command.h"
#include "launcher/interrupt.h"
#include "traffic/replay_session.h"

namespace chainkeeper {

struct ReplayArguments {
  std::filesystem::path input_path;
  std::filesystem::path output_directory;
  SessionOptions session;
  bool prints_json = false;
};

void add_replay_options(Command& command, ReplayArguments& arguments);

// Checks `arguments`, loads the capture, and warns if a replay through `chain` would show little.
// Throws InputError.
Capture load_input(const ReplayArguments& arguments, const LoadedChain& chain);

// Delays the clean-up after SIGINT, SIGTERM or SIGHUP until it is destroyed, for a few seconds at
// most, so that the results so far can be written. Create it after what must stay alive meanwhile.
class InterruptDelay {
 public:
  InterruptDelay();
  ~InterruptDelay() { finished_.set_value(); }

  const std::atomic<bool>& get_flag() const { return is_interrupted_; }

 private:
  std::atomic<bool> is_interrupted_ = false;
  std::promise<void> finished_;
  InterruptCleanup cleanup_;
};

// Adds the counts that only the replay of a capture has.
void add_capture_counts(const Replayer& replayer, Json& summary);

// Prints `summary` to standard output, and its error to standard error.
void print_summary(const Json& summary, bool prints_json);

// Returns the options for verifying `record_count` records on every core, with progress.
VerifierOptions make_verifier_options(std::uint64_t record_count);

}  // namespace chainkeeper

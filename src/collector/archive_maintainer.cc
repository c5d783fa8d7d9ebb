#include "collector/archive_maintainer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kMaintenanceInterval = 50ms;
constexpr Duration kSealingRetryDelay = 5s;
constexpr Duration kMaxExpiryInterval = 60s;
// For the rest of the open file, and the sealed form of the previous one.
constexpr std::uint64_t kMinFreeDiskBytes = 2 * EventArchive::kDefaultMaxFileBytes;

// Sets `error` to the message of an exception of `run`, or clears it.
void record_error(std::string& error, const std::function<void()>& run) {
  try {
    run();
    error.clear();
  } catch (const std::exception& exception) {
    if (std::exchange(error, exception.what()) != exception.what()) spdlog::warn("{}", error);
  }
}

}  // namespace

ArchiveMaintainer::ArchiveMaintainer(std::filesystem::path directory, const SocketAddress& address,
                                     std::optional<Duration> retention, Input input)
    : directory_(std::move(directory)),
      retention_(retention),
      transport_(address),
      file_server_(transport_.get_id()),
      files_(directory_),
      exchange_(transport_, files_),
      input_(std::move(input)),
      output_{.problem = find_problem()},
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

ArchiveMaintainer::Output ArchiveMaintainer::exchange_state(Input input) {
  const std::lock_guard lock(mutex_);
  input_ = std::move(input);
  return {output_.needed_file_number, output_.problem, std::exchange(output_.export_reports, {}),
          output_.duplicate_id};
}

void ArchiveMaintainer::run_loop(const std::stop_token& stop_token) {
  std::string error;
  while (!stop_token.stop_requested()) {
    const Input input = [&] {
      const std::lock_guard lock(mutex_);
      Input copy = input_;
      input_.export_report.clear();
      return copy;
    }();
    record_error(error, [&] { run_step(input); });
    if (!error.empty()) std::this_thread::sleep_for(kMaintenanceInterval);
    Output output{exchange_.get_needed_file_number(), error.empty() ? find_problem() : error,
                  exchange_.take_export_reports(), exchange_.get_duplicate_id()};
    const std::lock_guard lock(mutex_);
    output.export_reports.merge(output_.export_reports);
    output_ = std::move(output);
  }
}

void ArchiveMaintainer::run_step(const Input& input) {
  const MonotonicTime now = get_monotonic_time();
  const std::uint32_t open_number = input.open_file.number;
  // It comes first, because sealing needs disk space.
  if (retention_ && now >= next_expiry_time_) {
    next_expiry_time_ = now + std::min(kMaxExpiryInterval, *retention_ / 8);
    record_error(expiry_error_, [&] { remove_expired_files(input.open_file); });
  }
  if (sealed_before_number_ != open_number && now >= next_sealing_time_) {
    record_error(sealing_error_, [&] {
      if (!files_.seal_next_file(open_number)) sealed_before_number_ = open_number;
    });
    if (!sealing_error_.empty()) next_sealing_time_ = now + kSealingRetryDelay;
  }
  const bool is_sealed = sealed_before_number_ == open_number;
  exchange_.update_state(input.open_file, is_sealed, input.peers);
  exchange_.set_missing_ranges(input.missing_ranges);
  exchange_.set_collector_id(input.collector_id);
  if (!input.export_report.empty()) exchange_.send_export_report(input.export_report);
  transport_.run_once(exchange_, is_sealed || !sealing_error_.empty() ? kMaintenanceInterval : 0s);
}

// A file expires only once both this host's clock and a live cluster's say so.
void ArchiveMaintainer::remove_expired_files(const OpenFileState& open_file) {
  Time now = std::chrono::system_clock::now();
  if (open_file.clock_mode == ClockMode::kLive) now = std::min(now, open_file.get_end_time());
  files_.remove_expired_files(open_file.number, now - *retention_);
}

std::string ArchiveMaintainer::find_problem() const {
  std::error_code error;
  const std::uint64_t free_byte_count = space(directory_, error).available;
  if (error) return "cannot read its directory: " + error.message();
  if (free_byte_count < kMinFreeDiskBytes) {
    return fmt::format("its disk has under {} MiB free", kMinFreeDiskBytes >> 20U);
  }
  for (const std::string* text : {&sealing_error_, &expiry_error_, &exchange_.get_error()}) {
    if (!text->empty()) return *text;
  }
  if (const std::vector<std::string> damage = files_.list_damage(); !damage.empty()) {
    return damage.front();
  }
  return exchange_.is_catching_up() ? "catching up with the files of another collector" : "";
}

}  // namespace chainkeeper

#include "export/destination_sender.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "collector/hashed_file.h"
#include "export/export_session.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr const char* kCursorDirectory = "exports";

constexpr Duration kReconnectDelay = 2s;
constexpr Duration kCopyListingInterval = 5s;
constexpr Duration kCursorSavingInterval = 1s;

std::filesystem::path get_cursor_path(const std::filesystem::path& directory, std::string name) {
  std::erase(name, '/');
  return directory / kCursorDirectory / name;
}

}  // namespace

DestinationSender::DestinationSender(ExportConfig config, const std::filesystem::path& directory,
                                     std::optional<Duration> retention, std::string host_name,
                                     UdpHostTable& udp_hosts, OpenFileState open_file)
    : config_(std::move(config)),
      retention_(retention),
      host_name_(std::move(host_name)),
      cursor_path_(get_cursor_path(directory, config_.name)),
      tail_(directory, load_export_progress(cursor_path_, get_selection())),
      udp_hosts_(udp_hosts),
      open_file_(std::move(open_file)),
      peer_progress_{.selection = get_selection()},
      confirmed_ranges_(tail_.get_progress().cursor.ranges),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void DestinationSender::set_input(const OpenFileState& open_file, bool is_sender) {
  const std::lock_guard lock(mutex_);
  open_file_ = open_file;
  is_sender_ = is_sender;
}

void DestinationSender::add_peer_delivery(ExportDelivery delivery) {
  const std::lock_guard lock(mutex_);
  peer_progress_.add_delivery(std::move(delivery));
}

CollectedRanges DestinationSender::get_confirmed_ranges() const {
  const std::lock_guard lock(mutex_);
  return confirmed_ranges_;
}

DestinationSender::Status DestinationSender::get_status() const {
  const std::lock_guard lock(mutex_);
  return published_status_;
}

std::shared_ptr<const ExportHoles> DestinationSender::get_holes() const {
  const std::lock_guard lock(mutex_);
  return holes_;
}

void DestinationSender::run_loop(const std::stop_token& stop_token) {
  MonotonicTime next_session_time;
  while (!stop_token.stop_requested()) {
    try {
      if (!read_input()) {
        status_.error.clear();
      } else if (get_monotonic_time() >= next_session_time) {
        run_session(stop_token);
      }
      save_cursor();
    } catch (const ExportCancellation&) {
      tail_.rewind();
    } catch (const std::exception& error) {
      if (std::exchange(status_.error, error.what()) != error.what()) {
        spdlog::warn("the export to {} fails, and keeps trying: {}", config_.name, error.what());
      }
      next_session_time = get_monotonic_time() + kReconnectDelay;
      tail_.rewind();
    }
    publish_progress(/*is_stalled=*/true);
    std::this_thread::sleep_for(kExportIdleDelay);
  }
}

// Ends only with an exception.
void DestinationSender::run_session(const std::stop_token& stop_token) {
  const auto check_cancellation = [&] {
    const std::lock_guard lock(mutex_);
    if (stop_token.stop_requested() || !is_sender_) throw ExportCancellation{};
  };
  ExportSession session(config_, host_name_, tail_, udp_hosts_, check_cancellation);
  udp_host_ = session.get_udp_host();
  while (true) {
    const MonotonicTime now = get_monotonic_time();
    const bool has_read = session.run_round(now, status_.counts);
    save_cursor();
    if (!status_.error.empty() && session.is_healthy(now)) {
      spdlog::info("the export to {} continues", config_.name);
      status_.error.clear();
    }
    publish_progress(!status_.error.empty() || session.is_stalled(now));
    if (!has_read) std::this_thread::sleep_for(kExportIdleDelay);
    check_cancellation();
    read_input();
  }
}

// Returns whether this collector is the sender.
bool DestinationSender::read_input() {
  std::unique_lock lock(mutex_);
  const OpenFileState open_file = open_file_;
  CollectedRanges peer_ranges = std::exchange(peer_progress_.cursor.ranges, {});
  std::vector<ExportDelivery> deliveries = std::exchange(peer_progress_.other_deliveries, {});
  const bool is_sender = is_sender_;
  lock.unlock();
  if (!peer_ranges.logs.empty()) deliveries.push_back({get_selection(), std::move(peer_ranges)});
  for (ExportDelivery& delivery : deliveries) tail_.add_delivery(std::move(delivery));
  const MonotonicTime now = get_monotonic_time();
  const bool lists_directory = now >= next_listing_time_;
  if (lists_directory) {
    next_listing_time_ = now + kCopyListingInterval;
    publish_holes(is_sender);  // The listing clears the errors that it retries.
  }
  tail_.update_files(open_file, lists_directory);
  archive_end_time_ = open_file.get_end_time();
  return is_sender;
}

void DestinationSender::publish_holes(bool is_sender) {
  const Time expiry_time = retention_ ? archive_end_time_ - *retention_ : Time{};
  tail_.forget_expired_files(expiry_time);
  auto holes =
      std::make_shared<ExportHoles>(is_sender ? tail_.find_holes(expiry_time) : ExportHoles{});
  if (!holes->cause.empty() && holes->cause != get_holes()->cause)
    spdlog::warn("the export to {} may lack events: {}", config_.name, holes->cause);
  const std::lock_guard lock(mutex_);
  holes_ = std::move(holes);
}

// What a stalled session has sent may never be read.
void DestinationSender::publish_progress(bool is_stalled) {
  const ExportCursor& cursor = is_stalled ? tail_.get_progress().cursor : tail_.get_read_cursor();
  status_.sent_until = tail_.find_pending_time(cursor).value_or(archive_end_time_);
  status_.is_host_down = udp_host_ && udp_host_->is_down();
  const std::lock_guard lock(mutex_);
  published_status_ = status_;
}

// An outdated file only repeats records.
void DestinationSender::save_cursor() {
  const MonotonicTime now = get_monotonic_time();
  if (now < next_saving_time_) return;
  next_saving_time_ = now + kCursorSavingInterval;
  SharedBytes bytes = encode_export_progress(tail_.get_progress());
  if (std::ranges::equal(bytes.get_view(), saved_bytes_.get_view())) return;
  create_directory(cursor_path_.parent_path());
  write_hashed_file(cursor_path_, bytes.get_view());
  saved_bytes_ = std::move(bytes);
  const std::lock_guard lock(mutex_);
  confirmed_ranges_ = tail_.get_progress().cursor.ranges;
}

}  // namespace chainkeeper

#include "export/destination_sender.h"

#include <algorithm>
#include <ranges>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "collector/hashed_file.h"
#include "export/export_connection.h"
#include "export/record_encoder.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr const char* kCursorDirectory = "exports";
constexpr std::uint32_t kCursorFormatVersion = 1;

constexpr std::size_t kExportRoundBytes = std::size_t{256} << 10U;
constexpr Duration kExportIdleDelay = 50ms;
// Above Linux's interval between the ICMP errors for one host.
constexpr Duration kReconnectDelay = 2s;
constexpr Duration kCopyListingInterval = 5s;
constexpr Duration kCursorSavingInterval = 1s;
// Above the 3 s after which ARP reports a dead host.
constexpr Duration kUdpConfirmationDelay = 5s;
// Later records wait this long for the close of the previous connection, to stay in order.
constexpr Duration kCloseTimeout = 5s;
// A receiver that refuses a client's certificate or address does so after the handshake.
constexpr Duration kMinHealthySessionDuration = 1s;

// No std::exception, so that it passes the handlers of errors.
struct ExportCancellation {};

std::filesystem::path get_cursor_path(const std::filesystem::path& directory, std::string name) {
  std::erase(name, '/');
  return directory / kCursorDirectory / name;
}

ExportCursor load_cursor(const std::filesystem::path& path) {
  if (const std::optional<SharedBytes> bytes = read_hashed_file(path)) {
    ByteReader reader(bytes->get_view());
    if (reader.read<std::uint32_t>() == kCursorFormatVersion) return decode<ExportCursor>(reader);
  }
  if (exists(path)) spdlog::warn("{} is damaged, so the export repeats records", path.string());
  return {};
}

}  // namespace

// The connections from one confirmed cursor until a failure.
class DestinationSender::Session {
 public:
  Session(DestinationSender& sender, std::function<void()> check_cancellation)
      : sender_(sender), check_cancellation_(std::move(check_cancellation)) {
    connect();
  }

  // Returns false if it had nothing to send.
  bool run_round(MonotonicTime now) {
    connection_->check_open();
    if (mark_ && (mark_->connection ? mark_->connection->has_peer_read_all()
                                    : now >= mark_->time + kUdpConfirmationDelay)) {
      tail_.confirm_cursor(std::move(mark_->cursor));
      mark_.reset();
    }
    if (!mark_) set_mark(now);
    if (mark_ && mark_->connection && !is_stalled(now)) return false;
    return send_records(now);
  }

  bool is_stalled(MonotonicTime now) const {
    return mark_ && mark_->connection && now >= mark_->time + kCloseTimeout;
  }

 private:
  // A cursor that awaits its confirmation.
  struct Mark {
    ExportCursor cursor;
    MonotonicTime time;
    std::unique_ptr<ExportConnection> connection;  // That is closing; null for UDP.
  };

  void connect() {
    connection_ = std::make_unique<ExportConnection>(config_, check_cancellation_);
    encoder_ = config_.format == ExportFormat::kIpfix
                   ? make_ipfix_encoder(config_)
                   : make_syslog_encoder(config_, sender_.host_name_);
  }

  void set_mark(MonotonicTime now) {
    if (!first_unmarked_time_) return tail_.confirm_cursor(tail_.get_read_cursor());
    const bool is_stream = config_.transport != ExportTransport::kUdp;
    if (is_stream && now < *first_unmarked_time_ + config_.confirmation_interval) return;
    first_unmarked_time_.reset();
    mark_ = {tail_.get_read_cursor(), now};
    if (!is_stream) return;
    connection_->finish_output();
    mark_->connection = std::move(connection_);
    connect();
  }

  bool send_records(MonotonicTime now) {
    std::uint64_t record_count = 0;
    const bool has_read =
        tail_.read_lines(kExportRoundBytes, [&](const EventPrefix& prefix, std::string_view line) {
          if (!config_.event_types.contains(prefix.event_type)) return;
          ++(encoder_->add_event(prefix, line) ? record_count : sender_.status_.skipped_count);
        });
    if (record_count == 0) return has_read;
    if (!first_unmarked_time_) first_unmarked_time_ = now;
    connection_->send_messages(encoder_->take_messages(std::chrono::system_clock::now()));
    sender_.status_.record_count += record_count;
    return true;
  }

  DestinationSender& sender_;
  const ExportConfig& config_ = sender_.config_;
  ArchiveTail& tail_ = sender_.tail_;
  std::function<void()> check_cancellation_;
  std::unique_ptr<ExportConnection> connection_;
  std::unique_ptr<RecordEncoder> encoder_;
  std::optional<MonotonicTime> first_unmarked_time_;  // Of the records that follow the last mark.
  std::optional<Mark> mark_;
};

DestinationSender::DestinationSender(ExportConfig config, const std::filesystem::path& directory,
                                     std::string host_name, OpenFileState open_file)
    : config_(std::move(config)),
      host_name_(std::move(host_name)),
      cursor_path_(get_cursor_path(directory, config_.name)),
      tail_(directory, load_cursor(cursor_path_), config_.start_time),
      open_file_(std::move(open_file)),
      confirmed_ranges_(tail_.get_confirmed_cursor().ranges),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void DestinationSender::set_input(const OpenFileState& open_file, bool is_sender) {
  const std::lock_guard lock(mutex_);
  open_file_ = open_file;
  is_sender_ = is_sender;
}

void DestinationSender::add_peer_ranges(const CollectedRanges& ranges) {
  const std::lock_guard lock(mutex_);
  peer_ranges_.add_set(ranges);
}

CollectedRanges DestinationSender::get_confirmed_ranges() const {
  const std::lock_guard lock(mutex_);
  return confirmed_ranges_;
}

DestinationSender::Status DestinationSender::get_status() const {
  const std::lock_guard lock(mutex_);
  return published_status_;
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
  Session session(*this, check_cancellation);
  const MonotonicTime start_time = get_monotonic_time();
  while (true) {
    const MonotonicTime now = get_monotonic_time();
    const bool has_read = session.run_round(now);
    save_cursor();
    if (!status_.error.empty() && now >= start_time + kMinHealthySessionDuration) {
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
  const CollectedRanges peer_ranges = std::exchange(peer_ranges_, {});
  const bool is_sender = is_sender_;
  lock.unlock();
  if (!peer_ranges.logs.empty()) tail_.confirm_ranges(peer_ranges);
  const MonotonicTime now = get_monotonic_time();
  const bool lists_directory = now >= next_listing_time_;
  if (lists_directory) next_listing_time_ = now + kCopyListingInterval;
  tail_.update_files(open_file, lists_directory);
  archive_end_time_ = open_file.get_end_time();
  return is_sender;
}

// What a stalled session has sent may never be read.
void DestinationSender::publish_progress(bool is_stalled) {
  const ExportCursor& cursor = is_stalled ? tail_.get_confirmed_cursor() : tail_.get_read_cursor();
  status_.sent_until = tail_.find_pending_time(cursor).value_or(archive_end_time_);
  status_.damaged_file_count = std::ranges::count_if(
      tail_.get_read_cursor().offsets | std::views::values, &ExportCursor::FileOffset::has_damage);
  const std::lock_guard lock(mutex_);
  published_status_ = status_;
}

// An outdated file only repeats records.
void DestinationSender::save_cursor() {
  const MonotonicTime now = get_monotonic_time();
  if (now < next_saving_time_) return;
  next_saving_time_ = now + kCursorSavingInterval;
  const ExportCursor& cursor = tail_.get_confirmed_cursor();
  SharedBytes bytes = encode_to_bytes(std::pair(kCursorFormatVersion, cursor));
  if (std::ranges::equal(bytes.get_view(), saved_bytes_.get_view())) return;
  create_directory(cursor_path_.parent_path());
  write_hashed_file(cursor_path_, bytes.get_view());
  saved_bytes_ = std::move(bytes);
  const std::lock_guard lock(mutex_);
  confirmed_ranges_ = cursor.ranges;
}

}  // namespace chainkeeper

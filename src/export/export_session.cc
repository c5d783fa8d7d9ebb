#include "export/export_session.h"

#include <algorithm>
#include <span>

#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kExportRoundBytes = std::size_t{256} << 10U;
constexpr Duration kUdpMarkInterval = 1s;
constexpr std::size_t kMaxUdpMarkCount =
    (ExportSession::kUdpConfirmationDelay / kUdpMarkInterval) + 1;
// From a datagram until its destination's thread has recorded the ICMP error.
constexpr Duration kMaxErrorDelay = 3s;
// The wait for the ICMP error of a retry.
constexpr Duration kMaxRoundTripTime = 1s;
// Later records wait this long for the close of the previous connection, to stay in order.
constexpr Duration kCloseTimeout = 5s;
// A receiver that refuses a client's certificate or address does so after the handshake.
constexpr Duration kMinHealthyConnectionDuration = 1s;

// Nothing is confirmed during a round, so at max_rate it takes at most about 250 ms.
std::size_t get_round_byte_count(const ExportConfig& config) {
  if (config.max_bits_per_second == 0) return kExportRoundBytes;
  return std::clamp<std::size_t>(config.max_bits_per_second / 8 / 4, 1, kExportRoundBytes);
}

}  // namespace

ExportSession::ExportSession(const ExportConfig& config, const std::string& host_name,
                             ArchiveTail& tail, UdpHostTable& udp_hosts,
                             std::function<void()> check_cancellation)
    : config_(config),
      host_name_(host_name),
      tail_(tail),
      check_cancellation_(std::move(check_cancellation)) {
  connect(get_monotonic_time());
  start_time_ = get_monotonic_time();
  if (config_.transport != ExportTransport::kUdp) return;
  udp_host_ = udp_hosts.find_host(connection_->get_socket());
  host_failures_ = udp_host_->get_failure_counts();
  needs_retry_ = host_failures_ != HostFailureCounts{};
}

bool ExportSession::run_round(MonotonicTime now, ExportCounts& counts) {
  try {
    check_connection(now);
    for (; !marks_.empty() && is_confirmed(marks_.front(), now); marks_.pop_front()) {
      tail_.confirm_cursor(std::move(marks_.front().cursor));
    }
    add_mark(now);
    const bool awaits_close = !udp_host_ && !marks_.empty() && !is_stalled(now);
    return has_read_ = !awaits_close && send_records(now, counts);
  } catch (const std::exception&) {
    if (udp_host_ && !needs_retry_) udp_host_->record_failure(get_monotonic_time());
    throw;
  }
}

bool ExportSession::is_healthy(MonotonicTime now) const {
  return now >= start_time_ + kMinHealthyConnectionDuration && !(needs_retry_ && has_read_);
}

bool ExportSession::is_stalled(MonotonicTime now) const {
  if (udp_host_) return udp_host_->is_down();
  return !marks_.empty() && now >= marks_.front().time + kCloseTimeout;
}

void ExportSession::connect(MonotonicTime now) {
  connection_ = std::make_unique<ExportConnection>(config_, check_cancellation_);
  connection_time_ = now;
  encoder_ = config_.format == ExportFormat::kIpfix ? make_ipfix_encoder(config_)
                                                    : make_syslog_encoder(config_, host_name_);
}

void ExportSession::check_connection(MonotonicTime now) {
  try {
    connection_->check_open();
  } catch (const std::runtime_error&) {
    // A receiver's idle timeout is no failure if the connection has carried no record.
    if (udp_host_ || first_unmarked_time_ || now < connection_time_ + kMaxIdleDuration) throw;
    connect(now);
  }
  if (udp_host_) check_host(now);
}

// Another destination's error keeps the earlier marks. Otherwise a receiver that restarts every
// minute would keep this one at the same cursor for ever.
void ExportSession::check_host(MonotonicTime now) {
  const HostFailureCounts previous = std::exchange(host_failures_, udp_host_->get_failure_counts());
  const MonotonicTime previous_time = std::exchange(host_check_time_, now);
  if (host_failures_ == previous) return;
  if (host_failures_.outage_count != previous.outage_count) throw ExportCancellation{};
  std::erase_if(marks_,
                [&](const Mark& mark) { return mark.time > previous_time - kMaxErrorDelay; });
  marks_.empty() ? tail_.rewind() : tail_.rewind_to(marks_.back().cursor);
  first_unmarked_time_.reset();
  needs_retry_ = true;
  connect(now);
}

bool ExportSession::is_confirmed(const Mark& mark, MonotonicTime now) const {
  if (mark.connection) return mark.connection->has_peer_read_all();
  return now >= mark.time + kUdpConfirmationDelay && !udp_host_->is_down();
}

void ExportSession::add_mark(MonotonicTime now) {
  if (!first_unmarked_time_) {
    if (marks_.empty()) tail_.confirm_cursor(tail_.get_read_cursor());
    return;
  }
  const bool is_due =
      udp_host_
          ? marks_.size() < kMaxUdpMarkCount && now >= *first_unmarked_time_ + kUdpMarkInterval
          : marks_.empty() && (now >= *first_unmarked_time_ + config_.confirmation_interval ||
                               (!has_read_ && now >= last_record_time_ + kMaxIdleDuration));
  if (!is_due) return;
  first_unmarked_time_.reset();
  marks_.push_back({tail_.get_read_cursor(), now});
  if (udp_host_) return;
  connection_->finish_output();
  marks_.back().connection = std::move(connection_);
  connect(now);
}

bool ExportSession::send_records(MonotonicTime now, ExportCounts& counts) {
  std::uint64_t record_count = 0;
  const bool has_read = tail_.read_lines(
      get_round_byte_count(config_), [&](const EventPrefix& prefix, std::string_view line) {
        ++(encoder_->add_event(prefix, line) ? record_count : counts.skipped_count);
      });
  if (record_count == 0) return has_read;
  if (!first_unmarked_time_) first_unmarked_time_ = now;
  last_record_time_ = now;
  const std::vector<std::string> messages =
      encoder_->take_messages(std::chrono::system_clock::now());
  if (needs_retry_ && !send_retry(messages.front())) return true;
  connection_->send_messages(
      std::span(messages).subspan(std::exchange(needs_retry_, false) ? 1 : 0));
  counts.record_count += record_count;
  return true;
}

// A whole backlog would use up the host's ICMP errors, which its other destinations need. Returns
// false after a new failure on the host, at which the next round rewinds.
bool ExportSession::send_retry(const std::string& datagram) {
  const auto wait_until = [&](MonotonicTime deadline) {
    while (get_monotonic_time() < deadline) {
      check_cancellation_();
      if (udp_host_->get_failure_counts() != host_failures_) return false;
      std::this_thread::sleep_for(kExportIdleDelay);
    }
    return true;
  };
  if (!wait_until(udp_host_->reserve_retry_time(get_monotonic_time()))) return false;
  connection_->send_messages({&datagram, 1});
  if (!wait_until(get_monotonic_time() + kMaxRoundTripTime)) return false;
  connection_->check_open();
  return true;
}

}  // namespace chainkeeper

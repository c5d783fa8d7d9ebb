// The connections to a destination, from one confirmed cursor until a failure.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "export/archive_tail.h"
#include "export/export_connection.h"
#include "export/record_encoder.h"
#include "export/udp_host.h"

namespace chainkeeper {

inline constexpr Duration kExportIdleDelay = 50ms;

// Ends a session without an error. No std::exception, so that it passes the handlers of errors.
struct ExportCancellation {};

struct ExportCounts {
  std::uint64_t record_count = 0;   // With repeats.
  std::uint64_t skipped_count = 0;  // Of the events that the format cannot represent.
};

// The constructor and run_round block. After their exception, the caller rewinds the tail.
class ExportSession {
 public:
  // Above the 53 s for which Linux sends to a dead neighbor without an error (arp(7)).
  static constexpr Duration kUdpConfirmationDelay = 60s;
  // A TCP connection that has carried no record for this long is closed for its confirmation,
  // before an idle timeout of the receiver closes it.
  static constexpr Duration kMaxIdleDuration = 5s;

  // `check_cancellation` runs during every wait, and throws ExportCancellation to end it.
  ExportSession(const ExportConfig& config, const std::string& host_name, ArchiveTail& tail,
                UdpHostTable& udp_hosts, std::function<void()> check_cancellation);

  // Returns false if it had nothing to send.
  bool run_round(MonotonicTime now, ExportCounts& counts);

  // Returns whether the failure of an earlier session has ended.
  bool is_healthy(MonotonicTime now) const;
  // Returns whether the sent records may never be read.
  bool is_stalled(MonotonicTime now) const;
  // Returns null unless the transport is UDP.
  const std::shared_ptr<UdpHost>& get_udp_host() const { return udp_host_; }

 private:
  // A cursor that awaits its confirmation.
  struct Mark {
    ExportCursor cursor;
    MonotonicTime time;
    std::unique_ptr<ExportConnection> connection;  // That is closing; null for UDP.
  };

  void connect(MonotonicTime now);
  void check_connection(MonotonicTime now);
  void check_host(MonotonicTime now);
  bool is_confirmed(const Mark& mark, MonotonicTime now) const;
  void add_mark(MonotonicTime now);
  bool send_records(MonotonicTime now, ExportCounts& counts);
  bool send_retry(const std::string& datagram);

  const ExportConfig& config_;
  const std::string& host_name_;
  ArchiveTail& tail_;
  std::function<void()> check_cancellation_;
  std::unique_ptr<ExportConnection> connection_;
  std::unique_ptr<RecordEncoder> encoder_;
  MonotonicTime start_time_;
  MonotonicTime connection_time_;
  MonotonicTime last_record_time_;
  std::optional<MonotonicTime> first_unmarked_time_;  // Of the records that follow the last mark.
  std::deque<Mark> marks_;
  bool has_read_ = false;  // In the last round.

  std::shared_ptr<UdpHost> udp_host_;
  HostFailureCounts host_failures_;  // At `host_check_time_`.
  MonotonicTime host_check_time_;
  bool needs_retry_ = false;  // The first datagram is still to be sent, alone.
};

}  // namespace chainkeeper

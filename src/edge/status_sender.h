#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "net/node.h"
#include "protocol/edge_status.h"

namespace chainkeeper {

// Sends an edge's status to every store node, so that a new leader has it at once.
class StatusSender {
 public:
  StatusSender(Transport& transport, std::uint64_t cluster_id, EdgeRole role,
               GatewayIdentity identity);

  void set_store_addresses(std::vector<SocketAddress> addresses) {
    store_addresses_ = std::move(addresses);
  }
  // For a store node that may be missing among those. It gets the status for a minute.
  void add_recipient(const SocketAddress& address, MonotonicTime now);
  // A datagram of the store node arrived at `contact_time`, so it need not reply to the status.
  void record_contact(const SocketAddress& address, MonotonicTime contact_time);
  // Returns the time of the last such datagram or reply, for the store nodes with a recent one.
  std::map<SocketAddress, MonotonicTime> list_contact_times() const;

  MonotonicTime get_send_time() const { return send_time_; }
  void send_status(EdgeProgress progress, MonotonicTime now);

  // The next statuses have `has_stopped`, until each recipient has confirmed it or a timeout.
  void report_stop(MonotonicTime now);
  bool is_stopped() const { return status_.has_stopped; }
  bool has_unconfirmed_stop() const { return is_stopped() && send_time_ != MonotonicTime::max(); }
  void resume_reports();

  void handle_reply(const SocketAddress& from, const EdgeStatusReply& reply, MonotonicTime now);

 private:
  Transport& transport_;
  EdgeStatus status_;
  std::optional<MonotonicTime> start_time_;
  std::vector<SocketAddress> store_addresses_;
  std::map<SocketAddress, MonotonicTime> added_recipients_;  // With their expiry times.
  std::map<SocketAddress, MonotonicTime> reply_expiry_times_;
  std::set<SocketAddress> stop_confirmations_;
  MonotonicTime stop_deadline_;
  MonotonicTime send_time_ = MonotonicTime::min();
};

}  // namespace chainkeeper

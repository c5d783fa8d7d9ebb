#include "edge/status_sender.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kAddedRecipientLifetime = 60s;
constexpr Duration kReplyLifetime = kEdgeSilenceTimeout / 2;
constexpr Duration kStopRetryInterval = 20ms;
constexpr Duration kStopTimeout = 1s;
constexpr Duration kStatusIntervalPerRecipient = 5ms;

// For a path with a small MTU.
EdgeStatus shorten_status(EdgeStatus status, std::size_t excess_byte_count) {
  const std::size_t count = status.progress.partitions.size();
  const std::size_t excess_count = (excess_byte_count - 1) / kListedPartitionBytes + 1;
  status.progress.compact_partitions(status.send_time, count - std::min(count, excess_count));
  return status;
}

}  // namespace

StatusSender::StatusSender(Transport& transport, std::uint64_t cluster_id, EdgeRole role,
                           GatewayIdentity identity)
    : transport_(transport),
      status_{cluster_id, transport.get_id().incarnation, std::move(identity), role} {
  if (role != EdgeRole::kClient && status_.identity.name.empty())
    status_.identity.name = get_default_gateway_name(transport.get_id().address);
}

void StatusSender::add_recipient(const SocketAddress& address, MonotonicTime now) {
  added_recipients_[address] = now + kAddedRecipientLifetime;
}

void StatusSender::record_contact(const SocketAddress& address, MonotonicTime contact_time) {
  MonotonicTime& expiry_time = reply_expiry_times_[address];
  expiry_time = std::max(expiry_time, contact_time + kReplyLifetime);
}

std::map<SocketAddress, MonotonicTime> StatusSender::list_contact_times() const {
  std::map<SocketAddress, MonotonicTime> times = reply_expiry_times_;
  for (auto& [address, time] : times) time -= kReplyLifetime;
  return times;
}

void StatusSender::send_status(EdgeProgress progress, MonotonicTime now) {
  if (!start_time_) status_.start_time = start_time_.emplace(now);
  // Routers may have sent packets before this process ran.
  if (status_.role != EdgeRole::kClient)
    progress.common.own.merge_progress({.loss_time = status_.start_time});
  progress.common.own.add_pending_packet(now);
  progress.compact_partitions(now);
  status_.progress = std::move(progress);
  status_.send_time = now;

  std::erase_if(added_recipients_, [now](const auto& entry) { return now >= entry.second; });
  std::set<SocketAddress> recipients(store_addresses_.begin(), store_addresses_.end());
  for (const auto& [address, expiry_time] : added_recipients_) recipients.insert(address);
  for (const SocketAddress& address : stop_confirmations_) recipients.erase(address);
  std::erase_if(reply_expiry_times_, [now](const auto& entry) { return now >= entry.second; });
  const std::size_t byte_count = encode_to_bytes(status_).size() + 1 + kDatagramTrailerBytes;
  for (const SocketAddress& address : recipients) {
    status_.requests_reply =
        status_.role != EdgeRole::kClient && !reply_expiry_times_.contains(address);
    const std::size_t max_byte_count = transport_.get_max_payload_bytes(address);
    if (byte_count <= max_byte_count) {
      transport_.send_datagram(address, status_);
    } else {
      transport_.send_datagram(address, shorten_status(status_, byte_count - max_byte_count));
    }
  }

  if (is_stopped()) {
    const bool has_ended = recipients.empty() || now >= stop_deadline_;
    send_time_ = has_ended ? MonotonicTime::max() : now + kStopRetryInterval;
  } else {
    send_time_ = get_next_multiple(
        now, std::clamp<Duration>(std::ssize(recipients) * kStatusIntervalPerRecipient,
                                  kEdgeStatusInterval, kMaxEdgeStatusInterval));
  }
}

void StatusSender::report_stop(MonotonicTime now) {
  status_.has_stopped = true;
  stop_deadline_ = now + kStopTimeout;
  send_time_ = MonotonicTime::min();
}

void StatusSender::resume_reports() {
  status_.has_stopped = false;
  stop_confirmations_.clear();
  send_time_ = MonotonicTime::min();
}

void StatusSender::handle_reply(const SocketAddress& from, const EdgeStatusReply& reply,
                                MonotonicTime now) {
  if (reply.incarnation != status_.incarnation) return;
  record_contact(from, now);
  if (!reply.has_stopped) return add_recipient(from, now);
  if (is_stopped()) stop_confirmations_.insert(from);
}

}  // namespace chainkeeper

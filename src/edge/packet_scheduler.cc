#include "edge/packet_scheduler.h"

#include <algorithm>
#include <utility>

#include "packet/parser.h"

namespace chainkeeper {

bool PacketScheduler::offer_packet(const QueuedPacket& packet, std::optional<OrderKey> order_key,
                                   bool can_send, std::size_t max_byte_count,
                                   FairQueue::PacketSender send_packet,
                                   FairQueue::DropHandler drop_packet) {
  Packet parsed;
  // Malformed packets share one account and one flow.
  const bool is_valid =
      parse_packet(packet.bytes, get_direction(packet.kind), parsed) == ParseError::kNone;
  if (!order_key) order_key = is_valid ? classifier_.assign_order_key(parsed) : 0;
  if (can_send && is_bypassed()) {
    send_packet(packet, window_.get_mean_reported_cost());
    return true;
  }
  const AccountKey account = is_valid ? classifier_.find_account(parsed) : 0;
  if (can_send && queue_.get_packet_count() == 0 && window_.has_credit()) {
    send_packet(packet, is_enforced_ ? queue_.charge_packet(account, packet.bytes.size())
                                     : window_.get_mean_reported_cost());
    return true;
  }
  window_.start_enforcement();
  weights_.discard_recent_samples();
  if (!std::exchange(is_enforced_, true)) queue_.set_initial_cost(window_.get_mean_reported_cost());
  return queue_.push_packet(packet, account, *order_key, service_time_ + kQueueTimeout,
                            max_byte_count, drop_packet);
}

void PacketScheduler::retire_frame(const CreditWindow::Mark& mark, MonotonicTime send_time,
                                   Time stamp_time, MonotonicTime now) {
  window_.retire_frame(mark, send_time, stamp_time);
  const Duration gap = now - std::exchange(delivery_time_, now);
  const Duration elapsed = std::min(gap, kMaxDeliveryGap);
  learning_budget_ = std::min(learning_budget_ + elapsed / kLearningInterval, kMaxLearningBudget);
  if (queue_.get_packet_count() == 0) {
    catch_up_duration_ = {};
    return weights_.advance_time(elapsed);
  }
  if (const Duration stall = std::min(gap, now - send_time); stall > kMaxDeliveryGap)
    catch_up_duration_ += kCatchUpFactor * stall;
  const Duration excused = std::min(elapsed, catch_up_duration_);
  catch_up_duration_ -= excused;
  service_time_ += elapsed - excused;
}

void PacketScheduler::poll(MonotonicTime oldest_send_time, MonotonicTime now) {
  window_.poll(oldest_send_time, queue_.get_packet_count() > 0, now);
  if (is_enforced_ && !window_.is_enforced()) {
    is_enforced_ = false;
    queue_.reset_accounts();
  }
}

void PacketScheduler::parse_record(const Record& record) {
  is_sample_ = sample_countdown_ == 0;
  learning_budget_ = std::max<std::int64_t>(learning_budget_ - 1, 0);
  // A fixed interval could resonate with periodic traffic.
  if (is_sample_)
    sample_countdown_ = 1 + mix_hash(0, ++random_state_) % (2 * kMeanSampleInterval - 1);
  is_parsed_ = is_packet(record.kind) && parse_packet(record.body, get_direction(record.kind),
                                                      received_) == ParseError::kNone;
}

void PacketScheduler::charge_outcome(const Outcome& outcome) {
  is_parsed_ = false;
  const AccountKey charged_account = is_enforced_ ? classifier_.find_account(received_) : 0;
  if (is_enforced_) classifier_.update_drop_scores(received_, outcome.packet.empty());
  const AccountKey account = classifier_.record_outcome(received_, outcome.packet);
  if (is_sample_ && queue_.get_packet_count() == 0)
    weights_.add_sample(account, get_base_cost(received_.bytes.size()) + outcome.reported_cost);
  if (!is_enforced_) return;
  // The flow's queued packets stay in the former account until its next one arrives.
  if (charged_account != account)
    queue_.record_reported_cost(charged_account, outcome.reported_cost);
  queue_.record_reported_cost(account, outcome.reported_cost);
}

}  // namespace chainkeeper

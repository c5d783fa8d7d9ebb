#include "edge/packet_scheduler.h"

#include <algorithm>
#include <utility>

#include "packet/datagram_hash.h"
#include "packet/parser.h"

namespace chainkeeper {

bool PacketScheduler::offer_packet(const QueuedPacket& packet, std::optional<OrderKey> order_key,
                                   bool can_send, std::size_t max_byte_count,
                                   FairQueue::PacketSender send_packet,
                                   FairQueue::DropHandler drop_packet) {
  if (!order_key && may_be_fragment(packet.bytes)) [[unlikely]]
    order_key = classify_packet(packet, order_key).order_key;
  if (can_send && (is_bypassed() || (get_queued_count() == 0 && window_.has_credit()))) {
    send_packet(packet, is_classifying_
                            ? queue_.charge_packet(classify_packet(packet, order_key).account_key,
                                                   packet.bytes.size())
                            : window_.get_mean_reported_cost());
    return true;
  }
  window_.start_enforcement();
  weights_.discard_recent_samples();
  max_byte_count_ = max_byte_count;
  // Only classified packets can be dropped fairly.
  while (arrivals_.get_byte_count() > max_byte_count / 2) classify_arrivals(1, drop_packet);
  if (queue_.is_overloaded()) classify_arrivals(/*max_count=*/2, drop_packet);
  if (queue_.is_overloaded() && arrivals_.get_packet_count() == 0)
    return push_classified_packet({packet, order_key, service_time_}, drop_packet);
  arrivals_.push_entry({packet, order_key, service_time_});
  return true;
}

// Malformed packets share one account and one flow. `is_urgent` tells that it may be a reply.
FairQueue::Position PacketScheduler::classify_packet(const QueuedPacket& packet,
                                                     std::optional<OrderKey> order_key) {
  Packet parsed;
  if (parse_packet(packet.bytes, get_direction(packet.kind), parsed) != ParseError::kNone)
    return {.order_key = order_key.value_or(0)};
  const auto [account, may_be_reply] = classifier_.classify_packet(parsed);
  return {account, order_key ? *order_key : classifier_.assign_order_key(parsed), may_be_reply};
}

bool PacketScheduler::push_classified_packet(const ArrivalQueue::Entry& entry,
                                             FairQueue::DropHandler drop_packet) {
  if (!std::exchange(is_classifying_, true))
    queue_.set_initial_cost(window_.get_mean_reported_cost());
  const QueuedPacket& packet = entry.packet;
  const std::size_t max_byte_count =
      max_byte_count_ - std::min(arrivals_.get_byte_count(), max_byte_count_ / 2);
  FairQueue::Position position = classify_packet(packet, entry.order_key);
  position.is_urgent = position.is_urgent && packet.bytes.size() <= kMaxReplyBytes &&
                       reply_credit_ > 0s &&
                       (queue_.is_overloaded() || queue_.is_nearly_full(packet, max_byte_count)) &&
                       !queue_.has_flow(position.order_key);
  if (position.is_urgent)
    reply_credit_ -= get_base_cost(packet.bytes.size()) + window_.get_mean_reported_cost();
  return queue_.push_packet(packet, position, entry.time, max_byte_count, drop_packet);
}

void PacketScheduler::classify_arrivals(std::size_t max_count, FairQueue::DropHandler drop_packet) {
  for (; max_count > 0 && arrivals_.get_packet_count() > 0; --max_count) {
    const ArrivalQueue::Entry& entry = arrivals_.get_first_entry();
    if (!push_classified_packet(entry, drop_packet)) drop_packet(entry.packet);
    arrivals_.pop_entry();
  }
}

bool PacketScheduler::release_packet(FairQueue::PacketSender send_packet,
                                     FairQueue::DropHandler drop_packet) {
  if (queue_.is_overloaded())
    classify_arrivals(std::exchange(classification_budget_, 0), drop_packet);
  if (get_queued_count() == 0) return false;
  if (!window_.has_credit() && !(window_.has_reserved_credit() && queue_.has_reserved_packet()))
    return false;
  if (queue_.get_packet_count() == 0) {
    if (queue_.is_overloaded()) return false;  // The next poll classifies more.
    const ArrivalQueue::Entry& entry = arrivals_.get_first_entry();
    if (service_time_ - entry.time > FairQueue::kTimeout) {
      drop_packet(entry.packet);
    } else {
      send_packet(entry.packet, window_.get_mean_reported_cost());
    }
    arrivals_.pop_entry();
    return true;
  }
  const auto is_futile = [this](const QueuedPacket& queued) {
    Packet packet;
    return parse_packet(queued.bytes, get_direction(queued.kind), packet) == ParseError::kNone &&
           classifier_.get_port_reports().was_closed_after(packet, queued.origin.arrival_time);
  };
  queue_.pop_packet(service_time_, is_futile, send_packet, drop_packet);
  return true;
}

void PacketScheduler::retire_frame(const CreditWindow::Mark& mark, MonotonicTime send_time,
                                   Time stamp_time, MonotonicTime now) {
  classifier_.commit_outcomes();
  window_.retire_frame(mark, send_time, stamp_time);
  const Duration gap = now - std::exchange(delivery_time_, now);
  const Duration elapsed = std::min(gap, kMaxDeliveryGap);
  retired_send_time_ = send_time;
  const Duration stall = std::min(gap, now - send_time);
  gap_ = std::max(gap_.value_or(0s), stall);
  learning_budget_ = std::min(learning_budget_ + elapsed / kLearningInterval, kMaxLearningBudget);
  if (get_queued_count() == 0) {
    catch_up_duration_ = {};
    return weights_.advance_time(elapsed);
  }
  if (stall > kMaxDeliveryGap) catch_up_duration_ += kCatchUpFactor * stall;
  const Duration excused = std::min(elapsed, catch_up_duration_);
  catch_up_duration_ -= excused;
  service_time_ += elapsed - excused;
}

void PacketScheduler::poll(MonotonicTime oldest_send_time, MonotonicTime now) {
  if (gap_) {
    const Duration total_cost = window_.get_mark().delivered_cost;
    const Duration cost = total_cost - std::exchange(delivered_cost_, total_cost);
    const Duration elapsed = now - std::exchange(reply_credit_time_, now);
    reply_credit_ =
        std::min(reply_credit_ + std::min(cost / kReplyCostDivisor, elapsed / kReplyTimeDivisor),
                 kMaxReplyCredit);
    detector_.add_delivery(*std::exchange(gap_, {}), cost,
                           window_.get_in_flight_base_cost() + queue_.get_base_cost_sum() +
                               arrivals_.get_base_cost_sum(),
                           queue_.get_dropped_base_cost(), get_queued_count() > 0);
  }
  queue_.set_overloaded(detector_.is_overloaded(now - std::max(oldest_send_time, delivery_time_)));
  classification_budget_ = kMaxClassifiedCountPerPoll;
  window_.poll(oldest_send_time, get_queued_count() > 0, queue_.is_overloaded(), now);
  if (is_classifying_ && !window_.is_enforced()) {
    is_classifying_ = false;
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
  const auto [charged_account, may_be_reply] =
      is_classifying_ ? classifier_.classify_packet(received_) : PacketClassifier::Classification{};
  if (is_classifying_) classifier_.update_drop_scores(received_, outcome.packet.empty());
  const AccountKey account = classifier_.record_outcome(received_, outcome.packet);
  if (is_sample_ && get_queued_count() == 0)
    weights_.add_sample(account, get_base_cost(received_.bytes.size()) + outcome.reported_cost);
  if (!is_classifying_) return;
  if (may_be_reply && reply_credit_ > -kMaxReplyCredit)
    reply_credit_ -= std::max(outcome.reported_cost - window_.get_mean_reported_cost(), {});
  if (outcome.open_ports != nullptr) {
    classifier_.get_port_reports().add_report(
        received_.flow, load_unaligned<PortBitmap>(outcome.open_ports), retired_send_time_);
  }
  queue_.record_reported_cost(charged_account, outcome.reported_cost);
  // The flow's next packets are its owner's. Cheap new flows must not hide that owner's costly
  // ones.
  if (account != charged_account && outcome.reported_cost > queue_.get_mean_cost(account))
    queue_.record_reported_cost(account, outcome.reported_cost);
}

}  // namespace chainkeeper

#include "edge/packet_scheduler.h"

#include <algorithm>
#include <utility>

#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxDeliveryGap = OverloadDetector::kMaxDeliveryGap;
// An overload ends this long after its backlog, and its accounts are forgotten after the second.
constexpr Duration kOverloadHoldDuration = 100ms;
constexpr Duration kAccountHoldDuration = 1s;
// At 95% of the capacity, a stall's backlog takes this many times as long to drain as to form.
constexpr int kCatchUpFactor = 20;
constexpr std::size_t kMaxClassifiedCountPerPoll = 1024;
// Such a cost is noted even before an overload, or its account's whole backlog would leave as
// cheap.
constexpr Duration kMinNotedCost = 100us;
// An ArrivalQueue leaves this part of its size free for the thread's other partitions.
constexpr std::size_t kFreeMemoryDivisor = 4;

// The partition has already worked for an attempt, so in an overload a small reply goes first.
// Replies may take these parts of the delivered cost and of the time.
constexpr int kReplyCostDivisor = 4;
constexpr int kReplyTimeDivisor = 100;
constexpr Duration kMaxReplyCredit = 1ms;
constexpr std::size_t kMaxReplyBytes = 512;
// Among more waiting packets without an owner, a first packet is probably no reply.
constexpr std::size_t kMaxUnownedCountForReplies = 256;

// The samples for EarlierRates, of all partitions together.
constexpr double kSamplesPerSecond = 50'000;
constexpr double kMinPartitionSamplesPerSecond = 1000;
constexpr double kMaxSampleInterval = 64;
constexpr Duration kSampleIntervalPeriod = 20ms;
// Beside the samples, the classifier learns from one outcome per interval, at most.
constexpr Duration kLearningInterval = 20us;
constexpr std::int64_t kMaxLearningBudget = 1024;
// On a slow link an overload takes seconds to detect, and its flood must earn no rates meanwhile.
constexpr Duration kMaxWaitForSamples = 50ms;

// In a full queue, `packet` replaces those that arrived before the result. Else a long stall would
// keep only the packets of its start, which the leader then discards as expired.
MonotonicTime get_stale_end(const QueuedPacket& packet) {
  return packet.origin.arrival_time - FairQueue::kTimeout;
}

bool has_standing_backlog(const ArrivalQueue& queue, MonotonicTime now) {
  return queue.get_packet_count() > 0 &&
         now - queue.get_first_entry().packet.origin.arrival_time > kMaxWaitForSamples;
}

}  // namespace

bool PacketScheduler::queue_packet(const QueuedPacket& packet, std::optional<OrderKey> order_key,
                                   bool is_lagging, FairQueue::DropHandler drop_packet) {
  activate();
  const ArrivalQueue::Entry entry{packet, order_key, service_time_};
  if (!is_overloaded_) {
    detector_.add_waiting_packet(
        get_base_cost(packet.bytes.size()) + credit_.get_mean_reported_cost(),
        packet.origin.arrival_time, credit_.get_earlier_load());
    // Only classified packets can be refused fairly, so a flood in a stall cannot wait for
    // outcomes.
    if (byte_count_ > get_free_byte_count() && detector_.has_surge(get_backlog())) start_overload();
  }
  if (is_overloaded_) classify_arrivals(/*max_count=*/2, drop_packet);
  bool is_queued = false;
  if (is_overloaded_ && arrivals_.get_packet_count() == 0) {
    is_queued = push_classified_packet(entry, is_lagging, drop_packet);
  } else if ((get_free_byte_count() > 0 &&
              context_.byte_count + byte_count_ / kFreeMemoryDivisor < context_.max_byte_count) ||
             (!is_overloaded_ && drop_stale_arrivals(packet, drop_packet))) {
    arrivals_.push_entry(entry);
    is_queued = true;
  }
  update_totals();
  return is_queued;
}

// Returns whether that has freed the memory for `packet`.
bool PacketScheduler::drop_stale_arrivals(const QueuedPacket& packet,
                                          FairQueue::DropHandler drop_packet) {
  const std::size_t needed_byte_count = sizeof(ArrivalQueue::Entry) + packet.bytes.size();
  const std::size_t byte_count = arrivals_.get_byte_count();
  while (byte_count - arrivals_.get_byte_count() < needed_byte_count) {
    if (arrivals_.get_packet_count() == 0) return false;
    const QueuedPacket& first = arrivals_.get_first_entry().packet;
    if (first.origin.arrival_time >= get_stale_end(packet)) return false;
    drop_packet(first);
    arrivals_.pop_entry();
  }
  return true;
}

// Malformed packets share one account and one flow.
PacketScheduler::Classification PacketScheduler::classify_packet(
    const QueuedPacket& packet, std::optional<OrderKey> order_key) {
  Packet parsed;
  if (parse_packet(packet.bytes, get_direction(packet.kind), parsed) != ParseError::kNone)
    return {{.order_key = order_key.value_or(0)}};
  const auto [account, may_be_reply] = context_.classifier.classify_packet(parsed);
  return {{account, order_key ? *order_key : context_.classifier.assign_order_key(parsed)},
          may_be_reply};
}

// Returns how much the waiting packets of this partition may grow.
std::size_t PacketScheduler::get_free_byte_count() const {
  return std::min(
      context_.max_partition_byte_count - std::min(byte_count_, context_.max_partition_byte_count),
      context_.max_byte_count - std::min(context_.byte_count, context_.max_byte_count));
}

// Returns the cost of the packets in `arrivals_` and in flight.
Duration PacketScheduler::get_backlog() const {
  const std::uint64_t count =
      arrivals_.get_packet_count() + credit_.get_mark().record_count - outcome_count_;
  return arrivals_.get_base_cost_sum() + credit_.get_in_flight_base_cost() +
         static_cast<Duration::rep>(count) * credit_.get_mean_reported_cost();
}

// Call it after each change of a queue.
void PacketScheduler::update_totals() {
  queued_count_ =
      replies_.get_packet_count() + queue_.get_packet_count() + arrivals_.get_packet_count();
  context_.byte_count -= byte_count_;
  byte_count_ = replies_.get_byte_count() + queue_.get_byte_count() + arrivals_.get_byte_count();
  context_.byte_count += byte_count_;
}

void PacketScheduler::start_overload() {
  is_overloaded_ = true;
  backlog_time_ = now_;
  rates_.discard_recent_samples();
  open_accounts();
}

void PacketScheduler::open_accounts() {
  if (std::exchange(has_accounts_, true)) return;
  backlog_time_ = now_;
  queue_.reset_accounts(credit_.get_mean_reported_cost());
}

bool PacketScheduler::push_classified_packet(const ArrivalQueue::Entry& entry, bool is_lagging,
                                             FairQueue::DropHandler drop_packet) {
  const QueuedPacket& packet = entry.packet;
  const auto [position, may_be_reply] = classify_packet(packet, entry.order_key);
  if (may_be_reply && packet.bytes.size() <= kMaxReplyBytes && reply_credit_ > 0s &&
      (!position.account.is_unowned || queue_.get_unowned_count() < kMaxUnownedCountForReplies) &&
      !queue_.has_flow(position.order_key) && reply_flows_.insert(position.order_key).second) {
    reply_credit_ -= get_base_cost(packet.bytes.size()) + credit_.get_mean_reported_cost();
    replies_.push_entry({packet, position.order_key, entry.time});
    return true;
  }
  // The packets of `arrivals_` free their memory as they move.
  const std::size_t max_byte_count = byte_count_ + get_free_byte_count();
  const bool is_stalled = !is_overloaded(now_);
  return queue_.push_packet(packet, position, entry.time,
                            {max_byte_count, is_lagging, is_stalled}) ||
         (is_stalled && queue_.replace_stale_packet(packet, position.order_key, entry.time,
                                                    get_stale_end(packet), drop_packet));
}

void PacketScheduler::classify_arrivals(std::size_t max_count, FairQueue::DropHandler drop_packet) {
  for (; max_count > 0 && arrivals_.get_packet_count() > 0; --max_count) {
    const ArrivalQueue::Entry& entry = arrivals_.get_first_entry();
    if (!push_classified_packet(entry, /*is_lagging=*/false, drop_packet))
      drop_packet(entry.packet);
    arrivals_.pop_entry();
    update_totals();
  }
}

bool PacketScheduler::release_packet(PacketSender send_packet, FairQueue::DropHandler drop_packet) {
  if (queued_count_ == 0 || !credit_.has_credit()) return false;
  if (replies_.get_packet_count() > 0) {
    reply_flows_.erase(*replies_.get_first_entry().order_key);
    release_first_packet(replies_, send_packet, drop_packet);
  } else if (queue_.get_packet_count() > 0) {
    const auto is_futile = [this](const QueuedPacket& queued) {
      Packet packet;
      return parse_packet(queued.bytes, get_direction(queued.kind), packet) == ParseError::kNone &&
             context_.classifier.get_port_reports().was_closed_after(packet,
                                                                     queued.origin.arrival_time);
    };
    const auto send_charged = [&](const QueuedPacket& packet, const FairQueue::Charge& charge) {
      charges_.push_back({credit_.get_mark().record_count, charge});
      send_packet(packet, charge.expected_cost);
    };
    queue_.pop_packet(service_time_, is_futile, send_charged, drop_packet);
  } else if (is_overloaded_) {
    classify_arrivals(/*max_count=*/1, drop_packet);
  } else {
    release_first_packet(arrivals_, send_packet, drop_packet);
  }
  update_totals();
  return true;
}

void PacketScheduler::release_first_packet(ArrivalQueue& queue, PacketSender send_packet,
                                           FairQueue::DropHandler drop_packet) {
  const ArrivalQueue::Entry& entry = queue.get_first_entry();
  if (service_time_ - entry.time > FairQueue::kTimeout) {
    drop_packet(entry.packet);
  } else {
    send_packet(entry.packet, credit_.get_mean_reported_cost());
  }
  queue.pop_entry();
}

void PacketScheduler::retire_frame(const ClusterCredit::Mark& mark, MonotonicTime send_time,
                                   const FrameDelays& delays, MonotonicTime now) {
  activate();
  context_.classifier.commit_outcomes();
  credit_.retire_frame(mark, send_time, delays);
  outcome_count_ = mark.record_count;  // Lost records have no end_outcome.
  const Duration gap = now - std::exchange(delivery_time_, now);
  const Duration elapsed = std::min(gap, kMaxDeliveryGap);
  retired_send_time_ = send_time;
  const Duration stall = std::min(gap, now - send_time);
  gap_ = std::max(gap_.value_or(0s), stall);
  learning_budget_ = std::min(learning_budget_ + elapsed / kLearningInterval, kMaxLearningBudget);
  if (!is_overloaded_ && !has_standing_backlog(arrivals_, now_)) rates_.advance_time(elapsed);
  if (queued_count_ == 0) {
    catch_up_duration_ = {};
    return;
  }
  if (stall > kMaxDeliveryGap) catch_up_duration_ += kCatchUpFactor * stall;
  const Duration excused = std::min(elapsed, catch_up_duration_);
  catch_up_duration_ -= excused;
  service_time_ += elapsed - excused;
}

void PacketScheduler::poll(MonotonicTime now, FairQueue::DropHandler drop_packet) {
  now_ = now;
  credit_.poll(/*has_waiting_packets=*/queued_count_ > 0, now);
  if (queued_count_ == 0) detector_ = {};
  detector_.set_sharer_count(credit_.is_uplink_full() ? context_.partition_count : 1);
  if (gap_) record_delivery(*std::exchange(gap_, std::nullopt));
  if (is_overloaded_ && queued_count_ > 0) {
    backlog_time_ = now;
    classify_arrivals(kMaxClassifiedCountPerPoll, drop_packet);
  } else if (has_accounts_ && now - backlog_time_ >= kOverloadHoldDuration) {
    is_overloaded_ = false;
    if (now - backlog_time_ < kAccountHoldDuration) return;
    has_accounts_ = false;
    charges_.clear();
    queue_.reset_accounts({});
  }
}

// Outcomes have arrived since the previous poll.
void PacketScheduler::record_delivery(Duration gap) {
  const Duration total_cost = credit_.get_mark().delivered_cost;
  const Duration cost = total_cost - std::exchange(delivered_cost_, total_cost);
  const Duration elapsed = now_ - std::exchange(reply_credit_time_, now_);
  reply_credit_ =
      std::min(reply_credit_ + std::min(cost / kReplyCostDivisor, elapsed / kReplyTimeDivisor),
               kMaxReplyCredit);
  if (!is_overloaded_ && queued_count_ > 0 && detector_.add_delivery(gap, get_backlog(), now_))
    start_overload();

  if (now_ - interval_time_ < kSampleIntervalPeriod) return;
  const double outcome_rate =
      static_cast<double>(outcome_count_ - std::exchange(interval_outcome_count_, outcome_count_)) /
      to_seconds(now_ - std::exchange(interval_time_, now_));
  const double sample_rate =
      std::max(kSamplesPerSecond / static_cast<double>(context_.partition_count),
               kMinPartitionSamplesPerSecond);
  sample_interval_ =
      static_cast<std::uint32_t>(std::min(1 + outcome_rate / sample_rate, kMaxSampleInterval));
}

void PacketScheduler::parse_record(const Record& record) {
  is_sample_ = sample_countdown_ == 0;
  learning_budget_ = std::max<std::int64_t>(learning_budget_ - 1, 0);
  // A fixed interval could resonate with periodic traffic.
  if (is_sample_) sample_countdown_ = 1 + mix_hash(0, ++random_state_) % (2 * sample_interval_ - 1);
  is_parsed_ = is_packet(record.kind) && parse_packet(record.body, get_direction(record.kind),
                                                      received_) == ParseError::kNone;
}

void PacketScheduler::learn_from_outcome(const Outcome& outcome) {
  is_parsed_ = false;
  PacketClassifier& classifier = context_.classifier;
  const bool is_dropped = outcome.packet.empty();
  // Otherwise its account was not named, or may be wrong.
  const bool is_charged_to_owner = !charges_.empty() &&
                                   charges_.front().record_index == outcome_count_ &&
                                   !charges_.front().charge.account.is_unowned;
  if (is_overloaded_) {
    if (!is_charged_to_owner) classifier.update_drop_scores(received_, is_dropped);
    if (outcome.open_ports != nullptr) {
      classifier.get_port_reports().add_report(
          received_.flow, load_unaligned<PortBitmap>(outcome.open_ports), retired_send_time_);
    }
  } else if (is_sample_ && !has_standing_backlog(arrivals_, now_)) {
    const auto add_sample = [&](AccountKey key) {
      rates_.add_sample(key, sample_interval_, get_base_cost(received_.bytes.size()),
                        outcome.reported_cost);
    };
    const AccountId account = classifier.classify_packet(received_).account;
    if (!account.is_unowned || !is_dropped) add_sample(account.key);
    if (account.is_unowned && !is_dropped) add_sample(kUnownedParentKey);
  }
  const std::optional<AccountKey> owner = classifier.record_outcome(received_, outcome.packet);
  if (is_charged_to_owner || outcome.reported_cost < kMinNotedCost) return;
  open_accounts();
  queue_.record_reported_cost(
      {owner ? AccountId{*owner} : classifier.classify_packet(received_).account,
       /*expected_cost=*/{}, /*paid_cost=*/outcome.reported_cost},
      outcome.reported_cost);
}

void PacketScheduler::correct_charge(const Outcome& outcome) {
  for (; !charges_.empty() && charges_.front().record_index <= outcome_count_;
       charges_.pop_front()) {
    const auto& [record_index, charge] = charges_.front();
    if (record_index == outcome_count_ && charge.expected_cost + outcome.reported_cost > 0s)
      queue_.record_reported_cost(charge, outcome.reported_cost);
  }
}

}  // namespace chainkeeper

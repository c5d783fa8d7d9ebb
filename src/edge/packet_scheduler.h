#pragma once

#include <cstdint>
#include <optional>

#include "edge/arrival_queue.h"
#include "edge/credit_window.h"
#include "edge/fair_queue.h"
#include "edge/overload_detector.h"
#include "runtime/outcome.h"

namespace chainkeeper {

// The one rule for overload, for one edge and one partition: the packets beyond the CreditWindow
// wait, in a FairQueue or, without an overload, in an ArrivalQueue before it. The queue's timeouts
// count only the time in which it delivers, so neither a stall nor a pause, nor the time to drain
// their backlog. While the window is not enforced, a packet costs two additions, and only a bounded
// number of outcomes is parsed.
class PacketScheduler {
 public:
  // `classifier` must outlive the scheduler.
  PacketScheduler(PacketClassifier& classifier, Duration target_delay, std::uint64_t seed)
      : classifier_(classifier), window_(target_delay), random_state_(seed) {}

  CreditWindow& get_window() { return window_; }
  const FairQueue& get_queue() const { return queue_; }
  std::size_t get_queued_count() const {
    return queue_.get_packet_count() + arrivals_.get_packet_count();
  }
  // As in FairQueue.
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    queue_.visit_origins(visit);
    arrivals_.visit_origins(visit);
  }
  const AccountWeights& get_weights() const { return weights_; }

  // While this is true, the caller may send a packet that is no fragment without offer_packet.
  bool is_bypassed() const { return window_.admits_without_credit(); }

  // Sends `packet` or queues it, unless it returns false. `order_key` replaces that of its flow.
  // Without `can_send`, it waits whatever the credit.
  bool offer_packet(const QueuedPacket& packet, std::optional<OrderKey> order_key, bool can_send,
                    std::size_t max_byte_count, FairQueue::PacketSender send_packet,
                    FairQueue::DropHandler drop_packet);

  // Returns false if no packet is queued, or the window is full. `send_packet` must call
  // CreditWindow::record_sent_packet and set_expected_cost, here and above.
  bool release_packet(FairQueue::PacketSender send_packet, FairQueue::DropHandler drop_packet);

  // Call it before offering a packet that has waited for a pause of the edge.
  void excuse_packet(std::size_t byte_count) {
    if (!queue_.is_overloaded()) detector_.excuse_cost(get_base_cost(byte_count));
  }

  // Call both for each outcome: the first before the actions rewrite `record`, and the second
  // afterwards.
  void begin_outcome(const Record& record) {
    if (--sample_countdown_ == 0 || is_classifying_ || learning_budget_ > 0) parse_record(record);
  }
  void end_outcome(const Outcome& outcome) {
    window_.add_reported_cost(outcome.reported_cost);
    if (is_parsed_) [[unlikely]]
      charge_outcome(outcome);
  }

  // As in CreditWindow.
  void retire_frame(const CreditWindow::Mark& mark, MonotonicTime send_time, Time stamp_time,
                    MonotonicTime now);
  void poll(MonotonicTime oldest_send_time, MonotonicTime now);

  bool is_overloaded(MonotonicTime now) const {
    return queue_.is_overloaded() && now - delivery_time_ <= kMaxDeliveryGap;
  }

 private:
  static constexpr std::uint32_t kMeanSampleInterval = 64;
  static constexpr Duration kMaxDeliveryGap = OverloadDetector::kMaxDeliveryGap;
  // The partition has already worked for an attempt, so in an overload a small reply goes first.
  // Replies may take these parts of the delivered cost and of the time.
  static constexpr int kReplyCostDivisor = 4;
  static constexpr int kReplyTimeDivisor = 100;
  static constexpr Duration kMaxReplyCredit = 1ms;
  static constexpr std::size_t kMaxReplyBytes = 512;
  // At 95% of the capacity, a stall's backlog takes this many times as long to drain as to form.
  static constexpr int kCatchUpFactor = 20;
  // Beside the sample, the classifier learns from one outcome per interval, at most.
  static constexpr Duration kLearningInterval = 20us;
  static constexpr std::int64_t kMaxLearningBudget = 1024;
  static constexpr std::size_t kMaxClassifiedCountPerPoll = 1024;

  FairQueue::Position classify_packet(const QueuedPacket& packet,
                                      std::optional<OrderKey> order_key);
  bool push_classified_packet(const ArrivalQueue::Entry& entry, FairQueue::DropHandler drop_packet);
  void classify_arrivals(std::size_t max_count, FairQueue::DropHandler drop_packet);
  void parse_record(const Record& record);
  void charge_outcome(const Outcome& outcome);

  PacketClassifier& classifier_;
  CreditWindow window_;
  std::uint32_t sample_countdown_ = 1;
  std::int64_t learning_budget_ = 0;
  bool is_classifying_ = false;
  bool is_parsed_ = false;
  bool is_sample_ = false;
  Packet received_;  // If is_parsed_.
  std::uint64_t random_state_;
  AccountWeights weights_;
  FairQueue queue_{weights_};
  ArrivalQueue arrivals_;           // They are later than those of `queue_`.
  std::size_t max_byte_count_ = 0;  // Of both, at the last offer.
  std::size_t classification_budget_ = 0;
  Duration service_time_{};
  Duration catch_up_duration_{};  // What is left of the time for the backlog of stalls.
  MonotonicTime delivery_time_;
  std::optional<Duration> gap_;  // Before the deliveries since the last poll.
  OverloadDetector detector_;
  MonotonicTime reply_credit_time_;
  Duration reply_credit_{};
  Duration delivered_cost_{};  // At the last poll.
  MonotonicTime retired_send_time_ = MonotonicTime::min();
};

}  // namespace chainkeeper

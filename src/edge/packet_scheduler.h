#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "edge/arrival_queue.h"
#include "edge/cluster_credit.h"
#include "edge/fair_queue.h"
#include "edge/overload_detector.h"
#include "runtime/outcome.h"

namespace chainkeeper {

// What the schedulers of one thread share.
struct SchedulerContext {
  explicit SchedulerContext(std::uint64_t seed) : classifier(seed) {}

  PacketClassifier classifier;
  PacketPool pool;
  std::size_t partition_count = 1;
  // The bounds on the memory of waiting packets.
  std::size_t max_partition_byte_count = SIZE_MAX / 256;
  std::size_t max_byte_count = SIZE_MAX / 256;
  std::size_t byte_count = 0;
  // Invariant: it has each partition whose scheduler needs a poll, once.
  std::vector<std::uint32_t> active_partitions;
};

// The packets of one edge and one partition that lack a credit. They wait in an ArrivalQueue, and
// in an overload in a FairQueue. The timeouts count only the time in which the partition delivers,
// so neither a stall nor a pause, nor the time to drain their backlog. Without an overload no
// packet is classified, and only a bounded number of outcomes is parsed.
class PacketScheduler {
 public:
  // `expected_cost` is the estimate of the packet's reported cost. It must call
  // ClusterCredit::record_sent_packet and set_expected_cost.
  using PacketSender = absl::FunctionRef<void(const QueuedPacket&, Duration expected_cost)>;

  // `context` must outlive the scheduler.
  PacketScheduler(SchedulerContext& context, Duration target_delay, std::uint64_t seed,
                  std::uint32_t partition = 0)
      : context_(context), credit_(target_delay), partition_(partition), random_state_(seed) {}

  ClusterCredit& get_credit() { return credit_; }
  std::size_t get_queued_count() const { return queued_count_; }
  // As in FairQueue.
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    replies_.visit_origins(visit);
    queue_.visit_origins(visit);
    arrivals_.visit_origins(visit);
  }

  // While this is true, a packet that has the other credits needs no queue_packet.
  bool is_bypassed() const { return queued_count_ == 0 && credit_.has_credit(); }

  // Returns the key that keeps a fragment in its flow. It must see every fragment.
  OrderKey assign_order_key(const QueuedPacket& packet) {
    return classify_packet(packet, std::nullopt).position.order_key;
  }

  // Copies `packet`, or returns false. `order_key` replaces that of its flow. With `is_lagging`,
  // the thread has no time to lengthen long queues.
  bool queue_packet(const QueuedPacket& packet, std::optional<OrderKey> order_key, bool is_lagging,
                    FairQueue::DropHandler drop_packet);

  // Sends or drops one packet. Returns false if none is queued, or the cluster's credit is used up.
  bool release_packet(PacketSender send_packet, FairQueue::DropHandler drop_packet);

  // Call both for each outcome: the first before the actions rewrite `record`, and the second
  // afterwards.
  void begin_outcome(const Record& record) {
    if (--sample_countdown_ == 0 || is_overloaded_ || learning_budget_ > 0) parse_record(record);
  }
  void end_outcome(const Outcome& outcome) {
    credit_.add_reported_cost(outcome.reported_cost);
    if (is_parsed_) [[unlikely]]
      learn_from_outcome(outcome);
    if (!charges_.empty()) [[unlikely]]
      correct_charge(outcome);
    ++outcome_count_;
  }

  // As in ClusterCredit.
  void retire_frame(const ClusterCredit::Mark& mark, MonotonicTime send_time,
                    const FrameDelays& delays, MonotonicTime now);
  void poll(MonotonicTime now, FairQueue::DropHandler drop_packet);
  // Returns true if no poll is needed until the next packet or frame. The caller must then remove
  // the partition from SchedulerContext::active_partitions.
  bool try_deactivate() {
    is_active_ = queued_count_ > 0 || is_overloaded_ || credit_.is_poll_due();
    return !is_active_;
  }

  // It is false in a stall.
  bool is_overloaded(MonotonicTime now) const {
    return is_overloaded_ && now - delivery_time_ <= OverloadDetector::kMaxDeliveryGap;
  }

 private:
  struct Classification {
    FairQueue::Position position;
    bool may_be_reply = false;
  };

  struct PendingCharge {
    std::uint64_t record_index = 0;
    FairQueue::Charge charge;
  };

  void activate() {
    if (!std::exchange(is_active_, true)) context_.active_partitions.push_back(partition_);
  }
  Classification classify_packet(const QueuedPacket& packet, std::optional<OrderKey> order_key);
  std::size_t get_free_byte_count() const;
  Duration get_backlog() const;
  void update_totals();
  void start_overload();
  void open_accounts();
  bool push_classified_packet(const ArrivalQueue::Entry& entry, bool is_lagging,
                              FairQueue::DropHandler drop_packet);
  bool drop_stale_arrivals(const QueuedPacket& packet, FairQueue::DropHandler drop_packet);
  void classify_arrivals(std::size_t max_count, FairQueue::DropHandler drop_packet);
  void release_first_packet(ArrivalQueue& queue, PacketSender send_packet,
                            FairQueue::DropHandler drop_packet);
  void record_delivery(Duration gap);
  void parse_record(const Record& record);
  void learn_from_outcome(const Outcome& outcome);
  void correct_charge(const Outcome& outcome);

  SchedulerContext& context_;
  ClusterCredit credit_;
  std::size_t queued_count_ = 0;
  std::size_t byte_count_ = 0;
  std::uint64_t outcome_count_ = 0;
  std::uint32_t sample_countdown_ = 1;
  std::uint32_t sample_interval_ = 1;  // Its mean.
  std::int64_t learning_budget_ = 0;
  bool is_overloaded_ = false;  // It is true while `replies_` or `queue_` has a packet.
  bool is_parsed_ = false;
  bool is_sample_ = false;
  bool is_active_ = false;
  std::uint32_t partition_;
  std::deque<PendingCharge> charges_;
  Packet received_;  // If is_parsed_.
  std::uint64_t random_state_;
  EarlierRates rates_;
  // Within a flow, the packets of each of these three precede those of the next.
  ArrivalQueue replies_;
  FairQueue queue_{rates_, context_.pool};
  ArrivalQueue arrivals_;
  absl::flat_hash_set<OrderKey> reply_flows_;  // Each has one packet in `replies_`.
  OverloadDetector detector_;
  MonotonicTime now_;           // Of the last poll.
  MonotonicTime backlog_time_;  // Of the last poll with a backlog of an overload.
  bool has_accounts_ = false;   // In `queue_`.
  Duration service_time_{};
  Duration catch_up_duration_{};  // What is left of the time for the backlog of stalls.
  MonotonicTime delivery_time_;
  std::optional<Duration> gap_;  // Before the deliveries since the last poll.
  MonotonicTime reply_credit_time_;
  Duration reply_credit_{};
  Duration delivered_cost_{};    // At that time.
  MonotonicTime interval_time_;  // When `sample_interval_` was chosen.
  std::uint64_t interval_outcome_count_ = 0;
  MonotonicTime retired_send_time_ = MonotonicTime::min();
};

}  // namespace chainkeeper

// The RADIUS Starts of the workloads `reattach` and `sessions`.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "bench/overload.h"
#include "bench/traffic_model.h"
#include "radius/accounting_server.h"

namespace chainkeeper::bench {

// The Starts of one partition's returning subscribers, and their regeneration for the verifier.
class SessionStarts {
 public:
  SessionStarts(const TrafficModel& model, std::uint32_t partition);

  // Returns the number of Starts that have a response, without those of idle subscribers. Any
  // thread may call it.
  std::size_t get_answered_count() const { return answered_count_.load(std::memory_order_relaxed); }

  // Returns null after the last one.
  const ReturningSubscriber* find_next_subscriber() const;
  // Returns the signed Accounting-Request of that subscriber.
  std::vector<std::uint8_t> take_request(Time arrival_time);
  // Returns the subscriber whose request has this outcome.
  const ReturningSubscriber& add_outcome(const Outcome& outcome);
  bool has_pending_requests() const { return outcome_count_ < starts_.size(); }
  // Returns the position after the last Start.
  const StampPosition& get_position() const { return position_; }

  // Appends the next session record and returns true, if it has `sequence`.
  bool read_record(std::uint64_t sequence, ByteWriter& records);
  // Throws Violation unless the next received outcome equals `expected`.
  void check_outcome(const Outcome& expected);

 private:
  struct Start {
    Time arrival_time;
    Time stamp_time;
    std::uint64_t sequence = 0;
    WaitCode wait = 0;
    Verdict verdict{};
    SessionEffect effect{};
  };

  std::vector<std::uint8_t> make_request(std::size_t index) const;

  const TrafficModel& model_;
  const std::vector<ReturningSubscriber>& subscribers_;
  std::vector<Start> starts_;
  std::atomic<std::size_t> answered_count_ = 0;
  std::size_t outcome_count_ = 0;
  StampPosition position_;
  std::size_t read_count_ = 0;
  std::size_t checked_count_ = 0;
};

// Passes each Start, when it is due, to the server of `chainkeeper radius`.
class StartSender {
 public:
  // `edge` sends commands, and has no other user. `partitions` is by index.
  StartSender(EdgeClient& edge, const TrafficModel& model, std::vector<SessionStarts*> partitions,
              const OverloadPlan& plan, MonotonicTime trial_start);
  ~StartSender();
  StartSender(const StartSender&) = delete;
  StartSender& operator=(const StartSender&) = delete;

  // Returns whether every Start has its outcome. Throws std::runtime_error if one has failed.
  bool send_due_requests();

  // The latency runs from the due time of a request to its response.
  const TrafficTotals& get_totals() const { return totals_; }

 private:
  Duration get_due_offset(const ReturningSubscriber& subscriber) const;

  EdgeClient& edge_;
  const TrafficOptions& options_;
  std::vector<SessionStarts*> partitions_;
  OverloadPlan plan_;
  MonotonicTime trial_start_;
  AccountingServer server_;
  TrafficTotals totals_;
};

}  // namespace chainkeeper::bench

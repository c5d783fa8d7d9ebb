// Turns the attempts of one direction and their outcomes into operations on their sources.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "hairpin_sources.h"
#include "outage_monitor.h"
#include "queueing_delay.h"
#include "reload_tracker.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

enum class FailureCause : std::uint8_t {
  kRejection,  // By the target, so the path works.
  kNoRoute,    // An ICMP error from the path.
  kTimeout,
  kResponse,       // The attempt may be a response, which needs no reply.
  kLossInCluster,  // A timeout while an edge was losing packets.
};

// `direction` is that of the source's attempts.
template <typename Operation>
void call_source(Direction direction, const Operation& operation, Context& context) {
  direction == Direction::kOutbound ? context.defer_operation(operation) : context.call(operation);
}

// `sequence` is always that of an attempt's first packet.
class AttemptReporter {
 public:
  AttemptReporter(TableSetup& setup, const Settings& settings, std::uint32_t partition,
                  Direction direction, OutageMonitor& outage_monitor,
                  const QueueingDelay& queueing_delay, const ReloadTracker& reloads,
                  HairpinSources& hairpin_sources);

  // As in QueueingDelay, for the attempt of `flow`.
  Time get_loss_time(const FlowKey& flow) const {
    return queueing_delay_.get_loss_time(is_hairpin(flow) || is_hairpin_source(get_source(flow)));
  }

  void report_attempt(const Packet& packet, bool is_tracked, Context& context) const;
  void report_dropped_attempt(const Packet& packet, Context& context) const;
  void report_retransmission(const FlowKey& flow, bool is_new_flow, Context& context) const;
  // `packet` is an answer, or a rejection by the target.
  void report_reply(const Packet& packet) const;
  void report_answer(const Packet& packet, std::uint32_t sequence, Context& context);
  void report_late_answer(const FlowKey& flow, Context& context) const;
  void report_failure(const FlowKey& flow, std::uint32_t sequence, Time attempt_time,
                      FailureCause cause, Context& context);
  void discard_attempt(const FlowKey& flow, std::uint32_t sequence, Context& context) const;
  // Call it for a packet or a reload that can end the partition's idle time.
  void resume_reviews(Time now);
  // Discards the targets of the sources that have had a timeout that `report` may explain.
  void excuse_failures(const LateLossReport& report, Time now);

 private:
  // The value is the time of the last failure, or kExcusedFailureTime.
  using ReviewTable = Table<HostId, Time>;
  static constexpr Time kExcusedFailureTime{};

  bool has_subscriber_sources() const { return direction_ == Direction::kOutbound; }
  HostId get_source(const FlowKey& flow) const;
  Target get_target(const FlowKey& flow) const;
  // Returns whether the attempt of `flow` is from one subscriber to another.
  bool is_hairpin(const FlowKey& flow) const;
  bool is_hairpin_source(HostId source) const {
    return has_subscriber_sources() && hairpin_sources_.may_contain_source(source);
  }
  RecordFailure make_failure(const FlowKey& flow, Time now) const;

  // Returns false if the table is full.
  bool schedule_review(HostId source, Time now);
  void review_source(ReviewTable::Row review, Context& context) const;

  const Settings& settings_;
  std::uint16_t partition_;
  Direction direction_;
  OutageMonitor& outage_monitor_;
  const QueueingDelay& queueing_delay_;
  const ReloadTracker& reloads_;
  HairpinSources& hairpin_sources_;
  // The sources that a recent failure may have blocked wrongly. This phase cannot know whether it
  // did.
  ReviewTable reviews_;
};

}  // namespace chainkeeper::scan_detector

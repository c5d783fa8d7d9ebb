// Turns the attempts of one direction and their outcomes into operations on their sources.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "lost_reply_table.h"
#include "outage_monitor.h"
#include "reload_tracker.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// An attempt that has had no outcome yet.
struct PendingAttempt {
  FlowKey flow;
  std::uint32_t sequence = 0;  // Of its first packet.
  AttemptSpan span;
  bool is_response = false;  // It may answer a request to another endpoint, and so need no reply.
};

// `direction` is that of the source's attempts.
template <typename Operation>
void call_source(Direction direction, const Operation& operation, Context& context) {
  direction == Direction::kOutbound ? context.defer_operation(operation) : context.call(operation);
}

class AttemptReporter {
 public:
  AttemptReporter(TableSetup& setup, const Settings& settings, std::uint32_t partition,
                  Direction direction, OutageMonitor& outage_monitor, const ReloadTracker& reloads,
                  const LostReplyTable& lost_replies);

  void report_attempt(const Packet& packet, bool is_tracked, Context& context) const;
  // `packet` may be an attempt, and no outcome will follow.
  void report_untracked_attempt(const Packet& packet, Context& context) const;
  void report_dropped_attempt(const Packet& packet, Context& context);
  void report_retransmission(const FlowKey& flow, bool is_new_flow, Context& context) const;
  // `packet` is an answer, or a rejection by the target.
  void report_reply(const Packet& packet) const;
  void report_answer(const Packet& packet, const PendingAttempt& attempt, Context& context);
  void report_late_answer(const Packet& packet, Context& context) const;
  // As report_late_answer, for a packet that need not be one.
  void withdraw_target(const Packet& packet, Context& context) const;
  // `packet` is of kind kRejection.
  void report_rejection(const Packet& packet, const PendingAttempt& attempt, Context& context);
  // Requires that Progress::complete_until has passed the attempt's departure by attempt_timeout.
  void report_timeout(const PendingAttempt& attempt, Context& context);
  void discard_attempt(const PendingAttempt& attempt, Context& context) const;

  HostId get_source(const FlowKey& flow) const;

 private:
  using ReviewTable = Table<HostId, Time>;  // When the last grace period began.

  bool has_subscriber_sources() const { return direction_ == Direction::kOutbound; }
  bool is_hairpin(const FlowKey& flow) const;
  // Returns whether the cluster may have lost the first packet of `attempt`, or its reply.
  bool is_affected_by_loss(const PendingAttempt& attempt, const Progress& progress) const;
  AttemptClass get_class(const FlowKey& flow) const;
  LostReplyTable::LossTimes find_lost_replies(const FlowKey& flow) const;
  // `end_time` is when the failure would have been known without the cluster's delays, or later.
  RecordFailure make_failure(const FlowKey& flow, Time time, Time end_time,
                             const Context& context) const;
  // Takes a failure that shows that the path works.
  void report_target_failure(RecordFailure failure, Context& context);
  // Takes a failure that a broken path can have caused.
  void report_path_failure(RecordFailure failure, const PendingAttempt& attempt, bool is_timeout,
                           Context& context);

  // Returns false if the table is full.
  bool schedule_review(HostId source, Time failure_time);
  void review_source(ReviewTable::Row review, Context& context) const;

  const Settings& settings_;
  std::uint16_t partition_;
  Direction direction_;
  OutageMonitor& outage_monitor_;
  const ReloadTracker& reloads_;
  const LostReplyTable& lost_replies_;
  // The sources that a recent failure may have blocked wrongly. This phase cannot know whether it
  // did.
  ReviewTable reviews_;
};

}  // namespace chainkeeper::scan_detector

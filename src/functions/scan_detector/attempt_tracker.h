// The process phase of the scan detector: finds attempts and their first outcomes.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "attempt_reporter.h"
#include "chainkeeper/context.h"
#include "chainkeeper/flow_key_table.h"
#include "late_reply_filter.h"
#include "packet_kind.h"
#include "settings.h"
#include "udp_senders.h"

namespace chainkeeper::scan_detector {

// Tracks the flows of one partition that started in one direction. Each direction has its own
// table, so that flows from forged remote addresses cannot displace those of subscribers.
//
// A TCP flow has a row only while its SYN can be retransmitted: its data needs no lookup.
class AttemptTracker {
 public:
  enum class State : std::uint8_t {
    kPending,     // The attempt has left. The row's deadline is its timeout.
    kAnswered,    // Also the state of a flow that is not an attempt.
    kUnanswered,  // The attempt has an outcome, and the destination has not answered.
    kDropped,     // As kUnanswered, and an earlier function dropped every packet.
    kReleased,    // Of a previous holder of the address. The row only recognizes replies.
    kDeparting,   // As kPending, but it may be in the cluster until the row's timer runs.
  };

  struct Flow {
    static constexpr Milliseconds kMaxAge{(1U << 24U) - 1};

    std::uint32_t attempt_sequence = 0;
    std::uint32_t tcp_initial_sequence = 0;
    // Packets before this second of stamp time do not write to the row.
    std::uint32_t refresh_second = 0;
    State state : 4 = State::kPending;
    std::uint32_t is_response : 4 = 0;  // If not 0, UdpSenders had its destination.
    // Without an outcome: the milliseconds from the attempt's arrival to the row's deadline. Once
    // it is answered: LateReplyFilter::hash_public_side of the last recorded packet.
    std::uint32_t deadline_age : 24 = 0;

    // Rounding dates the arrival up to 1 ms early, which only makes more losses count.
    void set_age(Duration age) {
      deadline_age =
          std::chrono::ceil<Milliseconds>(std::clamp<Duration>(age, {}, kMaxAge)).count();
    }
    bool has_outcome() const { return state != State::kPending && state != State::kDeparting; }
  };

  struct Dependencies {
    AttemptReporter& reporter;
    LateReplyFilter& late_replies;
    UdpSenders& sources;
    const UdpSenders& destinations;
    UntrackedHosts& untracked_hosts;
  };

  AttemptTracker(TableSetup& setup, const Settings& settings, Direction direction,
                 const Dependencies& dependencies);

  void prefetch_flow(const FlowKey& key) { flows_.prefetch(key); }

  // Returns false if `packet` belongs to no flow of this tracker.
  bool update_flow(const Packet& packet, PacketKind kind, Context& context);

  // Requires a packet of kind kOpen in this tracker's direction that belongs to no flow.
  void start_flow(const Packet& packet, ReplyMatch match, Context& context);

  // Takes a packet towards a source that may answer an attempt whose row was removed early.
  void withdraw_forgotten_attempt(const Packet& packet, Context& context) const;

  // Returns whether `packet` may belong to a UDP flow for which the table had no capacity.
  bool may_have_untracked_flow(const Packet& packet) const;

  // These two require the outbound direction.
  void release_subscriber(const IpAddress& subscriber, Context& context);
  // As start_flow, for a packet that a previous holder of the address has sent.
  void start_released_flow(const Packet& packet, const Context& context);

 private:
  using FlowRow = FlowKeyTable<Flow>::Row;

  bool is_attempt(const Packet& packet) const;

  UntrackedHosts::Kind get_untracked_kind() const {
    return direction_ == Direction::kOutbound ? UntrackedHosts::Kind::kOutboundAttempt
                                              : UntrackedHosts::Kind::kInboundAttempt;
  }
  void record_public_side(const Packet& packet, bool is_answered) const;
  FlowRow insert_flow(const Packet& packet, const Context& context);
  PendingAttempt get_attempt(FlowRow flow, Time now) const;
  void handle_repeated_open(FlowRow flow, const Packet& packet, Context& context);
  void handle_answer(FlowRow flow, const Packet& packet, Context& context);
  void handle_deadline(FlowRow flow, Context& context);
  void set_state(FlowRow flow, State state, Time now) const;

  const Settings& settings_;
  Dependencies dependencies_;
  Direction direction_;
  std::uint32_t max_flow_count_;
  FlowKeyTable<Flow> flows_;
  Table<HostId, bool> untracked_subscribers_;  // Those with a recent UDP flow that got no row.
};

}  // namespace chainkeeper::scan_detector

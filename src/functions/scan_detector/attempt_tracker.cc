#include "attempt_tracker.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::scan_detector {
namespace {

using std::chrono::seconds;

std::uint32_t get_second(Time time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / seconds{1});
}

}  // namespace

AttemptTracker::AttemptTracker(TableSetup& setup, const Settings& settings, Direction direction,
                               const Dependencies& dependencies)
    : settings_(settings),
      dependencies_(dependencies),
      direction_(direction),
      max_flow_count_(settings.get_max_flow_count(direction)),
      flows_(setup, direction == Direction::kOutbound ? "subscriber_flows" : "remote_flows",
             {.max_row_count = max_flow_count_, .expiry = Expiry::kDeferred}),
      untracked_subscribers_(
          setup, direction == Direction::kOutbound ? "untracked_senders" : "untracked_receivers",
          {.max_row_count = max_flow_count_}) {
  flows_.set_expiry_handler([this](FlowRow flow, Context& context) {
    if (!flow->has_outcome()) handle_deadline(flow, context);
  });
}

bool AttemptTracker::update_flow(const Packet& packet, PacketKind kind, Context& context) {
  if (packet.flow.protocol != kTcp) {
    const Flow* flow = flows_.peek(packet.flow);
    if (flow == nullptr) return false;
    if (flow->state == State::kAnswered && get_second(context.get_time()) < flow->refresh_second &&
        flow->deadline_age == LateReplyFilter::hash_public_side(packet)) {
      return true;
    }
  }
  const FlowRow flow = flows_.find(packet.flow);
  if (!flow) return false;
  const bool is_from_source = packet.direction == direction_;
  if (flow->has_outcome() && (is_from_source || flow->state == State::kAnswered))
    dependencies_.sources.record_flow(packet);
  record_public_side(packet, flow->state == State::kAnswered || !is_from_source);
  if (flow->state == State::kAnswered)
    flow->deadline_age = LateReplyFilter::hash_public_side(packet);
  if (kind == PacketKind::kOpen && is_from_source) {
    // Another initial sequence number is a new connection on the same ports (RFC 9293
    // section 3.4.1).
    if (flow->state == State::kReleased ||
        (flow->has_outcome() && flow->tcp_initial_sequence != packet.tcp_sequence)) {
      flow.erase();
      return false;
    }
    handle_repeated_open(flow, packet, context);
  } else if (kind == PacketKind::kOpen || kind == PacketKind::kAnswer) {
    if (!is_from_source) handle_answer(flow, packet, context);
  } else if (flow->state == State::kAnswered) {
    if (packet.protocol == kTcp) flow.erase();
  } else if (!flow->has_outcome() && kind == PacketKind::kRejection && !is_from_source) {
    dependencies_.reporter.report_rejection(packet, get_attempt(flow, context.get_time()), context);
    set_state(flow, State::kUnanswered, context.get_time());
  }
  return true;
}

void AttemptTracker::start_flow(const Packet& packet, ReplyMatch match, Context& context) {
  const Time now = context.get_time();
  const bool is_dropped = packet.drop_state != DropState::kNone;
  const bool is_counted = match == ReplyMatch::kNone && is_attempt(packet);
  if (match == ReplyMatch::kUntracked && !is_dropped && is_attempt(packet))
    dependencies_.reporter.report_untracked_attempt(packet, context);
  // The row of an uncounted flow keeps its first UDP reply from counting as an attempt.
  if (!is_counted && (is_dropped || packet.protocol != kUdp)) return;
  record_public_side(packet, /*is_answered=*/match == ReplyMatch::kFlow);
  dependencies_.sources.record_flow(packet);
  const FlowRow flow = insert_flow(packet, context);
  if (match == ReplyMatch::kServer && is_attempt(packet)) {
    if (flow) set_state(flow, State::kUnanswered, now);
    dependencies_.reporter.report_attempt(packet, /*is_tracked=*/false, context);
  } else if (!is_counted) {
    if (flow) set_state(flow, State::kAnswered, now);
  } else if (is_dropped) {
    if (flow) set_state(flow, State::kDropped, now);
    dependencies_.reporter.report_dropped_attempt(packet, context);
  } else {
    if (!flow) dependencies_.reporter.report_untracked_attempt(packet, context);
    dependencies_.reporter.report_attempt(packet, static_cast<bool>(flow), context);
  }
}

void AttemptTracker::start_released_flow(const Packet& packet, const Context& context) {
  if (packet.drop_state != DropState::kNone) return;
  record_public_side(packet, /*is_answered=*/false);
  if (const FlowRow flow = insert_flow(packet, context))
    set_state(flow, State::kReleased, context.get_time());
}

void AttemptTracker::withdraw_forgotten_attempt(const Packet& packet, Context& context) const {
  const UntrackedHosts& hosts = dependencies_.untracked_hosts;
  if (!hosts.is_empty() &&
      hosts.has_host(get_untracked_kind(), dependencies_.reporter.get_source(packet.flow))) {
    dependencies_.reporter.withdraw_target(packet, context);
  }
}

void AttemptTracker::record_public_side(const Packet& packet, bool is_answered) const {
  const bool is_outbound = direction_ == Direction::kOutbound;
  dependencies_.late_replies.record_flow(packet, is_outbound || is_answered,
                                         !is_outbound || is_answered);
}

bool AttemptTracker::may_have_untracked_flow(const Packet& packet) const {
  return packet.protocol == kUdp && packet.drop_state != DropState::kUnreachable &&
         (untracked_subscribers_.peek(get_host_id(packet.flow.local_address)) != nullptr ||
          untracked_subscribers_.is_full());
}

void AttemptTracker::release_subscriber(const IpAddress& subscriber, Context& context) {
  flows_.visit_subscriber_rows(get_subscriber_hosts(settings_.plan, subscriber), [&](FlowRow flow) {
    if (!flow->has_outcome())
      dependencies_.reporter.discard_attempt(get_attempt(flow, context.get_time()), context);
    set_state(flow, State::kReleased, context.get_time());
  });
}

// A packet between two subscribers passes the chain twice, and counts on its outbound pass. Any
// other packet with an address from the wrong side is forged, and is not held against that address.
bool AttemptTracker::is_attempt(const Packet& packet) const {
  const IpAddress& source = packet.get_source_address();
  if (settings_.plan.is_subscriber(source)) return packet.is_outbound();
  const IpAddress host = settings_.translated_hosts.resolve_address(source);
  return !packet.is_outbound() && !settings_.plan.find_public_index(host) &&
         (source.is_ipv4() || !settings_.plan.is_subscriber(host));
}

// Returns no row if the table has no capacity.
AttemptTracker::FlowRow AttemptTracker::insert_flow(const Packet& packet, const Context& context) {
  const Time now = context.get_time();
  // The last quarter of the table is reserved for flows that can still be answered.
  if (packet.drop_state != DropState::kNone && flows_.get_row_count() >= max_flow_count_ / 4 * 3) {
    return {};
  }
  // Progress::complete_until must exceed the arrival. In capture time a packet leaves as it
  // arrives.
  const Time deadline =
      now + (context.has_live_clock() ? Milliseconds{1} : settings_.attempt_timeout);
  const FlowRow flow = flows_.insert(packet.flow, deadline);
  if (flow) {
    *flow = {.attempt_sequence = static_cast<std::uint32_t>(packet.sequence),
             .tcp_initial_sequence = packet.tcp_sequence,
             .refresh_second = get_second(now) + 1,
             .state = context.has_live_clock() ? State::kDeparting : State::kPending,
             .is_response = dependencies_.destinations.has_destination(packet)};
    flow->set_age(deadline - packet.arrival_time);
  } else if (packet.protocol == kUdp) {
    const Time end_time = std::chrono::ceil<seconds>(now + settings_.short_flow_timeout);
    const HostId subscriber = get_host_id(packet.flow.local_address);
    if (const auto row = untracked_subscribers_.find_or_insert(subscriber, end_time)) {
      row.set_deadline(end_time);
    }
  }
  return flow;
}

// The deadline can be that of another attempt_timeout, before a reload.
PendingAttempt AttemptTracker::get_attempt(FlowRow flow, Time now) const {
  const Time arrival_time = flow.get_deadline() - Milliseconds{flow->deadline_age};
  const Time departure_time =
      flow->state == State::kDeparting
          ? now
          : std::max(arrival_time, std::min(flow.get_deadline() - settings_.attempt_timeout, now));
  return {flow.get_key(),
          flow->attempt_sequence,
          {arrival_time, departure_time},
          flow->is_response != 0};
}

// The flow may be refused until it is answered, so its retransmissions ask whether the block still
// exists: each SYN, and one datagram per second.
void AttemptTracker::handle_repeated_open(FlowRow flow, const Packet& packet, Context& context) {
  const Time now = context.get_time();
  const bool is_dropped = packet.drop_state != DropState::kNone;
  const bool is_new_flow = flow->state == State::kDropped && !is_dropped;
  if (!is_new_flow && packet.protocol != kTcp && get_second(now) < flow->refresh_second) return;
  if (flow->state != State::kAnswered && !is_dropped) {
    dependencies_.reporter.report_retransmission(packet.flow, is_new_flow, context);
  }
  set_state(flow, is_new_flow ? State::kUnanswered : flow->state, now);
}

void AttemptTracker::handle_answer(FlowRow flow, const Packet& packet, Context& context) {
  if (flow->state != State::kAnswered) dependencies_.reporter.report_reply(packet);
  if (!flow->has_outcome()) {
    dependencies_.reporter.report_answer(packet, get_attempt(flow, context.get_time()), context);
    withdraw_forgotten_attempt(packet, context);  // This attempt may be its retransmission.
  } else if (flow->state == State::kUnanswered) {
    dependencies_.reporter.report_late_answer(packet, context);
  }
  set_state(flow, State::kAnswered, context.get_time());
  flow->deadline_age = LateReplyFilter::hash_public_side(packet);
}

// The first timer runs once the attempt has left, and the second once each reply that arrived
// within attempt_timeout of that has been seen or reported lost.
void AttemptTracker::handle_deadline(FlowRow flow, Context& context) {
  const PendingAttempt attempt = get_attempt(flow, context.get_time());
  if (flow->state == State::kDeparting) {
    const Time deadline = context.get_time() + settings_.attempt_timeout;
    flow->state = State::kPending;
    flow->set_age(deadline - attempt.span.arrival_time);
    // The arrival time stays the same, unless the age saturates.
    return flow.set_deadline(
        std::max(deadline, attempt.span.arrival_time + Milliseconds{flow->deadline_age}));
  }
  dependencies_.reporter.report_timeout(attempt, context);
  // The row stays for retransmissions and a late answer, unless pending attempts may need the
  // space.
  if (flows_.get_row_count() <= max_flow_count_ / 4 * 3) {
    return set_state(flow, State::kUnanswered, context.get_time());
  }
  dependencies_.untracked_hosts.add_host(
      get_untracked_kind(), dependencies_.reporter.get_source(attempt.flow),
      context.get_time() + settings_.get_idle_timeout(attempt.flow));
}

// The deadline includes the refresh interval, so an answered flow writes to its row only four times
// per idle timeout.
void AttemptTracker::set_state(FlowRow flow, State state, Time now) const {
  const Duration idle_timeout = settings_.get_idle_timeout(flow.get_key());
  const seconds refresh_interval =
      state == State::kAnswered ? std::chrono::ceil<seconds>(idle_timeout / 4) : seconds{1};
  flow->state = state;
  flow->refresh_second = get_second(now + refresh_interval);
  if (flow->has_outcome()) flow.set_deadline(now + refresh_interval + idle_timeout);
}

}  // namespace chainkeeper::scan_detector

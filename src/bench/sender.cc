#include "bench/sender.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/format.h>

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

// A sender that is behind receives outcomes after this many packets of each partition.
constexpr std::uint32_t kMaxBurstPacketCount = 512;
constexpr std::uint64_t kClosedLoopPendingCount = 2048;
// All partitions share the shards, whose queues must stay short in a large cluster too.
constexpr std::uint64_t kClosedLoopClusterPendingCount = 131'072;
constexpr std::uint64_t kOpenLoopPendingCount = UINT64_MAX;
// The packets that are not queued this long after the end of a trial count as lost.
constexpr Duration kGracePeriod = 2s;
constexpr Duration kOutcomeTimeout = 60s;
// Without an overload, later packets stay due instead of filling the fair queue. So a fault shows
// as a delay, whatever the rate.
constexpr std::size_t kMaxQueuedPacketCount = 16'384;
constexpr Duration kMaxTargetDelay = 1s;

}  // namespace

Sender::Sender(const ClusterAccess& access, const SenderOptions& options,
               std::vector<PartitionTraffic*> partitions)
    : flush_interval_(options.flush_interval),
      shares_leader_cpu_(options.shares_leader_cpu),
      latency_limit_(options.latency_limit),
      transport_(options.address),
      client_(transport_, access,
              {.max_datagram_byte_count = options.max_datagram_byte_count,
               .ignores_payload_waivers = options.ignores_payload_waivers,
               .orders_refusals = false,
               .sheds_load = true}),
      partitions_(std::move(partitions)),
      partitions_by_index_(access.layout.partition_count) {
  transport_.set_busy_poll_duration(options.busy_poll_duration);
  for (PartitionTraffic* traffic : partitions_) {
    partitions_by_index_[traffic->get_partition()] = traffic;
  }
  client_.get_edge().set_outcome_handler([this](std::uint32_t partition, const Outcome& outcome) {
    handle_outcome(partition, outcome);
  });
  if (access.layout.protocol_version >= 8)
    client_.get_edge().hold_unflushed_packets(std::bind_front(&Sender::handle_release, this));
  client_.get_edge().set_delay_handler([this](MonotonicTime send_time, const BatchDelays& delays) {
    frame_delays_ = {send_time, delays};
  });
  client_.get_edge().set_queue_handlers(
      {.handle_release =
           [this](std::uint32_t partition, const QueuedPacket& packet) {
             partitions_by_index_[partition]->record_released_packet(packet.tag);
           },
       .handle_drop =
           [this](std::uint32_t partition, const QueuedPacket& packet) {
             drop_packet(*partitions_by_index_[partition], packet.tag, packet.bytes.size());
           }});
  set_latency_limit(options.latency_limit);
}

void Sender::set_latency_limit(Duration limit) {
  latency_limit_ = limit;
  client_.get_edge().set_target_delay(
      kDefaultTargetDelay *
      (std::clamp<Duration>(limit, kLatencyLimit, kMaxTargetDelay) / kLatencyLimit));
}

TrialResult Sender::run_closed_loop(TrialControl& control) {
  begin_trial(control);
  const std::uint64_t max_pending_count = std::min(
      kClosedLoopPendingCount, kClosedLoopClusterPendingCount / partitions_by_index_.size());
  while (!has_sent_all() && !control.is_aborted) {
    bool has_more = false;
    for (PartitionTraffic* traffic : partitions_) {
      has_more |= send_packets(*traffic, control.end, max_pending_count);
    }
    client_.get_edge().flush();
    receive_outcomes(has_more ? 0ms : 1ms);
  }
  return finish_trial();
}

TrialResult Sender::run_open_loop(TrialControl& control) {
  begin_trial(control);
  const MonotonicTime deadline = control.wall_start + (control.end - control.start) + kGracePeriod;
  MonotonicTime flush_time = control.wall_start;
  flush_times_.clear();
  for (std::ptrdiff_t index = 0; index < std::ssize(partitions_); ++index) {
    flush_times_.push_back(
        flush_time + (shares_leader_cpu_ ? flush_interval_ * index / std::ssize(partitions_) : 0s));
  }
  const MonotonicTime busy_start = get_monotonic_time() - transport_.get_wait_time();
  for (MonotonicTime now = get_monotonic_time(); now < deadline; now = get_monotonic_time()) {
    if (now >= flush_time) {
      control.late_count += std::exchange(unreported_late_count_, 0);
      if (has_sent_all() || control.is_aborted || control.late_count > control.max_late_count)
        break;
      flush_time = send_due_packets(now);
      now = get_monotonic_time();
    }
    receive_outcomes(flush_time - now);
  }
  client_.get_edge().flush();
  busy_time_ = get_monotonic_time() - transport_.get_wait_time() - busy_start;
  std::uint64_t unsent_count = 0;
  for (PartitionTraffic* traffic : partitions_) {
    unsent_count += traffic->get_stream().count_due_packets(control.end);
  }
  return finish_trial(unsent_count);
}

TrialResult Sender::send_ticks(TrialControl& control) {
  begin_trial(control);
  for (const PartitionTraffic* traffic : partitions_) {
    client_.get_edge().append_record(traffic->get_partition(), RecordKind::kTick, control.end, 0);
  }
  client_.get_edge().flush();
  return finish_trial();
}

void Sender::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  client_.handle_message(from, message, now);
}

// `now` is the time at which the transport woke up, which can be many datagrams ago.
void Sender::handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime /*now*/) {
  datagram_time_ = get_monotonic_time();
  client_.handle_datagram(from, datagram, datagram_time_);
}

void Sender::handle_disconnect(const NodeId& peer, MonotonicTime now) {
  client_.handle_disconnect(peer, now);
}

MonotonicTime Sender::poll(MonotonicTime now) { return client_.poll(now); }

void Sender::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  outcome_time_ = datagram_time_;
  PartitionTraffic& traffic = *partitions_by_index_[partition];
  const bool is_added = traffic.awaits_added_packet();
  const PendingPacket packet{.due_time = traffic.handle_outcome(outcome), .is_added = is_added};
  if (!outcome.is_held) [[likely]]
    return count_outcome(partition, outcome, packet);
  held_packets_[{partition, outcome.sequence}] = packet;
}

void Sender::handle_release(std::uint32_t partition, const Outcome& outcome) {
  outcome_time_ = datagram_time_;
  count_outcome(partition, outcome,
                held_packets_.extract(std::pair(partition, outcome.sequence)).mapped());
}

// A packet's delay lasts until it may leave.
void Sender::count_outcome(std::uint32_t partition, const Outcome& outcome,
                           const PendingPacket& packet) {
  const Time due_time = packet.due_time;
  const bool is_added = packet.is_added;
  const Duration latency = (datagram_time_ - control_->wall_start) - (due_time - control_->start);
  if (observers_.handle_outcome) observers_.handle_outcome(partition, outcome, latency);
  if (control_->overload) [[unlikely]] {
    TrafficTotals& totals = is_added ? result_.overload.get_added() : get_phase_totals(due_time);
    ++totals.offered_count;
    totals.add_outcome(outcome, /*ip_byte_count=*/0, latency);
  }
  if (outcome.verdict == Verdict::kLost || is_added) return;
  result_.traffic.add_outcome(outcome, /*ip_byte_count=*/0, latency);  // The streams count bytes.
  if (frame_delays_) [[unlikely]] {
    const auto [send_time, delays] = *std::exchange(frame_delays_, std::nullopt);
    result_.phases.add_batch(latency, latency - (datagram_time_ - send_time), delays,
                             /*is_late=*/latency > latency_limit_);
  }
  if (latency > latency_limit_) {
    result_.add_late_packet(partition, due_time - control_->start, latency);
    ++unreported_late_count_;
  }
}

StreamCounters Sender::sum_counters() const {
  StreamCounters sum;
  for (PartitionTraffic* traffic : partitions_) sum += traffic->get_stream().get_counters();
  return sum;
}

void Sender::begin_trial(TrialControl& control) {
  control_ = &control;
  result_ = {};
  initial_counters_ = sum_counters();
  initial_edge_counters_ = client_.get_edge().get_counters();
  unreported_late_count_ = 0;
  overload_positions_.assign(partitions_.size(), 0);
  outcome_time_ = get_monotonic_time();
  client_.get_edge().advance_time(outcome_time_);  // The first packets have not waited.
}

// Returns the next time at which a partition sends.
MonotonicTime Sender::send_due_packets(MonotonicTime now) {
  const Duration offset = now - control_->wall_start;
  const Time due_time = std::min(control_->start + offset, control_->end);
  const bool has_more_overload = control_->overload && send_overload(offset);
  for (std::size_t count = 0; count < partitions_.size(); ++count) {
    const std::size_t index = next_partition_index_++ % partitions_.size();
    MonotonicTime& flush_time = flush_times_[index];
    if (now < flush_time) continue;
    const bool has_more_returns = send_returning_packets(*partitions_[index], offset);
    const bool has_more = send_packets(*partitions_[index], due_time, kOpenLoopPendingCount);
    // The rest of a burst must join the same batch. Full frames leave by themselves.
    if (!has_more) client_.get_edge().flush_partition(partitions_[index]->get_partition());
    if (!has_more && !has_more_overload && !has_more_returns) {
      flush_time += ((now - flush_time) / flush_interval_ + 1) * flush_interval_;
    }
    // A leader on this CPU counts as descheduled while a long turn lasts, and gives up its groups.
    if (shares_leader_cpu_) break;
  }
  if (control_->overload) client_.get_edge().flush();
  return std::ranges::min(flush_times_);
}

// Returns whether more packets could be sent at once.
bool Sender::send_packets(PartitionTraffic& traffic, Time end, std::uint64_t max_pending_count) {
  EdgeClient& edge = client_.get_edge();
  const std::uint32_t partition = traffic.get_partition();
  if (edge.get_pending_count(partition) >= max_pending_count) return false;
  Time due_time;
  const auto allocate = [&](RecordKind kind, Time time, std::size_t byte_count) {
    return edge.append_record(partition, kind, due_time = time, byte_count);
  };
  const bool bypasses_queues =
      max_pending_count != kOpenLoopPendingCount || control_->bypasses_queues;
  std::uint32_t packet_count = 0;
  for (; packet_count < kMaxBurstPacketCount && edge.has_capacity(partition); ++packet_count) {
    if (bypasses_queues || edge.is_bypassed(partition)) [[likely]] {
      if (!traffic.get_stream().write_next(end, allocate)) break;
      traffic.record_sent_packet(traffic.take_stream_packet(due_time));
    } else if (!offer_packet(traffic, end)) {
      break;
    }
  }
  return packet_count == kMaxBurstPacketCount;
}

// Offers the next packet of the workload. Returns false if none is due before `end`, or it must
// wait.
bool Sender::offer_packet(PartitionTraffic& traffic, Time end) {
  // The queue costs more than all other work of this thread. On a leader's CPU that would turn a
  // stall into a lasting backlog (journal/cpu-plan.md).
  const std::size_t max_queued_count = shares_leader_cpu_ ? 0 : kMaxQueuedPacketCount;
  if (!control_->overload &&
      client_.get_edge().get_queued_count(traffic.get_partition()) >= max_queued_count) {
    return false;
  }
  Record record;
  const auto allocate = [&](RecordKind kind, Time time, std::size_t byte_count) {
    record = {kind, time, ByteView(offered_packet_).first(byte_count)};
    return MutableByteView(offered_packet_);
  };
  if (!traffic.get_stream().write_next(end, allocate)) return false;
  const PacketSpec& spec = traffic.get_stream().get_written_packet();
  const Admission admission = offer_record(traffic, record, spec, /*is_added=*/false);
  record_admission(traffic, traffic.take_stream_packet(record.time), spec, admission);
  return true;
}

void Sender::record_admission(PartitionTraffic& traffic, const PendingPacket& packet,
                              const PacketSpec& spec, Admission admission) {
  if (admission == Admission::kSent) return traffic.record_sent_packet(packet);
  traffic.record_postponed_packet(packet, spec);
  if (admission == Admission::kRefused)
    drop_packet(traffic, traffic.get_packet_count() - 1, spec.ip_byte_count);
}

// The generator's replies do not wait for their requests, so both directions share one order.
Admission Sender::offer_record(PartitionTraffic& traffic, const Record& record,
                               const PacketSpec& spec, bool is_added) {
  EdgeClient& edge = client_.get_edge();
  return edge.offer_packet(
      traffic.get_partition(),
      {record.kind, record.body, {edge.get_time()}, traffic.get_packet_count()},
      mix_hash(is_added ? UINT64_MAX : 0, get_remote_address(spec)));
}

void Sender::drop_packet(PartitionTraffic& traffic, std::uint64_t index, std::size_t byte_count) {
  const PendingPacket packet = traffic.record_dropped_packet(index);
  if (!packet.is_added) shed_byte_count_ += byte_count;
  if (!control_->overload) return;
  ++(packet.is_added ? result_.overload.get_added() : get_phase_totals(packet.due_time))
        .offered_count;
}

// Offers the packets of the overload that are due at `offset` from the start of the trial. Returns
// whether more are due. Those that it has not offered by the overload's end are never counted.
bool Sender::send_overload(Duration offset) {
  const OverloadPlan& plan = *control_->overload;
  if (plan.flow_lifetime || plan.get_phase(offset) != OverloadPhase::kDuring) return false;
  bool has_more = false;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    PartitionTraffic& traffic = *partitions_[index];
    OverloadStream& stream = traffic.get_overload_stream();
    const double rate = plan.packets_per_second * traffic.get_overload_share();
    const auto due_count = static_cast<std::uint64_t>(rate * to_seconds(offset - plan.start));
    std::uint64_t& position = overload_positions_[index];
    for (const std::uint64_t end = std::min(due_count, position + kMaxBurstPacketCount);
         position < end; ++position) {
      const std::optional<OverloadStep> step = stream.choose_step();
      if (!step) continue;
      const Record record = stream.write_step(*step, offered_packet_);
      const PacketSpec& spec = stream.get_written_packet();
      const Admission admission = offer_record(traffic, record, spec, /*is_added=*/true);
      if (admission == Admission::kRefused) {
        ++result_.overload.get_added().offered_count;
        continue;
      }
      const PendingPacket packet = traffic.take_added_packet(
          *step, control_->start + plan.start +
                     std::chrono::duration_cast<Duration>(1s * (position / rate)));
      record_admission(traffic, packet, spec, admission);
    }
    has_more |= position < due_count;
  }
  return has_more;
}

// Returns whether more packets of `reattach` could be sent at once.
bool Sender::send_returning_packets(PartitionTraffic& traffic, Duration offset) {
  if (!control_->overload || !control_->overload->flow_lifetime) return false;
  ReattachStream& stream = traffic.get_reattach_stream();
  const std::size_t started_count = traffic.get_session_starts().get_answered_count();
  for (std::uint32_t count = 0; count < kMaxBurstPacketCount; ++count) {
    const auto due = stream.choose_step(*control_->overload, offset, started_count);
    if (!due) return false;
    // Another thread counts the responses, possibly after this one has read the clock. The NAT
    // drops a packet whose arrival time precedes its subscriber's Start.
    if (due->step == ReattachStream::Step::kOpen)
      client_.get_edge().advance_time(get_monotonic_time());
    const Record record = stream.write_step(due->step, offered_packet_);
    const PacketSpec& spec = stream.get_written_packet();
    const Admission admission = offer_record(traffic, record, spec, /*is_added=*/true);
    record_admission(traffic,
                     traffic.take_returning_packet(due->step, control_->start + due->due_offset),
                     spec, admission);
  }
  return true;
}

TrafficTotals& Sender::get_phase_totals(Time due_time) {
  return result_.overload.get_others(control_->overload->get_phase(due_time - control_->start));
}

bool Sender::has_sent_all() const {
  return std::ranges::all_of(partitions_, [this](PartitionTraffic* traffic) {
    return traffic->get_stream().get_next_time() >= control_->end;
  });
}

void Sender::receive_outcomes(Duration max_wait) {
  const std::uint64_t pending_count = client_.get_edge().get_pending_count();
  transport_.run_once(*this, max_wait);
  const MonotonicTime now = get_monotonic_time();
  if (observers_.poll) observers_.poll(now);
  if (pending_count == 0) idle_time_ = now;
  if (now - std::max(outcome_time_, idle_time_) > kOutcomeTimeout) {
    throw std::runtime_error(fmt::format("{} packets have had no outcome for {} s", pending_count,
                                         kOutcomeTimeout / 1s));
  }
}

// The last acknowledgements must leave too, or the leaders would repeat their outcomes.
TrialResult Sender::finish_trial(std::uint64_t unsent_count) {
  while (client_.get_edge().get_pending_count() != 0 && !control_->is_aborted) {
    receive_outcomes(1ms);
  }
  result_.set_sent(sum_counters() - initial_counters_, unsent_count);
  result_.traffic.byte_count -= std::exchange(shed_byte_count_, 0);
  result_.traffic.duration = outcome_time_ - control_->wall_start;
  const EdgeCounters& current = client_.get_edge().get_counters();
  const EdgeCounters& initial = initial_edge_counters_;
  result_.traffic.resent_count = current.resent_record_count - initial.resent_record_count;
  result_.traffic.omissions = {current.omissions.record_count - initial.omissions.record_count,
                               current.omissions.byte_count - initial.omissions.byte_count};
  for (const MonotonicTime end = get_monotonic_time() + 3ms; get_monotonic_time() < end;) {
    transport_.run_once(*this, 1ms);
  }
  return std::move(result_);
}

}  // namespace chainkeeper::bench

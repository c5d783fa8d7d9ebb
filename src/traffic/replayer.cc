#include "traffic/replayer.h"

#include <algorithm>

#include "base/parallel.h"
#include "packet/family_translation.h"
#include "packet/headers.h"
#include "packet/parser.h"
#include "packet/rewrite.h"
#include "traffic/fragment_hoisting.h"

namespace chainkeeper {
namespace {

using Status = PacketResult::Status;

// Bounds the time that one poll spends without receiving.
constexpr std::size_t kMaxPollPacketCount = 2048;
constexpr Duration kStallTimeout = 20ms;

constexpr std::size_t kPrefetchDistance = 8;
constexpr std::size_t kHeaderPrefetchBytes = 128;
constexpr std::size_t kRoutingTaskPacketCount = 65'536;

// The partitions that a packet of the capture passes.
struct PacketRoute {
  std::uint16_t partition = 0;
  std::optional<std::uint16_t> hairpin_partition;
  Direction direction = Direction::kOutbound;
};

PacketRoute route_packet(const AddressPlan& plan, ByteView bytes) {
  Packet packet;
  parse_packet(bytes, Direction::kOutbound, packet);
  const bool is_outbound = plan.is_subscriber(packet.get_source_address());
  PacketRoute route{.direction = is_outbound ? Direction::kOutbound : Direction::kInbound};
  route.partition = steer_packet(plan, bytes, route.direction);
  if (is_outbound) {
    route.hairpin_partition = plan.find_receiver_partition(packet.get_destination_address());
  }
  return route;
}

// A tap on the inside shows the replies of NAT64 after their translation. Returns `bytes`, or the
// packet that its remote host sent, in `buffer`.
ByteView undo_nat64(ByteView bytes, const ReplyDecision& decision, ByteWriter& buffer) {
  return decision.nat64_prefix_length != 0 &&
                 translate_to_ipv4(bytes, Direction::kInbound, decision.address,
                                   decision.nat64_prefix_length, /*ip_id=*/0, buffer)
             ? buffer.get_view()
             : bytes;
}

std::vector<PacketRoute> route_packets(const AddressPlan& plan,
                                       std::span<const CapturedPacket> packets) {
  std::vector<PacketRoute> routes(packets.size());
  run_in_parallel(packets.size() / kRoutingTaskPacketCount + 1, [&](std::size_t task) {
    const std::size_t end = std::min(packets.size(), (task + 1) * kRoutingTaskPacketCount);
    for (std::size_t index = task * kRoutingTaskPacketCount; index < end; ++index) {
      prefetch_later_header(packets, index);
      routes[index] = route_packet(plan, packets[index].get_bytes());
    }
  });
  return routes;
}

}  // namespace

Replayer::Replayer(const LoadedChain& chain, Capture capture, const ReplayOptions& options,
                   RecordSink& sink, Observer observe, EgressHandler handle_egress)
    : capture_(std::move(capture)),
      options_(options),
      sink_(sink),
      observe_(std::move(observe)),
      handle_egress_(std::move(handle_egress)),
      partitions_(chain.config.cluster.partition_count,
                  Partition{ReplyTable(chain.config.plan, find_mapping_timeout(chain))}) {
  hoist_first_fragments(capture_.packets);
  assign_passes(chain.config.plan);
  run_in_parallel(partitions_.size(),
                  [&](std::size_t index) { resolve_flows(partitions_[index]); });
  for (Partition& partition : partitions_) partition.completed_time = get_next_time(partition);
  const bool has_shards =
      std::ranges::any_of(chain.config.functions,
                          [](const FunctionConfig& function) { return function.shard_count > 0; });
  if (options.clock_mode == ClockMode::kCapture && has_shards) {
    max_skew_ = options.max_skew ? *options.max_skew
                                 : choose_max_skew(capture_.packets, options.packets_per_second);
  }
}

MonotonicTime Replayer::poll(MonotonicTime now) {
  if (!start_time_) start_time_ = now;
  const MonotonicTime deadline = release_due_packets(now);
  const SkewLimit limit = compute_skew_limit(now);
  for (std::uint32_t partition = 0; partition < partitions_.size(); ++partition) {
    send_passes(partition, limit.get_packet_limit(partition), now);
  }
  if (options_.clock_mode == ClockMode::kCapture) send_ticks(limit, now);
  sink_.flush();
  return std::exchange(has_advanced_, false) ? now : std::min(deadline, now + kStallTimeout / 4);
}

void Replayer::handle_outcome(std::uint32_t partition_index, const Outcome& outcome,
                              MonotonicTime now) {
  Partition& partition = partitions_[partition_index];
  const PendingRecord record = partition.pending.front();
  partition.pending.pop_front();
  ++partition.received_count;
  partition.progress_time = now;
  partition.completed_time = std::max(partition.completed_time, record.time);
  partition.position.advance(outcome);
  if (record.pass.kind == RecordKind::kCaptureEnd) {
    observe_(partition_index, record.get_packet(), outcome);
  }
  if (!is_packet(record.pass.kind)) return;
  if (partition.pending.size() > kPrefetchDistance) {
    prefetch_pass_state(partition, partition.pending[kPrefetchDistance].pass);
  }
  observe_(partition_index, record.get_packet(), outcome);
  visit_generated_packets(outcome, [&](Direction, ByteView) { ++totals_.generated_count; });
  const auto finish_record = [&](const PendingRecord& finished, const Outcome& last_outcome) {
    if (last_outcome.verdict == Verdict::kForward && !finished.pass.reenters)
      handle_egress_(last_outcome);
    if (finished.pass.kind == RecordKind::kOutboundPacket) {
      partition.replies.handle_outcome(finished.pass.flow, last_outcome);
    }
    finish_pass(finished, last_outcome, now);
  };
  if (!options_.resubmits_refused_packets) return finish_record(record, outcome);
  if (outcome.refused != nullptr) [[unlikely]] {
    resumptions_[{record.pass.packet_index, record.pass.kind}] = outcome.refused->resumption;
    append_record(partition_index,
                  {record.pass, *partition.sent_time, record.decision, record.byte_count,
                   /*is_resumed=*/true},
                  now);
  }
  partition.outcomes.add_outcome(record, outcome, finish_record);
}

bool Replayer::is_finished() const {
  return std::ranges::all_of(partitions_, [&](const Partition& partition) {
    return partition.next_pass_index == partition.passes.size() && partition.pending.empty() &&
           partition.has_sent_capture_end == options_.marks_capture_end &&
           (options_.clock_mode == ClockMode::kLive || partition.sent_time == capture_.end_time);
  });
}

std::optional<std::pair<std::uint32_t, MonotonicTime>> Replayer::find_longest_wait() const {
  std::optional<std::pair<std::uint32_t, MonotonicTime>> longest;
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    const Partition& partition = partitions_[index];
    if (!partition.pending.empty() && (!longest || partition.progress_time < longest->second)) {
      longest = {index, partition.progress_time};
    }
  }
  return longest;
}

std::vector<StampPosition> Replayer::get_positions() const {
  std::vector<StampPosition> positions;
  positions.reserve(partitions_.size());
  for (const Partition& partition : partitions_) positions.push_back(partition.position);
  return positions;
}

TrafficTotals Replayer::get_totals() const {
  TrafficTotals totals = totals_;
  totals.stamped_count = totals.offered_count;
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    const Partition& partition = partitions_[index];
    totals.stamped_count -= std::count_if(
        partition.pending.begin() + count_stamped_pending(index), partition.pending.end(),
        [](const PendingRecord& record) { return record.pass.kind < RecordKind::kHairpinPacket; });
  }
  return totals;
}

void Replayer::write_body(const SentPacket& packet, MutableByteView body) const {
  if (is_packet(packet.kind)) mark_replayed(body);
  if (packet.is_resumed) [[unlikely]] {
    mark_resumed(body);
    body = body.first(body.size() - sizeof(Resumption));
    store_unaligned(body.data() + body.size(), resumptions_.at({packet.packet_index, packet.kind}));
  }
  const ReplyDecision& decision = packet.decision;
  ByteWriter buffer;
  const ByteView original =
      undo_nat64(get_original_body(packet.packet_index, packet.kind), decision, buffer);
  // std::ranges::copy of libstdc++ 12 does not call memmove for spans.
  std::copy_n(original.data(), body.size(), body.data());
  if (decision.action == ReplyAction::kReaddress) {
    rewrite_local_endpoint(body, Direction::kInbound, decision.address, decision.port);
  }
}

std::vector<PacketResult> Replayer::take_results() {
  if (!std::ranges::is_sorted(results_, {}, &PacketResult::frame_index)) {
    std::ranges::stable_sort(results_, {}, &PacketResult::frame_index);
  }
  return std::move(results_);
}

// The second pass of a hairpinned packet gets its position now, so that the position does not
// depend on when the first pass ends.
void Replayer::assign_passes(const AddressPlan& plan) {
  const std::vector<PacketRoute> routes = route_packets(plan, capture_.packets);
  std::vector<std::size_t> pass_counts(partitions_.size());
  for (const PacketRoute& route : routes) {
    ++pass_counts[route.partition];
    if (route.hairpin_partition) ++pass_counts[*route.hairpin_partition];
  }
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    partitions_[index].passes.reserve(pass_counts[index]);
  }
  results_.reserve(routes.size());
  for (std::uint32_t index = 0; index < routes.size(); ++index) {
    const auto& [partition, hairpin_partition, direction] = routes[index];
    results_.push_back(
        {.frame_index = capture_.packets[index].frame_index, .partition = partition});
    partitions_[partition].passes.push_back(
        {index, get_record_kind(direction), hairpin_partition.has_value()});
    if (hairpin_partition) {
      partitions_[*hairpin_partition].passes.push_back({index, RecordKind::kHairpinPacket});
    }
  }
}

void Replayer::resolve_flows(Partition& partition) const {
  std::vector<Pass>& passes = partition.passes;
  for (std::size_t index = 0; index < passes.size(); ++index) {
    prefetch_scattered_packets(
        capture_.packets, passes.size() - index,
        [&](std::size_t distance) { return passes[index + distance].packet_index; },
        kHeaderPrefetchBytes);
    Pass& pass = passes[index];
    if (pass.kind == RecordKind::kHairpinPacket) continue;
    pass.flow = partition.replies.resolve_packet(capture_.packets[pass.packet_index].get_bytes(),
                                                 get_direction(pass.kind));
  }
  partition.replies.finish_resolving();
}

// Returns the time at which the next packet is due.
MonotonicTime Replayer::release_due_packets(MonotonicTime now) {
  const std::size_t limit = std::min(packet_limit_, results_.size());
  for (std::size_t count = 0; released_count_ < limit; ++count, ++released_count_) {
    const MonotonicTime due_time = *start_time_ + get_due_offset(released_count_);
    if (due_time > now || count == kMaxPollPacketCount) return due_time;
  }
  return MonotonicTime::max();
}

Duration Replayer::get_due_offset(std::size_t packet_index) const {
  if (!options_.packets_per_second) return Duration::zero();
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      static_cast<double>(packet_index) / *options_.packets_per_second));
}

std::size_t Replayer::count_stamped_pending(std::uint32_t partition_index) const {
  return sink_.get_stamped_count(partition_index) - partitions_[partition_index].received_count;
}

SkewLimit Replayer::compute_skew_limit(MonotonicTime now) const {
  SkewLimit limit(max_skew_.value_or(Duration::zero()));
  if (!max_skew_) return limit;
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    const Partition& partition = partitions_[index];
    Time time = partition.completed_time;
    const std::size_t stamped_count = count_stamped_pending(index);
    if (now < withholding_end_ && stamped_count > 0) {
      time = std::max(time, partition.pending[stamped_count - 1].time);
    }
    limit.add_partition(
        index, time, !partition.pending.empty() && now - partition.progress_time > kStallTimeout);
  }
  return limit;
}

Time Replayer::get_next_time(const Partition& partition) const {
  if (partition.next_pass_index == partition.passes.size()) return capture_.end_time;
  return capture_.packets[partition.passes[partition.next_pass_index].packet_index].time;
}

void Replayer::send_passes(std::uint32_t partition_index, Time time_limit, MonotonicTime now) {
  Partition& partition = partitions_[partition_index];
  const std::size_t end =
      std::min(partition.passes.size(), partition.next_pass_index + kMaxPollPacketCount);
  for (; partition.next_pass_index < end; ++partition.next_pass_index) {
    const Pass& pass = partition.passes[partition.next_pass_index];
    if (pass.packet_index >= released_count_ || get_next_time(partition) > time_limit ||
        !sink_.has_capacity(partition_index) || !send_pass(partition_index, pass, now)) {
      return;
    }
    has_advanced_ = true;
    const std::span<const Pass> rest =
        std::span(partition.passes).subspan(partition.next_pass_index);
    prefetch_scattered_packets(capture_.packets, rest.size(),
                               [&](std::size_t distance) { return rest[distance].packet_index; });
    if (rest.size() > kPrefetchDistance) prefetch_pass_state(partition, rest[kPrefetchDistance]);
  }
}

// Returns false if the pass must wait for an outcome.
bool Replayer::send_pass(std::uint32_t partition_index, const Pass& pass, MonotonicTime now) {
  const CapturedPacket& packet = capture_.packets[pass.packet_index];
  PacketResult& result = results_[pass.packet_index];
  ReplyTable& replies = partitions_[partition_index].replies;
  PendingRecord record{pass, packet.time};
  if (pass.kind == RecordKind::kHairpinPacket) {
    if (!hairpin_bodies_.contains(pass.packet_index)) return result.status > Status::kInFlight;
    ++hairpinned_count_;
  } else {
    if (pass.kind == RecordKind::kOutboundPacket) {
      replies.add_outbound_packet(pass.flow, options_.clock_mode == ClockMode::kCapture
                                                 ? packet.time
                                                 : Time{now.time_since_epoch()});
    } else {
      record.decision = replies.decide_inbound_packet(pass.flow, packet.get_bytes());
    }
    if (record.decision.action == ReplyAction::kHold) return false;
    ++handled_count_;
    if (record.decision.action == ReplyAction::kLeaveUnsent) return true;
    ++totals_.offered_count;
    result.status = Status::kInFlight;
    result.latency =
        options_.packets_per_second ? get_due_offset(pass.packet_index) : now - *start_time_;
  }
  last_packet_time_ = std::max(last_packet_time_, packet.time);
  append_record(partition_index, record, now);
  return true;
}

// A tick is never later than the partition's next packet, so it changes no stamp time.
void Replayer::send_ticks(const SkewLimit& limit, MonotonicTime now) {
  Time next_packet_time = capture_.end_time;
  for (const Partition& partition : partitions_) {
    next_packet_time = std::min(next_packet_time, get_next_time(partition));
  }
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    const Partition& partition = partitions_[index];
    const Time time = std::min(get_next_time(partition),
                               limit.get_tick_limit(index, last_packet_time_, next_packet_time));
    const Time known_time =
        std::max(partition.completed_time, partition.sent_time.value_or(Time{}));
    const bool is_final = time == capture_.end_time && partition.sent_time != time &&
                          handled_count_ == results_.size();
    const bool is_lagging = max_skew_ && time - known_time > *max_skew_ / 2;
    if ((is_final || is_lagging) && sink_.has_capacity(index)) {
      append_record(index, {.time = time}, now);
    }
    if (options_.marks_capture_end && handled_count_ == results_.size() &&
        partition.next_pass_index == partition.passes.size() &&
        partition.sent_time == capture_.end_time && sink_.has_capacity(index) &&
        !std::exchange(partitions_[index].has_sent_capture_end, true)) {
      append_record(index, {{.kind = RecordKind::kCaptureEnd}, capture_.end_time}, now);
    }
  }
}

void Replayer::append_record(std::uint32_t partition_index, PendingRecord record,
                             MonotonicTime now) {
  ByteWriter buffer;
  const ByteView body = undo_nat64(get_original_body(record.pass.packet_index, record.pass.kind),
                                   record.decision, buffer);
  record.byte_count = (record.is_resumed ? trim_to_ip_length(body) : body).size();
  const SentPacket packet = record.get_packet();
  write_body(packet,
             sink_.append_record(partition_index, packet.kind, record.time, packet.byte_count));
  Partition& partition = partitions_[partition_index];
  if (partition.pending.empty()) partition.progress_time = now;
  partition.pending.push_back(record);
  partition.sent_time = record.time;
}

void Replayer::prefetch_pass_state(const Partition& partition, const Pass& pass) const {
  if (!is_packet(pass.kind)) return;
  __builtin_prefetch(&results_[pass.packet_index]);
  partition.replies.prefetch_binding(pass.flow);
}

ByteView Replayer::get_original_body(std::uint32_t packet_index, RecordKind kind) const {
  if (!is_packet(kind)) return {};
  if (kind == RecordKind::kHairpinPacket) return hairpin_bodies_.at(packet_index);
  return capture_.packets[packet_index].get_bytes();
}

void Replayer::finish_pass(const PendingRecord& record, const Outcome& outcome, MonotonicTime now) {
  const Pass& pass = record.pass;
  PacketResult& result = results_[pass.packet_index];
  if (pass.kind != RecordKind::kHairpinPacket && outcome.verdict != Verdict::kLost) {
    result.sequence = outcome.sequence;
  }
  if (pass.reenters && outcome.verdict == Verdict::kForward) {
    hairpin_bodies_[pass.packet_index].assign(outcome.packet.begin(), outcome.packet.end());
    return;
  }
  result.status = outcome.verdict == Verdict::kForward ? Status::kForwarded
                  : outcome.verdict == Verdict::kDrop  ? Status::kDropped
                                                       : Status::kLost;
  result.drop_stage = outcome.drop_stage;
  result.drop_reason = outcome.drop_reason;
  result.egress_index = totals_.forwarded_count;
  totals_.duration = now - *start_time_;
  result.latency = totals_.duration - result.latency;
  totals_.add_outcome(outcome, record.byte_count, result.latency);
}

}  // namespace chainkeeper

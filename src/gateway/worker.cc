#include "gateway/worker.h"

#include <poll.h>

#include <algorithm>
#include <stdexcept>
#include <thread>

#include "chainkeeper/progress.h"
#include "gateway/batched_udp_socket.h"
#include "gateway/flow_hash.h"
#include "packet/parser.h"
#include "runtime/expired_packet.h"

namespace chainkeeper {
namespace {

// The queues of all partitions together hold this much while their leaders are unavailable.
constexpr std::size_t kTotalQueueBytes = std::size_t{256} << 20U;
constexpr std::size_t kTotalRetainedBytes = std::size_t{256} << 20U;  // As in EdgeOptions.
constexpr std::size_t kMinPartitionQueueBytes = std::size_t{1} << 20U;
constexpr Duration kMinReportedInputDelay = 10ms;
constexpr Duration kBoardReportInterval = kEdgeStatusInterval / 2;
// Bounds the effect of a kernel timestamp on another clock, as in a time namespace.
constexpr Duration kMaxUnnoticedInputDelay = 2s;
constexpr Duration kRetryInterval = 100us;  // For a busy device, and for another thread's input.
constexpr int kPollsPerFlushInterval = 4;
constexpr Duration kMaxSleepDuration = 250us;
constexpr int kLatencyPerSleep = 8;
constexpr Duration kMaxPollInterval = 1250us;  // A receive queue must hold a sudden burst.
constexpr std::int64_t kPacketsPerPoll = 256;
// A poll should empty the kernel's queues; see TurnBudget. This bound leaves some time to forward.
constexpr int kMaxBatchesPerPoll = 8;
// A thread polls after a period in which that would have saved wake-ups. It continues through a gap
// in its input, because the burst after a gap would wake it for each packet.
constexpr Duration kLoadPeriod = 2ms;
constexpr int kMinPacketsPerPoll = 3;
constexpr Duration kMinPollingDuration = 20ms;

bool is_readable(int descriptor) {
  pollfd request{descriptor, POLLIN};
  return poll(&request, 1, /*timeout=*/0) != 0;
}

}  // namespace

GatewayWorker::GatewayWorker(std::size_t index, std::deque<HandoffQueue>& queues,
                             ProgressBoard& board, InterfaceSet& interfaces,
                             const ClusterAccess& access, const AddressPlan& plan,
                             const WorkerOptions& options)
    : index_(index),
      queues_(queues),
      board_(board),
      options_(options),
      interfaces_(interfaces.open_queues({index, queues.size()}, counters_)),
      forwarder_(plan, *interfaces_, std::bind_front(&GatewayWorker::submit_record, this),
                 counters_,
                 {.hold_timeout = kFragmentHoldTimeout,
                  .max_total_byte_count = FragmentLimits().max_total_byte_count / queues.size()}),
      functions_(access.layout.functions),
      protocol_version_(access.layout.protocol_version),
      plan_version_(access.plan_version),
      handoffs_(queues.size()) {
  board_.get_input_watermarks().set_descriptors(index, descriptors_);
  if (queues.size() > 1 || merges_input_) {
    forwarder_.set_handoff([this](Side side, ByteView packet) {
      const Direction direction = get_ingress_direction(side);
      return try_hand_off(steer_packet(forwarder_.get_plan(), packet, direction),
                          {get_record_kind(direction), {}, packet});
    });
  }
  forwarder_.set_input_start_handler(
      [this](MonotonicTime time) { get_edge().record_input_delay(now_ - time, now_); });
  forwarder_.set_plan(plan, options.initial_plan_expiry);
  open_session(access);
  enable_packet_holding();
  get_edge().set_address_plan(plan);
}

void GatewayWorker::update_cluster(const ClusterAccess& access, const AddressPlan& plan,
                                   MonotonicTime plan_expiry) {
  // It releases fragments, which the current plan steers to the current session.
  advance_time();
  if (access.layout.cluster_id != session_->cluster_id) {
    flush_handoffs();
    open_session(access);
    get_edge().advance_time(now_);
  } else {
    session_->client.get_locator().set_seeds(access.store_addresses);
    get_edge().get_status_sender().set_store_addresses(access.store_addresses);
  }
  forget_removed_functions(access.layout.functions);
  protocol_version_ = access.layout.protocol_version;
  enable_packet_holding();
  plan_version_ = access.plan_version;
  get_edge().set_address_plan(plan);
  forwarder_.set_plan(plan, is_receiving_ ? plan_expiry : MonotonicTime::max());
  flush_handoffs();
}

// A later function may get the ID of a removed one.
void GatewayWorker::forget_removed_functions(const std::vector<FunctionConfig>& functions) {
  if (functions == functions_) return;
  std::erase_if(counters_.chain_drop_counts, [&](const auto& entry) {
    if (entry.first.first == kParserStage) return false;
    const FunctionId id = to_function_id(entry.first.first);
    const auto index = find_function_index(functions, id);
    const auto old_index = find_function_index(functions_, id);
    return !index || (old_index && (functions_[*old_index].name != functions[*index].name ||
                                    functions_[*old_index].type != functions[*index].type));
  });
  functions_ = functions;
}

void GatewayWorker::stop_receiving() {
  is_receiving_ = false;
  forwarder_.stop_holding_packets();
  flush_handoffs();
  board_.get_input_watermarks().set_watermark(index_, MonotonicTime::max());
}

void GatewayWorker::run_once(Duration max_wait) {
  const MonotonicTime start_time = get_monotonic_time();
  if (is_polling_) max_wait = std::min(max_wait, wait_for_poll());
  const MonotonicTime wake_time = get_monotonic_time();
  const Duration total_wait = session_->transport.get_wait_time();
  const Duration wait = total_wait - std::exchange(session_->wait_time, total_wait);
  const Duration read_duration = std::exchange(read_duration_, {});
  get_edge().get_turn_budget().start_turn(
      wake_time - start_time + wait,
      start_time - std::exchange(turn_start_, wake_time) - wait - read_duration,
      std::exchange(has_unread_input_, false) ? read_duration : 0s);
  max_wait =
      std::min(max_wait, std::min(session_->flushes.get_deadline(), next_report_time_) - wake_time);
  if (interfaces_->has_unsent_packets() || (merger_.has_records() && !is_polling_))
    max_wait = std::min(max_wait, kRetryInterval);
  input_deadline_ = now_ + std::max(max_wait, Duration::zero());
  session_->transport.run_once(session_->client, max_wait);
  submit_loss_records();  // Before new packets take the capacity that has become free.
  if (is_polling_) {
    interfaces_->flush();
    poll_time_ = get_monotonic_time();
    read_descriptors(descriptors_);
  }
  if ((is_polling_ && handoffs_.size() > 1) || merger_.has_records()) receive_handoffs();
  advance_time();
  if (is_polling_) read_duration_ = now_ - poll_time_;
  if (!is_receiving_) forwarder_.release_all_fragments();
  flush_handoffs();
  if (input_start_ < now_ && std::ranges::none_of(descriptors_, is_readable)) backlog_.clear();
  session_->flushes.flush_due_partitions(now_, get_edge());
  session_->transport.flush();
  interfaces_->flush();
  choose_input_mode();
  report_losses();
  if (now_ >= next_report_time_) report_progress();
}

Duration GatewayWorker::get_min_poll_interval() const {
  return std::min(options_.flush_interval / kPollsPerFlushInterval, kMaxSleepDuration);
}

Duration GatewayWorker::get_max_poll_interval() const {
  // A handed-off packet waits for the polls of two threads.
  const Duration interval = options_.latency_target / (handoffs_.size() > 1 ? 20 : 4);
  return std::clamp(interval, get_min_poll_interval(), kMaxPollInterval);
}

// Returns how much longer the thread may wait for the cluster. Between frequent polls it sleeps
// instead, so that no leader pays for waking it. It also does if that adds little to the latency,
// because the outcomes of many leaders then share the system calls of one turn.
Duration GatewayWorker::wait_for_poll() {
  if (poll_interval_ > std::max(kMaxSleepDuration, get_edge().get_latency() / kLatencyPerSleep))
    return poll_time_ + poll_interval_ - get_monotonic_time();
  std::this_thread::sleep_until(poll_time_ + poll_interval_);
  return 0s;
}

// While the thread is paused or descheduled, packets wait in the kernel.
void GatewayWorker::advance_time() {
  now_ = get_monotonic_time();
  if (now_ - input_deadline_ >= kMinReportedInputDelay) {
    forwarder_.record_pause(now_ - input_deadline_);
    backlog_.add_pause(std::exchange(input_deadline_, now_), now_);
  }
  input_start_ = backlog_.find_start_time(now_).value_or(now_);
  get_edge().advance_time(now_);
  forwarder_.set_input_start(input_start_);
  forwarder_.advance_time(now_);
}

// As ProgressBoard requires.
void GatewayWorker::report_progress() {
  next_report_time_ = get_next_multiple(now_, kBoardReportInterval);
  // The kernel may hold what has arrived since the thread last looked for input.
  const MonotonicTime read_until = std::min(input_start_, now_ - kMinReportedInputDelay);
  if (handoffs_.size() > 1) receive_handoffs();
  EdgeProgress progress = get_edge().collect_progress();
  progress.merge_progress(std::exchange(handed_off_, {}));
  progress.common.own.add_pending_packet(
      std::min({read_until, forwarder_.get_first_held_fragment_time(), merger_.get_first_time()}));
  session_->losses.visit_start_times([&](std::uint32_t partition, MonotonicTime start_time) {
    progress.partitions[partition].own.add_pending_packet(start_time);
  });
  const MonotonicTime unplanned_time = forwarder_.get_first_unplanned_time();
  if (protocol_version_ < 8) {
    progress.common.own.add_pending_packet(unplanned_time);
  } else if (unplanned_time != MonotonicTime::max()) {
    progress.held_packets.value = {unplanned_time, plan_version_};
  }
  board_.add_report(index_, progress);
}

// A shed packet holds the progress back until its record has an outcome, like a queued one.
void GatewayWorker::submit_loss_records() {
  if (session_->losses.get_report_count() == 0 || now_ < next_loss_record_time_) return;
  next_loss_record_time_ = now_ + kProgressInterval;
  session_->losses.submit_reports(
      [this](std::uint32_t partition, ByteView body, MonotonicTime start_time) {
        if (!get_edge().submit_record(partition, {RecordKind::kLoss, {}, body}, {start_time}))
          return false;
        session_->flushes.add_record(partition);
        return true;
      });
}

// The partitions of these packets are unknown.
void GatewayWorker::report_losses() {
  const std::uint64_t count = forwarder_.get_plan_loss_count() +
                              interfaces_->count_possible_overflows() +
                              counters_.get_drop_count(GatewayDrop::kReceiveBufferFull) +
                              counters_.get_drop_count(GatewayDrop::kSendFailed);
  if (std::exchange(reported_loss_count_, count) != count) get_edge().record_loss();
}

void GatewayWorker::choose_input_mode() {
  const Duration period = now_ - load_period_start_;
  if (period < kLoadPeriod) return;
  load_period_start_ = now_;
  const Duration spacing = period / std::max<std::int64_t>(std::exchange(load_packet_count_, 0), 1);
  poll_interval_ =
      std::clamp(kPacketsPerPoll * spacing, get_min_poll_interval(), get_max_poll_interval());
  if (spacing * kMinPacketsPerPoll <= std::max(poll_interval_, kMaxSleepDuration))
    polling_end_ = now_ + kMinPollingDuration;
  if (const bool is_loaded = now_ < polling_end_; is_loaded != is_polling_) set_polling(is_loaded);
}

void GatewayWorker::set_polling(bool is_polling) {
  is_polling_ = is_polling;
  queues_[index_].set_polled(is_polling);
  board_.get_input_watermarks().set_waiting(index_, !is_polling);
  for (const int descriptor : descriptors_) {
    if (is_polling) {
      session_->transport.unwatch_descriptor(descriptor);
    } else {
      session_->transport.watch_descriptor(descriptor, [this, descriptor] {
        read_descriptors(merges_input_ ? descriptors_ : std::span<const int>(&descriptor, 1));
      });
    }
  }
}

std::uint32_t GatewayWorker::probe_partitions(MonotonicTime start_time) {
  const std::uint32_t partition_count = session_->partitions.size();
  std::uint32_t answer_count = 0;
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    if (choose_sending_thread({}, partition, partition_count, handoffs_.size()) != index_) continue;
    PartitionQueue& progress = session_->partitions[partition];
    answer_count += progress.outcome_time >= start_time ? 1 : 0;
    if (get_edge().get_pending_count(partition) == 0) {
      progress.awaits_probe = submit_record(partition, {RecordKind::kTick});
    }
  }
  return answer_count;
}

std::int64_t GatewayWorker::count_unfinished_records() {
  return handoff_balance_ + static_cast<std::int64_t>(get_edge().get_pending_count() +
                                                      session_->losses.get_report_count() +
                                                      forwarder_.count_held_fragments());
}

bool GatewayWorker::has_input_since(MonotonicTime start_time) const {
  return receive_time_ >= start_time || std::ranges::any_of(descriptors_, is_readable);
}

void GatewayWorker::report_stop(bool has_lost_packets) {
  if (index_ != 0) return;
  advance_time();
  if (has_lost_packets) get_edge().record_loss();
  get_edge().report_stop();
  get_edge().poll(now_);
  session_->transport.flush();
}

void GatewayWorker::open_session(const ClusterAccess& access) {
  if (access.store_addresses.empty()) throw std::runtime_error("the cluster has no store node");
  const Route route = find_route(/*source_ip=*/0, access.store_addresses.front());
  EdgeOptions options{.ignores_payload_waivers = options_.ignores_payload_waivers,
                      .sheds_load = !options_.queues_overload,
                      .role = options_.role};
  options.holds_full_frames = true;
  options.reports_discards = true;
  options.target_delay = options_.target_delay;
  options.max_retained_byte_count = kTotalRetainedBytes;
  options.identity = options_.identity;
  options.sends_status = index_ == 0;
  options.get_progress = [this] {
    EdgeProgress progress = board_.get_progress();
    // The last status must have a loss that is not yet in a complete round.
    if (!is_receiving_) progress.merge_progress(get_edge().collect_progress());
    return progress;
  };
  options.max_queued_byte_count =
      std::clamp(kTotalQueueBytes / access.layout.partition_count, kMinPartitionQueueBytes,
                 options.max_queued_byte_count);
  auto session = std::make_unique<Session>(access, route.source_ip, options, options_);
  if (session_) {
    counters_.add_drops(
        GatewayDrop::kLostInCluster,
        get_edge().get_pending_count() -
            std::ranges::count_if(session_->partitions, &PartitionQueue::awaits_probe));
    for (const PartitionQueue& progress : session_->partitions) {
      counters_.add_drops(GatewayDrop::kLostInCluster, progress.outcomes.get_held_count());
    }
  }
  session_ = std::move(session);
  has_odd_session_count_ = !has_odd_session_count_;

  get_edge().set_outcome_handler(std::bind_front(&GatewayWorker::handle_outcome, this));
  get_edge().set_queue_handlers(
      {.handle_drop = [this](std::uint32_t partition, const QueuedPacket& packet) {
        count_shed_packet(get_shed_reason(partition), partition, {packet.kind, {}, packet.bytes},
                          packet.origin.get_earliest_time());
      }});
  set_polling(false);
  session_->transport.watch_descriptor(queues_[index_].get_descriptor(),
                                       [this] { receive_handoffs(); });
}

void GatewayWorker::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  PartitionQueue& progress = session_->partitions[partition];
  progress.outcome_time = now_;
  if (session_->flushes.add_outcome(partition))
    session_->flushes.end_sample(partition, get_monotonic_time());
  if (std::exchange(progress.awaits_probe, false) || outcome.kind == RecordKind::kLoss) return;
  if (outcome.refused != nullptr) [[unlikely]] {
    get_edge().resubmit_packet(partition, outcome);
    session_->flushes.add_record(partition);
  }
  if (!outcome.is_held) deliver_outcome(partition, outcome);
}

void GatewayWorker::enable_packet_holding() {
  if (protocol_version_ >= 8)
    get_edge().hold_unflushed_packets(std::bind_front(&GatewayWorker::deliver_outcome, this));
}

void GatewayWorker::deliver_outcome(std::uint32_t partition, const Outcome& outcome) {
  if (outcome.refused != nullptr) [[unlikely]] {
    forwarder_.set_arrival_time(get_edge().get_arrival_time());
    forwarder_.deliver_generated_packets(outcome);
  }
  if (is_expired_packet(outcome)) [[unlikely]]
    get_edge().record_loss();
  session_->partitions[partition].outcomes.add_outcome(
      get_edge().get_arrival_time(), outcome,
      [this](MonotonicTime arrival_time, const Outcome& ordered) {
        forwarder_.set_arrival_time(arrival_time);
        forwarder_.handle_outcome(ordered);
      });
}

// With merges_input_, `descriptors` are all of the thread.
void GatewayWorker::read_descriptors(std::span<const int> descriptors) {
  if (!is_receiving_) return;
  InputWatermarks& watermarks = board_.get_input_watermarks();
  watermarks.set_waiting(index_, false);
  MonotonicTime watermark = get_monotonic_time();
  for (const int descriptor : descriptors) {
    int count = 0;
    while (count < kMaxBatchesPerPoll && receive_packets(descriptor) >= kMaxReceiveBatchPackets &&
           is_polling_) {
      ++count;
    }
    has_unread_input_ |= count == kMaxBatchesPerPoll;
    if (interfaces_->has_unread_packets())
      watermark = std::min(watermark, interfaces_->get_arrival_time().value_or(watermark));
  }
  watermarks.set_watermark(index_, watermark);
  watermarks.set_waiting(index_, !is_polling_);
}

// Returns the number of packets.
std::size_t GatewayWorker::receive_packets(int descriptor) {
  advance_time();
  const std::int64_t earlier_count = load_packet_count_;
  has_refused_flows_ = board_.get_refused_flows().has_flows(now_);
  interfaces_->receive_packets(descriptor, [this](Side side, ByteView packet) {
    ++load_packet_count_;
    receive_time_ = now_;
    forwarder_.set_arrival_time(std::max(interfaces_->get_arrival_time().value_or(now_),
                                         input_start_ - kMaxUnnoticedInputDelay));
    if (has_refused_flows_ && board_.get_refused_flows().contains_flow(packet, now_)) [[unlikely]]
      return drop_refused_packet(side, packet);
    forwarder_.handle_received_packet(side, packet);
  });
  flush_handoffs();
  return load_packet_count_ - earlier_count;
}

void GatewayWorker::drop_refused_packet(Side side, ByteView packet) {
  const Direction direction = get_ingress_direction(side);
  const std::uint32_t partition = steer_packet(forwarder_.get_plan(), packet, direction);
  counters_.received[side].add_packet(packet);
  count_shed_packet(GatewayDrop::kOverload, partition, {get_record_kind(direction), {}, packet},
                    forwarder_.get_arrival_time());
}

void GatewayWorker::receive_handoffs() {
  advance_time();
  HandoffQueue& queue = queues_[index_];
  if (!merges_input_) {
    return queue.consume_buffers([&](const ByteWriter& records) {
      forwarder_.set_input_start(std::min(input_start_, queue.get_consumed_arrival_time()));
      visit_handed_off_records(records.get_view(),
                               [this](const Record& record) { accept_handoff(record); });
    });
  }
  const MonotonicTime watermark = board_.get_input_watermarks().find_watermark();
  queue.consume_buffers([&](ByteWriter& records) {
    merger_.add_records(records, queue.get_consumed_arrival_time());
  });
  forwarder_.set_input_start(std::min(input_start_, merger_.get_input_start()));
  merger_.release_records(watermark, [this](const Record& record) { accept_handoff(record); });
}

void GatewayWorker::accept_handoff(const Record& record) {
  --handoff_balance_;
  ++load_packet_count_;
  forwarder_.set_arrival_time(MonotonicTime{record.time.time_since_epoch()});
  // The threads change clusters one after the other. A second pass then has a partition of the
  // other cluster, and the later packets of any flow may take another thread.
  const auto is_sending_thread = [&] {
    const AddressPlan& plan = forwarder_.get_plan();
    const std::uint32_t partition = steer_packet(plan, record.body, get_direction(record.kind));
    return choose_sending_thread(record.body, partition, plan.partition_count, handoffs_.size()) ==
           index_;
  };
  const bool is_second_pass = record.kind == RecordKind::kHairpinPacket;
  if (record.is_replayed != has_odd_session_count_ && (is_second_pass || !is_sending_thread()))
      [[unlikely]] {
    counters_.add_drops(GatewayDrop::kLostInCluster);
    get_edge().record_loss();
  } else if (is_second_pass) {
    forwarder_.submit_second_pass(record.wait, record.body);
  } else {
    forwarder_.accept_packet(get_ingress_side(get_direction(record.kind)), record.body);
  }
}

bool GatewayWorker::submit_record(std::uint32_t partition, const Record& record) {
  if (record.kind == RecordKind::kHairpinPacket && try_hand_off(partition, record)) return true;
  session_->flushes.add_record(partition);
  if (!is_packet(record.kind))
    return get_edge().submit_record(partition, record, {get_monotonic_time()});
  const PacketOrigin origin{forwarder_.get_arrival_time(), find_other_partition(partition, record)};
  if (get_edge().offer_packet(partition, {record.kind, record.body, origin}) != Admission::kRefused)
    return true;
  const GatewayDrop reason = get_shed_reason(partition);
  count_shed_packet(reason, partition, record, origin.arrival_time);
  if (reason == GatewayDrop::kOverload && record.kind != RecordKind::kHairpinPacket)
    board_.get_refused_flows().add_flow(record.body, now_);
  return true;
}

GatewayDrop GatewayWorker::get_shed_reason(std::uint32_t partition) {
  return get_edge().is_overloaded(partition) ? GatewayDrop::kOverload : GatewayDrop::kQueueFull;
}

// Every packet that this thread has read and cannot queue, or drops from a queue, passes here.
void GatewayWorker::count_shed_packet(GatewayDrop reason, std::uint32_t partition,
                                      const Record& record, MonotonicTime arrival_time) {
  counters_.add_drops(reason);
  shed_time_ = now_;
  if (protocol_version_ < 8)
    return get_edge().record_loss(partition, find_other_partition(partition, record));
  session_->losses.add_packet(forwarder_.get_plan(), partition, record,
                              std::min(arrival_time, forwarder_.get_input_start()));
}

// Returns nothing unless `record` is a packet between subscribers of two partitions.
std::optional<std::uint16_t> GatewayWorker::find_other_partition(std::uint32_t partition,
                                                                 const Record& record) const {
  const std::uint32_t other_partition =
      record.kind == RecordKind::kHairpinPacket
          ? steer_packet(forwarder_.get_plan(), record.body, Direction::kOutbound)
          : forwarder_.find_receiver_partition(record).value_or(partition);
  return other_partition == partition ? std::nullopt
                                      : std::optional<std::uint16_t>(other_partition);
}

// Returns false if this thread handles the record itself.
bool GatewayWorker::try_hand_off(std::uint32_t partition, const Record& record) {
  const std::size_t index = choose_sending_thread(
      record.body, partition, forwarder_.get_plan().partition_count, handoffs_.size());
  const bool is_merged = merges_input_ && record.kind != RecordKind::kHairpinPacket;
  if ((index == index_ && !is_merged) || record.body.size() > kMaxPacketBytes) return false;
  // Between threads, the time of a record is its arrival time, its wait its partition, and
  // `is_replayed` the sender's has_odd_session_count_.
  const MonotonicTime arrival_time = forwarder_.get_arrival_time();
  write_record(handoffs_[index].records, {.kind = record.kind,
                                          .time = Time{arrival_time.time_since_epoch()},
                                          .body = record.body,
                                          .wait = static_cast<std::uint16_t>(partition),
                                          .is_replayed = has_odd_session_count_});
  if (record.kind != RecordKind::kHairpinPacket) {
    handed_off_.common.own.add_pending_packet(std::min(arrival_time, input_start_));
  } else {
    handed_off_.partitions[partition].hairpin.add_pending_packet(arrival_time);
    if (const auto other_partition = find_other_partition(partition, record))
      handed_off_.partitions[*other_partition].hairpin.add_pending_packet(arrival_time);
  }
  ++handoffs_[index].record_count;
  return true;
}

void GatewayWorker::flush_handoffs() {
  for (std::size_t index = 0; index < handoffs_.size(); ++index) {
    const std::uint32_t record_count = std::exchange(handoffs_[index].record_count, 0);
    if (record_count == 0) continue;
    if (index == index_) {
      merger_.add_records(handoffs_[index].records, input_start_);
      handoff_balance_ += record_count;
    } else if (queues_[index].push_buffer(handoffs_[index].records, input_start_)) {
      handoff_balance_ += record_count;
    } else {
      visit_handed_off_records(handoffs_[index].records.get_view(), [this](const Record& record) {
        count_shed_packet(GatewayDrop::kQueueFull, /*partition=*/record.wait, record,
                          MonotonicTime{record.time.time_since_epoch()});
      });
      handoffs_[index].records.clear();
    }
  }
}

}  // namespace chainkeeper

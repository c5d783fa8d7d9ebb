#include "store/partition/stamper.h"

#include <algorithm>

#include "runtime/event.h"
#include "store/partition/second_pass.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxBatchBytes = std::size_t{504} << 10U;
// A batch waits this long for the remaining frames of a burst.
constexpr Duration kMaxBurstDuration = 300us;
// A batch leaves with the first commit within these multiples of the pacer's interval. See
// journal/shared-appends.md.
constexpr double kMinIntervalFactor = 0.5;
constexpr double kMaxIntervalFactor = 2;
// An idle partition gets a tick in one of every few slots of this length, so that a cluster with
// many partitions has not many more ticks. The slots start at Raft's heartbeats.
constexpr Duration kTickSlotDuration = 100ms;
constexpr std::uint32_t kPartitionsPerTickSlot = 100;
constexpr std::uint32_t kMaxTickSlotCount = 10;
// During a backlog of timers a progress record follows this many records, so that timers run faster
// than packets can add them.
constexpr std::uint64_t kRecordsPerTimerStep = kMaxTimersPerProgress / 4;
constexpr std::uint64_t kMaxConsecutiveTimerStepCount = 8;
// A shorter time without a stamp is no stop, and its exact timers run in one batch.
constexpr Duration kMinSampledInterval = 500ms;
// The records of a run share a time, and a packet must not seem to have arrived much earlier.
constexpr Duration kMaxRunDuration = 1ms;
// After such a step a timeout can expire before its reply has had the time to arrive.
constexpr Duration kMinLossyClockStep = 1s;

// The encoded size of a StampEntry before its records, which is the same for all.
std::size_t get_header_byte_count() {
  static const std::size_t byte_count =
      encode_to_bytes(PartitionEntry{StampEntry{}}).size() -
      encode_to_bytes(std::pair(StampEntry{}.runs, StampEntry{}.progress)).size();
  return byte_count;
}

// The timers of a progress record cost as much as a batch, so the partitions of one instance must
// not run theirs at the same time. Multiples of the golden ratio differ for any stride of
// partitions.
Duration get_progress_phase(std::uint16_t partition) {
  return kProgressInterval * (partition * 618 % 1000) / 1000;
}

// Throws DecodeError for a command unless `allows_commands`, since someone on the path may have
// written it over the packets.
std::size_t count_edge_records(ByteView records, ClockMode clock_mode, bool allows_commands) {
  std::size_t count = 0;
  for (ByteReader reader(records); !reader.is_at_end(); ++count) {
    const RecordKind kind = read_record(reader).kind;
    if (kind <= RecordKind::kTick || kind == RecordKind::kLoss) continue;
    if (kind == RecordKind::kProgress) throw DecodeError("an edge has sent a progress record");
    if (!allows_commands && (is_command(kind) || clock_mode == ClockMode::kLive))
      throw DecodeError("the frame of an edge without sends_commands has a command");
  }
  return count;
}

}  // namespace

Stamper::Stamper(LeaderContext& context)
    : context_(context),
      pacer_(context.state.get_chain().functions.size()),
      time_(context.state.get_time()),
      accepted_byte_count_(context.state.get_stamped_byte_count()),
      last_batch_(context.state.get_stamped().batch),
      next_sequence_(context.state.get_stamped().next_sequence),
      reload_end_sequence_(context.state.get_reload_end_sequence()),
      config_version_(context.state.get_stamped().config_version),
      pause_revision_(context.state.get_pause_revision()) {
  // Saved state has no record, and nobody can report what the stop has lost.
  if (context.store.layout.restored_cluster_id != 0 && progress_ == Progress{}) {
    loss_start_time_ = progress_.complete_until = time_;
    has_unreported_loss_ = true;
  }
}

bool Stamper::has_open_window(EdgeId edge) const {
  return get_window_byte_count(edge) < context_.store.layout.window_byte_count &&
         !is_paused(pause_revision_);
}

bool Stamper::has_capacity(EdgeId edge) const {
  return has_open_window(edge) && !context_.state.get_event_log().is_full() &&
         (edge == 0 || !(context_.state.is_recovering() || has_exact_backlog()));
}

// Returns the time up to which one batch may run the exact timers.
Time Stamper::find_step_end() const {
  const std::pair start(context_.state.get_checkpoint().batch, time_);
  if (std::exchange(step_start_, start) == start) return step_end_;
  return step_end_ = context_.state.sample_exact_timers(time_).find_step_end();
}

// Returns whether the stamp time must reach the clock in several ticks, one for each commit.
bool Stamper::has_exact_backlog() const {
  if (!is_live() || time_ < context_.state.get_recovery_end()) return false;
  const Time clock_time = get_clock_time();
  return (may_have_exact_backlog_ || clock_time - time_ >= kMinSampledInterval) &&
         find_step_end() < clock_time;
}

bool Stamper::can_accept(EdgeId edge, ByteView records) const {
  if (has_capacity(edge)) return true;
  ByteReader reader(records);
  return has_open_window(edge) && read_record(reader).kind == RecordKind::kReload &&
         reader.is_at_end();
}

bool Stamper::needs_new_run(const RecordRun& run) const {
  if (open_header_.runs.empty()) return true;
  const RecordRun& last_run = open_header_.runs.back();
  return last_run.edge != run.edge || last_run.get_edge_end() != run.first_edge_sequence ||
         (is_live() && get_clock_time() - time_ >= kMaxRunDuration);
}

std::size_t Stamper::add_records(const RecordRun& run, ByteView records, bool has_more,
                                 bool allows_commands) {
  const std::size_t record_count =
      count_edge_records(records, context_.store.layout.clock_mode, allows_commands);
  add_due_reload();
  if (run.edge != 0) add_clock_step(/*has_records=*/true);
  std::vector<RecordRun>& runs = open_header_.runs;
  if (open_entry_.size() + std::span(runs).size_bytes() + records.size() > kMaxBatchBytes ||
      open_header_.record_count + record_count > kMaxBatchRecordCount) {
    close_batch();
  }
  if (needs_new_run(run)) {
    const std::size_t expected_byte_count =
        std::min(previous_entry_byte_count_ * 5 / 4, kMaxBatchBytes);
    open_run(run, std::max(records.size(), expected_byte_count));
    pacer_.record_run(run.edge);
  }
  context_.steady_lead.delay_commit(last_batch_ + 1, context_.store.host_now);
  awaits_more_ = has_more;
  const std::uint64_t first_sequence = next_sequence_;
  accepted_byte_count_ += records.size();

  const bool has_live_clock = is_live();
  const ArrivalMapping arrivals = runs.back().arrivals;
  bool has_reload = false;
  bool has_packets = false;
  bool has_second_pass = false;
  std::uint8_t* copy = open_entry_.extend(records.size());
  std::memcpy(copy, records.data(), records.size());
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::size_t offset = records.size() - reader.get_remaining().size();
    const Record record = read_record(reader);
    if (!has_live_clock) time_ = std::clamp(record.time, time_, kNever - Duration{1});
    set_record_wait(copy + offset + kRecordHeaderBytes,
                    has_live_clock && has_arrival_time(record.kind)
                        ? arrivals.get_wait(time_, record.time)
                        : 0);
    if (record.time != time_) set_record_time(copy + offset, time_);
    if (record.kind == RecordKind::kTick) continue;
    ++next_sequence_;
    has_packets |= is_packet(record.kind);
    has_second_pass |= is_second_pass(record);
    if (record.kind == RecordKind::kReload) {
      has_reload = true;
      stamp_reload({copy + offset + kRecordHeaderBytes, record.body.size()}, reader.is_at_end());
    }
  }
  RecordRun& last_run = runs.back();
  last_run.acknowledged = run.acknowledged;
  last_run.record_count += record_count;
  last_run.sequence_count += next_sequence_ - first_sequence;
  last_run.record_byte_count += records.size();
  last_run.end_time = time_;
  last_run.has_packets |= has_packets;
  last_run.has_second_pass |= has_second_pass;
  if (has_packets) packet_time_ = time_;
  open_header_.record_count += record_count;
  open_header_.sequence_count += next_sequence_ - first_sequence;
  // A reload may change the chain, and ReloadStamp gives it the time of its batch's end.
  if (has_reload) close_batch();
  if (context_.state.get_progress().has_timer_backlog()) add_due_progress();
  return record_count;
}

// Apart from a backlog of timers under load, one record is uncommitted at a time. So a packet waits
// for one step of timers, and a stalled partition gathers no records.
void Stamper::add_due_progress() {
  const PartitionState& state = context_.state;
  if (!is_live()) return;
  const MonotonicTime now = context_.store.now;
  const bool is_interval_over = now >= next_progress_time_;
  const bool has_backlog = state.get_progress().has_timer_backlog();
  if (!is_interval_over && !has_backlog) return;
  Progress next = progress_;
  if (is_interval_over) {
    const Duration phase = get_progress_phase(context_.partition);
    next_progress_time_ = get_next_multiple(now + phase, kProgressInterval) - phase;
    next = progress_tracker_.compute_progress(progress_);
    // An idle partition logs no record, but knows this much.
    if (!has_unreported_loss_ && next.last_loss_time == progress_.last_loss_time &&
        next.last_hairpin_loss_time == progress_.last_hairpin_loss_time) {
      loss_start_time_ = std::max(loss_start_time_, next.complete_until);
    }
  }
  if (is_paused(pause_revision_) || state.get_event_log().is_full() || is_reload_due_ ||
      state.is_recovering() || has_exact_backlog())
    return;
  const bool is_committed = state.get_checkpoint().batch >= progress_batch_;
  std::uint64_t count = 0;
  if (has_backlog) {
    count = std::clamp<std::uint64_t>((next_sequence_ - progress_sequence_) / kRecordsPerTimerStep,
                                      is_committed ? 1 : 0, kMaxConsecutiveTimerStepCount);
  } else if (is_committed) {
    const bool awaits_packet =
        next != progress_ &&
        std::max(packet_time_, state.get_progress().recovery_time) >= progress_.complete_until;
    const auto is_news = [&](Time Progress::*loss_time) {
      return next.*loss_time != progress_.*loss_time && packet_time_ >= progress_.*loss_time &&
             packet_time_ != Time{};
    };
    count = awaits_packet || has_unreported_loss_ || is_news(&Progress::last_loss_time) ||
                    is_news(&Progress::last_hairpin_loss_time) ||
                    state.get_progress().deferred_deadline <= next.complete_until
                ? 1
                : 0;
  }
  for (; count > 0; --count) add_progress(next);
}

// A later leader takes a step that is not in the log for elapsed time. If the step is backward,
// that only makes the steady time late, so an idle partition does not log it.
void Stamper::add_clock_step(bool has_records) {
  const PartitionState& state = context_.state;
  if (!is_live()) return;
  const Duration step = context_.steady_lead.get_step_sum() - clock_step_sum_;
  if ((has_records ? step != 0s : step > 0s) && !is_paused(pause_revision_) &&
      !state.get_event_log().is_full() && !is_reload_due_ && !state.is_recovering()) {
    add_progress(progress_);
  }
}

void Stamper::add_progress(const Progress& progress) {
  constexpr std::size_t kByteCount = kRecordHeaderBytes + sizeof(Progress);
  if (open_entry_.size() + kByteCount > kMaxBatchBytes ||
      open_header_.record_count == kMaxBatchRecordCount) {
    close_batch();
  }
  time_ += Duration{1};  // As ProgressStamp requires.
  open_run({.record_count = 1, .record_byte_count = kByteCount}, kByteCount);
  open_header_.runs.back().end_time = time_;
  progress_ = {progress.complete_until, std::max(progress_.last_loss_time, progress.last_loss_time),
               progress.last_hairpin_loss_time};
  const Duration step_sum = context_.steady_lead.get_step_sum();
  const Duration step = step_sum - std::exchange(clock_step_sum_, step_sum);
  if (std::exchange(has_unreported_loss_, false) || step >= kMinLossyClockStep)
    progress_.last_loss_time = time_;
  Progress record = progress_;
  record.loss_start_time =
      std::exchange(loss_start_time_, std::max(loss_start_time_, progress.complete_until));
  record.clock_step = step;
  write_record(open_entry_, {RecordKind::kProgress, time_, get_bytes(record)});
  open_header_.progress.push_back({next_sequence_, time_, record});
  ++open_header_.record_count;
  accepted_byte_count_ += kByteCount;
  progress_batch_ = last_batch_ + 1;
  progress_sequence_ = next_sequence_;
}

// The functions must run process_reload before any record of a configuration.
void Stamper::add_due_reload() {
  if (!std::exchange(is_reload_due_, false)) return;
  ByteWriter record;
  write_record(record, {RecordKind::kReload, time_, get_bytes(config_version_)});
  add_records({}, record.get_view(), /*has_more=*/false, /*allows_commands=*/true);
}

// Requires that every batch is committed. Other records wait for this one's commit, and for the
// steps in which its timers run.
void Stamper::add_due_recovery() {
  const std::optional<RecoveryScope> scope = context_.state.get_due_recovery();
  if (!scope || !has_capacity() || has_exact_backlog()) return;
  ByteWriter record;
  write_record(record, {RecordKind::kRecovery, time_, get_bytes(*scope)});
  add_records({}, record.get_view(), /*has_more=*/false, /*allows_commands=*/true);
  open_header_.has_recovery = true;
  close_batch();
}

void Stamper::stamp_reload(MutableByteView body, bool is_last_record) {
  if (body.size() > sizeof(ConfigVersion)) {
    ByteReader reader(body);
    auto reload = decode<ConditionalReload>(reader);
    // The checkpoint's chain is that of this record only if every earlier reload is committed.
    const std::uint64_t observed_sequence =
        std::min(reload.observed_sequence, context_.state.get_checkpoint().next_sequence);
    if (observed_sequence < reload_end_sequence_ || !is_last_record ||
        !context_.store.admit_revision(reload.spec_revision) ||
        context_.store.bundles.find_bundle(reload.version) == nullptr) {
      reload.version = config_version_;
    }
    const bool ends_chain = reload.version != config_version_ && reload.chain &&
                            reload.chain->functions != context_.state.get_chain().functions;
    if (ends_chain) {
      context_.propose(ChainEntry{reload.version, std::move(*reload.chain)});
    } else {
      reload.chain.reset();
      std::ranges::copy(encode_to_bytes(reload).get_view(), body.begin());
    }
  }
  open_header_.reloaded_version = config_version_ = get_reload_version(body);
  reload_end_sequence_ = next_sequence_;
}

void Stamper::set_pause_revision(PauseRevision revision) {
  if (revision <= pause_revision_) return;
  close_batch();
  pause_revision_ = revision;
  context_.propose(PauseEntry{revision});
}

void Stamper::renumber_batches(const BatchRenumbering& renumbering) {
  last_batch_ = renumbering.get_last_index(last_batch_);
  progress_batch_ = renumbering.get_last_index(progress_batch_);
  context_.descriptions.clear();
  context_.steady_lead.renumber_batches(renumbering);
}

MonotonicTime Stamper::poll() {
  const MonotonicTime now = context_.store.now;
  pacer_.record_checkpoint(context_.state.get_checkpoint().next_sequence, now,
                           context_.store.host_now);
  pacer_.update_frame_spacing(context_.store.transport.get_send_cost(), context_.store.host_now);
  if (is_reload_due_ && has_capacity()) add_due_reload();
  context_.steady_lead.poll(context_.store.host_now);
  add_clock_step(/*has_records=*/false);
  add_due_progress();
  if (!open_entry_.empty()) {
    const MonotonicTime close_time = get_latest_close_time();
    if (now < close_time) return close_time;
  }
  const bool is_idle = open_entry_.empty() &&
                       accepted_byte_count_ == context_.state.get_stamped_byte_count() &&
                       context_.state.get_stamped().batch == context_.state.get_checkpoint().batch;
  const bool is_step_due = is_idle && has_capacity() && has_exact_backlog();
  if (is_step_due && context_.state.has_deferred_deltas()) {
    context_.state.apply_deferred_deltas(/*ends_suspension=*/true);
    step_start_.reset();
    return now;
  }
  const bool is_tick_due =
      (time_ < context_.state.get_recovery_end() || (now >= get_tick_time() && is_live())) &&
      has_capacity();
  if (is_idle) add_due_recovery();
  if (is_idle && last_batch_ == context_.state.get_stamped().batch &&
      (is_tick_due || is_step_due || context_.state.needs_batch_for_events()))
    open_run({.end_time = time_}, 0);
  close_batch();
  return MonotonicTime::max();
}

MonotonicTime Stamper::record_proposed_commit(BatchIndex batch) {
  if (std::exchange(last_commit_batch_, batch) >= batch || open_entry_.empty())
    return MonotonicTime::max();
  if (context_.store.now < get_close_time(kMinIntervalFactor)) return get_latest_close_time();
  close_batch();
  return MonotonicTime::max();
}

// Returns when the open batch is due, if the pacer's interval is scaled by `interval_factor`.
MonotonicTime Stamper::get_close_time(double interval_factor) const {
  if (pacer_.awaits_commit()) return MonotonicTime::max();
  const auto interval = std::chrono::duration_cast<Duration>(
      (pacer_.get_next_batch_time() - last_batch_time_) * interval_factor);
  return std::max(last_batch_time_ + interval, open_time_) +
         (awaits_more_ ? kMaxBurstDuration : 0s);
}

MonotonicTime Stamper::get_latest_close_time() const {
  const bool expects_commit = last_commit_batch_ < last_batch_;
  return get_close_time(expects_commit ? kMaxIntervalFactor : 1);
}

// A node that hardly gets a CPU needs its turns for packets.
MonotonicTime Stamper::get_tick_time() const {
  constexpr std::uint32_t kTickedRunningPercent = 25;
  const std::uint32_t running_percent =
      std::max(100 - context_.store.transport.get_slowdown().descheduled_percent, 1);
  const std::uint32_t slot_count =
      std::clamp(std::max(context_.store.layout.partition_count / kPartitionsPerTickSlot,
                          kTickedRunningPercent / running_percent),
                 1U, kMaxTickSlotCount);
  const Duration offset = context_.partition % slot_count * kTickSlotDuration;
  return get_next_multiple(last_batch_time_ + kTickSlotDuration / 2 + offset,
                           slot_count * kTickSlotDuration) -
         offset;
}

std::uint64_t Stamper::get_window_byte_count(EdgeId edge) const {
  const PartitionState& state = context_.state;
  return accepted_byte_count_ - state.get_freed_byte_count() -
         state.get_total_outcome_byte_count() + state.get_outcome_byte_count(edge);
}

// Also opens a batch with room for `expected_byte_count`, if none is open. With a live clock all
// records of a run have one time, as BatchStamps requires.
void Stamper::open_run(const RecordRun& run, std::size_t expected_byte_count) {
  if (time_ < context_.state.get_recovery_end()) {
    time_ += kRecoveryStep;
  } else if (is_live()) {
    may_have_exact_backlog_ = has_exact_backlog();
    if (!may_have_exact_backlog_) {
      time_ = get_clock_time();
    } else if (expected_byte_count == 0) {
      // Only a tick takes a step, because no timer can then be changing the sampled deadlines.
      time_ = find_step_end();
    }
    if (open_entry_.empty()) report_clock_offset();
  }
  open_header_.runs.push_back(run);
  open_header_.runs.back().arrivals.min_time = progress_.complete_until;
  accepted_byte_count_ += kRunOverheadBytes;
  if (!open_entry_.empty()) return;
  open_time_ = context_.store.now;
  context_.timer.start_batch(last_batch_ + 1);
  open_entry_.reserve(SharedBytes::round_batch_capacity(
      get_header_byte_count() + expected_byte_count + 2 * sizeof(RecordRun)));
  open_entry_.extend(get_header_byte_count());
}

void Stamper::report_clock_offset() {
  const Duration offset = context_.clock.get_wall_clock_offset();
  const bool is_reported = abs(offset - reported_clock_offset_) <= kMaxClockOffset &&
                           (offset < 0s) == (reported_clock_offset_ < 0s) &&
                           time_ - clock_report_time_ < kClockOffsetInterval;
  if ((offset >= -kMaxClockLag && offset <= kMaxClockOffset) || is_reported) return;
  reported_clock_offset_ = offset;
  clock_report_time_ = time_;
  context_.propose(ClockOffsetEntry{offset});
}

// The other fields are written around the records, so that those are copied only once.
void Stamper::close_batch() {
  if (open_entry_.empty()) return;
  open_header_.record_byte_count = open_entry_.size() - get_header_byte_count();
  open_header_.end_time = time_;
  ByteWriter& header = context_.store.scratch_bytes;
  header.clear();
  encode(header, PartitionEntry{open_header_});
  const std::size_t records_offset = get_header_byte_count();
  store_unaligned(header.data() + records_offset - sizeof(std::uint32_t),
                  open_header_.record_byte_count);
  std::memcpy(open_entry_.data(), header.data(), records_offset);
  open_entry_.write_bytes(header.get_view().subspan(records_offset));

  context_.timer.end_step(++last_batch_, BatchStep::kGather);
  // The records leave this CPU's cache once a follower on the same machine has read them.
  if (context_.state.get_chain().needs_descriptors()) {
    context_.descriptions[last_batch_] = describe_batch(
        open_entry_.get_view().subspan(records_offset, open_header_.record_byte_count),
        context_.store);
  }
  context_.store.counters.processed_record_count += open_header_.sequence_count;
  last_batch_time_ = context_.store.now;
  if (open_header_.sequence_count > 0)
    pacer_.record_batch(next_sequence_, last_batch_time_, context_.store.host_now);
  open_header_ = {};
  awaits_more_ = false;
  // An entry must not hold much more memory than it counts for in the window.
  const bool is_sparse = open_entry_.size() * 4 < open_entry_.capacity();
  previous_entry_byte_count_ = open_entry_.size();
  SharedBytes entry = open_entry_.release();
  context_.proposals.push_back(is_sparse ? SharedBytes::copy_from(entry.get_view())
                                         : std::move(entry));
}

}  // namespace chainkeeper

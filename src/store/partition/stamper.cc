#include "store/partition/stamper.h"

#include <algorithm>

#include "runtime/event.h"
#include "store/partition/expiry_pacer.h"
#include "store/partition/second_pass.h"

#include "chainkeeper/detail/stamp_delay.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxBatchBytes = std::size_t{504} << 10U;
// A batch waits this long for the remaining frames of a burst.
constexpr Duration kMaxBurstDuration = 300us;
// An idle partition gets a tick in one of every few slots of this length, so that a cluster with
// many partitions has not many more ticks. The slots start at Raft's heartbeats.
constexpr Duration kTickSlotDuration = 100ms;
constexpr std::uint32_t kPartitionsPerTickSlot = 100;
constexpr std::uint32_t kMaxTickSlotCount = 10;
// Stamps that are closer together cost no sample of the deadlines.
constexpr Duration kMinSampledInterval = 500ms;

// The encoded size of a StampEntry before its records, which is the same for all.
std::size_t get_header_byte_count() {
  static const std::size_t byte_count = encode_to_bytes(PartitionEntry{StampEntry{}}).size() -
                                        encode_to_bytes(StampEntry{}.runs).size();
  return byte_count;
}

// Returns the age of the oldest batch that is not committed, or that `edge` has not acknowledged.
Duration get_queueing_delay(const PartitionState& state, EdgeId edge, Time now) {
  const auto session = state.get_sessions().find(edge);
  if (session != state.get_sessions().end() && !session->second.frames.empty()) {
    return now - session->second.frames.front().stamps.max_time;
  }
  const BatchIndex checkpoint = state.get_checkpoint().batch;
  if (state.get_stamped().batch == checkpoint) return Duration::zero();
  return now - state.get_pending_batch(checkpoint + 1).stamp.end_time;
}

bool has_sent_packets(const PartitionState& state, EdgeId edge) {
  const auto session = state.get_sessions().find(edge);
  return session != state.get_sessions().end() && session->second.has_packets;
}

// Throws DecodeError for a command, which someone on the path may have written over the packets.
std::size_t count_traffic_records(ByteView records, ClockMode clock_mode) {
  std::size_t count = 0;
  for (ByteReader reader(records); !reader.is_at_end(); ++count) {
    const RecordKind kind = read_record(reader).kind;
    if (kind > RecordKind::kTick && (is_command(kind) || clock_mode == ClockMode::kLive)) {
      throw DecodeError("a frame that is not authenticated whole has a command");
    }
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
      pause_revision_(context.state.get_pause_revision()) {}

bool Stamper::has_open_window(EdgeId edge) const {
  return get_window_byte_count(edge) < context_.store.layout.window_byte_count &&
         !is_paused(pause_revision_);
}

bool Stamper::has_capacity(EdgeId edge) const {
  return has_open_window(edge) && !context_.state.get_event_log().is_full() &&
         (edge == 0 || (!context_.state.get_due_recovery() && !has_timer_backlog()));
}

bool Stamper::can_accept(EdgeId edge, ByteView records) const {
  if (has_capacity(edge)) return true;
  ByteReader reader(records);
  return has_open_window(edge) && read_record(reader).kind == RecordKind::kReload &&
         reader.is_at_end();
}

Time Stamper::get_clock_time() const {
  return std::max({time_, timer_backlog_end_, context_.clock.get_time(context_.store.host_now)});
}

Time Stamper::find_step_end() const {
  const std::pair start(context_.state.get_checkpoint().batch, time_);
  if (std::exchange(step_start_, start) == start) return step_end_;
  ExpiryPacer pacer(time_);
  for (std::size_t index = 0; index < context_.state.get_chain().functions.size(); ++index) {
    for (const RowStore& rows : context_.state.get_tables(index).peek_tables())
      pacer.sample_rows(rows);
  }
  return step_end_ = pacer.find_step_end();
}

// The first run counts however short the stop seems, since the clock may be behind a saved time.
bool Stamper::has_timer_backlog() const {
  if (context_.store.layout.clock_mode != ClockMode::kLive) return false;
  const Time clock_time = get_clock_time();
  return time_ < timer_backlog_end_ ||
         ((awaits_first_run_ || clock_time - time_ >= kMinSampledInterval) &&
          find_step_end() < clock_time);
}

// Only a tick takes a step, because no timer can then be changing the sampled deadlines.
void Stamper::advance_time(bool is_tick) {
  Time next_time = get_clock_time();
  if (has_timer_backlog()) {
    if (awaits_first_run_ || time_ >= timer_backlog_end_) timer_backlog_end_ = next_time;
    context_.propose(TimerBacklogEntry{timer_backlog_end_});
    next_time = is_tick ? std::min(next_time, find_step_end()) : time_;
  }
  time_ = next_time;
  awaits_first_run_ = false;
}

std::size_t Stamper::add_records(const RecordRun& run, ByteView records, bool has_more,
                                 bool allows_commands) {
  const std::size_t record_count =
      allows_commands ? count_records(records)
                      : count_traffic_records(records, context_.store.layout.clock_mode);
  add_due_reload();
  std::vector<RecordRun>& runs = open_header_.runs;
  if (open_entry_.size() + std::span(runs).size_bytes() + records.size() > kMaxBatchBytes ||
      open_header_.record_count + record_count > kMaxBatchRecordCount) {
    close_batch();
  }
  if (std::exchange(needs_new_run_, false) || runs.empty() || runs.back().edge != run.edge ||
      runs.back().get_edge_end() != run.first_edge_sequence) {
    const std::size_t expected_byte_count =
        std::min(previous_entry_byte_count_ * 5 / 4, kMaxBatchBytes);
    open_run(run, std::max(records.size(), expected_byte_count));
    pacer_.record_run(run.edge);
  }
  awaits_more_ = has_more;
  const std::uint64_t first_sequence = next_sequence_;
  accepted_byte_count_ += records.size();

  const bool is_live = context_.store.layout.clock_mode == ClockMode::kLive;
  bool has_reload = false;
  bool has_packets = false;
  bool has_second_pass = false;
  std::uint8_t* copy = open_entry_.extend(records.size());
  std::memcpy(copy, records.data(), records.size());
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::size_t offset = records.size() - reader.get_remaining().size();
    const Record record = read_record(reader);
    if (!is_live) time_ = std::clamp(record.time, time_, kNever - Duration{1});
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
  if (has_packets) {
    packet_time_ = time_;
    if (detail::decode_stamp_loss(time_) >= unreported_loss_) unreported_loss_ = EdgeLoss::kNone;
    if (detail::decode_stamp_delay(time_) >= unreported_delay_.duration) unreported_delay_ = {};
  }
  open_header_.record_count += record_count;
  open_header_.sequence_count += next_sequence_ - first_sequence;
  // A reload may change the chain, and ReloadStamp gives it the time of its batch's end.
  if (has_reload) close_batch();
  return record_count;
}

// The functions must run process_reload before any record of a configuration.
void Stamper::add_due_reload() {
  if (!std::exchange(is_reload_due_, false)) return;
  ByteWriter record;
  write_record(record, {RecordKind::kReload, time_, get_bytes(config_version_)});
  add_records({}, record.get_view(), /*has_more=*/false, /*allows_commands=*/true);
}

// Requires that every batch is committed. Other records wait for this one's commit, and then for
// the timers that it has set.
void Stamper::add_due_recovery() {
  const std::optional<RecoveryScope> scope = context_.state.get_due_recovery();
  if (!scope || !has_capacity() || has_timer_backlog()) return;
  ByteWriter record;
  write_record(record, {RecordKind::kRecovery, time_, get_bytes(*scope)});
  add_records({}, record.get_view(), /*has_more=*/false, /*allows_commands=*/true);
  open_header_.has_recovery = true;
  close_batch();
  awaits_first_run_ = true;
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

MonotonicTime Stamper::poll() {
  const MonotonicTime now = context_.store.now;
  pacer_.record_checkpoint(context_.state.get_checkpoint().next_sequence, now);
  if (is_reload_due_ && has_capacity()) add_due_reload();
  if (!open_entry_.empty()) {
    const MonotonicTime close_time = std::max(pacer_.get_next_batch_time(), open_time_) +
                                     (awaits_more_ ? kMaxBurstDuration : 0s);
    if (now < close_time) return close_time;
  }
  const bool is_idle = open_entry_.empty() &&
                       accepted_byte_count_ == context_.state.get_stamped_byte_count() &&
                       context_.state.get_stamped().batch == context_.state.get_checkpoint().batch;
  const bool is_step_due =
      is_idle && !context_.state.get_event_log().is_full() &&
      (is_paused(pause_revision_) ? time_ < timer_backlog_end_ : has_timer_backlog());
  if (is_step_due && context_.state.has_deferred_deltas()) {
    context_.state.apply_deferred_deltas();
    step_start_.reset();
    return now;
  }
  const bool is_tick_due = now >= get_tick_time() &&
                           context_.store.layout.clock_mode == ClockMode::kLive && has_capacity();
  if (is_idle) add_due_recovery();
  if (is_idle && last_batch_ == context_.state.get_stamped().batch &&
      (is_step_due || is_tick_due || context_.state.needs_batch_for_events()))
    open_run({.end_time = time_}, 0);
  close_batch();
  return MonotonicTime::max();
}

MonotonicTime Stamper::get_tick_time() const {
  const std::uint32_t slot_count = std::clamp(
      context_.store.layout.partition_count / kPartitionsPerTickSlot, 1U, kMaxTickSlotCount);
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
  if (context_.store.layout.clock_mode == ClockMode::kLive) {
    advance_time(/*is_tick=*/expected_byte_count == 0);
    if (open_entry_.empty()) report_clock_offset();
    const Duration delay = std::max(
        {get_queueing_delay(context_.state, run.edge, time_), std::exchange(edge_wait_, {}),
         time_ < unreported_delay_.expiry_time ? unreported_delay_.duration : 0s});
    // Nobody can report what a planned stop has lost, or an edge that failed under another leader.
    const bool may_replace_edge =
        packet_time_ == Time{} && run.edge != 0 && !has_sent_packets(context_.state, run.edge);
    const EdgeLoss loss = std::max({std::exchange(edge_loss_, EdgeLoss::kNone), unreported_loss_,
                                    may_replace_edge ? EdgeLoss::kAnyPackets : EdgeLoss::kNone});
    time_ = detail::encode_stamp_delay(time_, delay, loss);
  }
  open_header_.runs.push_back(run);
  accepted_byte_count_ += kRunOverheadBytes;
  if (!open_entry_.empty()) return;
  open_time_ = context_.store.now;
  open_entry_.reserve(SharedBytes::round_batch_capacity(
      get_header_byte_count() + expected_byte_count + 2 * sizeof(RecordRun)));
  open_entry_.extend(get_header_byte_count());
}

void Stamper::report_clock_offset() {
  const Duration offset = context_.clock.get_wall_clock_offset();
  if (abs(offset) <= kMaxClockOffset || (abs(offset - reported_clock_offset_) <= kMaxClockOffset &&
                                         time_ - clock_report_time_ < kClockOffsetInterval)) {
    return;
  }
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

  ++last_batch_;
  // The records leave this CPU's cache once a follower on the same machine has read them.
  if (context_.state.get_chain().needs_descriptors()) {
    context_.descriptions[last_batch_] = describe_batch(
        open_entry_.get_view().subspan(records_offset, open_header_.record_byte_count),
        context_.store);
  }
  context_.store.counters.processed_record_count += open_header_.sequence_count;
  last_batch_time_ = context_.store.now;
  if (open_header_.sequence_count > 0) pacer_.record_batch(next_sequence_, last_batch_time_);
  open_header_ = {};
  // An entry must not hold much more memory than it counts for in the window.
  const bool is_sparse = open_entry_.size() * 4 < open_entry_.capacity();
  previous_entry_byte_count_ = open_entry_.size();
  SharedBytes entry = open_entry_.release();
  context_.proposals.push_back(is_sparse ? SharedBytes::copy_from(entry.get_view())
                                         : std::move(entry));
}

}  // namespace chainkeeper

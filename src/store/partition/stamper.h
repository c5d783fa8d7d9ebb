#pragma once

#include "store/partition/batch_pacer.h"
#include "store/partition/leader_context.h"
#include "store/partition/progress_tracker.h"

namespace chainkeeper {

// Gathers the records of all edges into batches, assigns their times, and proposes them.
class Stamper {
 public:
  explicit Stamper(LeaderContext& context);

  // Returns false if the window of `edge` or the event log is full, or the partition is paused.
  // Edges also wait for a backlog of exact timers.
  // That window holds all uncommitted batches and the outcomes of `edge` alone, so an edge that
  // acknowledges nothing stops no other. Edge 0 is the leader itself.
  bool has_capacity(EdgeId edge = 0) const;
  // A reload waits neither for overdue timers nor for the event log, whose collector may start only
  // after it.
  bool can_accept(EdgeId edge, ByteView records) const;

  // Adds `records`, which `run` describes up to its record count and with the clock offset. Returns
  // their number. With `has_more` the batch waits briefly for further records. Throws DecodeError,
  // as for a command without `allows_commands`, and then adds nothing.
  std::size_t add_records(const RecordRun& run, ByteView records, bool has_more,
                          bool allows_commands);

  const ProgressTracker& get_progress_tracker() const { return progress_tracker_; }

  // Progress has counted no waiting packet as lost that arrived at or after the result.
  Time get_expiry_time() const {
    return std::max(progress_.complete_until, progress_tracker_.get_timeout_time());
  }

  // PartitionState::get_stamped_byte_count reaches this once all records added so far are stamped.
  std::uint64_t get_accepted_byte_count() const { return accepted_byte_count_; }

  // Returns the sequence after the latest reload, which may be accepted and not yet stamped.
  std::uint64_t get_reload_end_sequence() const { return reload_end_sequence_; }

  // Returns the smoothed time from the proposal of a batch to its commit.
  Duration get_latency() const { return pacer_.get_latency(); }
  Duration get_frame_spacing() const { return pacer_.get_frame_spacing(); }

  // Proposes `revision` if it is new. No record follows the entry of a pause.
  void set_pause_revision(PauseRevision revision);

  // Call it with the proposal of a SplitEntry.
  void renumber_batches(const BatchRenumbering& renumbering);

  // Proposes the open batch, or a tick if the partition is idle. Returns the next deadline.
  MonotonicTime poll();

  // `batch` is the last one whose commit is proposed. If that is new, an open batch that is nearly
  // due is proposed too, so that both entries share their append and its acknowledgement.
  // Returns the next deadline.
  MonotonicTime record_proposed_commit(BatchIndex batch);

 private:
  bool has_open_window(EdgeId edge) const;
  bool is_live() const { return context_.store.layout.clock_mode == ClockMode::kLive; }
  Time get_clock_time() const {
    return std::max(time_, context_.clock.get_time(context_.store.host_now));
  }
  Time find_step_end() const;
  bool has_exact_backlog() const;
  bool needs_new_run(const RecordRun& run) const;
  MonotonicTime get_close_time(double interval_factor) const;
  MonotonicTime get_latest_close_time() const;
  void add_due_progress();
  void add_clock_step(bool has_records);
  void add_progress(const Progress& progress);
  MonotonicTime get_tick_time() const;
  std::uint64_t get_window_byte_count(EdgeId edge) const;
  void open_run(const RecordRun& run, std::size_t expected_byte_count);
  void report_clock_offset();
  void close_batch();
  void add_due_reload();
  void add_due_recovery();
  void stamp_reload(MutableByteView body, bool is_last_record);

  LeaderContext& context_;
  BatchPacer pacer_;
  ProgressTracker progress_tracker_{context_};
  Progress progress_ = context_.state.get_progress().stamped;      // The last that is proposed.
  BatchIndex progress_batch_ = 0;                                  // Of that record.
  std::uint64_t progress_sequence_ = 0;                            // Of the record after it.
  Duration clock_step_sum_ = context_.state.get_clock_step_sum();  // Up to that record.
  Time loss_start_time_ = progress_.complete_until;                // Of the next record.
  MonotonicTime next_progress_time_;
  bool has_unreported_loss_ = context_.state.get_progress().has_recovery_loss;
  bool may_have_exact_backlog_ = true;  // This leader's stamps have not reached its clock.
  // The result of find_step_end, and the checkpoint and the stamp time that it is for.
  mutable Time step_end_;
  mutable std::optional<std::pair<BatchIndex, Time>> step_start_;
  bool is_reload_due_ = context_.state.needs_reload_record();
  StampEntry open_header_;
  ByteWriter open_entry_;  // Starts with room for the encoded header.
  std::size_t previous_entry_byte_count_ = 0;
  MonotonicTime open_time_;
  bool awaits_more_ = false;
  Time packet_time_ = context_.state.get_progress().packet_time;
  Time time_;
  Time clock_report_time_;
  Duration reported_clock_offset_{};
  std::uint64_t accepted_byte_count_;
  MonotonicTime last_batch_time_;
  BatchIndex last_batch_;                                                 // Proposed.
  BatchIndex last_commit_batch_ = context_.state.get_checkpoint().batch;  // Likewise.
  // These three include the records that are accepted and not yet stamped.
  std::uint64_t next_sequence_;
  std::uint64_t reload_end_sequence_;
  ConfigVersion config_version_;
  PauseRevision pause_revision_;  // The latest that is in the log or proposed.
};

}  // namespace chainkeeper

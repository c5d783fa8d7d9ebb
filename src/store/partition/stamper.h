#pragma once

#include "store/partition/batch_pacer.h"
#include "store/partition/leader_context.h"

namespace chainkeeper {

// Gathers the records of all edges into batches, assigns their times, and proposes them.
class Stamper {
 public:
  explicit Stamper(LeaderContext& context);

  // Returns false if the window of `edge` or the event log is full, or the partition is paused.
  // That window holds all uncommitted batches and the outcomes of `edge` alone, so an edge that
  // acknowledges nothing stops no other. Edge 0 is the leader itself. Other edges also wait for
  // a backlog of timers.
  bool has_capacity(EdgeId edge = 0) const;
  // A reload waits neither for timers nor for the event log, whose collector may start only after
  // it.
  bool can_accept(EdgeId edge, ByteView records) const;

  // Adds `records`, which `run` describes up to its record count. Returns their number. With
  // `has_more` the batch waits briefly for further records. Throws DecodeError, as for a command
  // without `allows_commands`, and then adds nothing.
  std::size_t add_records(const RecordRun& run, ByteView records, bool has_more,
                          bool allows_commands);

  // The stamps of the next records report `wait` and `loss`, which are as in IngressHeader.
  void set_edge_condition(Duration wait, Duration first_pass_wait, EdgeLoss loss) {
    edge_wait_ = wait + first_pass_wait;
    // The records of a run share one delay.
    needs_new_run_ |= std::exchange(first_pass_wait_, first_pass_wait) != first_pass_wait;
    edge_loss_ = loss;
  }

  // The stamp of the next packet reports `loss`, however late that packet comes.
  void record_loss(EdgeLoss loss = EdgeLoss::kAnyPackets) {
    unreported_loss_ = std::max(unreported_loss_, loss);
  }
  EdgeLoss get_unreported_loss() const { return unreported_loss_; }

  void set_unreported_delay(const UnreportedDelay& delay) { unreported_delay_ = delay; }
  const UnreportedDelay& get_unreported_delay() const { return unreported_delay_; }

  // Returns the stamp time of this leader's latest packet, or zero.
  Time get_packet_time() const { return packet_time_; }

  // PartitionState::get_stamped_byte_count reaches this once all records added so far are stamped.
  std::uint64_t get_accepted_byte_count() const { return accepted_byte_count_; }

  // Returns the sequence after the latest reload, which may be accepted and not yet stamped.
  std::uint64_t get_reload_end_sequence() const { return reload_end_sequence_; }

  // Returns the smoothed time from the proposal of a batch to its commit.
  Duration get_latency() const { return pacer_.get_latency(); }

  // Proposes `revision` if it is new. No record follows the entry of a pause.
  void set_pause_revision(PauseRevision revision);

  // Proposes the open batch, or a tick if the partition is idle. Returns the next deadline.
  MonotonicTime poll();

 private:
  bool has_open_window(EdgeId edge) const;
  Time get_clock_time() const;
  Time find_step_end() const;
  bool has_timer_backlog() const;
  void advance_time(bool is_tick);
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
  Time timer_backlog_end_ = context_.state.get_timer_backlog_end();
  bool awaits_first_run_ = true;  // Of this leader.
  // The result of find_step_end, and the checkpoint and the stamp time that it is for.
  mutable Time step_end_;
  mutable std::optional<std::pair<BatchIndex, Time>> step_start_;
  bool is_reload_due_ = context_.state.needs_reload_record();
  StampEntry open_header_;
  ByteWriter open_entry_;  // Starts with room for the encoded header.
  std::size_t previous_entry_byte_count_ = 0;
  MonotonicTime open_time_;
  bool awaits_more_ = false;
  Duration edge_wait_{};
  Duration first_pass_wait_{};  // Of the last frame.
  bool needs_new_run_ = false;
  EdgeLoss edge_loss_ = EdgeLoss::kNone;
  EdgeLoss unreported_loss_ = context_.state.get_gateways().unreported_loss;
  UnreportedDelay unreported_delay_ = context_.state.get_gateways().unreported_delay;
  Time packet_time_;
  Time time_;
  Time clock_report_time_;
  Duration reported_clock_offset_{};
  std::uint64_t accepted_byte_count_;
  MonotonicTime last_batch_time_;
  BatchIndex last_batch_;  // Proposed.
  // These three include the records that are accepted and not yet stamped.
  std::uint64_t next_sequence_;
  std::uint64_t reload_end_sequence_;
  ConfigVersion config_version_;
  PauseRevision pause_revision_;  // The latest that is in the log or proposed.
};

}  // namespace chainkeeper

// A batch of stamped records, parsed for a function.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "packet/parser.h"
#include "runtime/action.h"
#include "runtime/record.h"
#include "runtime/timer_step.h"

namespace chainkeeper {

struct ParsedRecord {
  // `time` and `sequence` are set for every kind; a tick has the sequence of the next record. For
  // other kinds than packets, `bytes` is the record's body.
  Packet packet;
  RecordKind kind = RecordKind::kTick;
  ParseError parse_error = ParseError::kNone;  // No function sees a malformed packet.
  // Only for kSession: the limit that the earlier functions have set.
  SessionEffect session_effect = SessionEffect::kHandover;
  bool is_resumed : 1 = false;
  bool follows_omission : 1 = false;  // As in Record.
  // These functions see no packet here: all of them, unless the record is a well-formed packet.
  std::uint32_t skipped_stage_mask = 0;
};

// Refers to the bytes that it was read from. The readers throw DecodeError.
class ParsedBatch {
 public:
  // `end_time` is at or after the time of the last record.
  void parse_records(ByteView records, std::uint64_t first_sequence, Time end_time);

  // The same for the output of write_descriptors. The packets then have no bytes or payload.
  void parse_descriptors(ByteView descriptors, std::uint64_t first_sequence, Time end_time);
  void write_descriptors(ByteWriter& writer) const;

  // Appends the actions of the parser stage: a drop for each malformed packet, and the rewrites of
  // each Resumption.
  void write_parser_actions(ByteWriter& writer) const;

  // Makes the packets show the drops and translations of an earlier function.
  void apply_actions(ActionList actions);

  std::span<const ParsedRecord> get_records() const { return {records_.data(), record_count_}; }
  // Returns the configuration of each reload record.
  const std::vector<ConfigVersion>& get_reloaded_versions() const { return reloaded_versions_; }
  // Returns the ascending indexes of the records that are no packets.
  std::span<const std::uint16_t> get_control_indexes() const { return control_indexes_; }
  // Returns the ascending indexes of the packets that start a train, among some of the other
  // records. Each other packet has the flow
  // and the TCP flags, PSH aside, of the previous one in its direction, and payload only if that
  // one has. So it needs the same rows.
  std::span<const std::uint16_t> get_train_indexes() const {
    return {train_indexes_.data(), train_count_};
  }
  std::uint64_t get_next_sequence() const { return next_sequence_; }
  Time get_end_time() const { return end_time_; }

  // It applies until the next call.
  void set_timer_step(std::optional<TimerStep> step) { timer_step_ = step; }
  const std::optional<TimerStep>& get_timer_step() const { return timer_step_; }

 private:
  void start_batch(std::uint64_t first_sequence, Time end_time);
  ParsedRecord& add_record();
  void find_trains();
  void resume_last_record(const Resumption& resumption);
  void stamp_record(ParsedRecord& record, RecordKind kind, Time time, WaitCode wait);

  std::vector<ParsedRecord> records_;  // Never shrinks, so that reuse initializes nothing.
  std::size_t record_count_ = 0;
  std::map<std::size_t, Resumption> resumptions_;  // By record index.
  std::vector<ConfigVersion> reloaded_versions_;
  std::vector<std::uint16_t> control_indexes_;
  std::vector<std::uint16_t> train_indexes_;  // Never shrinks.
  std::size_t train_count_ = 0;
  bool has_malformed_packets_ = false;
  std::uint64_t next_sequence_ = 0;
  Time end_time_;
  std::optional<TimerStep> timer_step_;
};

}  // namespace chainkeeper

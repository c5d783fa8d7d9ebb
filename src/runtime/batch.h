// A batch of stamped records, parsed for a function.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "packet/parser.h"
#include "runtime/action.h"
#include "runtime/record.h"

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
  bool follows_omission : 1 = false;     // As in Record.
  std::uint32_t skipped_stage_mask = 0;  // These functions do not see the packet.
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
  // Returns the index after the last progress record, or 0.
  std::size_t get_progress_end() const { return progress_end_; }
  std::uint64_t get_next_sequence() const { return next_sequence_; }
  Time get_end_time() const { return end_time_; }

 private:
  void start_batch(std::uint64_t first_sequence, Time end_time);
  ParsedRecord& add_record();
  void resume_last_record(const Resumption& resumption);
  void stamp_record(ParsedRecord& record, RecordKind kind, Time time, WaitCode wait);

  std::vector<ParsedRecord> records_;  // Never shrinks, so that reuse initializes nothing.
  std::size_t record_count_ = 0;
  std::map<std::size_t, Resumption> resumptions_;  // By record index.
  std::vector<ConfigVersion> reloaded_versions_;
  std::size_t progress_end_ = 0;
  bool has_malformed_packets_ = false;
  std::uint64_t next_sequence_ = 0;
  Time end_time_;
};

}  // namespace chainkeeper

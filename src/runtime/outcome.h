// Outcomes: the output of a partition. Each record has exactly one.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "runtime/action.h"
#include "runtime/record.h"

namespace chainkeeper {

enum class Verdict : std::uint8_t {
  kForward,  // Also the verdict of every record that is not a packet.
  kDrop,
  kLost,  // Set by the edge: its session expired, or the partition was recovered from a disaster.
};

struct Outcome {
  RecordKind kind = RecordKind::kTick;
  Verdict verdict = Verdict::kForward;
  std::uint8_t drop_stage = 0;
  std::uint8_t drop_reason = 0;
  Time time;
  std::uint64_t sequence = 0;  // A tick has that of the next record.
  ByteView packet;             // The rewritten packet, if it is forwarded.
  ByteView generated;          // The packets that functions created; see visit_generated_packets.
};

struct OutcomeHeader {
  Time time;
  std::uint16_t packet_byte_count = 0;
  std::uint16_t generated_byte_count = 0;
  RecordKind kind = RecordKind::kTick;
  Verdict verdict = Verdict::kForward;
  std::uint8_t drop_stage = 0;
  std::uint8_t drop_reason = 0;
};

inline constexpr std::size_t kGeneratedHeaderBytes = 3;  // The size (2) and the direction (1).

// Reads one outcome, gives it `next_sequence`, and advances that. Throws DecodeError.
inline Outcome read_outcome(ByteReader& reader, std::uint64_t& next_sequence) {
  const auto header = reader.read<OutcomeHeader>();
  Outcome outcome{header.kind,        header.verdict, header.drop_stage,
                  header.drop_reason, header.time,    next_sequence};
  outcome.packet = reader.read_bytes(header.packet_byte_count);
  outcome.generated = reader.read_bytes(header.generated_byte_count);
  next_sequence += header.kind == RecordKind::kTick ? 0 : 1;
  return outcome;
}

// Calls `visit(Direction, ByteView packet)` for each generated packet. Throws DecodeError.
template <typename Visitor>
void visit_generated_packets(const Outcome& outcome, Visitor visit) {
  for (ByteReader reader(outcome.generated); !reader.is_at_end();) {
    const auto byte_count = reader.read<std::uint16_t>();
    const auto direction = reader.read<Direction>();
    visit(direction, reader.read_bytes(byte_count));
  }
}

// Throws DecodeError unless OutcomeWriter can use `actions` for a batch of `record_count` records.
void validate_actions(ActionList actions, std::size_t record_count);

// Applies the actions of all stages to the records of a batch, one record at a time.
class OutcomeWriter {
 public:
  // `stages` has the actions of the parser and then of each function.
  OutcomeWriter(ByteView records, std::span<const ActionList> stages, std::uint64_t first_sequence);

  bool is_at_end() const { return records_.is_at_end(); }
  std::uint64_t get_next_sequence() const { return next_sequence_; }

  // Appends the outcome of the next record and returns true. If that would make `writer` larger
  // than `max_byte_count`, changes nothing and returns false.
  bool write_next(ByteWriter& writer, std::size_t max_byte_count = SIZE_MAX);
  void skip_next();

 private:
  struct StagedAction {
    Action action;
    std::uint8_t stage = 0;
  };

  void write_generated_packet(const StagedAction& staged, const Record& record,
                              ByteWriter& writer) const;
  std::size_t find_actions_end() const;
  void advance(const Record& record, ByteReader rest, std::size_t actions_end);

  ByteReader records_;
  std::vector<ByteView> emitted_bytes_;  // By stage.
  std::vector<StagedAction> actions_;    // In (record, stage) order.
  std::size_t action_index_ = 0;
  std::size_t record_index_ = 0;
  std::uint64_t next_sequence_;
};

}  // namespace chainkeeper

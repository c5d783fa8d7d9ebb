// Outcomes: the output of a partition. Each record has exactly one.
#pragma once

#include <cstdint>
#include <span>

#include <absl/functional/function_ref.h>

#include "runtime/action.h"
#include "runtime/family_change.h"
#include "runtime/payload_waiver.h"
#include "runtime/record.h"

namespace chainkeeper {

enum class Verdict : std::uint8_t {
  kForward,  // Also of a record that is not a packet, unless it had no receiver or that threw.
  kDrop,
  kLost,  // Set by the edge: its session expired, or the partition was recovered from a disaster.
};

// What an edge sends again after a function has refused a packet without its payload.
struct RefusedPacket {
  ByteView bytes;
  Resumption resumption;
};

struct Outcome {
  RecordKind kind = RecordKind::kTick;
  Verdict verdict = Verdict::kForward;
  std::uint8_t drop_stage = 0;
  std::uint8_t drop_reason = 0;
  SessionEffect session_effect = SessionEffect::kHandover;  // Only for RecordKind::kSession.
  Time time;
  std::uint64_t sequence = 0;  // A tick has that of the next record.
  ByteView packet;             // The rewritten packet, if it is forwarded.
  ByteView generated;          // The packets that functions created; see visit_generated_packets.
  const PayloadWaiver* waiver = nullptr;  // Valid as long as the views.
  // A function refused the packet because its payload was omitted. Any other omission has no
  // effect, so a history marks only these records, and the verifier executes the others whole.
  bool is_omission_refused = false;
  bool is_resumed = false;  // The record had a Resumption.
  bool is_held = false;     // It must not leave yet; see EdgeClient::hold_unflushed_packets.
  // NAT64 has changed the size of `packet`. The other two are then from its IPv4 header.
  bool is_nat64 = false;
  bool has_dont_fragment = false;
  std::uint16_t ip_id = 0;
  const RefusedPacket* refused =
      nullptr;  // If that refusal is its only drop. Valid like the views.
  // An outbound packet to a subscriber must pass this partition next, as a kHairpinPacket.
  std::uint32_t reentry_partition = UINT32_MAX;
  WaitCode wait = 0;         // Of the stamped record.
  Duration reported_cost{};  // The sum for all functions; see Context::report_cost.
  // An unaligned PortBitmap, valid like the views; see Context::report_open_ports.
  const std::uint8_t* open_ports = nullptr;
};

// The fixed-size fields of an Outcome, without padding.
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

// Calls `visit(Direction, ByteView packet)` for each generated packet. Throws DecodeError.
template <typename Visitor>
void visit_generated_packets(const Outcome& outcome, Visitor visit) {
  for (ByteReader reader(outcome.generated); !reader.is_at_end();) {
    const auto byte_count = reader.read<std::uint16_t>();
    const auto direction = reader.read<Direction>();
    visit(direction, reader.read_bytes(byte_count));
  }
}

// Throws DecodeError unless merge_actions can use `actions` for a batch of `record_count` records.
void validate_actions(ActionList actions, std::size_t record_count);

// Appends the actions of the records from `first_index`, in (record, stage) order and numbered from
// that record. `stages` has those of the parser and then of each function. It stops at
// `record_count`, or before the record that would make `writer` larger than `max_byte_count`, but
// always takes one record. Returns the index at which it stopped.
std::size_t merge_actions(std::span<const ActionList> stages, std::size_t first_index,
                          std::size_t record_count, ByteWriter& writer,
                          std::size_t max_byte_count = SIZE_MAX);

// Reads the output of merge_actions. It is safe on any bytes.
class MergedActions {
 public:
  explicit MergedActions(ByteView bytes) : bytes_(bytes) {}

  // Applies the next record's actions to its `body` in place, and sets the verdict and the packets
  // of `outcome`, whose kind and sequence must be set. Generated packets, and a packet that NAT64
  // has translated, replace the content of `generated`.
  void apply_next(MutableByteView body, Outcome& outcome, ByteWriter& generated);
  void skip_next();

  // Calls `visit` for the addresses of the next record's host, as Context::add_dependent_hosts
  // defines them. `body` is that packet as it arrived.
  void visit_next_hosts(ByteView body, Direction direction,
                        absl::FunctionRef<void(const IpAddress&)> visit) const;

 private:
  // Calls `visit(Action, ByteView emitted_packet)` for the current record, and returns the rest.
  template <typename Visitor>
  ByteView visit_actions(Visitor visit) const;

  void write_generated_packet(const Action& action, ByteView emitted_packet, const Outcome& outcome,
                              ByteView original, ByteWriter& writer) const;
  void read_waiver(ByteView body, Outcome& outcome);
  void finish_nat64_packet(Outcome& outcome, ByteWriter& generated) const;

  PayloadWaiver waiver_;
  RefusedPacket refused_;
  FamilyChange family_change_;  // Of the current record, if Outcome::is_nat64.
  ByteView bytes_;
  std::size_t record_index_ = 0;
};

// Applies the actions of all stages to the stamped `records` in place, and calls `visit(Outcome)`
// for each. Advances `next_sequence`.
void visit_outcomes(ByteWriter& records, std::span<const ActionList> stages,
                    std::uint64_t& next_sequence, absl::FunctionRef<void(const Outcome&)> visit);

}  // namespace chainkeeper

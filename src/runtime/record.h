// Records: the input of a partition. An edge sends them, and the leader stamps them.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/byte_reader.h"
#include "base/byte_writer.h"
#include "chainkeeper/packet.h"
#include "config/chain_config.h"
#include "packet/family_translation.h"

namespace chainkeeper {

enum class RecordKind : std::uint8_t {
  kOutboundPacket,
  kInboundPacket,
  kHairpinPacket,  // An inbound packet that a subscriber sent.
  kTick,           // Only advances the time; has no body and takes no sequence number.
  kCommand,        // The body is a FunctionId and JSON text.
  kReload,         // The body is a ConfigVersion or a ConditionalReload.
  kRelease,        // The body is a subscriber's host key, an IpAddress.
  kCaptureEnd,     // Follows the last packet of `chainkeeper run`; has no body.
  kSession,        // The body is a SessionReport.
  kProgress,       // The body is a Progress. Only a leader creates it. It takes no sequence number.
  kRecovery,       // The body is a RecoveryScope. Only a leader creates it.
  kLoss,           // The body is an array of LostReplies, from a gateway. Added in protocol 8.
};

// A packet of this size and the frame's header fit one UDP datagram.
inline constexpr std::size_t kMaxPacketBytes = 65'360;
inline constexpr std::size_t kMaxBatchRecordCount = 8192;

constexpr bool is_packet(RecordKind kind) { return kind <= RecordKind::kHairpinPacket; }

constexpr bool takes_sequence(RecordKind kind) {
  return kind != RecordKind::kTick && kind != RecordKind::kProgress;
}

// Returns true for the records of operators, as opposed to traffic and the time of a capture.
constexpr bool is_command(RecordKind kind) {
  return kind > RecordKind::kTick && kind != RecordKind::kCaptureEnd &&
         kind != RecordKind::kProgress && kind != RecordKind::kLoss;
}

// With a live clock, an edge gives these the time of their arrival.
constexpr bool has_arrival_time(RecordKind kind) {
  return is_packet(kind) || kind == RecordKind::kLoss;
}

constexpr Direction get_direction(RecordKind kind) {
  return kind == RecordKind::kOutboundPacket ? Direction::kOutbound : Direction::kInbound;
}

constexpr RecordKind get_record_kind(Direction direction) {
  return direction == Direction::kOutbound ? RecordKind::kOutboundPacket
                                           : RecordKind::kInboundPacket;
}

// How long a packet waited for its stamp: the number of whole milliseconds of the clock that lie
// between its arrival and its stamp. So the rounding never reorders two arrivals.
using WaitCode = std::uint16_t;

constexpr Time get_arrival_time(Time stamp_time, WaitCode wait) {
  using std::chrono::milliseconds;
  return wait == 0 ? stamp_time : std::chrono::ceil<milliseconds>(stamp_time) - milliseconds{wait};
}

constexpr WaitCode get_wait_code(Time stamp_time, Time arrival_time) {
  using std::chrono::milliseconds;
  const auto wait = std::chrono::ceil<milliseconds>(stamp_time) - arrival_time;
  return std::clamp<std::int64_t>(wait / milliseconds{1}, 0, UINT16_MAX);
}

struct Record {
  RecordKind kind = RecordKind::kTick;
  Time time;
  ByteView body;
  bool is_payload_omitted = false;  // Only the headers at the start of `body` count.
  bool is_resumed = false;          // `body` is a packet and a Resumption.
  // An earlier packet of its flow may have been refused. A function that would refuse this one
  // without its payload refuses it too, so that the flow returns in order.
  bool follows_omission = false;
  WaitCode wait = 0;
  bool is_replayed = false;  // As in Packet.
};

// Follows a packet that is sent again whole, because a function has refused it without its payload.
// The earlier functions have counted it, so it skips them and keeps their rewrites. It does not
// name the refusing function, which a reload can remove or replace in between.
struct Resumption {
  std::uint32_t skipped_stage_mask = 0;  // See get_stage_bit.
  std::uint32_t address = 0;
  std::uint32_t ip_id = 0;
  std::uint16_t port = 0;
  std::uint8_t tcp_edit_mask = 0;
  std::uint8_t is_translated : 1 = 0;
  std::uint8_t has_ip_id : 7 = 0;  // Fills the byte, so that there is no padding.
  Ipv6Addresses ipv6_addresses;    // With NAT64; otherwise the prefix has length 0.
  std::array<std::uint8_t, 3> reserved{};
};

// Encoded as the time (8 bytes), the body size (2), the wait (2), the kind (1) and the body.
inline constexpr std::size_t kRecordHeaderBytes = 13;
inline constexpr std::uint8_t kPayloadOmittedFlag = 0x80;   // In the kind of a packet.
inline constexpr std::uint8_t kResumedFlag = 0x40;          // Likewise.
inline constexpr std::uint8_t kFollowsOmissionFlag = 0x20;  // Likewise.
inline constexpr std::uint8_t kReplayedFlag = 0x10;         // Likewise.

inline void set_record_time(std::uint8_t* record, Time time) { store_unaligned(record, time); }

// For the record whose body starts at `body`.
inline void set_record_wait(std::uint8_t* body, WaitCode wait) { store_unaligned(body - 3, wait); }

// Returns the uninitialized body that follows the header.
inline MutableByteView write_record_header(std::uint8_t* output, RecordKind kind, Time time,
                                           std::size_t body_byte_count) {
  set_record_time(output, time);
  store_unaligned(output + 8, static_cast<std::uint16_t>(body_byte_count));
  store_unaligned(output + 10, WaitCode{});
  store_unaligned(output + 12, kind);
  return {output + kRecordHeaderBytes, body_byte_count};
}

// Appends a record and returns its uninitialized body.
inline MutableByteView append_record(ByteWriter& writer, RecordKind kind, Time time,
                                     std::size_t body_byte_count) {
  return write_record_header(writer.extend(kRecordHeaderBytes + body_byte_count), kind, time,
                             body_byte_count);
}

// Marks the packet record whose body starts at `body`, and sets its size to that of `body`.
inline void mark_payload_omitted(MutableByteView body) {
  std::uint8_t* record = body.data() - kRecordHeaderBytes;
  store_unaligned(record + 8, static_cast<std::uint16_t>(body.size()));
  record[12] |= kPayloadOmittedFlag;
}

// Marks the packet record whose body starts at `body`.
inline void mark_resumed(MutableByteView body) { *(body.data() - 1) |= kResumedFlag; }
inline void mark_replayed(MutableByteView body) { *(body.data() - 1) |= kReplayedFlag; }
inline void mark_follows_omission(MutableByteView body) {
  *(body.data() - 1) |= kFollowsOmissionFlag;
}

inline void write_record(ByteWriter& writer, const Record& record) {
  const MutableByteView body = append_record(writer, record.kind, record.time, record.body.size());
  if (!body.empty()) std::memcpy(body.data(), record.body.data(), body.size());
  set_record_wait(body.data(), record.wait);
  if (record.is_payload_omitted) mark_payload_omitted(body);
  if (record.is_resumed) mark_resumed(body);
  if (record.follows_omission) mark_follows_omission(body);
  if (record.is_replayed) mark_replayed(body);
}

// Throws DecodeError unless `kind` is known and `body` fits it.
void check_record(RecordKind kind, ByteView body);

// Throws DecodeError.
inline Record read_record(ByteReader& reader) {
  const std::uint8_t* header = reader.read_bytes(kRecordHeaderBytes).data();
  constexpr std::uint8_t kFlagMask =
      kPayloadOmittedFlag | kResumedFlag | kFollowsOmissionFlag | kReplayedFlag;
  const Record record{static_cast<RecordKind>(header[12] & ~kFlagMask),
                      load_unaligned<Time>(header),
                      reader.read_bytes(load_unaligned<std::uint16_t>(header + 8)),
                      (header[12] & kPayloadOmittedFlag) != 0,
                      (header[12] & kResumedFlag) != 0,
                      (header[12] & kFollowsOmissionFlag) != 0,
                      load_unaligned<WaitCode>(header + 10),
                      (header[12] & kReplayedFlag) != 0};
  if (!is_packet(record.kind) || record.body.size() > kMaxPacketBytes) [[unlikely]] {
    check_record(static_cast<RecordKind>(header[12]), record.body);
  }
  return record;
}

// Throws DecodeError.
inline std::size_t count_records(ByteView records) {
  std::size_t count = 0;
  for (ByteReader reader(records); !reader.is_at_end(); ++count) read_record(reader);
  return count;
}

std::vector<std::uint8_t> make_command_body(FunctionId function_id, std::string_view json,
                                            std::string_view audit_json = {});

// The parts of a command's body after its FunctionId. A NUL byte separates them.
struct CommandTexts {
  std::string_view command;  // Empty if the function only records `audit`.
  // The fields of an `audit` record at the command's stamp, or empty. The outcome of such a command
  // also has its events, as generated packets, as far as they fit.
  std::string_view audit;
};

CommandTexts split_command_body(ByteView body);

// Throws DecodeError.
SessionReport decode_session_report(ByteView body);

// A reload that takes effect only if its sender had seen every earlier reload of the partition, and
// the leader has its bundle. Otherwise the leader stamps it with the current version. A delayed
// record of a former controller could else name a version that no instance can load any more.
struct ConditionalReload {
  ConfigVersion version{};
  std::uint64_t observed_sequence = 0;  // The sender knows the records before this one.
  std::uint64_t spec_revision = 0;      // A leader that knows a later one refuses the reload.
  // Of `version`. The leader stamps it only if it differs from the partition's chain. The reload is
  // then the last record of the old chain, and of its batch.
  std::optional<Chain> chain;
};

inline ConfigVersion get_reload_version(ByteView body) {
  return load_unaligned<ConfigVersion>(body.data());
}

// Returns the chain that follows a stamped reload, if that changes it. Throws DecodeError.
std::optional<Chain> find_next_chain(ByteView body);

}  // namespace chainkeeper

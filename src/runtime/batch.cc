#include "runtime/batch.h"

#include <array>
#include <limits>
#include <utility>

#include "chainkeeper/tcp_edit.h"
#include "packet/descriptor.h"
#include "runtime/nat64_action.h"

namespace chainkeeper {
namespace {

// A record's descriptor starts with a byte that holds its kind and these flags. The time follows
// as 8 bytes, as a 4-byte increment, or not at all if it is that of the previous record. With
// kHasWait, a WaitCode follows instead, then a byte with the flags of the time, and then the time.
constexpr std::uint8_t kKindMask = 0x0f;
constexpr std::uint8_t kHasFullTime = 0x10;
constexpr std::uint8_t kHasTimeIncrement = 0x20;
constexpr std::uint8_t kHasWait = kHasFullTime | kHasTimeIncrement;  // Else it is unchanged.
constexpr std::uint8_t kIsMalformed = 0x40;
constexpr std::uint8_t kHasResumption = 0x80;  // It follows the packet's descriptor.

constexpr std::uint32_t kAllStagesMask = std::numeric_limits<std::uint32_t>::max();

// `address` is IPv4 unless the packet is inbound.
void translate_packet(Packet& packet, const IpAddress& address, std::uint16_t port) {
  if (packet.is_outbound()) {
    packet.is_translated = true;
    packet.public_address = address.to_ipv4();
    packet.public_port = packet.has_ports ? port : 0;
    return;
  }
  if (!packet.is_translated) {
    packet.is_translated = true;
    packet.public_address = packet.flow.local_address.to_ipv4();
    packet.public_port = packet.flow.local_port;
  }
  packet.flow.local_address = address;
  if (packet.has_ports) packet.flow.local_port = port;
}

void edit_segment(Packet& packet, unsigned edit_mask, std::uint16_t prefix_byte_count) {
  if (has_tcp_edit(edit_mask, TcpEdit::kClearUrgent)) packet.tcp_flags &= ~kTcpUrg;
  if (!has_tcp_edit(edit_mask, TcpEdit::kRemoveData)) return;
  if (prefix_byte_count != 0 && prefix_byte_count <= packet.payload_byte_count) {
    packet.tcp_sequence += prefix_byte_count;
    packet.ip_byte_count -= prefix_byte_count;
    packet.payload_byte_count -= prefix_byte_count;
    packet.payload =
        packet.payload.subspan(std::min<std::size_t>(prefix_byte_count, packet.payload.size()));
    return;
  }
  packet.tcp_flags &= ~kTcpFin;
  packet.ip_byte_count -= std::exchange(packet.payload_byte_count, 0);
  packet.payload = packet.payload.first(0);
}

// Calls `add(Action)` for each rewrite of `resumption`.
template <typename Add>
void visit_resumed_actions(const Resumption& resumption, std::uint16_t record_index,
                           const Packet& packet, Add add) {
  const std::uint8_t prefix_length = resumption.ipv6_addresses.prefix.length;
  if (prefix_length == 0) {
    if (resumption.is_translated != 0 && packet.is_ipv4()) {
      add({record_index, ActionKind::kTranslate, 0, resumption.address, resumption.port});
    }
  } else if (packet.is_outbound()) {
    add({record_index, ActionKind::kTranslateToIpv4, prefix_length, resumption.address,
         resumption.port});
  } else {
    Ipv6ActionCodec::encode(record_index, resumption.ipv6_addresses, resumption.port, add);
  }
  if (resumption.has_ip_id != 0) add({record_index, ActionKind::kSetIpId, 0, resumption.ip_id});
  if (resumption.tcp_edit_mask != 0) {
    add({record_index, ActionKind::kEditTcp, 0, resumption.tcp_edit_mask});
  }
}

[[gnu::always_inline]] inline void apply_action(const Action& action, ParsedRecord& record,
                                                Ipv6ActionCodec& codec) {
  Packet& packet = record.packet;
  if (action.kind == ActionKind::kTranslate) [[likely]] {
    translate_packet(packet, IpAddress::from_ipv4(action.address), action.port);
  } else if (action.kind == ActionKind::kDrop) {
    const bool is_unreachable = action.port == static_cast<std::uint16_t>(DropState::kUnreachable);
    packet.drop_state = is_unreachable ? DropState::kUnreachable : DropState::kRefused;
  } else if (action.kind == ActionKind::kAddressPart) {
    codec.add_part(action);
  } else if (action.kind == ActionKind::kTranslateToIpv6) {
    translate_packet(packet, codec.take_addresses(action).local_address, action.port);
  } else if (action.kind == ActionKind::kTranslateToIpv4) {
    convert_to_ipv4(packet, action.code);
    if (action.address != 0) {
      translate_packet(packet, IpAddress::from_ipv4(action.address), action.port);
    }
  } else if (action.kind == ActionKind::kSetIpId) {
    packet.ip_id = action.address;
  } else if (action.kind == ActionKind::kSetQuotedIpId) {
    packet.quoted_ip_id = action.port;
  } else if (action.kind == ActionKind::kEditTcp) {
    edit_segment(packet, action.address, action.port);
  } else if (action.kind == ActionKind::kLimitSession) {
    record.session_effect = static_cast<SessionEffect>(action.code);
  } else if (action.kind == ActionKind::kRefuseOmission) {
    record.skipped_stage_mask = kAllStagesMask;
  }
}

}  // namespace

void ParsedBatch::start_batch(std::uint64_t first_sequence, Time end_time) {
  record_count_ = 0;
  control_indexes_.clear();
  reloaded_versions_.clear();
  resumptions_.clear();
  has_malformed_packets_ = false;
  next_sequence_ = first_sequence;
  end_time_ = end_time;
}

[[gnu::always_inline]] inline ParsedRecord& ParsedBatch::add_record() {
  if (record_count_ == records_.size()) [[unlikely]] {
    if (record_count_ == kMaxBatchRecordCount) {
      throw DecodeError(fmt::format("batch has more than {} records", kMaxBatchRecordCount));
    }
    records_.emplace_back();
  }
  ParsedRecord& record = records_[record_count_++];
  // The records of an earlier batch have usually left the cache. The address need not exist.
  const std::uintptr_t later = reinterpret_cast<std::uintptr_t>(&record) + 8 * sizeof(ParsedRecord);
  for (std::size_t offset = 0; offset < sizeof(ParsedRecord); offset += 64) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(later + offset), /*rw=*/1);
  }
  record.parse_error = ParseError::kNone;
  record.is_resumed = false;
  record.follows_omission = false;
  record.skipped_stage_mask = 0;
  return record;
}

void ParsedBatch::resume_last_record(const Resumption& resumption) {
  ParsedRecord& record = records_[record_count_ - 1];
  if (record.parse_error != ParseError::kNone) return;
  resumptions_[record_count_ - 1] = resumption;
  record.is_resumed = true;
  record.skipped_stage_mask = resumption.skipped_stage_mask;
  Ipv6ActionCodec codec;
  visit_resumed_actions(resumption, /*record_index=*/0, record.packet,
                        [&](const Action& action) { apply_action(action, record, codec); });
}

inline void ParsedBatch::stamp_record(ParsedRecord& record, RecordKind kind, Time time,
                                      WaitCode wait) {
  record.kind = kind;
  record.packet.time = time;
  record.packet.arrival_time = get_arrival_time(time, wait);
  record.packet.sequence = next_sequence_;
  // An unconditional write of a flag would wait for the parser's stores, since it reads them.
  if (kind == RecordKind::kHairpinPacket) record.packet.is_hairpin = true;
  next_sequence_ += takes_sequence(kind) ? 1 : 0;
  if (is_packet(kind) && record.parse_error == ParseError::kNone) [[likely]]
    return;
  record.skipped_stage_mask = kAllStagesMask;
  has_malformed_packets_ |= is_packet(kind);
  if (is_packet(kind)) return;
  record.session_effect = SessionEffect::kHandover;
  control_indexes_.push_back(record_count_ - 1);
  if (kind == RecordKind::kReload) {
    reloaded_versions_.push_back(get_reload_version(record.packet.bytes));
  }
}

// It has no branch, which would be unpredictable. It is a pass of its own, since it loads whole
// words, which would stall just after the parser's narrower stores.
void ParsedBatch::find_trains() {
  static constexpr Packet kNoPacket{.flow = {.reserved = {1}}};
  std::array previous_packets{&kNoPacket, &kNoPacket};  // By direction.
  train_indexes_.resize(records_.size());
  std::size_t count = 0;
  std::uint16_t index = 0;
  for (const ParsedRecord& record : get_records()) {
    const Packet& packet = record.packet;
    const Packet& previous =
        *std::exchange(previous_packets[packet.is_outbound() ? 0 : 1], &packet);
    std::uint64_t difference = (packet.tcp_flags ^ previous.tcp_flags) & ~kTcpPsh;
    difference |= static_cast<unsigned>(packet.payload.empty() < previous.payload.empty());
    for (std::size_t offset = 0; offset < sizeof(FlowKey); offset += sizeof(std::uint64_t)) {
      difference |= load_unaligned<std::uint64_t>(&get_bytes(packet.flow)[offset]) ^
                    load_unaligned<std::uint64_t>(&get_bytes(previous.flow)[offset]);
    }
    train_indexes_[count] = index++;
    count += difference != 0 ? 1 : 0;
  }
  train_count_ = count;
}

void ParsedBatch::parse_records(ByteView records, std::uint64_t first_sequence, Time end_time) {
  start_batch(first_sequence, end_time);
  for (ByteReader reader(records); !reader.is_at_end();) {
    const Record input = read_record(reader);
    ParsedRecord& record = add_record();
    if (is_packet(input.kind)) {
      const Direction direction = get_direction(input.kind);
      record.parse_error = input.is_payload_omitted
                               ? parse_headers(input.body, direction, record.packet)
                               : parse_packet(input.body, direction, record.packet);
      record.follows_omission = input.follows_omission;
      if (input.is_replayed) record.packet.is_replayed = true;
      if (input.is_resumed && !input.is_payload_omitted && input.body.size() >= sizeof(Resumption))
          [[unlikely]] {
        resume_last_record(load_unaligned<Resumption>(input.body.last(sizeof(Resumption)).data()));
      }
    } else {
      record.packet.bytes = input.body;
    }
    stamp_record(record, input.kind, input.time, input.wait);
  }
  find_trains();
}

void ParsedBatch::parse_descriptors(ByteView descriptors, std::uint64_t first_sequence,
                                    Time end_time) {
  start_batch(first_sequence, end_time);
  std::uint64_t nanoseconds = 0;
  WaitCode wait = 0;
  for (ByteReader reader(descriptors); !reader.is_at_end();) {
    const auto flags = reader.read<std::uint8_t>();
    const auto kind = static_cast<RecordKind>(flags & kKindMask);
    std::uint8_t time_flags = flags & kHasWait;
    if (time_flags == kHasWait) {
      wait = reader.read<WaitCode>();
      time_flags = reader.read<std::uint8_t>();
    }
    if (time_flags == kHasTimeIncrement) nanoseconds += reader.read<std::uint32_t>();
    if (time_flags == kHasFullTime) nanoseconds = reader.read<std::uint64_t>();
    ParsedRecord& record = add_record();
    if (!is_packet(kind)) {
      record.packet.bytes = reader.read_bytes(reader.read<std::uint16_t>());
      check_record(kind, record.packet.bytes);
    } else if ((flags & kIsMalformed) != 0) {
      record.parse_error = ParseError::kBadIpVersion;  // Functions need no exact reason.
    } else {
      decode_descriptor(reader, record.packet);
      if ((flags & kHasResumption) != 0) resume_last_record(reader.read<Resumption>());
    }
    stamp_record(record, kind, Time{Duration{nanoseconds & detail::kDeadlineMask}}, wait);
  }
  find_trains();
}

void ParsedBatch::write_descriptors(ByteWriter& writer) const {
  Time previous_time;
  Time previous_arrival_time;
  WaitCode wait = 0;
  for (const ParsedRecord& record : get_records()) {
    const auto increment = static_cast<std::uint64_t>((record.packet.time - previous_time).count());
    previous_time = record.packet.time;
    const bool is_malformed = record.parse_error != ParseError::kNone;
    const std::uint8_t flags = static_cast<std::uint8_t>(record.kind) |
                               (is_malformed ? kIsMalformed : 0) |
                               (record.is_resumed ? kHasResumption : 0);
    const std::uint8_t time_flags = increment == 0 ? 0
                                    : increment <= std::numeric_limits<std::uint32_t>::max()
                                        ? kHasTimeIncrement
                                        : kHasFullTime;
    const Time arrival_time = record.packet.arrival_time;
    const WaitCode previous_wait = wait;
    if (std::exchange(previous_arrival_time, arrival_time) != arrival_time || increment != 0)
      wait =
          arrival_time == record.packet.time ? 0 : get_wait_code(record.packet.time, arrival_time);
    if (wait == previous_wait) {
      writer.write<std::uint8_t>(flags | time_flags);
    } else {
      writer.write<std::uint8_t>(flags | kHasWait);
      writer.write(wait);
      writer.write(time_flags);
    }
    if (time_flags == kHasTimeIncrement) writer.write(static_cast<std::uint32_t>(increment));
    if (time_flags == kHasFullTime) writer.write(record.packet.time);
    if (!is_packet(record.kind)) {
      writer.write(static_cast<std::uint16_t>(record.packet.bytes.size()));
      writer.write_bytes(record.packet.bytes);
    } else if (record.is_resumed) [[unlikely]] {
      Packet untranslated;
      parse_packet(record.packet.bytes, record.packet.direction, untranslated);
      untranslated.is_replayed = record.packet.is_replayed;
      encode_descriptor(untranslated, writer);
      writer.write(resumptions_.at(&record - records_.data()));
    } else if (!is_malformed) {
      encode_descriptor(record.packet, writer);
    }
  }
}

void ParsedBatch::write_parser_actions(ByteWriter& writer) const {
  if (!has_malformed_packets_ && resumptions_.empty()) return;
  for (std::size_t index = 0; index < record_count_; ++index) {
    const ParsedRecord& record = records_[index];
    const auto record_index = static_cast<std::uint16_t>(index);
    if (record.parse_error != ParseError::kNone) {
      writer.write(
          Action{record_index, ActionKind::kDrop, static_cast<std::uint8_t>(record.parse_error)});
    }
    if (!record.is_resumed) continue;
    writer.write(Action{record_index, ActionKind::kResume});
    visit_resumed_actions(resumptions_.at(index), record_index, record.packet,
                          [&](const Action& action) { writer.write(action); });
  }
}

void ParsedBatch::apply_actions(ActionList actions) {
  Ipv6ActionCodec codec;
  for (std::size_t index = 0; index < actions.size(); ++index) {
    const Action action = actions[index];
    if (action.record_index >= record_count_) [[unlikely]] {
      throw DecodeError(
          fmt::format("action names record {} of {}", action.record_index, record_count_));
    }
    apply_action(action, records_[action.record_index], codec);
  }
}

}  // namespace chainkeeper

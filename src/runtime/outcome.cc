#include "runtime/outcome.h"

#include <algorithm>
#include <array>

#include "packet/headers.h"
#include "packet/parser.h"
#include "packet/rewrite.h"

namespace chainkeeper {
namespace {

void set_drop(Outcome& outcome, std::uint8_t stage, std::uint8_t reason) {
  outcome.verdict = Verdict::kDrop;
  outcome.drop_stage = stage;
  outcome.drop_reason = reason;
}

// `stages` starts with the parser, which has no bit.
std::uint32_t get_function_mask(std::span<const ActionList> stages) {
  std::uint32_t mask = 0;
  for (const ActionList& actions : stages) {
    if (actions.stage != kParserStage) mask |= get_stage_bit(actions.stage);
  }
  return mask;
}

}  // namespace

void validate_actions(ActionList actions, std::size_t record_count) {
  std::size_t previous_index = 0;
  std::size_t record_byte_count = 0;
  for (std::size_t index = 0; index < actions.size(); ++index) {
    const Action action = actions[index];
    if (action.record_index != previous_index) record_byte_count = 0;
    record_byte_count += sizeof(Action) + (has_emitted_bytes(action.kind) ? action.port : 0);
    if (action.record_index < previous_index || action.record_index >= record_count ||
        record_byte_count > kMaxRecordActionBytes ||
        (has_emitted_bytes(action.kind) &&
         std::size_t{action.address} + action.port > actions.emitted_bytes.size())) [[unlikely]] {
      throw DecodeError(fmt::format("action {} for record {} of {} is invalid", index,
                                    action.record_index, record_count));
    }
    previous_index = action.record_index;
  }
}

std::size_t merge_actions(std::span<const ActionList> stages, std::size_t first_index,
                          std::size_t record_count, ByteWriter& writer,
                          std::size_t max_byte_count) {
  // Only the stages that have actions left. Usually just the NAT has many.
  struct Cursor {
    std::size_t stage = 0;
    std::size_t action_index = 0;
    std::size_t record_index = 0;  // Of that action; `record_count` after the last.
  };
  const auto make_cursor = [&](std::size_t stage, std::size_t index) {
    const ActionList& actions = stages[stage];
    return Cursor{stage, index,
                  index < actions.size() ? actions[index].record_index : record_count};
  };
  std::array<Cursor, kMaxFunctionCount + 1> cursors;
  std::size_t cursor_count = 0;
  std::size_t record_index = record_count;
  for (std::size_t stage = 0; stage < stages.size(); ++stage) {
    const Cursor cursor = make_cursor(stage, stages[stage].count_before(first_index));
    if (cursor.record_index < record_count) cursors[cursor_count++] = cursor;
    record_index = std::min(record_index, cursor.record_index);
  }
  while (record_index < record_count) {
    const std::size_t offset = writer.size();
    std::size_t next_index = record_count;
    for (Cursor& cursor : std::span(cursors).first(cursor_count)) {
      while (cursor.record_index == record_index) {
        const ActionList& actions = stages[cursor.stage];
        Action action = actions[cursor.action_index];
        action.record_index -= first_index;
        action.stage = actions.stage;
        if (action.kind == ActionKind::kRefuseOmission) [[unlikely]] {
          action.address = get_function_mask(stages.first(cursor.stage));
        }
        writer.write(action);
        if (has_emitted_bytes(action.kind)) [[unlikely]] {
          writer.write_bytes(actions.emitted_bytes.subspan(action.address, action.port));
        }
        cursor = make_cursor(cursor.stage, cursor.action_index + 1);
      }
      next_index = std::min(next_index, cursor.record_index);
    }
    if (writer.size() > max_byte_count) {
      if (record_index == first_index) return first_index + 1;
      writer.truncate(offset);
      return record_index;
    }
    record_index = next_index;
  }
  return record_count;
}

template <typename Visitor>
ByteView MergedActions::visit_actions(Visitor visit) const {
  ByteView rest = bytes_;
  while (rest.size() >= sizeof(Action)) {
    const auto action = load_unaligned<Action>(rest.data());
    if (action.record_index != record_index_) break;
    rest = rest.subspan(sizeof(Action));
    const std::size_t byte_count =
        has_emitted_bytes(action.kind) ? std::min<std::size_t>(action.port, rest.size()) : 0;
    visit(action, rest.first(byte_count));
    rest = rest.subspan(byte_count);
  }
  return rest;
}

void MergedActions::write_generated_packet(const Action& action, ByteView emitted_packet,
                                           const Outcome& outcome, ByteView original,
                                           ByteWriter& writer) const {
  const std::size_t offset = writer.size();
  writer.extend(kGeneratedHeaderBytes);
  const Direction direction = action.kind == ActionKind::kEmit
                                  ? static_cast<Direction>(action.code)
                                  : get_opposite(get_direction(outcome.kind));
  const bool needs_ipv6 = outcome.is_nat64 && direction == Direction::kInbound;
  if (action.kind == ActionKind::kEmit) {
    if (needs_ipv6 && ipv4::get_header_byte_count(emitted_packet) != 0) {
      family_change_.make_ipv6_packet(emitted_packet, writer);
    } else {
      writer.write_bytes(emitted_packet);
    }
  } else if (needs_ipv6) {
    family_change_.write_icmp_error(original, action, writer);
  } else if (ipv4::get_header_byte_count(original) != 0) {
    build_icmp_error(original, action.code, action.port, action.address, writer);
  }
  const std::size_t byte_count = writer.size() - offset - kGeneratedHeaderBytes;
  if (byte_count == 0) return writer.truncate(offset);
  store_unaligned(writer.data() + offset, static_cast<std::uint16_t>(byte_count));
  store_unaligned(writer.data() + offset + 2, direction);
}

// An ICMP error quotes the original packet, so the rewrites come last.
void MergedActions::apply_next(MutableByteView body, Outcome& outcome, ByteWriter& generated) {
  generated.clear();
  bool has_waiver = false;
  bool lacks_receiver = outcome.kind == RecordKind::kCommand;
  const ByteView rest = visit_actions([&](const Action& action, ByteView emitted_packet) {
    if (action.kind == ActionKind::kTranslate) return;
    if (action.kind == ActionKind::kDrop && outcome.verdict == Verdict::kForward) {
      set_drop(outcome, action.stage, action.code);
    } else if (is_family_action(action.kind)) {
      outcome.is_nat64 = true;
      family_change_.add_action(action, body);
    } else if (action.kind >= ActionKind::kWaivePayload) [[unlikely]] {
      has_waiver = true;
    } else if (action.kind >= ActionKind::kIcmpError) [[unlikely]] {
      write_generated_packet(action, emitted_packet, outcome, body, generated);
    } else if (action.kind == ActionKind::kReportCost) [[unlikely]] {
      outcome.reported_cost += Duration{action.address};
    } else if (action.kind == ActionKind::kReportOpenPorts) [[unlikely]] {
      if (emitted_packet.size() == sizeof(PortBitmap)) outcome.open_ports = emitted_packet.data();
    } else if (action.kind == ActionKind::kLimitSession) [[unlikely]] {
      outcome.session_effect = static_cast<SessionEffect>(action.code);
    } else if (action.kind == ActionKind::kResume) [[unlikely]] {
      outcome.is_resumed = true;
    } else if (action.kind == ActionKind::kReenter) [[unlikely]] {
      outcome.reentry_partition = action.address;
    } else if (action.kind == ActionKind::kAcceptCommand) [[unlikely]] {
      lacks_receiver = false;
    }
  });
  if (lacks_receiver && outcome.verdict == Verdict::kForward) [[unlikely]] {
    set_drop(outcome, kParserStage, kAbsentFunctionReason);
  }
  outcome.generated = generated.get_view();
  if (has_waiver) [[unlikely]] {
    read_waiver(body, outcome);
  }
  if (is_packet(outcome.kind) && outcome.verdict == Verdict::kForward) {
    MutableByteView packet = body.first(trim_to_ip_length(body).size());
    visit_actions([&](const Action& action, ByteView /*emitted_packet*/) {
      if (action.kind == ActionKind::kTranslate) {
        rewrite_local_endpoint(packet, get_direction(outcome.kind), action.address, action.port);
      } else if (action.kind == ActionKind::kSetIpId) {
        rewrite_ip_id(packet, action.address);
      } else if (action.kind == ActionKind::kSetQuotedIpId) {
        rewrite_quoted_ip_id(packet, action.port);
      } else if (action.kind == ActionKind::kEditTcp) {
        packet = rewrite_tcp_segment(packet, action.address, action.port);
      } else if (action.kind == ActionKind::kClampMss) {
        rewrite_tcp_mss(packet, action.port);
      } else if (action.kind == ActionKind::kTranslateToIpv4 &&
                 outcome.kind == RecordKind::kOutboundPacket) {
        packet = FamilyChange::make_ipv4_packet(body, action, outcome.sequence, generated);
      } else if (action.kind == ActionKind::kTranslateToIpv6) {
        rewrite_local_endpoint(packet, Direction::kInbound, /*address=*/0, action.port);
      }
    });
    outcome.packet = packet;
    if (outcome.is_nat64) finish_nat64_packet(outcome, generated);
  }
  bytes_ = rest;
  ++record_index_;
}

// `outcome.packet` is the IPv4 form, or empty if it has none.
void MergedActions::finish_nat64_packet(Outcome& outcome, ByteWriter& generated) const {
  if (ipv4::get_header_byte_count(outcome.packet) != 0) {
    outcome.ip_id = load_big_endian16(&outcome.packet[ipv4::kIdOffset]);
    outcome.has_dont_fragment =
        (load_big_endian16(&outcome.packet[ipv4::kFragmentOffset]) & ipv4::kDontFragment) != 0;
  }
  if (outcome.kind != RecordKind::kOutboundPacket) {
    outcome.packet = family_change_.make_ipv6_packet(outcome.packet, generated);
  }
  if (outcome.packet.empty()) set_drop(outcome, kParserStage, kUntranslatableReason);
  outcome.generated = generated.get_view().first(outcome.generated.size());
}

void MergedActions::read_waiver(ByteView body, Outcome& outcome) {
  Packet packet;
  const Direction direction = get_direction(outcome.kind);
  // A refused packet may have no payload; see Record::follows_omission.
  if (parse_headers(body, direction, packet) != ParseError::kNone)
    parse_packet(body, direction, packet);
  const IpAddress remote_address =
      outcome.is_nat64 ? family_change_.translate_remote_address(packet.flow.remote_address)
                       : packet.flow.remote_address;
  waiver_ = {packet.flow, packet.flow.local_address, remote_address, packet.tcp_sequence,
             packet.direction};
  refused_ = {trim_to_ip_length(body), {}};
  Resumption& resumption = refused_.resumption;
  if (outcome.is_nat64) resumption.ipv6_addresses = family_change_.get_addresses();
  visit_actions([&](const Action& action, ByteView /*emitted_packet*/) {
    if (action.kind == ActionKind::kTranslate || action.kind == ActionKind::kTranslateToIpv4 ||
        action.kind == ActionKind::kTranslateToIpv6) {
      waiver_.translated_address = action.kind == ActionKind::kTranslateToIpv6
                                       ? resumption.ipv6_addresses.local_address
                                       : IpAddress::from_ipv4(action.address);
      resumption.address = action.address;
      resumption.port = action.port;
      resumption.is_translated = 1;
    } else if (action.kind == ActionKind::kSetIpId) {
      resumption.ip_id = action.address;
      resumption.has_ip_id = 1;
    } else if (action.kind == ActionKind::kEditTcp) {
      resumption.tcp_edit_mask |= action.address;
    } else if (action.kind == ActionKind::kRefuseOmission) {
      waiver_.lifetime = Duration::zero();
      resumption.skipped_stage_mask = action.address;
      outcome.is_omission_refused = true;
    } else if (action.kind == ActionKind::kWaivePayload) {
      waiver_.stage_mask |= get_stage_bit(action.stage);
      waiver_.lifetime =
          std::min<Duration>(waiver_.lifetime, std::chrono::milliseconds(action.address));
    }
  });
  outcome.waiver = &waiver_;
  // A function that sees dropped packets may also refuse one that an earlier function has dropped.
  if (outcome.is_omission_refused && outcome.drop_reason == kPayloadOmittedReason &&
      refused_.bytes.size() + sizeof(Resumption) <= kMaxPacketBytes) {
    outcome.refused = &refused_;
  }
}

void MergedActions::visit_next_hosts(ByteView body, Direction direction,
                                     absl::FunctionRef<void(const IpAddress&)> visit) const {
  if (const std::optional<IpAddress> address = read_local_address(body, direction)) visit(*address);
  if (direction == Direction::kOutbound) return;
  Ipv6ActionCodec codec;
  visit_actions([&](const Action& action, ByteView /*emitted_packet*/) {
    if (action.kind == ActionKind::kTranslate) {
      visit(IpAddress::from_ipv4(action.address));
    } else if (action.kind == ActionKind::kAddressPart) {
      codec.add_part(action);
    } else if (action.kind == ActionKind::kTranslateToIpv6) {
      visit(codec.take_addresses(action).local_address);
    }
  });
}

void MergedActions::skip_next() {
  bytes_ = visit_actions([](const Action& /*action*/, ByteView /*emitted_packet*/) {});
  ++record_index_;
}

void visit_outcomes(ByteWriter& records, std::span<const ActionList> stages,
                    std::uint64_t& next_sequence, absl::FunctionRef<void(const Outcome&)> visit) {
  ByteWriter merged;
  merge_actions(stages, 0, kMaxBatchRecordCount, merged);
  MergedActions actions(merged.get_view());
  ByteWriter generated;
  for (ByteReader reader(records.get_view()); !reader.is_at_end();) {
    const Record record = read_record(reader);
    Outcome outcome{.kind = record.kind, .time = record.time, .sequence = next_sequence};
    actions.apply_next({records.data() + (record.body.data() - records.data()), record.body.size()},
                       outcome, generated);
    next_sequence += takes_sequence(record.kind) ? 1 : 0;
    visit(outcome);
  }
}

}  // namespace chainkeeper

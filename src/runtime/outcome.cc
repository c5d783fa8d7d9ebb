#include "runtime/outcome.h"

#include <algorithm>

#include "packet/rewrite.h"

namespace chainkeeper {
namespace {

// Removes link-layer padding from a packet that the parser accepted.
ByteView trim_to_ip_length(ByteView packet) {
  constexpr std::size_t kIpv6HeaderBytes = 40;
  if (packet.size() < 6) return packet;
  const std::size_t ip_length = (packet[0] >> 4U) == 4
                                    ? load_big_endian16(packet.data() + 2)
                                    : load_big_endian16(packet.data() + 4) + kIpv6HeaderBytes;
  return packet.first(std::min(packet.size(), ip_length));
}

}  // namespace

void validate_actions(ActionList actions, std::size_t record_count) {
  std::size_t previous_index = 0;
  for (std::size_t index = 0; index < actions.size(); ++index) {
    const Action action = actions[index];
    if (action.record_index < previous_index || action.record_index >= record_count ||
        (action.kind == ActionKind::kEmit &&
         std::size_t{action.address} + action.port > actions.emitted_bytes.size())) [[unlikely]] {
      throw DecodeError(fmt::format("action {} for record {} of {} is invalid", index,
                                    action.record_index, record_count));
    }
    previous_index = action.record_index;
  }
}

OutcomeWriter::OutcomeWriter(ByteView records, std::span<const ActionList> stages,
                             std::uint64_t first_sequence)
    : records_(records), next_sequence_(first_sequence) {
  std::size_t action_count = 0;
  for (const ActionList& stage : stages) action_count += stage.size();
  actions_.reserve(action_count);
  emitted_bytes_.reserve(stages.size());
  for (const ActionList& stage : stages) {
    const std::size_t old_count = actions_.size();
    for (std::size_t index = 0; index < stage.size(); ++index) {
      actions_.push_back({stage[index], static_cast<std::uint8_t>(emitted_bytes_.size())});
    }
    emitted_bytes_.push_back(stage.emitted_bytes);
    std::ranges::inplace_merge(
        actions_, actions_.begin() + old_count, {},
        [](const StagedAction& staged) { return staged.action.record_index; });
  }
}

bool OutcomeWriter::write_next(ByteWriter& writer, std::size_t max_byte_count) {
  ByteReader rest = records_;
  const Record record = read_record(rest);
  const std::size_t actions_end = find_actions_end();
  const std::span actions(actions_.data() + action_index_, actions_end - action_index_);

  OutcomeHeader header{.time = record.time, .kind = record.kind};
  bool has_generated_packets = false;
  for (const StagedAction& staged : actions) {
    if (staged.action.kind == ActionKind::kDrop && header.verdict == Verdict::kForward) {
      header.verdict = Verdict::kDrop;
      header.drop_stage = staged.stage;
      header.drop_reason = staged.action.code;
    }
    has_generated_packets |= staged.action.kind >= ActionKind::kIcmpError;
  }
  const bool is_forwarded = is_packet(record.kind) && header.verdict == Verdict::kForward;
  const ByteView original = is_forwarded ? trim_to_ip_length(record.body) : ByteView{};
  const std::size_t offset = writer.size();
  if (offset + sizeof(header) + original.size() > max_byte_count) return false;

  const MutableByteView packet{writer.extend(sizeof(header) + original.size()) + sizeof(header),
                               original.size()};
  if (is_forwarded) {
    std::memcpy(packet.data(), original.data(), original.size());
    for (const auto& [action, stage] : actions) {
      if (action.kind == ActionKind::kTranslate) {
        rewrite_local_endpoint(packet, get_direction(record.kind), action.address, action.port);
      } else if (action.kind == ActionKind::kSetIpId) {
        rewrite_ip_id(packet, action.port);
      }
    }
  }
  header.packet_byte_count = packet.size();
  if (has_generated_packets) [[unlikely]] {
    const std::size_t generated_offset = writer.size();
    for (const StagedAction& staged : actions) {
      const std::size_t size_before = writer.size();
      write_generated_packet(staged, record, writer);
      // An outcome must fit one datagram, whatever the functions together emit.
      if (writer.size() - offset - sizeof(header) > kMaxPacketBytes) writer.truncate(size_before);
    }
    header.generated_byte_count = writer.size() - generated_offset;
    if (writer.size() > max_byte_count) {
      writer.truncate(offset);
      return false;
    }
  }
  store_unaligned(writer.data() + offset, header);
  advance(record, rest, actions_end);
  return true;
}

void OutcomeWriter::skip_next() {
  ByteReader rest = records_;
  const Record record = read_record(rest);
  advance(record, rest, find_actions_end());
}

void OutcomeWriter::write_generated_packet(const StagedAction& staged, const Record& record,
                                           ByteWriter& writer) const {
  const Action& action = staged.action;
  if (action.kind != ActionKind::kIcmpError && action.kind != ActionKind::kEmit) return;
  const std::size_t offset = writer.size();
  writer.extend(kGeneratedHeaderBytes);
  auto direction = static_cast<Direction>(action.code);
  if (action.kind == ActionKind::kEmit) {
    writer.write_bytes(emitted_bytes_[staged.stage].subspan(action.address, action.port));
  } else {
    direction =
        record.kind == RecordKind::kOutboundPacket ? Direction::kInbound : Direction::kOutbound;
    build_icmp_error(record.body, action.code, action.port, action.address, writer);
  }
  store_unaligned(writer.data() + offset,
                  static_cast<std::uint16_t>(writer.size() - offset - kGeneratedHeaderBytes));
  store_unaligned(writer.data() + offset + 2, direction);
}

std::size_t OutcomeWriter::find_actions_end() const {
  std::size_t end = action_index_;
  while (end < actions_.size() && actions_[end].action.record_index == record_index_) ++end;
  return end;
}

void OutcomeWriter::advance(const Record& record, ByteReader rest, std::size_t actions_end) {
  records_ = rest;
  action_index_ = actions_end;
  ++record_index_;
  next_sequence_ += record.kind == RecordKind::kTick ? 0 : 1;
}

}  // namespace chainkeeper

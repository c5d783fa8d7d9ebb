#include "runtime/callback_context.h"

#include <sodium/core.h>
#include <sodium/crypto_shorthash.h>

#include <algorithm>
#include <stdexcept>

#include <nlohmann/json.hpp>

#include "runtime/event.h"
#include "runtime/nat64_action.h"
#include "runtime/operation.h"
#include "runtime/payload_waiver.h"
#include "runtime/reserved_events.h"
#include "state/guarded_call.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t get_kind_bit(ActionKind kind) { return 1U << static_cast<unsigned>(kind); }

[[noreturn, gnu::noinline]] void throw_missing_packet(const char* method) {
  throw std::logic_error(fmt::format("Context::{} is allowed only for a packet", method));
}

void require_object(const Json& fields) {
  if (!fields.is_object() && !fields.is_null()) {
    throw std::logic_error("Context::emit_event requires an object as `fields`");
  }
}

}  // namespace

void CallbackContext::handle_exception(const std::exception& exception) {
  if (packet_ != nullptr) drop_packet(kExceptionReason, DropState::kRefused);
  add_event(kFunctionErrorEvent,
            {{"function_index", position_.function_id}, {"message", get_error_message(exception)}});
}

std::uint64_t CallbackContext::generate_random() {
  static const int sodium_status = sodium_init();
  CHECK_INVARIANT(sodium_status >= 0, "libsodium cannot initialize");
  const std::array<std::uint64_t, 2> key{position_.random_seed,
                                         (std::uint64_t{position_.partition} << 32U) |
                                             (position_.function_id << 1U) | to_index(phase_)};
  const std::array<std::uint64_t, 3> input{
      sequence_, static_cast<std::uint64_t>(get_time().time_since_epoch().count()),
      callback_.random_state++};
  std::array<std::uint8_t, crypto_shorthash_BYTES> output{};
  crypto_shorthash(output.data(), get_bytes(input).data(), sizeof(input), get_bytes(key).data());
  return load_unaligned<std::uint64_t>(output.data());
}

void CallbackContext::emit_event(std::string_view event_type, const Json& fields) {
  require_object(fields);
  check_function_event(event_type, fields, position_.owns_leases);
  add_event(event_type, fields);
}

void CallbackContext::emit_record(std::string_view event_type, const Json& fields) {
  require_object(fields);
  check_function_event(event_type, fields, position_.owns_leases);
  add_record(event_type, fields);
}

void CallbackContext::add_event(std::string_view event_type, const Json& fields) {
  if (is_in_command_) return add_record(event_type, fields);
  // The notice follows the last event, so none is kept after the first that is discarded.
  if (discarded_event_count_ == 0) {
    std::string json = format_json(event_type, fields);
    if (!limiter_.discards_event(json.size())) {
      return write_event(std::move(json), EventKind::kEvent);
    }
  }
  ++discarded_event_count_;
}

void CallbackContext::add_record(std::string_view event_type, const Json& fields) {
  std::string json = format_json(event_type, fields);
  if (returns_events_ && callback_.emitted_byte_count + json.size() <= kMaxEmittedBytes) {
    callback_.emitted_byte_count += json.size();
    add_generated_packet(ActionKind::kEmit, 0, output_.emitted_bytes.size(), json.size());
    output_.emitted_bytes.write_bytes(get_text_bytes(json));
  }
  write_event(std::move(json), EventKind::kRecord);
}

void CallbackContext::set_control_record(const ParsedRecord* record) {
  is_in_command_ = record != nullptr && record->kind == RecordKind::kCommand;
  returns_events_ = is_in_command_ && !split_command_body(record->packet.bytes).audit.empty();
}

void CallbackContext::report_discarded_events() {
  if (discarded_event_count_ == 0) return;
  encode(output_.events,
         LoggedEvent{format_discard_notice({static_cast<std::uint8_t>(position_.function_id),
                                            phase_, discarded_event_count_, get_time(),
                                            position_.partition, sequence_})});
}

void CallbackContext::refuse_packet(std::uint64_t end_sequence) {
  drop_packet(kExceptionReason, DropState::kRefused);
  if (std::exchange(is_refusing_, true)) return;
  const std::string message = fmt::format(
      "the result of one batch has reached {} MiB, so its packets before sequence {} are dropped",
      ResultLimiter::kMaxResultBytes >> 20U, end_sequence);
  write_event(format_json(kFunctionErrorEvent,
                          {{"function_index", position_.function_id}, {"message", message}}),
              EventKind::kRefusalNotice, end_sequence - sequence_);
}

void CallbackContext::write_event(std::string json, EventKind kind, std::uint64_t count) {
  count_step();
  encode(output_.events, LoggedEvent{FunctionEvent{static_cast<std::uint8_t>(position_.function_id),
                                                   phase_, std::move(json), kind, count}});
}

std::string CallbackContext::format_json(std::string_view event_type, const Json& fields) const {
  std::string json = format_event(get_time(), event_type, position_.partition, sequence_, fields);
  if (timer_deadline_ != kNever)
    json.insert(json.size() - 1,
                fmt::format(R"(,{}"{}")", kTimerDeadlineKey, format_time(timer_deadline_)));
  return json;
}

void CallbackContext::defer() {
  require_packet("defer");
  callback_.is_deferred = true;
}

void CallbackContext::translate(std::uint32_t address, std::uint16_t port) {
  if (packet_ != nullptr && packet_->flow.local_address.is_ipv4()) [[likely]] {
    return set_action(ActionKind::kTranslate, address, port);
  }
  if (find_action(ActionKind::kTranslateToIpv4) == nullptr) {
    throw std::logic_error("Context::translate is allowed only for an IPv4 packet");
  }
  set_action(ActionKind::kTranslateToIpv4, address, port);
}

void CallbackContext::translate_to_ipv4(std::uint8_t prefix_length) {
  require_first_translation("translate_to_ipv4", Direction::kOutbound);
  add_action(ActionKind::kTranslateToIpv4, prefix_length, 0, 0);
}

void CallbackContext::translate_to_ipv6(const IpAddress& address, std::uint16_t port,
                                        const Prefix& prefix) {
  require_first_translation("translate_to_ipv6", Direction::kInbound);
  Ipv6ActionCodec::encode(record_index_, {address, prefix}, port, [&](const Action& action) {
    add_action(action.kind, action.code, action.address, action.port);
  });
}

void CallbackContext::clamp_tcp_mss(std::uint16_t byte_count) {
  require_packet("clamp_tcp_mss");
  const Action* earlier = find_action(ActionKind::kClampMss);
  set_action(ActionKind::kClampMss, 0,
             earlier != nullptr ? std::min(earlier->port, byte_count) : byte_count);
}

void CallbackContext::set_ip_id(std::uint32_t ip_id) {
  if (packet_ == nullptr || !packet_->is_fragment()) require_ipv4_packet("set_ip_id");
  set_action(ActionKind::kSetIpId, packet_->is_ipv4() ? ip_id & 0xffffU : ip_id, 0);
}

void CallbackContext::set_quoted_ip_id(std::uint16_t ip_id) {
  require_ipv4_packet("set_quoted_ip_id");
  if (!packet_->is_icmp_error)
    throw std::logic_error("Context::set_quoted_ip_id requires an ICMP error");
  set_action(ActionKind::kSetQuotedIpId, 0, ip_id);
}

void CallbackContext::edit_tcp_segment(TcpEdit edit) {
  require_packet("edit_tcp_segment");
  if (packet_->protocol != kTcp || packet_->is_fragment()) {
    throw std::logic_error("Context::edit_tcp_segment requires an unfragmented TCP segment");
  }
  const Action* earlier = find_action(ActionKind::kEditTcp);
  set_action(ActionKind::kEditTcp,
             static_cast<std::uint32_t>(edit) | (earlier != nullptr ? earlier->address : 0),
             earlier != nullptr && edit != TcpEdit::kRemoveData ? earlier->port : 0);
}

void CallbackContext::remove_tcp_prefix(std::uint16_t byte_count) {
  require_packet("remove_tcp_prefix");
  const Action* earlier = find_action(ActionKind::kEditTcp);
  const Action edit = earlier != nullptr ? *earlier : Action{};
  if (packet_->protocol != kTcp || packet_->is_fragment() || (packet_->tcp_flags & kTcpSyn) != 0 ||
      edit.port + byte_count > packet_->payload_byte_count) {
    throw std::logic_error(
        "Context::remove_tcp_prefix requires an unfragmented TCP segment without SYN, and with at "
        "least byte_count payload bytes");
  }
  if (byte_count == 0 || (has_tcp_edit(edit.address, TcpEdit::kRemoveData) && edit.port == 0))
    return;
  set_action(ActionKind::kEditTcp, edit.address | static_cast<std::uint32_t>(TcpEdit::kRemoveData),
             edit.port + byte_count);
}

void CallbackContext::send_icmp_error(std::uint8_t type, std::uint8_t code,
                                      std::uint32_t source_address) {
  require_ipv4_packet("send_icmp_error");
  add_generated_packet(ActionKind::kIcmpError, type, source_address, code);
}

void CallbackContext::emit_packet(Direction direction, ByteView ip_packet) {
  require_packet("emit_packet");
  callback_.emitted_byte_count += ip_packet.size();
  if (callback_.emitted_byte_count > kMaxEmittedBytes) {
    throw std::logic_error(fmt::format("Context::emit_packet received {} bytes, the limit is {}",
                                       callback_.emitted_byte_count, kMaxEmittedBytes));
  }
  add_generated_packet(ActionKind::kEmit, static_cast<std::uint8_t>(direction),
                       output_.emitted_bytes.size(), ip_packet.size());
  output_.emitted_bytes.write_bytes(ip_packet);
}

void CallbackContext::waive_payload(Duration lifetime) {
  require_packet("waive_payload");
  const auto milliseconds = std::chrono::floor<std::chrono::milliseconds>(
      std::clamp<Duration>(lifetime, Duration::zero(), std::chrono::hours(1)));
  if (milliseconds.count() == 0 || is_omittable(*packet_)) {
    const Action* earlier = find_action(ActionKind::kWaivePayload);
    set_action(ActionKind::kWaivePayload,
               std::min<std::uint32_t>(milliseconds.count(),
                                       earlier != nullptr ? earlier->address : UINT32_MAX),
               0);
  }
}

void CallbackContext::report_cost(Duration cost) {
  // The next regular report could follow many such packets, and so a failure timeout.
  constexpr Duration kMinProgressCost = std::chrono::microseconds(30);
  if (cost >= kMinProgressCost && position_.report_progress) position_.report_progress();
  if (!position_.has_live_clock) return;
  constexpr Duration kMaxCost = std::chrono::seconds(1);
  cost = std::clamp(cost, Duration::zero(), kMaxCost);
  if (packet_ == nullptr) {
    timer_cost_ += cost;
    return;
  }
  if (const Action* earlier = find_action(ActionKind::kReportCost)) {
    cost = std::min(Duration{earlier->address} + cost, kMaxCost);
  }
  set_action(ActionKind::kReportCost, cost.count(), 0);
}

void CallbackContext::report_open_ports(const PortBitmap& open_ports) {
  require_first_translation("report_open_ports", Direction::kInbound);
  if (!position_.has_live_clock || find_action(ActionKind::kReportOpenPorts) != nullptr) return;
  set_action(ActionKind::kReportOpenPorts, output_.emitted_bytes.size(), sizeof(open_ports));
  output_.emitted_bytes.write_bytes(get_bytes(open_ports));
}

void CallbackContext::refuse_omission() {
  drop_packet(kPayloadOmittedReason, DropState::kRefused);
  add_action(ActionKind::kRefuseOmission, 0, 0, 0);
}

void CallbackContext::issue_operation(std::uint8_t code, std::uint64_t shard_key,
                                      ByteView operation, Delivery delivery) {
  const bool needs_result = delivery == Delivery::kCall;
  if (delivery != Delivery::kPost && phase_ == Phase::kComplete) {
    throw std::logic_error(fmt::format("Context::{} is not allowed in the complete phase",
                                       needs_result ? "call" : "defer_operation"));
  }
  if (delivery == Delivery::kDefer) {
    ByteWriter& operations = output_.deferred_operations;
    add_call(FunctionOutput::kNoShard, operations);
    return write_operation(operations, {get_time(), code, needs_result, operation});
  }
  if (position_.shard_count == 0) throw std::logic_error("the function type has no shared state");
  const std::uint32_t shard = position_.shard_count == 1 ? 0 : shard_key % position_.shard_count;
  ShardOperations& operations = output_.operations[to_index(phase_)][shard];
  if (needs_result) add_call(shard, operations.bytes);
  write_operation(operations.bytes, {get_time(), code, needs_result, operation});
  ++operations.count;
}

// The operation is about to be appended to `operations`.
void CallbackContext::add_call(std::uint32_t shard, const ByteWriter& operations) {
  append_fields(output_.calls, shard, static_cast<std::uint32_t>(operations.size()));
  ++callback_.call_count;
  callback_.is_deferred = true;
}

void CallbackContext::drop_packet(std::uint8_t reason, DropState state) {
  require_packet("drop");
  if (std::exchange(callback_.is_dropped, true) || packet_->drop_state != DropState::kNone) return;
  add_action(ActionKind::kDrop, reason, 0, static_cast<std::uint16_t>(state));
}

inline void CallbackContext::require_packet(const char* method) const {
  if (packet_ == nullptr) throw_missing_packet(method);
}

void CallbackContext::require_ipv4_packet(const char* method) {
  if (packet_ == nullptr ||
      (!packet_->is_ipv4() && find_action(ActionKind::kTranslateToIpv4) == nullptr)) [[unlikely]] {
    throw std::logic_error(fmt::format("Context::{} is allowed only for an IPv4 packet", method));
  }
}

void CallbackContext::require_first_translation(const char* method, Direction direction) {
  require_packet(method);
  const bool is_outbound = direction == Direction::kOutbound;
  if (packet_->direction != direction || packet_->is_ipv4() == is_outbound ||
      packet_->is_translated ||
      find_action(is_outbound ? ActionKind::kTranslateToIpv4 : ActionKind::kTranslateToIpv6) !=
          nullptr) {
    throw std::logic_error(fmt::format("Context::{} is allowed only for an untranslated {} packet",
                                       method, is_outbound ? "outbound IPv6" : "inbound IPv4"));
  }
}

inline Action* CallbackContext::find_action(ActionKind kind) {
  if ((callback_.action_kind_mask & get_kind_bit(kind)) == 0) [[likely]]
    return nullptr;
  return &*std::ranges::find(output_.actions.rbegin(), output_.actions.rend(), kind, &Action::kind);
}

void CallbackContext::set_action(ActionKind kind, std::uint32_t address, std::uint16_t port) {
  Action* action = find_action(kind);
  if (action == nullptr) return add_action(kind, 0, address, port);
  action->address = address;
  action->port = port;
}

void CallbackContext::add_generated_packet(ActionKind kind, std::uint8_t code,
                                           std::uint32_t address, std::uint16_t port) {
  if (++callback_.generated_packet_count > kMaxGeneratedPacketCount) [[unlikely]] {
    throw std::logic_error(fmt::format("a callback generates over {} packets for one packet",
                                       kMaxGeneratedPacketCount));
  }
  add_action(kind, code, address, port);
}

void CallbackContext::add_action(ActionKind kind, std::uint8_t code, std::uint32_t address,
                                 std::uint16_t port) {
  callback_.action_kind_mask |= get_kind_bit(kind);
  append_fields(output_.actions, static_cast<std::uint16_t>(record_index_), kind, code, address,
                port);
}

}  // namespace chainkeeper

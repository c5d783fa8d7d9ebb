// Actions: what a function decided for the packets of a batch. A packet with none is forwarded.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "config/chain_config.h"

namespace chainkeeper {

// A stage names the source of an action: the parser (0) or a function (its ID plus 1).
inline constexpr std::uint8_t kParserStage = 0;

constexpr std::uint8_t to_stage(FunctionId id) { return id + 1; }
constexpr FunctionId to_function_id(std::size_t stage) { return stage - 1; }

enum class ActionKind : std::uint8_t {
  kDrop,             // code: the reason. port: the DropState.
  kTranslate,        // address, port.
  kSetIpId,          // address: the identification.
  kSetQuotedIpId,    // port: the identification.
  kEditTcp,          // address: a mask of TcpEdit. port: as in rewrite_tcp_segment.
  kClampMss,         // port: the limit.
  kTranslateToIpv4,  // code: the prefix length. address, port: the public ones, or 0 without any.
  kAddressPart,      // These two are as in Ipv6ActionCodec.
  kTranslateToIpv6,
  kReportCost,       // address: nanoseconds.
  kReportOpenPorts,  // address, port: offset and size of a PortBitmap in the emitted bytes.
  kLimitSession,     // code: the SessionEffect.
  kAcceptCommand,    // The function is the receiver of the command.
  kResume,           // Of the parser stage: the record has a Resumption.
  kReenter,          // Of the chain's first function. address: the partition of the second pass.
  kIcmpError,        // code: the ICMP type. port: the ICMP code. address: the source.
  kEmit,             // code: the Direction. address, port: offset and size in the emitted bytes.
  kWaivePayload,     // address: the lifetime in milliseconds.
  // The function needed the payload that the edge omitted. address: the mask of the earlier
  // functions, which merge_actions sets.
  kRefuseOmission,
};

constexpr bool is_family_action(ActionKind kind) {
  return kind >= ActionKind::kTranslateToIpv4 && kind <= ActionKind::kTranslateToIpv6;
}

constexpr bool has_emitted_bytes(ActionKind kind) {
  return kind == ActionKind::kEmit || kind == ActionKind::kReportOpenPorts;
}

struct Action {
  std::uint16_t record_index = 0;
  ActionKind kind = ActionKind::kDrop;
  std::uint8_t code = 0;
  std::uint32_t address = 0;
  std::uint16_t port = 0;
  std::uint16_t stage = 0;  // Set only by merge_actions.
};

// Encoded actions in record order.
struct ActionList {
  ByteView actions;
  ByteView emitted_bytes;
  std::uint8_t stage = kParserStage;

  std::size_t size() const { return actions.size() / sizeof(Action); }
  Action operator[](std::size_t index) const {
    return load_unaligned<Action>(actions.data() + index * sizeof(Action));
  }

  // Returns the number of actions for the records before `record_index`.
  std::size_t count_before(std::size_t record_index) const;
};

inline ByteView get_action_bytes(std::span<const Action> actions) {
  return {reinterpret_cast<const std::uint8_t*>(actions.data()), actions.size_bytes()};
}

inline constexpr std::uint8_t kExceptionReason = 0xff;
inline constexpr std::uint8_t kPayloadOmittedReason = 0xfe;
// Of the parser stage: the chain of a command's stamp has no function with its ID.
inline constexpr std::uint8_t kAbsentFunctionReason = 0xfd;
// Of the parser stage: the edge has found that a NAT64 packet has no translation.
inline constexpr std::uint8_t kUntranslatableReason = 0xfc;

// The bound on the packets generated for one packet, with their headers in an outcome.
inline constexpr std::size_t kMaxEmittedBytes = 1500;
// The bound on the emitted packets and ICMP errors of one callback.
inline constexpr std::size_t kMaxGeneratedPacketCount = 128;
// A callback has at most four kAddressPart actions, and one of each other kind.
inline constexpr std::size_t kMaxCallbackActionCount = kMaxGeneratedPacketCount + 20;
// The bound on the actions and emitted packets of one function for one record, in both phases.
inline constexpr std::size_t kMaxRecordActionBytes =
    2 * (kMaxCallbackActionCount * sizeof(Action) + kMaxEmittedBytes + sizeof(PortBitmap));

std::string_view get_stage_name(const ChainConfig& config, std::size_t stage);

// `type` is null for the parser stage.
std::string_view get_drop_reason_name(const FunctionType* type, std::uint8_t reason);

}  // namespace chainkeeper

// The row of a flow that is not TCP.
#pragma once

#include <array>
#include <cstdint>

#include "flow.h"

namespace chainkeeper::ids {

// The fields of a Flow that can change without TCP, in two words. Such a flow has no close, so its
// row stays for a whole idle timeout, and these rows outnumber those of TCP flows.
struct ConnectionlessFlow {
  static constexpr unsigned kFlowbitsSlot =
      get_blob_slot(BlobKind::kFlowbits, Direction::kOutbound);
  static constexpr unsigned kParserSlot =
      get_blob_slot(BlobKind::kParserState, Direction::kOutbound);

  std::uint64_t id : Allocation::kIdBitCount = 0;
  std::uint64_t is_inbound_pool : 1 = 0;
  std::uint64_t has_flowbits : 1 = 0;
  std::uint64_t is_client_remote : 1 = 0;
  std::uint64_t has_sent_outbound : 1 = 0;
  std::uint64_t has_sent_inbound : 1 = 0;
  std::uint64_t is_blocked : 1 = 0;
  std::uint64_t may_be_blocked : 1 = 0;
  std::uint64_t is_passed : 1 = 0;
  std::uint64_t has_passed_packet : 1 = 0;
  std::uint64_t is_nfs : 1 = 0;
  std::uint64_t is_passed_by_hello : 1 = 0;
  std::uint64_t reserved : 4 = 0;
  std::uint64_t is_quic : 1 = 0;
  std::uint64_t has_parser_state : 1 = 0;
  std::array<std::uint32_t, 2> quic_byte_counts{};  // By Direction, up to stream_depth.

  static ConnectionlessFlow from_flow(const Flow& flow) {
    return {
        .id = flow.allocation.id,
        .is_inbound_pool = flow.allocation.is_inbound_pool,
        .has_flowbits = (flow.allocation.blob_mask >> kFlowbitsSlot) & 1U,
        .is_client_remote = flow.client_direction == Direction::kInbound,
        .has_sent_outbound = flow.get_stream(Direction::kOutbound).has_sent,
        .has_sent_inbound = flow.get_stream(Direction::kInbound).has_sent,
        .is_blocked = flow.is_blocked,
        .may_be_blocked = flow.may_be_blocked,
        .is_passed = flow.is_passed,
        .has_passed_packet = flow.has_passed_packet,
        .is_nfs = flow.application == Application::kNfs,
        .is_passed_by_hello = flow.is_passed_by_hello,
        .is_quic = flow.application == Application::kQuic,
        .has_parser_state = (flow.allocation.blob_mask >> kParserSlot) & 1U,
        .quic_byte_counts = {flow.streams[0].next_position_low, flow.streams[1].next_position_low}};
  }

  Application get_application() const {
    if (is_quic) return Application::kQuic;
    return is_nfs ? Application::kNfs : Application::kUnknown;
  }

  Flow to_flow() const {
    Flow flow{.allocation = {.id = id,
                             .is_inbound_pool = is_inbound_pool,
                             .blob_mask = (std::uint64_t{has_flowbits} << kFlowbitsSlot) |
                                          (std::uint64_t{has_parser_state} << kParserSlot)},
              .client_direction = is_client_remote ? Direction::kInbound : Direction::kOutbound,
              .is_blocked = is_blocked != 0,
              .is_passed = is_passed != 0,
              .may_be_blocked = may_be_blocked != 0,
              .is_passed_by_hello = is_passed_by_hello != 0,
              .application = get_application(),
              .has_passed_packet = has_passed_packet != 0};
    flow.streams[0].next_position_low = quic_byte_counts[0];
    flow.streams[1].next_position_low = quic_byte_counts[1];
    flow.get_stream(Direction::kOutbound).has_sent = has_sent_outbound;
    flow.get_stream(Direction::kInbound).has_sent = has_sent_inbound;
    flow.is_established = flow.is_answered();
    return flow;
  }
};

}  // namespace chainkeeper::ids

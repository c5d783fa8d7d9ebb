// Recognizes the UDP replies that arrive after a NAT has removed their mapping.
#pragma once

#include <chrono>
#include <cstdint>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "server_cache.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Why the first packet of a flow may be a reply, and therefore no attempt.
enum class ReplyMatch : std::uint8_t {
  kNone,
  kServer,  // Only a lossy summary matches, so a block of its sender applies.
  kFlow,
};

// Remembers the public side of each translated UDP flow that a subscriber started, for `window`
// longer than the flow itself. A lossy summary of the answered ones lasts much longer.
class LateReplyFilter {
 public:
  LateReplyFilter(TableSetup& setup, const Settings& settings)
      : settings_(settings),
        servers_(setup),
        flows_(setup, "translated_flows",
               {.max_row_count = settings.max_subscriber_flow_count, .expiry = Expiry::kDeferred}) {
  }

  // Call it at least four times per idle timeout for an active flow.
  void record_flow(const Packet& packet) {
    if (packet.protocol != kUdp || !packet.is_translated) return;
    const Time deadline = get_deadline(packet);
    if (const auto flow = flows_.find_or_insert(get_key(packet), deadline))
      flow.set_deadline(deadline);
  }

  // As record_flow, for a flow that its remote end has answered.
  void record_answered_flow(const Packet& packet) {
    if (packet.protocol != kUdp || !packet.is_translated || packet.flow.remote_port == kDnsPort)
      return;
    const PublicFlow key = get_key(packet);
    ServerCache::FlowBits bits{};
    ServerCache::set_bit(bits, key.get_bit_index());
    servers_.add_flows(key.get_server(), bits, packet.time);
  }

  // Requires a packet that belongs to no tracked flow.
  ReplyMatch match_reply(const Packet& packet) {
    if (packet.protocol != kUdp || packet.is_outbound() || !packet.is_ipv4()) {
      return ReplyMatch::kNone;
    }
    const auto flow = flows_.find(get_key(packet));
    if (flow) flow.set_deadline(get_deadline(packet));
    if (flow || flows_.is_full()) return ReplyMatch::kFlow;
    const PublicFlow key = get_key(packet);
    return servers_.has_flow(key.get_server(), key.get_bit_index(), packet.time)
               ? ReplyMatch::kServer
               : ReplyMatch::kNone;
  }

 private:
  struct PublicFlow {
    std::uint32_t public_address = 0;
    std::uint32_t remote_address = 0;
    std::uint16_t public_port = 0;
    std::uint16_t remote_port = 0;

    std::uint64_t get_server() const { return std::uint64_t{remote_address} << 16U | remote_port; }
    std::size_t get_bit_index() const { return (hash_value(public_address) + public_port) % 256; }
  };

  static PublicFlow get_key(const Packet& packet) {
    const FlowKey& flow = packet.flow;
    return {packet.is_translated ? packet.public_address : flow.local_address.to_ipv4(),
            flow.remote_address.to_ipv4(),
            packet.is_translated ? packet.public_port : flow.local_port, flow.remote_port};
  }

  Time get_deadline(const Packet& packet) const {
    return std::chrono::ceil<std::chrono::seconds>(
        packet.time + settings_.get_idle_timeout(packet.flow) / 4 * 5 + settings_.window);
  }

  const Settings& settings_;
  ServerCache servers_;
  Table<PublicFlow, bool> flows_;
};

}  // namespace chainkeeper::scan_detector

// Recognizes the UDP replies that arrive after a NAT has removed their mapping.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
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
  // By the remote address and port: one bit for each of its answered flows.
  using ServerTable = Table<std::uint64_t, std::array<std::uint64_t, 4>>;

  // Only stores `servers`, so that table can follow its own.
  LateReplyFilter(TableSetup& setup, const Settings& settings, ServerTable& servers)
      : settings_(settings),
        servers_(servers),
        flows_(setup, "translated_flows", {.max_row_count = settings.max_subscriber_flow_count}) {}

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
    const Time deadline = get_server_deadline(packet.time);
    if (const auto server = servers_.find_or_insert(key.get_server(), deadline)) {
      (*server)[key.get_bit_index() / 64] |= std::uint64_t{1} << (key.get_bit_index() % 64);
      server.set_deadline(std::max(deadline, server.get_deadline()));
    }
  }

  // Requires a packet that belongs to no tracked flow.
  ReplyMatch match_reply(const Packet& packet) {
    if (packet.protocol != kUdp || packet.is_outbound() || !packet.is_ipv4()) {
      return ReplyMatch::kNone;
    }
    const auto flow = flows_.find(get_key(packet));
    if (flow) flow.set_deadline(get_deadline(packet));
    if (flow || flows_.is_full()) return ReplyMatch::kFlow;
    return has_server_answered(get_key(packet)) ? ReplyMatch::kServer : ReplyMatch::kNone;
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

  bool has_server_answered(const PublicFlow& key) const {
    const auto* bits = servers_.peek(key.get_server());
    return bits != nullptr &&
           ((*bits)[key.get_bit_index() / 64] >> (key.get_bit_index() % 64) & 1U) != 0;
  }

  // The shorter timeout keeps capacity for new servers.
  Time get_server_deadline(Time now) const {
    using std::chrono::hours;
    const bool is_half_full = servers_.get_row_count() > settings_.max_remote_flow_count / 2;
    return now + (is_half_full ? hours{1} : hours{24});
  }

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
  ServerTable& servers_;
  Table<PublicFlow, bool> flows_;
};

}  // namespace chainkeeper::scan_detector

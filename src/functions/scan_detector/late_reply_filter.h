// Recognizes the UDP replies that arrive after a NAT has removed their mapping.
#pragma once

#include <chrono>
#include <cstdint>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "server_cache.h"
#include "settings.h"
#include "untracked_hosts.h"

namespace chainkeeper::scan_detector {

// Why the first packet of a flow may be a reply, and therefore no attempt.
enum class ReplyMatch : std::uint8_t {
  kNone,
  kServer,  // It may also be a probe, so a block of its sender applies.
  kFlow,
  kUntracked,  // A full table may hide its flow. It may also be an attempt, but no block applies.
};

// Remembers each public side that a UDP flow has had, for `window` longer than the flow itself. So
// no datagram of a flow that has passed the NAT is an attempt, whichever end has started the flow
// and whatever has ended it. A lossy summary of the answered flows lasts much longer.
class LateReplyFilter {
 public:
  LateReplyFilter(TableSetup& setup, const Settings& settings, UntrackedHosts& untracked_hosts)
      : settings_(settings),
        untracked_hosts_(untracked_hosts),
        servers_(setup),
        flows_(setup, "translated_flows",
               {.max_row_count = settings.max_subscriber_flow_count, .expiry = Expiry::kDeferred}),
        inbound_flows_(
            setup, "translated_inbound_flows",
            {.max_row_count = settings.max_remote_flow_count, .expiry = Expiry::kDeferred}) {}

  // Returns 24 bits that change with the public side of the flow of `packet`.
  static std::uint32_t hash_public_side(const Packet& packet) {
    if (packet.protocol != kUdp || !packet.is_translated) return 0;
    return (packet.public_address * 0x9e3779b1U >> 8U) ^ packet.public_port;
  }

  // Call it at least four times per idle timeout for an active flow, and whenever its public side
  // changes. The flags say which ends have sent on it.
  void record_flow(const Packet& packet, bool has_local_sender, bool has_remote_sender) {
    if (packet.protocol != kUdp || !packet.is_translated) return;
    const PublicFlow key = get_key(packet);
    const Time deadline = get_deadline(packet);
    if (const auto flow =
            (has_local_sender ? flows_ : inbound_flows_).find_or_insert(key, deadline)) {
      flow.set_deadline(deadline);
    } else {
      untracked_hosts_.add_host(has_local_sender ? UntrackedHosts::Kind::kPublicFlow
                                                 : UntrackedHosts::Kind::kInboundPublicFlow,
                                get_host_id(packet.flow.remote_address), deadline);
    }
    if (!has_local_sender || !has_remote_sender || packet.flow.remote_port == kDnsPort) return;
    ServerCache::FlowBits bits{};
    ServerCache::set_bit(bits, key.get_bit_index());
    servers_.add_flows(key.get_server(), bits, packet.time);
  }

  // Requires a packet that belongs to no tracked flow.
  ReplyMatch match_reply(const Packet& packet) {
    if (packet.protocol != kUdp || packet.is_outbound() || !packet.is_ipv4()) {
      return ReplyMatch::kNone;
    }
    const PublicFlow key = get_key(packet);
    const auto refresh_flow = [&](Table<PublicFlow, bool>& table) {
      const auto flow = table.find(key);
      if (flow) flow.set_deadline(get_deadline(packet));
      return static_cast<bool>(flow);
    };
    if (refresh_flow(flows_)) return ReplyMatch::kFlow;
    const HostId host = get_host_id(packet.flow.remote_address);
    if (untracked_hosts_.has_host(UntrackedHosts::Kind::kPublicFlow, host))
      return ReplyMatch::kUntracked;
    // While the mapping lasts, such a datagram is a response, and no evidence anyway.
    if (!packet.is_translated &&
        (refresh_flow(inbound_flows_) ||
         untracked_hosts_.has_host(UntrackedHosts::Kind::kInboundPublicFlow, host))) {
      return ReplyMatch::kServer;
    }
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
  UntrackedHosts& untracked_hosts_;
  ServerCache servers_;
  Table<PublicFlow, bool> flows_;          // Those on which the subscriber has sent.
  Table<PublicFlow, bool> inbound_flows_;  // The others, which anyone can forge.
};

}  // namespace chainkeeper::scan_detector

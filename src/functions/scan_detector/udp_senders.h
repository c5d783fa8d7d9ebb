// The UDP endpoints that have recently sent a request, and so are known to be open.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "operations.h"
#include "settings.h"
#include "untracked_hosts.h"

namespace chainkeeper::scan_detector {

// A response can come from another address or port than the request went to (RFC 5780 section 4.4,
// RFC 1350 section 4). It then looks like a new flow, and its receiver owes it no reply.
class UdpSenders {
 public:
  // The endpoints are the sources of the flows that start in `direction`.
  UdpSenders(TableSetup& setup, const Settings& settings, Direction direction,
             UntrackedHosts& untracked_hosts)
      : settings_(settings),
        untracked_hosts_(untracked_hosts),
        direction_(direction),
        endpoints_(setup, direction == Direction::kOutbound ? "local_senders" : "remote_senders",
                   {.max_row_count = settings.get_max_flow_count(direction),
                    .expiry = Expiry::kDeferred}) {}

  // Call it at least four times per idle timeout for an active flow. The NAT's mapping already
  // shows that a translated local endpoint is open.
  void record_flow(const Packet& packet) {
    if (packet.protocol != kUdp || packet.drop_state != DropState::kNone || is_mapped(packet))
      return;
    const Time deadline = std::chrono::ceil<std::chrono::seconds>(
        packet.time + settings_.get_idle_timeout(packet.flow));
    const Target key = get_endpoint(packet.flow);
    const auto endpoint = endpoints_.find_or_insert(key, deadline);
    if (!endpoint)
      return untracked_hosts_.add_host(kUntrackedKind, get_host_id(key.address), deadline);
    if (endpoint.get_deadline() < deadline) endpoint.set_deadline(deadline);
  }

  // Returns whether the destination of `packet`, which starts a flow in the opposite direction, may
  // have sent a request.
  bool has_destination(const Packet& packet) const {
    if (packet.protocol != kUdp) return false;
    const Target key = get_endpoint(packet.flow);
    return is_mapped(packet) || endpoints_.peek(key) != nullptr ||
           untracked_hosts_.has_host(kUntrackedKind, get_host_id(key.address));
  }

 private:
  static constexpr UntrackedHosts::Kind kUntrackedKind = UntrackedHosts::Kind::kUdpSender;

  bool is_mapped(const Packet& packet) const {
    return direction_ == Direction::kOutbound && packet.is_translated;
  }

  Target get_endpoint(const FlowKey& flow) const {
    return direction_ == Direction::kOutbound ? Target{flow.local_address, flow.local_port}
                                              : Target{flow.remote_address, flow.remote_port};
  }

  const Settings& settings_;
  UntrackedHosts& untracked_hosts_;
  Direction direction_;
  Table<Target, bool> endpoints_;
};

}  // namespace chainkeeper::scan_detector

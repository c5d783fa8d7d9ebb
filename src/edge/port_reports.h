#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/monotonic_time.h"
#include "chainkeeper/context.h"

namespace chainkeeper {

// The latest Context::report_open_ports for each range of ports. A report proves that the chain
// would have dropped each packet for a closed port that was waiting when the reporting one left. So
// one packet per range stands for all those of a sweep, and a packet for an open port, however new,
// is never among them.
class PortReports {
 public:
  // The packet of `flow` has left at `send_time` or later.
  void add_report(const FlowKey& flow, const PortBitmap& open_ports, MonotonicTime send_time) {
    if (reports_.size() >= kMaxReportCount) reports_.clear();
    reports_[make_key(flow)] = {open_ports, send_time};
  }

  bool was_open(const Packet& packet) const {
    const Report* report = find_report(packet);
    return report != nullptr && report->has_port(packet.flow.local_port);
  }

  bool was_closed_after(const Packet& packet, MonotonicTime arrival_time) const {
    const Report* report = find_report(packet);
    return report != nullptr && report->send_time > arrival_time &&
           !report->has_port(packet.flow.local_port);
  }

 private:
  struct Report {
    bool has_port(std::uint16_t port) const {
      return (open_ports[port % kPortBitmapBits / 64] >> port % 64U & 1U) != 0;
    }

    PortBitmap open_ports;
    MonotonicTime send_time;
  };

  static constexpr std::size_t kMaxReportCount = 1U << 16U;

  static std::uint64_t make_key(const FlowKey& flow) {
    return std::uint64_t{flow.local_address.to_ipv4()} << 32U |
           std::uint64_t{flow.protocol} << 16U | flow.local_port / kPortBitmapBits;
  }

  const Report* find_report(const Packet& packet) const {
    if (packet.is_outbound() || !packet.is_ipv4() || !packet.has_ports) return nullptr;
    const auto found = reports_.find(make_key(packet.flow));
    return found != reports_.end() ? &found->second : nullptr;
  }

  absl::flat_hash_map<std::uint64_t, Report> reports_;
};

}  // namespace chainkeeper

// The configuration of the scan detector.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "chainkeeper/config.h"
#include "chainkeeper/packet.h"
#include "operations.h"
#include "translated_hosts.h"

namespace chainkeeper::scan_detector {

inline constexpr std::uint16_t kDnsPort = 53;

struct Settings {
  AddressPlan plan;
  std::uint16_t threshold = 0;
  std::uint32_t failure_ratio_thousandths = 0;
  Milliseconds window{};
  Milliseconds attempt_timeout{};
  Milliseconds block_duration{};
  Milliseconds udp_timeout{};
  Milliseconds short_flow_timeout{};
  bool is_alert_only = false;
  std::vector<HostRange> allowlist;
  TranslatedHosts translated_hosts;
  std::uint32_t max_subscriber_flow_count = 0;  // Per partition.
  std::uint32_t max_remote_flow_count = 0;      // Per partition.
  std::uint32_t max_source_count = 0;           // Per partition, and per shard.
  std::uint32_t max_target_count = 0;           // Per partition, and per shard.
  bool is_version_4 = true;  // False while TableSetup::has_previous_state_version.

  HostId get_subscriber(const FlowKey& flow) const {
    return get_subscriber_id(plan, flow.local_address);
  }
  // Returns the source that a remote `address` belongs to.
  HostId get_remote_source(const IpAddress& address) const;
  bool is_allowlisted(HostId source) const;
  Enforcement get_enforcement(HostId source) const;
  DetectionRule get_detection_rule(HostId source) const;
  SourceParameters get_source_parameters() const { return {window, max_source_count}; }

  // `direction` is that of the flows' first packets.
  std::uint32_t get_max_flow_count(Direction direction) const {
    return direction == Direction::kOutbound ? max_subscriber_flow_count : max_remote_flow_count;
  }

  // Returns how long a block by timeouts waits for late answers. By default it covers
  // the round trip of the SYN that TCP retransmits after 3 s (RFC 6298 sections 2.1 and 5.5).
  Duration get_grace_period() const { return Duration{attempt_timeout} / 4; }

  // Returns how long `flow` is remembered after its last packet.
  Duration get_idle_timeout(const FlowKey& flow) const;
};

// Returns the partition that holds the state of `source`, or nothing for a remote source.
std::optional<std::uint32_t> find_subscriber_partition(const AddressPlan& plan, HostId source);

// Throws InputError.
Settings read_settings(ConfigReader& config, const AddressPlan& plan);

}  // namespace chainkeeper::scan_detector

// The configuration of the scan detector.
#pragma once

#include <cstdint>
#include <vector>

#include "chainkeeper/config.h"
#include "chainkeeper/packet.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

struct Settings {
  AddressPlan plan;
  std::uint16_t threshold = 0;
  Milliseconds window{};
  Milliseconds attempt_timeout{};
  Milliseconds block_duration{};
  Milliseconds udp_timeout{};
  Milliseconds short_flow_timeout{};
  bool is_alert_only = false;
  std::vector<HostRange> allowlist;
  std::uint32_t max_subscriber_flow_count = 0;  // Per partition.
  std::uint32_t max_remote_flow_count = 0;      // Per partition.
  std::uint32_t max_source_count = 0;           // Per shard.
  std::uint32_t max_target_count = 0;           // Per shard.

  bool is_allowlisted(HostId source) const;
  Enforcement get_enforcement(HostId source) const;
  BlockKind get_block_kind(HostId source) const;

  // `direction` is that of the source's attempts.
  SourceParameters get_source_parameters(Direction direction) const;
  std::uint32_t get_max_target_row_count(Direction direction) const;

  // Returns how long `flow` is remembered after its last packet.
  Duration get_idle_timeout(const FlowKey& flow) const;
};

// Throws InputError.
Settings read_settings(ConfigReader& config, const AddressPlan& plan);

}  // namespace chainkeeper::scan_detector

// The configuration of the intrusion detector, apart from its rules.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "chainkeeper/config.h"
#include "chainkeeper/context.h"
#include "endpoint_set.h"

namespace chainkeeper::ids {

struct Limit {
  std::uint32_t per_partition = 0;
  std::uint32_t per_host = 0;
};

// For one minute. `per_flow` applies to each signature.
struct AlertLimit {
  std::uint32_t per_flow = 0;
  std::uint32_t per_host = 0;
};

// What a TCP segment with a bad checksum does. With `normalize` the first two drop it.
enum class ChecksumPolicy : std::uint8_t {
  // It joins the stream until its sender has sent a valid segment, as in a capture from a host
  // with checksum offload. Afterwards it is inspected alone, unless it has a partial checksum.
  kAdaptive,
  kVerify,  // It is not inspected.
  kIgnore,  // It joins the stream.
};

struct Settings {
  Position stream_depth = 1 << 20;  // kUnbounded if there is no limit.
  Position match_span = 8 << 10;
  Position body_depth = 100 << 10;
  Position max_out_of_order_bytes = 256 << 10;
  Limit flow_limit{2'000'000, 65'536};
  Limit buffer_limit{256U << 20U, 4U << 20U};
  AlertLimit alert_limit{1024, 4096};
  Duration tcp_timeout = std::chrono::seconds(7440);
  Duration udp_timeout = std::chrono::seconds(300);  // For every protocol other than TCP.
  Duration unanswered_timeout = std::chrono::seconds(120);
  Duration closed_timeout = std::chrono::seconds(10);
  Duration fragment_timeout = std::chrono::seconds(60);
  ChecksumPolicy checksum_policy = ChecksumPolicy::kAdaptive;
  // Unset, it is on for live traffic. In a capture nobody retransmits what the normalizer removes.
  std::optional<bool> normalize;
  bool drops_midstream = false;
  bool drops_at_limit = false;
  bool drops_beyond_depth = false;

  // These follow from the rules and the address plan.
  bool has_fragment_rules = false;
  bool has_drop_rules = false;
  bool has_payload_drop_rules = false;   // A drop may depend on the bytes of a TCP stream.
  bool has_payload_pass_rules = false;   // Likewise a pass.
  Position copied_depth = 0;             // stream_depth, or 0 if no rule reads a TCP stream.
  std::uint32_t host_state_seconds = 0;  // The greatest Rule::get_state_seconds.
  // The name hashes and values of host bits that enable a pass rule, or disable another rule.
  std::set<std::pair<std::uint64_t, bool>> exempting_host_bits;
  std::shared_ptr<const NumberSet> subscribers;
  std::shared_ptr<const NumberSet> public_addresses;

  // TableSetup::has_previous_state_version: programs of version 0.2.0 may be running.
  bool has_previous_state_version = false;

  bool normalizes_live_traffic(const Context& context) const {
    return normalize.value_or(context.has_live_clock());
  }

  bool normalizes(const Packet& packet, const Context& context) const {
    return normalize.value_or(context.has_live_clock() && !packet.is_replayed);
  }

  // `inspection` is an Inspection.
  bool normalizes(const auto& inspection) const {
    return normalizes(inspection.packet, inspection.context);
  }

  // Returns whether a TCP segment is dropped if it contradicts forwarded ones.
  bool keeps_first_bytes(const auto& inspection) const {
    return has_payload_drop_rules || normalizes(inspection);
  }
};

Settings read_settings(ConfigReader& config);

}  // namespace chainkeeper::ids

// A parsed rule.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "application/buffers.h"
#include "application/protocols.h"
#include "buffer_pattern.h"
#include "chainkeeper/time.h"
#include "condition_types.h"
#include "endpoint_set.h"

namespace chainkeeper::ids {

enum class Action : std::uint8_t { kAlert, kDrop, kPass };
enum class RuleProtocol : std::uint8_t { kTcp, kUdp, kIcmp, kIp };

using ValueTest = std::function<bool(std::string_view value, Time now)>;

// What a rule requires of some value of one buffer.
struct BufferSection {
  Buffer buffer = Buffer::kPayload;
  BufferPattern pattern;
  ValueTest test_value;  // If set, it replaces `pattern`.
};

// What an alert says about its rule.
struct Signature {
  std::uint32_t generator_id = 1;
  std::uint32_t id = 0;
  std::uint32_t revision = 0;
  std::uint32_t severity = 3;
  std::string message;
  std::string category;
  std::string metadata;                  // The values of `metadata`, each followed by a comma.
  std::optional<bool> is_target_source;  // By `target`.

  std::uint64_t get_key() const { return (std::uint64_t{generator_id} << 32U) | id; }
};

struct Rule {
  std::uint64_t text_hash = 0;  // Names the rule in partial matches, which outlive a reload.
  Action action = Action::kAlert;
  bool rejects_source = false;  // Both imply Action::kDrop.
  bool rejects_destination = false;
  RuleProtocol protocol = RuleProtocol::kIp;
  ApplicationSet applications = kAllApplications;
  EndpointSet source;
  EndpointSet destination;
  bool is_bidirectional = false;

  std::optional<bool> is_to_server;
  std::optional<bool> is_established;
  bool has_flow_state_option = false;  // `flow` has an argument other than a direction.
  bool sees_fragments = false;
  bool sees_only_packets = false;
  bool sees_only_stream = false;
  std::vector<NumberTest> payload_size_tests;
  std::vector<NumberTest> icmp_type_tests;
  std::vector<NumberTest> icmp_code_tests;
  std::vector<FlagsTest> flags_tests;
  std::vector<FlagsTest> fragment_flags_tests;
  std::vector<HeaderTest> header_tests;
  std::vector<StreamSizeTest> stream_size_tests;

  MatchPlan payload_plan;  // Empty in a rule with sections.
  // A rule with sections is matched once for each application message, when that reaches
  // `progress`.
  std::vector<BufferSection> sections;
  Progress progress = Progress::kStart;

  std::vector<Flowbit> flowbits;
  std::vector<FlowInteger> flow_integers;
  std::vector<HostBit> host_bits;
  std::optional<Threshold> threshold;
  std::vector<Suppression> suppressions;
  bool is_silent = false;
  Signature signature;

  bool acts_on_flow = false;     // Even when it matches a single packet.
  bool is_address_only = false;  // It matches only the first packet in each direction.
  // It tests only `app-layer-protocol`, and matches once for each detection in each direction.
  bool is_detection_only = false;

  bool matches_streams() const {
    return (protocol == RuleProtocol::kTcp || protocol == RuleProtocol::kIp) &&
           !sees_only_packets && payload_plan.has_positive_chain();
  }

  bool inspects_payload() const { return !payload_plan.chains.empty() || !sections.empty(); }

  // Returns whether it matters to the rule which endpoint is the client.
  bool depends_on_roles() const { return is_to_server || !sections.empty(); }

  bool uses_flow_variables() const { return !flowbits.empty() || !flow_integers.empty(); }
  bool tests_flow_variables() const { return has_test(flowbits) || has_test(flow_integers); }
  bool changes_flow_variables() const { return has_change(flowbits) || has_change(flow_integers); }
  bool tests_host_bits() const { return has_test(host_bits); }
  bool changes_host_bits() const { return has_change(host_bits); }

  bool uses_shared_state() const { return threshold || !host_bits.empty(); }

  // Returns whether the action applies only after a number of matches.
  bool has_rate_condition() const {
    return threshold && (threshold->type == Threshold::Type::kDetectionFilter ||
                         (threshold->type != Threshold::Type::kLimit && threshold->count > 1));
  }

  // Returns whether the shared state decides if the action applies.
  bool has_shared_condition() const { return tests_host_bits() || has_rate_condition(); }

  // Returns the longest lifetime of the rule's counts and host bits.
  std::uint32_t get_state_seconds() const {
    std::uint32_t seconds = threshold ? threshold->seconds : 0;
    for (const HostBit& bit : host_bits) seconds = std::max(seconds, bit.lifetime_seconds);
    return seconds;
  }

 private:
  template <typename Option>
  static bool has_test(const std::vector<Option>& options) {
    return std::ranges::any_of(options, &Option::is_test);
  }

  template <typename Option>
  static bool has_change(const std::vector<Option>& options) {
    return !std::ranges::all_of(options, &Option::is_test);
  }
};

}  // namespace chainkeeper::ids

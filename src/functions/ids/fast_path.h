// Handles the packets that only advance an established flow: bare acknowledgements, and those
// whose payload is waived. They are three quarters of all packets, and need one row.
//
// The result equals that of FlowInspector::inspect_packet, which IdsFastPathTest checks.
#pragma once

#include "flow_table.h"
#include "normalizer.h"
#include "reassembler.h"
#include "rule_set.h"

namespace chainkeeper::ids {

class FastPath {
 public:
  FastPath(const Settings& settings, const RuleSet& rules, FlowTable& flows, Normalizer& normalizer,
           Reassembler& reassembler)
      : settings_(settings),
        rules_(rules),
        flows_(flows),
        normalizer_(normalizer),
        reassembler_(reassembler) {}

  // Returns false, with no effect, if the packet needs the general path. Requires a packet without
  // a payload, and FlowInspector::ignores_payload if that is omitted.
  bool process_packet(const Packet& packet, Context& context, Counters& counters);

 private:
  bool process_segment(const Packet& packet, Context& context, Counters& counters);
  bool process_datagram(const Packet& packet, Counters& counters);

  const Settings& settings_;
  const RuleSet& rules_;
  FlowTable& flows_;
  Normalizer& normalizer_;
  Reassembler& reassembler_;
};

}  // namespace chainkeeper::ids

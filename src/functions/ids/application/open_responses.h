// Finds the incomplete 200 responses for a URL in the other connections of a subscriber.
//
// A download manager reads a file's start from such a response, and requests the rest as ranges.
#pragma once

#include <cstdint>

#include "../flow_table.h"
#include "body_inspector.h"

namespace chainkeeper::ids {

class OpenResponses {
 public:
  OpenResponses(const Settings& settings, const RuleSet& rules, const QuotaTable& quotas,
                BufferStore& buffers, FlowTable& flows, Matcher& matcher,
                ProtocolCounters& counters, RangeHandler& handler)
      : quotas_(quotas),
        flows_(flows),
        matcher_(matcher),
        transactions_(rules, matcher),
        stream_(buffers, matcher, counters),
        bodies_(settings, rules, matcher, transactions_, stream_) {
    bodies_.set_range_handler(handler);
  }

  // Makes those with the inspected packet's direction and source port partial, and passes their
  // bytes to the RangeHandler, by ascending flow ID up to `max_flow_id`. Does nothing in a nested
  // call, or if the subscriber has over `max_flow_count` flows.
  void report_responses(std::uint64_t url_hash, std::uint64_t max_flow_id,
                        std::int64_t max_flow_count);

 private:
  const QuotaTable& quotas_;
  FlowTable& flows_;
  Matcher& matcher_;
  TransactionMatcher transactions_;
  ParserStream stream_;
  BodyInspector bodies_;
  bool is_reporting_ = false;
};

}  // namespace chainkeeper::ids

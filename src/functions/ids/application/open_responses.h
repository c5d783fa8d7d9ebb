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
  // bytes to the RangeHandler. Returns false if the subscriber has over `max_flow_count` flows, or
  // too few steps.
  bool report_responses(const ResponseFilter& filter, std::int64_t max_flow_count);

 private:
  const QuotaTable& quotas_;
  FlowTable& flows_;
  Matcher& matcher_;
  TransactionMatcher transactions_;
  ParserStream stream_;
  BodyInspector bodies_;
};

}  // namespace chainkeeper::ids

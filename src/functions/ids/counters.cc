#include "counters.h"

#include <nlohmann/json.hpp>

namespace chainkeeper::ids {

CounterTable::CounterTable(TableSetup& setup) : table_(setup, "counters") {
  table_.set_describer(
      [](std::uint64_t /*index*/, const Counters& counters, Time /*now*/, Json& key, Json& value) {
        key = "total";
        value = {
            {"payload_bytes", counters.payload_bytes},
            {"inspected_bytes", counters.inspected_bytes},
            {"beyond_depth_bytes", counters.beyond_depth_bytes},
            {"flows", counters.flows},
            {"datagrams", counters.datagrams},
            {"matches", counters.matches},
            {"suppressed_matches", counters.suppressed_matches},
            {"out_of_order_segments", counters.out_of_order_segments},
            {"stream_gaps", counters.stream_gaps},
            {"overlap_conflicts", counters.overlap_conflicts},
            {"bad_checksums", counters.bad_checksums},
            {"fragment_timeouts", counters.fragment_timeouts},
            {"flow_limit_hits", counters.flow_limit_hits},
            {"buffer_limit_hits", counters.buffer_limit_hits},
            {"out_of_order_limit_hits", counters.out_of_order_limit_hits},
            {"step_limit_hits", counters.step_limit_hits},
            {"identification_limit_hits", counters.identification_limit_hits},
            {"midstream_flows", counters.midstream_flows},
            {"one_directional_flows", counters.one_directional_flows},
        };
      });
}

EditCounterTable::EditCounterTable(TableSetup& setup) : table_(setup, "edit_counters") {
  table_.set_describer([](std::uint64_t /*index*/, const EditCounters& counters, Time /*now*/,
                          Json& key, Json& value) {
    key = "total";
    value = {{"shortened_segments", counters.shortened_segments},
             {"cleared_urgent_flags", counters.cleared_urgent_flags},
             {"renumbered_packets", counters.renumbered_packets},
             {"removed_multipath_options", counters.removed_multipath_options}};
  });
}

}  // namespace chainkeeper::ids

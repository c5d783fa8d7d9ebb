#include "protocol_counters.h"

#include <nlohmann/json.hpp>

namespace chainkeeper::ids {

ProtocolCounters::ProtocolCounters(TableSetup& setup) : table_(setup, "protocol_counters") {
  table_.set_describer(
      [](std::uint64_t /*index*/, const Totals& totals, Time /*now*/, Json& key, Json& value) {
        key = "total";
        value = {{"malformed_messages", totals.malformed_messages},
                 {"message_limit_hits", totals.message_limit_hits}};
      });
}

}  // namespace chainkeeper::ids

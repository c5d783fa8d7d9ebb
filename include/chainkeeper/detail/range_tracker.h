// Finds the rows of former subscribers, which a reload has made a part of larger ones.
#pragma once

#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "chainkeeper/host_id.h"
#include "chainkeeper/table.h"

namespace chainkeeper::detail {

class RangeTracker {
 public:
  RangeTracker(TableSetup& setup, const AddressPlan& plan)
      : plan_(plan), range_hash_(setup, "subscriber_range_hash") {}

  // For process_reload. Returns whether a subscriber range may be new.
  bool record_ranges() {
    std::uint64_t hash = 0;
    for (const SubscriberRange& range : plan_.subscriber_ranges)
      hash += hash_value(get_host_range(range.prefix), range.subscriber_prefix_length);
    if (hash == 0 && range_hash_.get_row_count() == 0) return false;
    return std::exchange(*range_hash_.find_or_insert({}), hash) != hash && hash != 0;
  }

  // Returns the subscribers of `table` that no packet or command can name. Reads the whole table.
  template <typename Value>
  std::vector<HostId> list_former_subscribers(const Table<HostId, Value>& table) const {
    std::vector<HostId> hosts;
    table.scan_slots(0, std::numeric_limits<std::uint32_t>::max(),
                     [&](HostId host, const Value& /*value*/, Time /*deadline*/) {
                       const IpAddress key = get_host_key(host);
                       if (plan_.get_subscriber_key(key) != key) hosts.push_back(host);
                     });
    return hosts;
  }

 private:
  const AddressPlan& plan_;
  Table<bool, std::uint64_t> range_hash_;  // One row, once the plan has had a range.
};

}  // namespace chainkeeper::detail

// Finds the rows of former subscribers, which a reload has made a part of larger ones.
#pragma once

#include <cstdint>
#include <utility>

#include "chainkeeper/host_id.h"
#include "chainkeeper/table_sweep.h"

namespace chainkeeper::detail {

// Returns a sweep's visitor that calls `erase(host, context)` for each subscriber that no packet or
// command can name.
template <typename Erase>
auto make_former_subscriber_visitor(const AddressPlan& plan, Erase erase) {
  return [&plan, erase](HostId host, Time /*start_time*/, Context& context) {
    const IpAddress key = get_host_key(host);
    if (plan.get_subscriber_key(key) != key) erase(host, context);
  };
}

class RangeTracker {
 public:
  RangeTracker(TableSetup& setup, const AddressPlan& plan)
      : plan_(plan), range_hash_(setup, "subscriber_range_hash") {}

  // For process_reload and process_recovery. Returns whether a subscriber range may be new.
  bool record_ranges() {
    std::uint64_t hash = 0;
    for (const SubscriberRange& range : plan_.subscriber_ranges)
      hash += hash_value(get_host_range(range.prefix), range.subscriber_prefix_length);
    if (hash == 0 && range_hash_.get_row_count() == 0) return false;
    return std::exchange(*range_hash_.find_or_insert({}), hash) != hash && hash != 0;
  }

 private:
  const AddressPlan& plan_;
  Table<bool, std::uint64_t> range_hash_;  // One row, once the plan has had a range.
};

}  // namespace chainkeeper::detail

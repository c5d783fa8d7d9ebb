// Ends the flows that remain on a drained address at `drain_timeout`, and on a removed one at once.
#pragma once

#include <cstdint>

#include "address_pool.h"
#include "flow_table.h"
#include "nat_config.h"

namespace chainkeeper::nat {

class DrainTimers {
 public:
  DrainTimers(TableSetup& setup, const NatConfig& config, AddressPool& pool, FlowTable& flows)
      : config_(config), pool_(pool), start_times_(setup, "drain_starts") {
    start_times_.set_expiry_handler([&flows](const auto& row, Context& context) {
      flows.end_address_flows(row.get_key(), context);
    });
  }

  // A drain keeps its start through later reloads, and takes their timeout.
  void process_reload(Time now) {
    start_times_.visit_rows_if(
        [](Time) { return true; },
        [&](const auto& row) {
          if (!config_.is_retired(row.get_key()) || !pool_.has_blocks(row.get_key())) {
            row.erase();
          }
        });
    pool_.visit_used_addresses([&](std::uint32_t address) {
      if (!config_.is_retired(address)) return;
      const auto row = start_times_.find_or_insert(address);
      if (*row == Time{}) *row = now;
      if (!config_.public_addresses.contains(address)) return row.set_deadline(now);
      row.set_deadline(config_.get_drain_deadline(*row, now));
    });
  }

 private:
  const NatConfig& config_;
  AddressPool& pool_;
  Table<std::uint32_t, Time> start_times_;  // By address. A reload erases those without blocks.
};

}  // namespace chainkeeper::nat

#include "drain_timers.h"

namespace chainkeeper::nat {

DrainTimers::DrainTimers(TableSetup& setup, const NatConfig& config, AddressPool& pool,
                         SubscriberTable& subscribers, FlowTable& flows)
    : config_(config),
      pool_(pool),
      flows_(flows),
      start_times_(setup, "drain_starts", {.expiry = Expiry::kDeferred}),
      ending_blocks_(setup, "ending_blocks", {.expiry = Expiry::kDeferred}) {
  start_times_.set_expiry_handler([this, &subscribers](const auto& row, Context& /*context*/) {
    for (const PortBlock& block : subscribers.list_active_blocks(row.get_key()))
      ending_blocks_.find_or_insert(block, row.get_deadline());
  });
  ending_blocks_.set_expiry_handler([this](const auto& row, Context& context) {
    if (config_.is_retired(row.get_key().address)) flows_.end_block_flows(row.get_key(), context);
  });
}

void DrainTimers::process_reload(Time now) {
  start_times_.visit_rows_if(
      [](Time) { return true; },
      [&](const auto& row) {
        if (!config_.is_retired(row.get_key()) || !pool_.has_blocks(row.get_key())) row.erase();
      });
  pool_.visit_used_addresses([&](std::uint32_t address) {
    if (!config_.is_retired(address)) return;
    const auto row = start_times_.find_or_insert(address);
    if (*row == Time{}) *row = now;
    if (!config_.public_addresses.contains(address)) return row.set_deadline(now);
    row.set_deadline(config_.get_drain_deadline(*row, now));
  });
}

void DrainTimers::end_overdue_block(const Packet& packet, Context& context) {
  const std::optional<TransportAddress> public_end = flows_.find_public_end(packet);
  if (!public_end || !config_.is_retired(public_end->address)) return;
  const PortBlock block = pool_.get_block(public_end->address, public_end->port);
  const auto is_overdue = [&](const RowHandle& timer) {
    return timer && timer.get_deadline() <= packet.arrival_time;
  };
  if (is_overdue(start_times_.find(block.address)) || is_overdue(ending_blocks_.find(block)))
    flows_.end_block_flows(block, context);
}

}  // namespace chainkeeper::nat

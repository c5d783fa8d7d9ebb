#include "lease_table.h"

#include <deque>
#include <string_view>

#include "chainkeeper/recovery.h"

namespace chainkeeper::nat {
namespace {

constexpr std::string_view kLeaseTableName = "leases";

}  // namespace

LeaseTable::LeaseTable(TableSetup& setup, RecoveryHandler handle_recovery)
    : leases_(setup, kLeaseTableName, {.is_durable = true}),
      ipv6_subscribers_(setup, "ipv6_lease_subscribers", {.is_durable = true}) {
  leases_.set_expiry_handler([this, handler = std::move(handle_recovery)](const auto& row,
                                                                          Context& context) {
    row.set_deadline(kNever);
    const HostId* ipv6_subscriber = ipv6_subscribers_.peek(row.get_key());
    handler(row.get_key(),
            ipv6_subscriber != nullptr ? *ipv6_subscriber
                                       : get_host_id(IpAddress::from_ipv4(row->subscriber_address)),
            row->state, context);
  });
}

void LeaseTable::set_lease(const PortBlock& block, HostId subscriber, LeaseState state) {
  const IpAddress address = get_host_key(subscriber);
  *leases_.find_or_insert(block) = {address.is_ipv4() ? address.to_ipv4() : 0, state};
  if (!address.is_ipv4()) *ipv6_subscribers_.find_or_insert(block) = subscriber;
}

void LeaseTable::erase_lease(const PortBlock& block) {
  leases_.find(block).erase();
  if (const auto subscriber = ipv6_subscribers_.find(block)) subscriber.erase();
}

void LeaseTable::schedule_recovery(Context& context) {
  std::int64_t lease_count = 0;
  leases_.visit_rows_if([](const Lease&) { return true; },
                        [&](const auto& row) {
                          const Duration delay =
                              (1 + lease_count++ % kRecoveryStepCount) * kRecoveryStep;
                          row.set_deadline(context.get_time() + delay);
                        });
}

void LeaseTable::repartition_leases(const SavedFunctionState& saved,
                                    const SavedFunctionState& next) {
  std::deque<Table<PortBlock, Lease>> tables;
  for (SavedTables* partition : next.partitions) tables.emplace_back(*partition, kLeaseTableName);
  for (SavedTables* partition : saved.partitions) {
    partition->visit_rows(kLeaseTableName, [&](ByteView key, ByteView value) {
      const auto block = load_unaligned<PortBlock>(key.data());
      // A removed prefix can return only to the partitions of this rule.
      const std::uint32_t pool_index =
          next.plan.find_public_index(IpAddress::from_ipv4(block.address)).value_or(block.address);
      *tables.at(pool_index % next.plan.partition_count).insert(block) = {
          load_unaligned<Lease>(value.data()).subscriber_address, LeaseState::kOrphaned};
    });
  }
}

}  // namespace chainkeeper::nat

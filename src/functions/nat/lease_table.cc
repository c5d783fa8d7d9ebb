#include "lease_table.h"

#include <deque>
#include <string_view>

#include "chainkeeper/recovery.h"

namespace chainkeeper::nat {
namespace {

constexpr std::string_view kLeaseTableName = "leases";

}  // namespace

LeaseTable::LeaseTable(TableSetup& setup, RecoveryHandler handle_recovery)
    : leases_(setup, kLeaseTableName, {.is_durable = true}) {
  leases_.set_expiry_handler(
      [handler = std::move(handle_recovery)](const auto& row, Context& context) {
        row.set_deadline(kNever);
        handler(row.get_key(), Lease(*row), context);
      });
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
      *tables.at(next.plan.get_partition(IpAddress::from_ipv4(block.address))).insert(block) = {
          load_unaligned<Lease>(value.data()).subscriber_address, LeaseState::kOrphaned};
    });
  }
}

}  // namespace chainkeeper::nat

#include "lease_table.h"

#include "chainkeeper/recovery.h"

namespace chainkeeper::nat {

LeaseTable::LeaseTable(TableSetup& setup, RecoveryHandler handle_recovery)
    : leases_(setup, "leases", {.is_durable = true}) {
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

}  // namespace chainkeeper::nat

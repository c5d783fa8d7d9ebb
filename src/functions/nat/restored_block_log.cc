#include "restored_block_log.h"

namespace chainkeeper::nat {
namespace {

constexpr std::string_view kTimerTableName = "restored_blocks";
// One batch runs all timers with one deadline.
constexpr std::int64_t kBlocksPerDeadline = 4096;

}  // namespace

RestoredBlockLog::RestoredBlockLog(TableSetup& setup, const SubscriberTable& subscribers)
    : timers_(setup, kTimerTableName) {
  timers_.set_expiry_handler([&subscribers](const TimerTable::Row& row, Context& context) {
    subscribers.emit_restored_block(row.get_key(), context);
  });
}

void RestoredBlockLog::schedule_blocks(const SavedFunctionState& state) {
  for (SavedTables* partition : state.partitions) {
    TimerTable timers(*partition, kTimerTableName);
    partition->visit_rows(SubscriberTable::kBlockTableName, [&](ByteView key, ByteView /*value*/) {
      const std::chrono::microseconds delay(timers.get_row_count() / kBlocksPerDeadline);
      timers.insert(load_unaligned<PortBlock>(key.data()), state.save_time + delay);
    });
  }
}

}  // namespace chainkeeper::nat

#include "pool_alarm.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>

#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

// An alarm clears this far below its threshold, so that usage near it causes no flapping.
constexpr std::uint64_t kHysteresisPercent = 5;

// A partition reports when its usage has moved by this fraction of its blocks. So few packets wait
// for the shared shard, and the pool-wide sum is accurate to 0.4%.
constexpr std::uint64_t kReportStepDivisor = 256;

constexpr std::uint32_t kMaxReportKeyCount = 1U << 20U;

struct AlarmChange {
  std::uint64_t used_block_count = 0;
  std::uint64_t total_block_count = 0;
  std::uint64_t is_raised = 0;
};

// Has a result only if the pool-wide alarm changes.
struct ReportUsage {
  static constexpr std::uint8_t kCode = 1;
  using Result = AlarmChange;

  std::uint64_t used_block_count = 0;
  BlockCapacity capacity;
  std::uint64_t pool_address_count = 0;
  std::uint64_t blocks_per_empty_address = 0;
  std::uint32_t key = 0;  // The pool's key above the partition's 16 bits.
  std::uint32_t alarm_percent = 0;

  std::uint8_t get_pool_key() const { return key >> 16U; }
  static std::uint64_t get_shard_key() { return 0; }
};

std::optional<AlarmChange> update_alarm(std::uint64_t& is_raised, std::uint64_t used_block_count,
                                        std::uint64_t total_block_count,
                                        std::uint64_t alarm_percent) {
  const std::uint64_t percent = is_raised != 0 ? alarm_percent - kHysteresisPercent : alarm_percent;
  const std::uint64_t is_above =
      total_block_count != 0 && used_block_count * 100 >= total_block_count * percent ? 1 : 0;
  if (is_above == is_raised) return std::nullopt;
  is_raised = is_above;
  return AlarmChange{used_block_count, total_block_count, is_raised};
}

void emit_alarm_event(std::string_view scope, const PoolConfig& pool, const AlarmChange& change,
                      Context& context) {
  Json fields = {{"action", change.is_raised != 0 ? "raise" : "clear"},
                 {"scope", scope},
                 {"used_blocks", change.used_block_count},
                 {"total_blocks", change.total_block_count}};
  if (pool.index != 0) fields["pool"] = pool.name;
  context.emit_event("nat_pool", fields);
}

// The default pool has 0, and version 0.2.0 has used the keys below kFirstNamedKey. If two names
// have one hash, the later name takes the next key.
std::vector<std::uint8_t> assign_pool_keys(const NatConfig& config) {
  constexpr std::uint64_t kFirstNamedKey = 16;
  constexpr std::uint64_t kNamedKeyCount = 256 - kFirstNamedKey;
  std::map<std::string_view, std::size_t> indexes_by_name;
  for (const PoolConfig& pool : std::span(config.pools).subspan(1))
    indexes_by_name[pool.name] = pool.index;
  std::vector<std::uint8_t> keys(config.pools.size());
  for (const auto& [name, index] : indexes_by_name) {
    std::uint64_t offset = hash_bytes(get_text_bytes(name)) % kNamedKeyCount;
    while (std::ranges::count(keys, kFirstNamedKey + offset) != 0)
      offset = (offset + 1) % kNamedKeyCount;
    keys[index] = kFirstNamedKey + offset;
  }
  return keys;
}

}  // namespace

PoolAlarm::PoolAlarm(TableSetup& setup, const NatConfig& config, std::uint32_t partition)
    : config_(config),
      partition_(partition),
      keys_(assign_pool_keys(config)),
      state_(setup, "pool_alarm") {}

void PoolAlarm::update_usage(const PoolConfig& pool, std::uint64_t used_block_count,
                             const BlockCapacity& capacity, Context& context) {
  const std::uint64_t total_block_count = capacity.block_count;
  State& state = *state_.find_or_insert(keys_[pool.index]);
  if (const auto change = update_alarm(state.is_raised, used_block_count, total_block_count,
                                       pool.pool_alarm_percent)) {
    emit_alarm_event("partition", pool, *change, context);
  }
  const auto [lower_count, higher_count] =
      std::minmax(used_block_count, state.reported_used_block_count);
  if (higher_count - lower_count <= total_block_count / kReportStepDivisor &&
      total_block_count == state.reported_total_block_count) {
    return;
  }
  state.reported_used_block_count = used_block_count;
  state.reported_total_block_count = total_block_count;
  context.call(ReportUsage{
      used_block_count, capacity, pool.usable_address_count, pool.get_blocks_per_address(),
      std::uint32_t{keys_[pool.index]} << 16U | partition_, pool.pool_alarm_percent});
}

void PoolAlarm::emit_pool_events(std::span<const OperationResult> results, Context& context) const {
  for (const OperationResult& result : results) {
    if (const auto change = result.get_result<ReportUsage>()) {
      const auto key = std::ranges::find(keys_, result.get_operation<ReportUsage>().get_pool_key());
      emit_alarm_event("pool", config_.pools.at(key - keys_.begin()), *change, context);
    }
  }
}

SharedPoolUsage::SharedPoolUsage(SharedSetup& setup)
    : partition_block_counts_(setup, "partition_usage", {.max_row_count = kMaxReportKeyCount}),
      total_(setup, "pool_usage"),
      partition_capacities_(setup, "partition_capacity"),
      capacity_sum_(setup, "pool_capacity") {
  setup.add_operation<ReportUsage>(
      [this](const ReportUsage& report, Time) -> std::optional<AlarmChange> {
        const auto partition_count = partition_block_counts_.find_or_insert(report.key);
        if (!partition_count) return std::nullopt;
        Total& total = *total_.find_or_insert(report.get_pool_key());
        total.used_block_count += report.used_block_count - *partition_count;
        *partition_count = report.used_block_count;
        BlockCapacity& capacity = *partition_capacities_.find_or_insert(report.key);
        BlockCapacity& sum = *capacity_sum_.find_or_insert(report.get_pool_key());
        sum.block_count += report.capacity.block_count - capacity.block_count;
        sum.address_count += report.capacity.address_count - capacity.address_count;
        capacity = report.capacity;
        // An address that no partition has reported is empty.
        const std::uint64_t unreported_address_count =
            report.pool_address_count - std::min(sum.address_count, report.pool_address_count);
        return update_alarm(
            total.is_raised, total.used_block_count,
            sum.block_count + unreported_address_count * report.blocks_per_empty_address,
            report.alarm_percent);
      });
}

}  // namespace chainkeeper::nat

#include "step_budget.h"

#include <algorithm>

#include "flow.h"

namespace chainkeeper::ids {
namespace {

// A step takes about 10 ns, so one subscriber gets about 1% of a core.
constexpr Duration kRefillTimePerStep = std::chrono::microseconds(1);
constexpr std::int64_t kBucketStepCount = 10'000'000;
constexpr std::uint32_t kMaxBucketCount = 100'000;

std::int64_t count_free_steps(std::size_t window_size) {
  return 2000 + static_cast<std::int64_t>(window_size);
}

std::int64_t count_max_steps(std::size_t window_size) {
  return 20'000 + 16 * static_cast<std::int64_t>(window_size);
}

}  // namespace

StepBudget::StepBudget(TableSetup& setup)
    : refill_times_(setup, "step_budgets", {.max_row_count = kMaxBucketCount}) {}

std::int64_t StepBudget::get_step_limit(const Packet& packet, std::size_t window_size) const {
  if (refill_times_.get_row_count() == 0) return count_max_steps(window_size);
  const std::int64_t* refill_time = refill_times_.peek(get_subscriber(packet));
  std::int64_t available = refill_times_.is_full() ? 0 : kBucketStepCount;
  if (refill_time != nullptr)
    available =
        kBucketStepCount - (Time{Duration{*refill_time}} - packet.time) / kRefillTimePerStep;
  return std::min(count_free_steps(window_size) + std::max<std::int64_t>(available, 0),
                  count_max_steps(window_size));
}

bool StepBudget::charge_total(const Packet& packet, std::int64_t old_count,
                              std::int64_t new_count) {
  const std::size_t size = packet.payload.size();
  const std::int64_t free_count = count_free_steps(size);
  if (new_count <= free_count) return true;
  if (get_step_limit(packet, size) <= free_count) return false;
  charge(packet, size, free_count + new_count - std::max(old_count, free_count));
  return true;
}

void StepBudget::refill(const IpAddress& subscriber) {
  if (const auto row = refill_times_.find(subscriber)) row.erase();
}

void StepBudget::charge(const Packet& packet, std::size_t window_size, std::int64_t step_count) {
  const std::int64_t charged_count = step_count - count_free_steps(window_size);
  if (charged_count <= 0) return;
  const auto row = refill_times_.find_or_insert(get_subscriber(packet), packet.time);
  if (!row) return;
  row.set_deadline(row.get_deadline() + charged_count * kRefillTimePerStep);
  *row = row.get_deadline().time_since_epoch().count();
}

}  // namespace chainkeeper::ids

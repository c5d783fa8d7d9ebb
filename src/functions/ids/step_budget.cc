#include "step_budget.h"

#include <algorithm>

#include "flow.h"

namespace chainkeeper::ids {
namespace {

// A step takes about 10 ns, so one subscriber gets about 1% of a core.
constexpr Duration kRefillTimePerStep = std::chrono::microseconds(1);
constexpr std::int64_t kBucketStepCount = 10'000'000;
constexpr std::uint32_t kMaxBucketCount = 100'000;

std::int64_t count_free_steps(const Packet& packet) { return 2000 + std::ssize(packet.payload); }

// Enough for two literal searches, so that an exhausted budget hides no simple signature.
std::int64_t count_min_steps(std::size_t window_size) {
  return 12 + static_cast<std::int64_t>(window_size) / 64;
}

std::int64_t count_max_steps(std::size_t window_size) {
  return 20'000 + 16 * static_cast<std::int64_t>(window_size);
}

}  // namespace

StepBudget::StepBudget(TableSetup& setup)
    : refill_times_(setup, "step_budgets", {.max_row_count = kMaxBucketCount}) {
  refill_times_.set_group_function([](const IpAddress& host) { return get_host_id(host); });
}

std::int64_t StepBudget::count_available_steps(const Packet& packet) const {
  if (refill_times_.get_row_count() == 0) return kBucketStepCount;
  const std::int64_t* refill_time = refill_times_.peek(get_subscriber(packet));
  if (refill_time == nullptr) return refill_times_.is_full() ? 0 : kBucketStepCount;
  const Duration debt = Time{Duration{*refill_time}} - packet.time;
  return std::max<std::int64_t>(kBucketStepCount - debt / kRefillTimePerStep, 0);
}

std::int64_t StepBudget::get_step_limit(const Packet& packet, std::int64_t used_count,
                                        std::size_t window_size) const {
  const std::int64_t free_count = std::max<std::int64_t>(count_free_steps(packet) - used_count, 0);
  return std::clamp(free_count + count_available_steps(packet), count_min_steps(window_size),
                    count_max_steps(window_size));
}

bool StepBudget::charge_total(const Packet& packet, std::int64_t old_count,
                              std::int64_t new_count) {
  const std::int64_t charged_count = new_count - std::max(old_count, count_free_steps(packet));
  if (new_count <= count_free_steps(packet)) return true;
  if (count_available_steps(packet) == 0) return false;
  if (const auto row = refill_times_.find_or_insert(get_subscriber(packet), packet.time)) {
    row.set_deadline(row.get_deadline() + charged_count * kRefillTimePerStep);
    *row = row.get_deadline().time_since_epoch().count();
  }
  return true;
}

void StepBudget::refill(const HostRange& hosts) {
  refill_times_.visit_groups(hosts.first, hosts.last, [](const auto& row) { row.erase(); });
}

}  // namespace chainkeeper::ids

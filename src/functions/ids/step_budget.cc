#include "step_budget.h"

#include <algorithm>

#include "flow.h"

namespace chainkeeper::ids {
namespace {

// A step takes about 10 ns, so one sender gets about 1% of a core.
constexpr Duration kRefillTimePerStep = std::chrono::microseconds(1);
constexpr Duration kMaxDebt = std::chrono::seconds(10);
// Packets that need no admission, such as forged datagrams, cannot cause this debt.
constexpr Duration kMaxAdmittedDebt = kMaxDebt + std::chrono::milliseconds(500);
constexpr std::int64_t kInboundShareCount = 4;  // A subscriber's remote hosts get that of so many.
constexpr std::int64_t kMaxPacketStepCount = 2'000'000;
constexpr std::int64_t kReservedStepCount = 500'000;  // Beyond those, for count_min_steps.
constexpr std::uint32_t kMaxBucketCount = 100'000;

std::int64_t count_free_steps(const Packet& packet) { return 2000 + std::ssize(packet.payload); }

// Enough for two literal searches, so that an exhausted budget hides no simple signature.
std::int64_t count_min_steps(std::size_t window_size) {
  return 12 + static_cast<std::int64_t>(window_size) / 64;
}

std::int64_t count_max_steps(std::size_t window_size) {
  return 20'000 + 16 * static_cast<std::int64_t>(window_size);
}

Duration find_debt(const auto& buckets, const auto& key, Time now) {
  const std::int64_t* refill_time = buckets.get_row_count() == 0 ? nullptr : buckets.peek(key);
  return refill_time != nullptr ? Time{Duration{*refill_time}} - now : Duration::zero();
}

}  // namespace

StepBudget::StepBudget(TableSetup& setup, const AddressPlan& plan)
    : plan_(plan),
      outbound_buckets_(setup, "step_budgets", {.max_row_count = kMaxBucketCount}),
      inbound_buckets_(setup, "inbound_step_budgets", {.max_row_count = kMaxBucketCount}) {
  outbound_buckets_.set_group_function(
      [](const IpAddress& subscriber) { return get_host_id(subscriber); });
  inbound_buckets_.set_group_function(
      [](const InboundKey& key) { return get_host_id(key.subscriber); });
}

// No remote host spends the steps of the subscriber's own packets, or all those of other hosts.
template <typename Visit>
void StepBudget::visit_buckets(Visit visit) {
  const Packet& packet = *account_.packet;
  const IpAddress subscriber = plan_.get_subscriber_key(get_subscriber(packet));
  if (packet.is_outbound()) return visit(outbound_buckets_, subscriber, kRefillTimePerStep);
  visit(inbound_buckets_, InboundKey{subscriber, subscriber},
        kRefillTimePerStep / kInboundShareCount);
  visit(inbound_buckets_, InboundKey{subscriber, get_host_key(packet.flow.remote_address)},
        kRefillTimePerStep);
}

// The bucket that all remote hosts share refuses nothing, or a few of them could stall the others.
bool StepBudget::admit_packet() {
  account_.is_admitted = true;
  account_.bucket_count.reset();
  if (outbound_buckets_.get_row_count() + inbound_buckets_.get_row_count() == 0) return true;
  visit_buckets([&](const auto& table, const auto& key, Duration time_per_step) {
    if (time_per_step == kRefillTimePerStep)
      account_.is_admitted = find_debt(table, key, account_.packet->time) <= kMaxAdmittedDebt;
  });
  return account_.is_admitted;
}

// A bucket that has no row is full, also if its table has no room: other senders have filled that.
std::int64_t StepBudget::count_bucket_steps() {
  if (!account_.bucket_count) {
    std::int64_t step_count = kMaxPacketStepCount;
    visit_buckets([&](const auto& table, const auto& key, Duration time_per_step) {
      if (account_.is_admitted && time_per_step == kRefillTimePerStep) return;
      const Duration debt = find_debt(table, key, account_.packet->time);
      step_count = std::min<std::int64_t>(step_count, (kMaxDebt - debt) / time_per_step);
    });
    account_.bucket_count = step_count;
  }
  return std::max<std::int64_t>(*account_.bucket_count - account_.charged_count, 0);
}

void StepBudget::charge_buckets() {
  visit_buckets([&](auto& table, const auto& key, Duration time_per_step) {
    if (const auto row = table.find_or_insert(key, account_.packet->time)) {
      row.set_deadline(row.get_deadline() + account_.charged_count * time_per_step);
      *row = row.get_deadline().time_since_epoch().count();
    }
  });
}

std::int64_t StepBudget::get_step_limit(std::int64_t used_count, std::size_t window_size) {
  if (account_.total_count >= kMaxPacketStepCount + kReservedStepCount) return 0;
  const std::int64_t free_count =
      std::max<std::int64_t>(count_free_steps(*account_.packet) - used_count, 0);
  return std::clamp(
      std::min(free_count + count_bucket_steps(), kMaxPacketStepCount - account_.total_count),
      count_min_steps(window_size), count_max_steps(window_size));
}

bool StepBudget::charge_total(std::int64_t old_count, std::int64_t new_count) {
  const bool has_packet_steps = account_.total_count < kMaxPacketStepCount;
  account_.total_count += new_count - old_count;
  if (!has_packet_steps) return false;
  // The charge that reaches the limit leaves the reserve.
  account_.total_count = std::min(account_.total_count, kMaxPacketStepCount);
  const std::int64_t free_count = count_free_steps(*account_.packet);
  if (new_count <= free_count) return true;
  if (count_bucket_steps() == 0) return false;
  account_.charged_count += new_count - std::max(old_count, free_count);
  return true;
}

void StepBudget::refill(const HostRange& hosts) {
  const auto erase_row = [](const auto& row) { row.erase(); };
  outbound_buckets_.visit_groups(hosts.first, hosts.last, erase_row);
  inbound_buckets_.visit_groups(hosts.first, hosts.last, erase_row);
}

}  // namespace chainkeeper::ids

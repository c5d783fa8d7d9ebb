#include "inspector.h"

#include <algorithm>

#include <nlohmann/json.hpp>

namespace chainkeeper::rate_limiter {
namespace {

Json describe_limits(const Plan& plan) {
  Json fields{{"name", plan.name},
              {"bits_per_second", plan.limit.bits_per_second},
              {"burst_bytes", plan.limit.burst_byte_count}};
  if (plan.aggregate) {
    fields["aggregate_bits_per_second"] = plan.aggregate->shard_limit.bits_per_second;
  }
  return fields;
}

}  // namespace

void Inspector::inspect_subscriber(HostId subscriber, Json& fields) const {
  const PlanTag assigned_plan = assignments.get_plan(subscriber);
  const Plan& plan = settings.get_plan(subscriber, assigned_plan);
  fields["plan"] = describe_limits(plan);
  fields["plan_assigned"] = get_plan_tag(plan.id) == assigned_plan;
  bool has_own_drop = false;
  bool has_deferred_drop = false;
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    Json& totals = fields[get_direction_name(direction)];
    const auto add_row = [&](const auto* row) {
      const Json counters = describe_counters(row != nullptr ? row->counters : Counters{});
      for (const auto& [name, count] : counters.items()) {
        totals[name] = totals[name].is_null()
                           ? count
                           : Json(totals[name].get<std::uint64_t>() + count.get<std::uint64_t>());
      }
      return row != nullptr && row->counters.dropped.get_packet_count() != 0;
    };
    has_own_drop |= add_row(buckets.peek({subscriber, direction}));
    has_deferred_drop |= add_row(deferred_buckets.peek({subscriber, direction}));
  }
  // The counters of a subscriber under an aggregate do not separate the two reasons.
  if (has_own_drop) fields["drop_reasons"].push_back("over_subscriber_rate");
  if (has_deferred_drop) fields["drop_reasons"].push_back("over_subscriber_or_aggregate_rate");
}

void Inspector::inspect_plans(Json& plans) const {
  for (const Plan& plan : settings.plans) plans.push_back(describe_limits(plan));
}

std::optional<std::uint32_t> Inspector::scan_subscribers(
    const SubscriberScan& scan, std::vector<SubscriberCount>& counts) const {
  const bool counts_bytes = scan.subject == ScanSubject::kForwardedBytes;
  if (!counts_bytes && scan.subject != ScanSubject::kDroppedPackets) return std::nullopt;
  const auto add_row = [&](const SubscriberKey& key, const auto& row, Time /*deadline*/) {
    const std::uint64_t count = counts_bytes ? row.counters.passed.get_byte_count()
                                             : row.counters.dropped.get_packet_count();
    if (count != 0) counts.push_back({key.get_id(), count});
  };
  return std::min(buckets.scan_slots(scan.first_slot, scan.slot_count, add_row),
                  deferred_buckets.scan_slots(scan.first_slot, scan.slot_count, add_row));
}

}  // namespace chainkeeper::rate_limiter

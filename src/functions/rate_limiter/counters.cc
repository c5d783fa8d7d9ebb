#include "counters.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/context.h"

namespace chainkeeper::rate_limiter {

const char* get_direction_name(Direction direction) {
  return direction == Direction::kOutbound ? "outbound" : "inbound";
}

Json describe_counters(const Counters& counters) {
  return {{"passed_packets", counters.passed.get_packet_count()},
          {"passed_bytes", counters.passed.get_byte_count()},
          {"dropped_packets", counters.dropped.get_packet_count()},
          {"dropped_bytes", counters.dropped.get_byte_count()}};
}

void describe_subscriber(const AddressPlan& address_plan, const SubscriberKey& subscriber,
                         const Counters& counters, const Plan& plan, Json& key, Json& value) {
  if (counters.is_zero()) return;
  key = fmt::format("{} {}", format_subscriber(address_plan, subscriber.get_id()),
                    get_direction_name(subscriber.get_direction()));
  value = describe_counters(counters);
  value["plan"] = plan.name;
}

PlanTable::PlanTable(TableSetup& setup, std::string_view name, Phase phase,
                     const Settings& settings, std::uint32_t partition)
    : plans_(setup, name, {.phase = phase}) {
  plans_.set_expiry_handler([&settings](const auto& row, const Context& context) {
    if (settings.find_plan(row.get_key().get_id()) != nullptr) {
      row.set_deadline(context.get_time() + kCheckInterval);
    }
  });
  plans_.set_describer([&settings, partition](const PlanKey& plan_key, const Value& row, Time,
                                              Json& key, Json& value) {
    const Plan* plan = settings.find_plan(plan_key.get_id());
    if (plan == nullptr || row.counters.is_zero()) return;
    key = fmt::format("{} {} {}", plan->name, get_direction_name(plan_key.get_direction()),
                      partition);
    value = describe_counters(row.counters);
    value["plan"] = plan->name;
    value["untracked_packets"] = row.untracked_packet_count;
  });
}

}  // namespace chainkeeper::rate_limiter

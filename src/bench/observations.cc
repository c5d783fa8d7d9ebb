#include "bench/observations.h"

#include <array>

#include <nlohmann/json.hpp>

#include "bench/generated_rules.h"
#include "verify/chain_executors.h"

namespace chainkeeper::bench {
namespace {

bool is_ids(const FunctionType& type) { return type.name == "ids"; }

}  // namespace

void Observations::add_event(const LoggedEvent& event) {
  const auto* function_event = std::get_if<FunctionEvent>(&event);
  if (function_event == nullptr) return;
  const Json fields = Json::parse(function_event->json);
  const std::string type = fields.value("event_type", "");
  ++event_counts[type];
  if (type == "alert" && is_planted_signature(fields.value(
                             Json::json_pointer("/alert/signature_id"), std::uint64_t{0}))) {
    ++planted_alert_count;
  }
}

void Observations::add_counters(const FunctionType& type, const FunctionExecutor& executor) {
  if (!is_ids(type)) return;
  executor.describe_rows(Time{}, [this](std::string_view table, const Json&, const Json& value) {
    if (table != "counters") return;
    ids_payload_byte_count += value.at("payload_bytes").get<std::uint64_t>();
    ids_inspected_byte_count += value.at("inspected_bytes").get<std::uint64_t>();
  });
}

// visit_state_rows would describe every flow of the NAT too, which takes longer than the run.
void Observations::add_history(const LoadedChain& chain, const StoreHistory& history) {
  const std::array chains{&chain};
  for (const auto& [group, snapshot] : history.final_snapshots) {
    if (!group.is_partition()) continue;
    const std::uint32_t partition = group.index;
    for (const FunctionEvent& event : history.partitions[partition].events) add_event(event);
    for (std::uint32_t function = 0; function < chain.types.size(); ++function) {
      if (!is_ids(chain.types[function])) continue;
      const auto executor =
          make_function_executor(chains, chain.version, partition, function, /*random_seed=*/0);
      load_pages(snapshot, function, executor->get_tables());
      add_counters(chain.types[function], *executor);
    }
  }
}

void Observations::merge(const Observations& other) {
  for (const auto& [type, count] : other.event_counts) event_counts[type] += count;
  planted_alert_count += other.planted_alert_count;
  ids_payload_byte_count += other.ids_payload_byte_count;
  ids_inspected_byte_count += other.ids_inspected_byte_count;
}

}  // namespace chainkeeper::bench

// What the events and the tables of a run say about its traffic.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "runtime/event.h"
#include "runtime/function_executor.h"
#include "verify/history.h"

namespace chainkeeper::bench {

struct Observations {
  std::map<std::string, std::uint64_t> event_counts;  // By event type.
  std::uint64_t planted_alert_count = 0;
  std::uint64_t ids_payload_byte_count = 0;
  std::uint64_t ids_inspected_byte_count = 0;

  void add_event(const LoggedEvent& event);

  // Adds the counters of one partition, if `executor` is that of an IDS.
  void add_counters(const FunctionType& type, const FunctionExecutor& executor);

  // Adds the partitions whose final snapshots `history` has.
  void add_history(const LoadedChain& chain, const StoreHistory& history);

  void merge(const Observations& other);
};

}  // namespace chainkeeper::bench

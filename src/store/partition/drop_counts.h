#pragma once

#include <cstdint>
#include <map>

#include "protocol/control_messages.h"
#include "runtime/action.h"

namespace chainkeeper {

// The committed drops of a partition. An aggregate, so that snapshots can encode it.
struct DropCounts {
  std::map<std::uint16_t, std::uint64_t> by_cause;  // The key is stage << 8 | reason.

  void add_drops(ActionList actions) {
    for (std::size_t index = 0; index < actions.size(); ++index) {
      // The edge sends a packet again whose payload was needed.
      if (actions[index].kind == ActionKind::kDrop && actions[index].code != kPayloadOmittedReason)
        ++by_cause[actions.stage << 8U | actions[index].code];
    }
  }

  void erase_removed_functions(const Chain& chain) {
    std::erase_if(by_cause, [&](const auto& entry) {
      const std::size_t stage = entry.first >> 8U;
      return stage != kParserStage && !find_function_index(chain.functions, to_function_id(stage));
    });
  }

  void fill_report(PartitionReport& report) const {
    for (const auto& [key, packet_count] : by_cause) {
      report.drop_counts.push_back(
          {static_cast<std::uint8_t>(key >> 8U), static_cast<std::uint8_t>(key), packet_count});
    }
  }
};

}  // namespace chainkeeper

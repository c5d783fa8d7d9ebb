// The idle timeouts of the current and of earlier configurations.
#pragma once

#include <cstdint>

#include "chainkeeper/table.h"
#include "nat_config.h"

namespace chainkeeper::nat {

// A flow stores the generation under which its deadline was computed. The two give its last
// activity, which would otherwise need a further word in each row.
class TimeoutHistory {
 public:
  static constexpr int kGenerationBits = 7;

  TimeoutHistory(TableSetup& setup, const IdleTimeouts& timeouts)
      : timeouts_(timeouts),
        generations_(setup, "timeout_generations"),
        current_generation_(setup, "current_timeout_generation") {}

  std::uint8_t find_or_start_generation() {
    if (current_generation_.get_row_count() == 0) [[unlikely]]
      record_timeouts();
    return *current_generation_.peek(0);
  }

  // Starts a generation unless the current one has the configured timeouts.
  void record_timeouts() {
    const bool is_first = current_generation_.get_row_count() == 0;
    std::uint8_t& generation = *current_generation_.find_or_insert(0);
    if (!is_first && get_timeouts(generation) != timeouts_) {
      generation = (generation + 1) % (1 << kGenerationBits);
    }
    *generations_.find_or_insert(generation) = timeouts_;
  }

  // Saved state of version 0 has flows, but no generation.
  IdleTimeouts get_timeouts(std::uint8_t generation) const {
    const IdleTimeouts* timeouts = generations_.peek(generation);
    return timeouts != nullptr ? *timeouts : timeouts_;
  }

 private:
  const IdleTimeouts& timeouts_;
  Table<std::uint8_t, IdleTimeouts> generations_;
  Table<std::uint8_t, std::uint8_t> current_generation_;  // One row, with key 0.
};

}  // namespace chainkeeper::nat

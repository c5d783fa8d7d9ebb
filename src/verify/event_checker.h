#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "verify/history.h"

namespace chainkeeper {

// Compares the events of a re-execution with one partition's log. The order between functions and
// between phases depends on batch boundaries, so each pair of them is a stream of its own.
class EventChecker {
 public:
  // `logged_events` must outlive the checker. Throws Violation.
  EventChecker(const ClusterLayout& layout, const std::vector<FunctionEvent>& logged_events);

  // Returns the number of events in `expected_events`, which has encoded FunctionEvent values.
  // Throws Violation unless they are the next ones of their streams.
  std::uint64_t check_events(ByteView expected_events);

  // Throws Violation if a logged event is left.
  void check_end() const;

 private:
  struct Stream {
    std::vector<const FunctionEvent*> events;
    std::size_t next_index = 0;
  };

  std::vector<std::array<Stream, kPhaseCount>> streams_;  // By function.
};

}  // namespace chainkeeper

#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "runtime/result_limiter.h"
#include "verify/history.h"

namespace chainkeeper {

// Compares the events of a re-execution with one partition's log. The order between functions and
// between phases depends on batch boundaries, so each pair of them is a stream of its own.
// A notice of discarded events stands for exactly that many, and never for a record.
class EventChecker {
 public:
  // `logged_events` must outlive the checker. Throws Violation.
  EventChecker(const ClusterLayout& layout, const std::vector<FunctionEvent>& logged_events);

  // Returns the number of events in `expected_events`, which has encoded FunctionEvent values.
  // Throws Violation unless they are the next ones of their streams.
  std::uint64_t check_events(ByteView expected_events);

  // Throws Violation if a logged event is left.
  void check_end() const;

  // Returns the packets that the log reports as refused.
  const SequenceRanges& get_refusals(FunctionId function_id, Phase phase) const {
    return sources_.at(function_id)[to_index(phase)].refusals;
  }

 private:
  struct Stream {
    std::vector<const FunctionEvent*> events;
    std::size_t next_index = 0;
    std::uint64_t discarded_count = 0;  // Matched with the notice at next_index.
  };

  struct Source {
    Stream records;
    Stream events;
    SequenceRanges refusals;
  };

  Stream& get_stream(const FunctionEvent& event);

  std::map<FunctionId, std::array<Source, kPhaseCount>> sources_;
};

}  // namespace chainkeeper

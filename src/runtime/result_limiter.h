#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "runtime/function_output.h"

namespace chainkeeper {

// The ends of ranges of sequence numbers, by their starts.
using SequenceRanges = std::map<std::uint64_t, std::uint64_t>;

// Bounds what the packets of a batch add to one function's result, in both phases together. The
// log fixes each batch, so every instance decides alike. The verifier cuts other batches, and
// repeats the logged decisions instead.
class ResultLimiter {
 public:
  // Beyond this size, further events of the batch are discarded. Records are not.
  static constexpr std::size_t kMaxEventBytes = std::size_t{16} << 20U;
  // Beyond this size, further packets of the batch are dropped. It covers the rows that packets
  // have opened, and their events, records, actions, emitted packets and operations.
  static constexpr std::size_t kMaxResultBytes = std::size_t{96} << 20U;

  ResultLimiter(const TableSet& tables, Phase phase) : tables_(tables), phase_(phase) {}

  // From now on it refuses exactly the packets of `ranges`, and discards no event.
  void repeat_refusals(SequenceRanges ranges) { refusals_ = std::move(ranges); }

  void begin_batch(FunctionOutput& output) {
    output_ = &output;
    unchecked_packet_count_ = refusals_ ? 0 : kCheckInterval;
    is_full_ = false;
  }

  std::size_t count_bytes() const;

  // Call it after exact timers, with the result of count_bytes before them. They cost no packet.
  void exclude_timers(std::size_t earlier_byte_count) {
    output_->timer_byte_count += count_bytes() - earlier_byte_count;
  }

  bool refuses_packet(std::uint64_t sequence) {
    return --unchecked_packet_count_ < 0 && check_packet(sequence);
  }

  bool discards_event(std::size_t byte_count) const {
    return !refusals_ && output_->events.size() + byte_count > kMaxEventBytes;
  }

 private:
  static constexpr int kCheckInterval = 32;

  bool check_packet(std::uint64_t sequence);

  const TableSet& tables_;
  Phase phase_;
  std::optional<SequenceRanges> refusals_;
  FunctionOutput* output_ = nullptr;
  int unchecked_packet_count_ = 0;
  bool is_full_ = false;
};

}  // namespace chainkeeper

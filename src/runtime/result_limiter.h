#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "runtime/function_output.h"

namespace chainkeeper {

// The ends of ranges of sequence numbers, by their starts.
using SequenceRanges = std::map<std::uint64_t, std::uint64_t>;

// Bounds what one phase of one function adds to a batch's result; see result_limit.h. The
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

  void begin_batch(const FunctionOutput& output) {
    output_ = &output;
    unchecked_packet_count_ = refusals_ ? 0 : kCheckInterval;
    timer_byte_count_ = 0;
    is_full_ = false;
  }

  // Called after many timers. Their result is bounded by the tables, and must cost no packet.
  void exclude_timers() { timer_byte_count_ = count_bytes(); }

  bool refuses_packet(std::uint64_t sequence) {
    return --unchecked_packet_count_ < 0 && check_packet(sequence);
  }

  bool discards_event(std::size_t byte_count) const {
    return !refusals_ && output_->events.size() + byte_count > kMaxEventBytes;
  }

 private:
  static constexpr int kCheckInterval = 32;

  bool check_packet(std::uint64_t sequence);
  std::size_t count_bytes() const;

  const TableSet& tables_;
  Phase phase_;
  std::optional<SequenceRanges> refusals_;
  const FunctionOutput* output_ = nullptr;
  int unchecked_packet_count_ = 0;
  bool is_full_ = false;
  std::size_t timer_byte_count_ = 0;
};

}  // namespace chainkeeper

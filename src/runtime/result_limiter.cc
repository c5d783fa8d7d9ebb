#include "runtime/result_limiter.h"

#include <iterator>

namespace chainkeeper {

bool ResultLimiter::check_packet(std::uint64_t sequence) {
  if (refusals_) {
    const auto next = refusals_->upper_bound(sequence);
    return next != refusals_->begin() && sequence < std::prev(next)->second;
  }
  is_full_ = is_full_ || count_bytes() >= output_->timer_byte_count + kMaxResultBytes;
  if (!is_full_) unchecked_packet_count_ = kCheckInterval;
  return is_full_;
}

// The other phase's open rows can belong to another batch, so only its finished delta counts.
std::size_t ResultLimiter::count_bytes() const {
  const FunctionOutput& output = *output_;
  std::size_t byte_count = tables_.count_opened_bytes(phase_) +
                           output.deltas[to_index(Phase::kProcess)].size() + output.events.size() +
                           output.actions.size() * sizeof(Action) + output.emitted_bytes.size();
  for (const ShardOperations& operations : output.operations[to_index(phase_)]) {
    byte_count += operations.bytes.size();
  }
  return byte_count;
}

}  // namespace chainkeeper

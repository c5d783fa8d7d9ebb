#include "store/partition/expiry_pacer.h"

#include <algorithm>

namespace chainkeeper {

void ExpiryPacer::sample_rows(const RowStore& rows) {
  for (std::uint32_t slot = 0; slot < rows.get_slot_count(); slot += RowStore::kPageRowCount) {
    // A fixed offset would miss the timers in every other slot. A free row has the deadline 0.
    const std::uint64_t hash = mix_hash(mix_hash(slot, 0), stamp_time_.time_since_epoch().count());
    const Time deadline =
        detail::get_row_deadline(rows.get_row(slot + hash % RowStore::kPageRowCount));
    if (deadline > stamp_time_) deadlines_.push_back(deadline);
  }
}

Time ExpiryPacer::find_step_end() {
  constexpr std::size_t kSamplesPerStep = kRowsPerStep / RowStore::kPageRowCount;
  if (deadlines_.size() <= kSamplesPerStep) return kNever;
  std::ranges::nth_element(deadlines_, deadlines_.begin() + kSamplesPerStep);
  return deadlines_[kSamplesPerStep];
}

}  // namespace chainkeeper
